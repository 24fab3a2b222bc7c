//! Carries what is known of bytes and digits into a table's columns, and out of them again.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;
use datafusion::common::utils::base_type;
use rebundle_model::TableName;
use rebundle_model::schema::{Column, ColumnKind, ColumnType, Columns, LITTLE_ENDIAN};

use super::cuts::Cuts;
use super::exact::Words;
use super::kind::{Convention, Kind};
use crate::bytes::{is_bytes, is_text};
use crate::types::{ADDRESS, WORD};

/// What is known of a query's output columns, by name.
#[derive(Clone, Debug)]
pub struct OutputKinds {
    kinds: Kind,
    /// What the types of another dialect say.
    types: Words,
}

impl OutputKinds {
    pub(super) fn new(kinds: Kind) -> Self {
        Self { kinds, types: Words::None }
    }

    /// Takes a field for each column.
    pub fn with_types(self, types: Words) -> Self {
        Self { types, ..self }
    }

    /// Records it in the columns that store the output.
    pub fn mark(&self, columns: &mut [Column]) {
        mark_fields(&self.kinds, columns);
        mark_types(&self.types, columns.iter_mut());
    }

    /// The `values` of a column, in bytes that sort as its numbers do.
    pub fn sortable(&self, column: &str, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        sortable(&self.kinds.field(column), values)
    }
}

fn sortable(kind: &Kind, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let ty = values.data_type();
    if !kind.has(|it| it.sign() == Some(true)) {
        return Ok(Arc::clone(values));
    }
    if is_bytes(ty) {
        let flipped =
            |word: &[u8]| word.split_first().map(|(top, rest)| [&[top ^ 0x80], rest].concat());
        let words = cast(values, &DataType::Binary)?;
        let words = words.as_binary::<i32>().iter().map(|it| flipped(it?));
        return cast(&words.collect::<BinaryArray>(), ty);
    }
    let data = values.to_data();
    let parts = data.child_data().iter().enumerate().map(|(at, part)| {
        let kind = if let DataType::Struct(all) = ty { &kind.field(all[at].name()) } else { kind };
        sortable(kind, &make_array(part.clone())).map(|it| it.to_data())
    });
    let parts = parts.collect::<Result<_, _>>()?;
    data.into_builder().child_data(parts).build().map(make_array)
}

fn mark_fields(kind: &Kind, columns: &mut [Column]) {
    for column in columns {
        let kind = kind.field(&column.name);
        // Its name says as much, whichever function writes it next.
        if !(kind.is_plain_bytes() && by_name(&column.name).is_plain_bytes()) {
            mark(&kind, column);
        }
    }
}

fn mark(kind: &Kind, column: &mut Column) {
    match &mut column.ty {
        ColumnType::List(item) => mark(kind, item),
        ColumnType::Struct(fields) => mark_fields(kind, fields),
        ColumnType::Map { key, value } => {
            mark(&kind.field("key"), key);
            mark(&kind.field("value"), value);
        }
        ColumnType::Binary | ColumnType::Fixed(_) => {
            column.kind = match kind {
                Kind::Number { signed: true } => Some(ColumnKind::Int256),
                Kind::Number { signed: false } => Some(ColumnKind::Uint256),
                // Their width shows that these are no numbers.
                Kind::Address | Kind::Fixed(ADDRESS) => None,
                _ => kind.is_plain_bytes().then_some(ColumnKind::Bytes),
            };
        }
        ColumnType::String => {
            column.kind = match kind {
                Kind::DecimalText => Some(ColumnKind::DecimalText),
                Kind::BareHex => Some(ColumnKind::BareHex),
                Kind::Padded { .. } => Some(ColumnKind::PaddedDigits),
                Kind::Piece(_) | Kind::CutText { of_hex: false } => Some(ColumnKind::CutText),
                _ => kind.is_hex().then_some(ColumnKind::HexText),
            };
        }
        _ => {}
    }
}

fn mark_types<'a>(types: &Words, columns: impl IntoIterator<Item = &'a mut Column>) {
    let Words::Fields(fields) = types else { return };
    for column in columns {
        let name = column.name.to_lowercase();
        if let Some((_, ty)) = fields.iter().find(|it| it.0.to_lowercase() == name) {
            mark_type(ty, column);
        }
    }
}

fn mark_type(ty: &Words, column: &mut Column) {
    match (ty, &mut column.ty) {
        (_, ColumnType::List(item)) => mark_type(ty, item),
        (_, ColumnType::Struct(fields)) => mark_types(ty, fields),
        (_, ColumnType::Map { key, value }) => mark_types(ty, [&mut **key, value]),
        (Words::Number { signed }, _) => mark(&Kind::Number { signed: *signed }, column),
        // A `BIGINT` needs no mark there, and a block column is one whatever it was.
        (Words::Stored(_), ColumnType::Long) => {}
        (Words::Stored(kind), _) => column.kind = Some(*kind),
        _ => {}
    }
}

impl From<ColumnKind> for Kind {
    fn from(stored: ColumnKind) -> Self {
        match stored {
            ColumnKind::Uint256 => Self::Number { signed: false },
            ColumnKind::Int256 => Self::Number { signed: true },
            ColumnKind::Bytes => Self::Bytes,
            ColumnKind::DecimalText => Self::DecimalText,
            ColumnKind::HexText => Self::Prefixed,
            ColumnKind::BareHex => Self::BareHex,
            ColumnKind::CutText => Self::Piece(Cuts::lost()),
            ColumnKind::PaddedDigits => Self::Padded { has_only_numbers: false },
            // Trino's types say nothing here.
            _ => Self::Unknown,
        }
    }
}

/// Of `field`, in a `table` of this name and these columns.
pub fn column_kind(field: &Field, table: Option<(&TableName, &Columns)>) -> Kind {
    let (name, imported) = match table {
        Some((_, Columns::Target(columns))) => return kind(field, columns),
        Some((name, Columns::Imported(columns))) => {
            (name, columns.iter().find(|it| it.name == *field.name()))
        }
        None => return kind(field, &[]),
    };
    match imported {
        Some(column) if let Some(kind) = column.kind => kind.into(),
        Some(column) if is_text(field.data_type()) => {
            let is_plain = column.name.chars().all(|it| it.is_alphanumeric() || it == '_');
            let column = match is_plain {
                true => column.name.clone(),
                false => format!("'{}'", column.name.replace('\'', r"'\''")),
            };
            Kind::Undeclared([format!("rebundle declare {name} --decimal {column}")].into())
        }
        Some(column) if column.ty == LITTLE_ENDIAN => {
            Kind::Untyped { stored: true, narrow: Some(WORD / 2) }
        }
        _ => kind(field, &[]),
    }
}

fn kind(field: &Field, columns: &[Column]) -> Kind {
    let mut column = columns.iter().find(|column| column.name == *field.name());
    while let Some(ColumnType::List(item)) = column.map(|it| &it.ty) {
        column = Some(item);
    }
    if let Some(kind) = column.and_then(|it| it.kind) {
        return kind.into();
    }
    match base_type(field.data_type()) {
        DataType::Struct(fields) => {
            let columns = match column.map(|it| &it.ty) {
                Some(ColumnType::Struct(columns)) => &columns[..],
                _ => &[],
            };
            Kind::Struct(fields.iter().map(|it| (it.name().clone(), kind(it, columns))).collect())
        }
        DataType::Map(entries, _) => map_kind(&entries, column),
        ty if is_bytes(&ty) => by_name(field.name()),
        _ => Kind::Unknown,
    }
}

/// Writers differ in what they call its two fields.
fn map_kind(entries: &Field, column: Option<&Column>) -> Kind {
    let DataType::Struct(fields) = entries.data_type() else { return Kind::Unknown };
    let columns = match column.map(|it| &it.ty) {
        Some(ColumnType::Map { key, value }) => vec![Column::clone(key), Column::clone(value)],
        _ => Vec::new(),
    };
    let names = ["key", "value"].map(String::from);
    Kind::Struct(names.into_iter().zip(fields.iter().map(|it| kind(it, &columns))).collect())
}

/// How the names of a chain's own hashes end, without underscores.
const HASHES: [&str; 5] = ["blockhash", "parenthash", "transactionhash", "txhash", "txnhash"];

fn by_name(name: &str) -> Kind {
    let name = &*name.to_lowercase();
    match name {
        "topic1" | "topic2" | "topic3" | "topics" => Kind::Named(Convention::Topic),
        "topic0" | "hash" | "block_hash" | "transaction_hash" => Kind::Named(Convention::Hash),
        _ if name == "address" || name.ends_with("_address") => Kind::Named(Convention::Address),
        _ if HASHES.iter().any(|it| name.replace('_', "").ends_with(it)) => Kind::Bytes,
        _ => Kind::untyped(true),
    }
}

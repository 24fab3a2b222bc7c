//! Carries the types of 256-bit numbers into a table's columns, and out of them again.

use arrow::datatypes::{DataType, Field};
use datafusion::common::utils::base_type;
use rebundle_model::schema::{Column, ColumnType, Number};

use super::kind::{Convention, Kind};
use crate::bytes::is_bytes;

/// What is known of a query's output columns, by name.
#[derive(Clone, Debug)]
pub struct OutputKinds(pub(super) Kind);

impl OutputKinds {
    /// Says which of the columns that store the output hold numbers.
    pub fn mark(&self, columns: &mut [Column]) {
        mark_fields(&self.0, columns);
    }
}

fn mark_fields(kind: &Kind, columns: &mut [Column]) {
    columns.iter_mut().for_each(|column| mark(&kind.field(&column.name), column));
}

fn mark(kind: &Kind, column: &mut Column) {
    match &mut column.ty {
        ColumnType::List(item) => mark(kind, item),
        ColumnType::Struct(fields) => mark_fields(kind, fields),
        ColumnType::Binary | ColumnType::Fixed(_) => {
            let number = |signed| if signed { Number::Int256 } else { Number::Uint256 };
            column.number = kind.sign().map(number);
        }
        _ => {}
    }
}

/// Of a table's `field`. Only a target has `columns`.
pub fn kind(field: &Field, columns: &[Column]) -> Kind {
    let mut column = columns.iter().find(|column| column.name == *field.name());
    while let Some(ColumnType::List(item)) = column.map(|it| &it.ty) {
        column = Some(item);
    }
    if let Some(number) = column.and_then(|it| it.number) {
        return Kind::Number { signed: number == Number::Int256 };
    }
    match base_type(field.data_type()) {
        DataType::Struct(fields) => {
            let columns = match column.map(|it| &it.ty) {
                Some(ColumnType::Struct(columns)) => &columns[..],
                _ => &[],
            };
            Kind::Struct(fields.iter().map(|it| (it.name().clone(), kind(it, columns))).collect())
        }
        DataType::Map(entries, _) => map_kind(&entries),
        ty if is_bytes(&ty) => by_name(&field.name().to_lowercase()),
        _ => Kind::Unknown,
    }
}

/// Writers differ in what they call its two fields.
fn map_kind(entries: &Field) -> Kind {
    let Kind::Struct(parts) = kind(entries, &[]) else { return Kind::Unknown };
    let names = ["key", "value"].map(String::from);
    Kind::Struct(names.into_iter().zip(parts.into_iter().map(|part| part.1)).collect())
}

fn by_name(name: &str) -> Kind {
    match name {
        "topic1" | "topic2" | "topic3" | "topics" => Kind::Named(Convention::Topic),
        "topic0" | "hash" | "block_hash" | "transaction_hash" => Kind::Named(Convention::Hash),
        _ if name == "address" || name.ends_with("_address") => Kind::Named(Convention::Address),
        _ => Kind::Untyped { stored: true },
    }
}

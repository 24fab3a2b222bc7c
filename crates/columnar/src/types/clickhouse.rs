//! Binary columns that hold something else, as in files that ClickHouse wrote.
//!
//! It stores text of a fixed length as plain bytes. It stores integers of 128 and 256 bits as
//! little-endian bytes, which nothing in the file tells from a hash. Substreams labels such integers
//! as decimals, which have a sign and too few digits for them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeBinaryArray, ListArray, StringViewArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Decimal256Type, Field, FieldRef, Schema};
use parquet::basic::{ConvertedType, Type};
use parquet::file::metadata::ColumnChunkMetaData;
use rebundle_model::schema::Columns;

use super::cast::{Loss, used_values};
use super::{cast_exact, scan_type};
use crate::{Error, Footer, Input, Scan, ScanOptions};

pub use rebundle_model::schema::LITTLE_ENDIAN;

/// The type of one whose files call integers of 256 bits decimals. Functions get such words too.
pub const WORD: &str = "Word";
/// Some writers cut a bound short after this many bytes, and raise the last.
const TRUSTED_BYTES: usize = 15;

/// What one column of one file holds. Of two findings, the greater is true of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Content {
    /// Its footer counts only nulls, so its type may be its writer's guess.
    Nulls,
    /// Nothing but what its type says, or no values.
    Unknown,
    /// Hex text, but so short that bytes may look like it by chance.
    ShortHex,
    HexText,
    Bytes,
    /// Bytes or little-endian integers, at any depth.
    Ambiguous,
    /// A decimal that may be a word, at any depth.
    Word,
}

impl Content {
    /// From the footer if that tells, and otherwise from the values, until one does.
    pub async fn of(input: &Input, footer: &Footer, field: &Field) -> Result<Self, Error> {
        if footer.has_only_nulls(field.name()) && footer.content(field.name()).0 != Self::Ambiguous
        {
            return Ok(Self::Nulls);
        }
        let ty = scan_type(field.data_type());
        let is_decimal = has_wide_decimal(&ty);
        let is_binary = ty.is_binary() || ty == DataType::new_list(DataType::BinaryView, true);
        let (mut content, is_certain) = footer.content(field.name());
        if !is_decimal && (is_certain || !is_binary) {
            return Ok(if is_binary || content == Self::Ambiguous {
                content
            } else {
                Self::Unknown
            });
        }
        let schema = Arc::new(Schema::new(vec![Field::new(field.name(), ty, true)]));
        let mut scan = Scan::start(vec![input.clone()], ScanOptions::new(schema));
        while content < Self::Bytes
            && let Some(read) = scan.next().await?
        {
            content = content.max(Self::of_values(read.batch.column(0), footer));
        }
        Ok(content)
    }

    fn of_values(values: &ArrayRef, footer: &Footer) -> Self {
        if let Some(list) = values.as_list_opt::<i32>() {
            return Self::of_values(&used_values(list.offsets(), list.values()).1, footer);
        }
        if let Some(map) = values.as_map_opt() {
            let parts = [map.keys(), map.values()].map(|it| used_values(map.offsets(), it).1);
            return Self::of_decimals(&parts, footer);
        }
        if let Some(fields) = values.as_struct_opt() {
            return Self::of_decimals(fields.columns(), footer);
        }
        if let Some(decimals) = values.as_primitive_opt::<Decimal256Type>() {
            let may_be_unsigned =
                ["substreams", "parquet-go"].iter().any(|it| footer.writer().contains(it));
            let is_word = decimals.validate_decimal_precision(decimals.precision()).is_err()
                || may_be_unsigned
                    && decimals.precision() == 76
                    && decimals.iter().flatten().any(|it| it.is_negative());
            return if is_word { Self::Word } else { Self::Unknown };
        }
        let (values, is_bare) =
            (values.as_binary_view().iter().flatten(), footer.is_by_clickhouse());
        values.map(|value| Self::of_value(value, is_bare)).max().unwrap_or(Self::Unknown)
    }

    fn of_decimals(parts: &[ArrayRef], footer: &Footer) -> Self {
        let wide = parts.iter().filter(|it| has_wide_decimal(it.data_type()));
        wide.map(|it| Self::of_values(it, footer)).max().unwrap_or(Self::Unknown)
    }

    fn of_value(value: &[u8], may_be_bare: bool) -> Self {
        let text = unpadded(value);
        match text.strip_prefix(b"0x").or(may_be_bare.then_some(text)) {
            _ if text.is_empty() => Self::Unknown,
            Some(digits) if digits.iter().all(u8::is_ascii_hexdigit) => match text.len() {
                ..TRUSTED_BYTES => Self::ShortHex,
                _ => Self::HexText,
            },
            _ => Self::Bytes,
        }
    }
}

/// Whether it has, at any depth, a decimal that may be a word.
fn has_wide_decimal(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) | DataType::Map(item, _) => has_wide_decimal(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|it| has_wide_decimal(it.data_type())),
        _ => matches!(ty, DataType::Decimal256(_, 0)),
    }
}

impl Footer {
    fn writer(&self) -> &str {
        self.metadata().file_metadata().created_by().unwrap_or_default()
    }

    fn is_by_clickhouse(&self) -> bool {
        self.writer().starts_with("ClickHouse")
    }

    /// What the types and bounds show, and whether the values could show nothing else.
    pub(crate) fn content(&self, column: &str) -> (Content, bool) {
        let (is_bare, mut found, mut is_certain) =
            (self.is_by_clickhouse(), Content::Unknown, true);
        for leaf in self.leaves(column) {
            let ty = self.metadata().file_metadata().schema_descr().column(leaf);
            let is_fixed = ty.physical_type() == Type::FIXED_LEN_BYTE_ARRAY;
            let is_plain =
                ty.logical_type_ref().is_none() && ty.converted_type() == ConvertedType::NONE;
            if !is_plain || !is_fixed && ty.physical_type() != Type::BYTE_ARRAY {
                continue;
            }
            if is_bare && is_fixed && matches!(ty.type_length(), 16 | 32) {
                return (Content::Ambiguous, true);
            }
            let chunks = self.metadata().row_groups().iter().map(|group| group.column(leaf));
            let has_values = |chunk: &&ColumnChunkMetaData| {
                chunk.statistics().and_then(|it| it.null_count_opt())
                    != Some(chunk.num_values() as u64)
            };
            for statistics in chunks.filter(has_values).map(ColumnChunkMetaData::statistics) {
                let bounds =
                    statistics.map_or([None; 2], |it| [it.min_bytes_opt(), it.max_bytes_opt()]);
                for bound in bounds.map(Option::unwrap_or_default) {
                    let content =
                        Content::of_value(&bound[..bound.len().min(TRUSTED_BYTES)], is_bare);
                    (found, is_certain) =
                        (found.max(content), is_certain && content != Content::Unknown);
                }
            }
        }
        (found, is_certain || found == Content::Bytes)
    }
}

/// For [`crate::ScanOptions::little_endian`].
pub fn little_endian_columns(columns: &Columns) -> Vec<String> {
    let Columns::Imported(columns) = columns else { return Vec::new() };
    columns
        .iter()
        .filter(|it| [LITTLE_ENDIAN, WORD].contains(&&*it.ty))
        .map(|it| it.name.clone())
        .collect()
}

/// For [`crate::ScanOptions::undecided`].
pub fn undecided_columns(columns: &Columns) -> Vec<String> {
    let Columns::Imported(columns) = columns else { return Vec::new() };
    let undecided = columns.iter().filter(|it| it.ty.contains("Binary") && !it.raw_bytes);
    undecided.map(|it| it.name.clone()).collect()
}

/// Values of a fixed width, each with its bytes in the opposite order.
pub(crate) fn reversed(array: ArrayRef) -> ArrayRef {
    let (width, mut bytes) = if let Some(words) = array.as_fixed_size_binary_opt() {
        (words.value_length(), words.value_data().to_vec())
    } else if let Some(decimals) = array.as_primitive_opt::<Decimal256Type>() {
        (32, decimals.values().iter().flat_map(|value| value.to_le_bytes()).collect())
    } else {
        return array;
    };
    bytes.chunks_exact_mut(width.max(1) as usize).for_each(<[u8]>::reverse);
    Arc::new(FixedSizeBinaryArray::new(width, bytes.into(), array.nulls().cloned()))
}

/// As [`cast_exact`], and bytes become text where the source's import found that they are.
pub(crate) fn cast_stored(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, Loss> {
    if let (Some(list), DataType::List(item)) = (array.as_list_opt::<i32>(), to)
        && *item.data_type() == DataType::Utf8View
    {
        let (offsets, values) = used_values(list.offsets(), list.values());
        let values = cast_stored(&values, item.data_type())?;
        return Ok(Arc::new(ListArray::try_new(
            item.clone(),
            offsets,
            values,
            list.nulls().cloned(),
        )?));
    }
    if *to != DataType::Utf8View || scan_type(array.data_type()) != DataType::BinaryView {
        let zoned = with_zones(array.data_type(), to);
        return match zoned == *array.data_type() {
            true => cast_exact(array, to),
            false => cast_exact(
                &cast_with_options(
                    array,
                    &zoned,
                    &CastOptions { safe: false, ..CastOptions::default() },
                )?,
                to,
            ),
        };
    }
    let is_padded = matches!(array.data_type(), DataType::FixedSizeBinary(_));
    let bytes = cast(array, &DataType::BinaryView)?;
    let text = |value| str::from_utf8(if is_padded { unpadded(value) } else { value });
    let texts = bytes.as_binary_view().iter().map(|value| value.map(text).transpose());
    match texts.collect::<Result<StringViewArray, _>>() {
        Ok(texts) => Ok(Arc::new(texts)),
        Err(_) => Err(Loss::Type { from: "binary".into(), to: "text".into() }),
    }
}

/// An INT96 does not say that it is in UTC. Its Iceberg or Delta table does.
fn with_zones(stored: &DataType, declared: &DataType) -> DataType {
    use DataType::*;
    let inner = |ours: &FieldRef, theirs: &FieldRef| {
        let ty = with_zones(ours.data_type(), theirs.data_type());
        Arc::new(Field::clone(ours).with_data_type(ty))
    };
    match (stored, declared) {
        (Timestamp(unit, None), Timestamp(_, zone)) => Timestamp(*unit, zone.clone()),
        (List(ours), List(theirs)) => List(inner(ours, theirs)),
        (LargeList(ours), List(theirs)) => LargeList(inner(ours, theirs)),
        (Map(ours, is_sorted), Map(theirs, _)) => Map(inner(ours, theirs), *is_sorted),
        (Struct(ours), Struct(theirs)) => {
            let field = |it| inner(it, theirs.find(it.name()).map_or(it, |(_, same)| same));
            Struct(ours.iter().map(field).collect())
        }
        _ => stored.clone(),
    }
}

/// A `FixedString` is filled up with zeros.
fn unpadded(value: &[u8]) -> &[u8] {
    &value[..value.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}

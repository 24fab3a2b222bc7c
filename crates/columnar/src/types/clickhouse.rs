//! Binary columns that hold something else, as in files that ClickHouse wrote.
//!
//! It stores text of a fixed length as plain bytes. It stores integers of 128 and 256 bits as
//! little-endian bytes, which nothing in the file tells from a hash.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeBinaryArray, ListArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use parquet::basic::{ConvertedType, Type};
use rebundle_model::schema::Columns;

use super::cast::{Loss, used_values};
use super::{cast_exact, scan_type};
use crate::Footer;

/// The type of a source's column whose files have little-endian integers. Functions get them as
/// big-endian bytes, like the chain's own words.
pub const LITTLE_ENDIAN: &str = "LittleEndian";
/// Some writers cut a bound short after this many bytes, and raise the last.
const TRUSTED_BYTES: usize = 15;

/// What a file's footer shows of one binary column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Content {
    /// It has no values, or no bounds.
    Unknown,
    HexText,
    Bytes,
    /// Bytes or little-endian integers, at any depth.
    Ambiguous,
}

impl Footer {
    pub fn content(&self, column: &str) -> Content {
        let file = self.metadata().file_metadata();
        let by_clickhouse = file.created_by().is_some_and(|name| name.starts_with("ClickHouse"));
        let of_leaf = |leaf: usize| {
            let ty = file.schema_descr().column(leaf);
            let is_fixed = ty.physical_type() == Type::FIXED_LEN_BYTE_ARRAY;
            let is_plain =
                ty.logical_type_ref().is_none() && ty.converted_type() == ConvertedType::NONE;
            if !is_plain || !is_fixed && ty.physical_type() != Type::BYTE_ARRAY {
                return Content::Unknown;
            }
            let of_bound = |bound: &[u8]| {
                let text = unpadded(&bound[..bound.len().min(TRUSTED_BYTES)]);
                match text.strip_prefix(b"0x").or(by_clickhouse.then_some(text)) {
                    Some(_) if text.is_empty() => Content::Unknown,
                    Some(digits) if digits.iter().all(u8::is_ascii_hexdigit) => Content::HexText,
                    _ => Content::Bytes,
                }
            };
            let groups = self.metadata().row_groups().iter();
            let bounds = groups.filter_map(|group| group.column(leaf).statistics());
            let bounds = bounds.flat_map(|it| [it.min_bytes_opt(), it.max_bytes_opt()]).flatten();
            match by_clickhouse && is_fixed && matches!(ty.type_length(), 16 | 32) {
                true => Content::Ambiguous,
                false => bounds.map(of_bound).max().unwrap_or(Content::Unknown),
            }
        };
        self.leaves(column).map(of_leaf).max().unwrap_or(Content::Unknown)
    }
}

/// For [`crate::ScanOptions::little_endian`].
pub fn little_endian_columns(columns: &Columns) -> Vec<String> {
    let Columns::Imported(columns) = columns else { return Vec::new() };
    columns.iter().filter(|it| it.ty == LITTLE_ENDIAN).map(|it| it.name.clone()).collect()
}

/// Values of a fixed width, each with its bytes in the opposite order.
pub(crate) fn reversed(array: ArrayRef) -> ArrayRef {
    let Some(words) = array.as_fixed_size_binary_opt() else { return array };
    let (width, mut bytes) = (words.value_length(), words.value_data().to_vec());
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
        return cast_exact(array, to);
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

/// A `FixedString` is filled up with zeros.
fn unpadded(value: &[u8]) -> &[u8] {
    &value[..value.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}

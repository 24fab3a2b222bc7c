//! Reads an argument that holds bytes, as binary of any kind or as hex text, into views.

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, BooleanArray, UInt64Array,
};
use arrow::compute::{cast, nullif, take};
use arrow::datatypes::DataType;
use datafusion::error::Result;

use crate::rows::Rows;

/// Stands for text that is not hex. One byte is no topic, selector, word or encoding, so the row
/// is rejected, whereas null would pass for an absent topic or for empty data.
const UNFIT: &[u8] = &[0];

pub fn is_text(ty: &DataType) -> bool {
    match ty {
        DataType::Dictionary(_, values) => is_text(values),
        _ => matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View),
    }
}

pub fn holds_bytes(ty: &DataType) -> bool {
    match ty {
        DataType::Dictionary(_, values) => holds_bytes(values),
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => true,
        DataType::FixedSizeBinary(_) | DataType::Null => true,
        _ => is_text(ty),
    }
}

/// Whether `ty` is binary of any kind.
pub fn is_bytes(ty: &DataType) -> bool {
    holds_bytes(ty) && !is_text(ty) && !ty.is_null()
}

/// A type in an analyst's words.
pub fn describe(ty: &DataType) -> &'static str {
    match ty {
        _ if is_text(ty) => "text",
        _ if is_bytes(ty) => "binary",
        _ if ty.is_integer() => "an integer",
        _ if ty.is_decimal() => "a decimal",
        _ if ty.is_floating() => "a double",
        _ if ty.is_temporal() => "a time",
        _ if list_item(ty).is_some() => "a list",
        DataType::Boolean => "a boolean",
        DataType::Null => "null",
        _ => "a struct or a map",
    }
}

/// The type of the items of `ty`, if it is a list.
pub fn list_item(ty: &DataType) -> Option<&DataType> {
    match ty {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            Some(item.data_type())
        }
        _ => None,
    }
}

/// The bytes to decode. Reading hex is costly, so text outside the `wanted` rows gives null.
pub fn views(array: &dyn Array, wanted: Option<&Rows>) -> Result<BinaryViewArray> {
    match wanted.filter(|_| is_text(array.data_type())) {
        Some(wanted) => {
            let others = BooleanArray::new(!&wanted.clone().into_mask(), None);
            convert(&nullif(array, &others)?, Some(UNFIT))
        }
        None => convert(array, Some(UNFIT)),
    }
}

/// As [`views`], but text that is not hex gives `invalid`.
pub fn convert(array: &dyn Array, invalid: Option<&[u8]>) -> Result<BinaryViewArray> {
    if !is_text(array.data_type()) {
        return Ok(cast(array, &DataType::BinaryView)?.as_binary_view().clone());
    }
    let text = cast(array, &DataType::Utf8View)?;
    let text = text.as_string_view();
    let mut builder = BinaryViewBuilder::with_capacity(text.len());
    let mut bytes = Vec::new();
    for value in text {
        builder.append_option(value.and_then(|hex| {
            let digits = after_prefix(hex).unwrap_or(hex);
            bytes.resize(digits.len() / 2, 0);
            const_hex::decode_to_slice(digits, &mut bytes).map_or(invalid, |()| Some(&bytes))
        }));
    }
    Ok(builder.finish())
}

/// What follows `0x`, if `text` starts so.
pub fn after_prefix(text: &str) -> Option<&str> {
    text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))
}

/// Item `index` of each list, or null where the list is shorter.
pub fn nth(lists: &ArrayRef, index: usize) -> Result<ArrayRef> {
    let item = list_item(lists.data_type()).cloned().unwrap_or(DataType::Null);
    let lists = cast(lists, &DataType::new_large_list(item, true))?;
    let lists = lists.as_list::<i64>();
    let positions = lists.offsets().windows(2).enumerate().map(|(row, ends)| {
        let position = ends[0] as u64 + index as u64;
        (lists.is_valid(row) && position < ends[1] as u64).then_some(position)
    });
    Ok(take(lists.values(), &positions.collect::<UInt64Array>(), None)?)
}

/// The bytes at `row`. Null counts as empty.
#[inline]
pub fn value(array: &BinaryViewArray, row: usize) -> &[u8] {
    if array.is_valid(row) { array.value(row) } else { &[] }
}

//! Reads an argument that holds bytes, as binary of any kind or as hex text.

use std::borrow::Cow;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, BooleanArray, FixedSizeBinaryArray,
    NullBufferBuilder, StringArray, UInt64Array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{cast, nullif, take};
use arrow::datatypes::DataType;
use datafusion::error::{DataFusionError, Result};
use rebundle_kernels::{into_text, quick_cast};

use crate::fit::Word;
use crate::rows::Rows;
use crate::types::WORD;

/// Stands for text that is not hex. One byte is no topic, selector, word or encoding, so the row
/// is rejected, whereas null would pass for an absent topic or for empty data.
pub const UNFIT: &[u8] = &[0];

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

/// Bytes in whichever layout they came. Kernels read any of them in place.
#[derive(Clone)]
pub enum ByteColumn {
    Views(BinaryViewArray),
    Dense(BinaryArray),
    Fixed(FixedSizeBinaryArray),
}

/// Runs `$body` with `$array` the column's own type of array, so that its loops are compiled for it.
macro_rules! in_layout {
    ($column:expr, $array:ident => $body:expr) => {
        match $column {
            $crate::bytes::ByteColumn::Views($array) => $body,
            $crate::bytes::ByteColumn::Dense($array) => $body,
            $crate::bytes::ByteColumn::Fixed($array) => $body,
        }
    };
}
pub(crate) use in_layout;

impl ByteColumn {
    /// Text that is not hex gives `invalid`.
    pub fn of(array: &dyn Array, invalid: Option<&[u8]>) -> Result<Self> {
        Ok(match array.data_type() {
            DataType::Binary => Self::Dense(array.as_binary().clone()),
            DataType::FixedSizeBinary(_) => Self::Fixed(array.as_fixed_size_binary().clone()),
            ty if is_text(ty) => Self::Dense(parse_hex(array, invalid)?),
            _ => Self::Views(cast(array, &DataType::BinaryView)?.as_binary_view().clone()),
        })
    }

    /// The bytes to decode. Reading hex is costly, so text outside the `wanted` rows gives null.
    pub fn to_decode(array: &dyn Array, wanted: Option<&Rows>) -> Result<Self> {
        match wanted.filter(|_| is_text(array.data_type())) {
            Some(wanted) => {
                let others = BooleanArray::new(!&wanted.clone().into_mask(), None);
                Self::of(&nullif(array, &others)?, Some(UNFIT))
            }
            None => Self::of(array, Some(UNFIT)),
        }
    }

    pub fn array(&self) -> &dyn Array {
        in_layout!(self, array => array)
    }

    /// Null counts as empty.
    #[inline]
    pub fn value(&self, row: usize) -> &[u8] {
        in_layout!(self, array => if array.is_valid(row) { array.value(row) } else { &[] })
    }

    pub fn views(&self) -> BinaryViewArray {
        let views =
            cast_layout(self.array(), &DataType::BinaryView).expect("any bytes can be viewed");
        views.as_binary_view().clone()
    }

    /// Each of `rows` that is a word, and zero for the others.
    pub fn words(&self, rows: &Rows) -> Cow<'_, [Word]> {
        if let Self::Fixed(array) = self
            && array.value_length() == WORD as i32
        {
            return Cow::Borrowed(&array.value_data().as_chunks().0[..array.len()]);
        }
        in_layout!(self, array => rows.map([0; WORD], |row| array.value(row).as_array().copied()))
            .into()
    }
}

/// As Arrow's cast, but quicker.
pub fn cast_layout(array: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    Ok(quick_cast(array, to).map_or_else(|| cast(array, to), Ok)?)
}

/// Text that is not hex gives `invalid`.
pub fn convert(array: &dyn Array, invalid: Option<&[u8]>) -> Result<BinaryViewArray> {
    Ok(ByteColumn::of(array, invalid)?.views())
}

pub fn parse_hex(text: &dyn Array, invalid: Option<&[u8]>) -> Result<BinaryArray> {
    match text.as_string_opt::<i32>() {
        Some(dense) => parse_each(dense.iter(), invalid),
        None => parse_each(cast(text, &DataType::Utf8View)?.as_string_view().iter(), invalid),
    }
}

fn parse_each<'a>(
    texts: impl ExactSizeIterator<Item = Option<&'a str>> + Clone,
    invalid: Option<&[u8]>,
) -> Result<BinaryArray> {
    let size = texts.clone().flatten().map(|text| text.len() / 2 + 1).sum();
    fits_offsets(size)?;
    let (mut bytes, mut end) = (vec![0; size], 0);
    let (mut offsets, mut valid) = (vec![0], NullBufferBuilder::new(texts.len()));
    offsets.extend(texts.map(|text| {
        let length = text.map(trimmed).and_then(|text| {
            let digits = match after_prefix(text) {
                // A node's quantity, which no decoding takes.
                Some(odd) if odd.len() % 2 == 1 && invalid.is_none() => &format!("0{odd}"),
                digits => digits.unwrap_or(text),
            };
            match const_hex::decode_to_slice(digits, &mut bytes[end..][..digits.len() / 2]) {
                Ok(()) => Some(digits.len() / 2),
                Err(_) => invalid
                    .inspect(|it| bytes[end..][..it.len()].copy_from_slice(it))
                    .map(<[u8]>::len),
            }
        });
        valid.append(length.is_some());
        end += length.unwrap_or(0);
        end as i32
    }));
    Ok(BinaryArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), valid.finish())?)
}

/// Text whose rows `write` appends to one buffer.
pub fn texts(
    rows: usize,
    bytes: usize,
    nulls: Option<NullBuffer>,
    mut write: impl FnMut(usize, &mut Vec<u8>),
) -> Result<StringArray> {
    let (mut text, mut offsets) = (Vec::with_capacity(bytes), Vec::with_capacity(rows + 1));
    offsets.push(0);
    offsets.extend((0..rows).map(|row| {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            write(row, &mut text);
        }
        text.len() as i32
    }));
    fits_offsets(text.len())?;
    Ok(into_text(BinaryArray::try_new(OffsetBuffer::new(offsets.into()), text.into(), nulls)?)?)
}

/// Text as it is for a dense reader, and behind views for any other.
pub fn text_type(is_dense: bool) -> DataType {
    if is_dense { DataType::Utf8 } else { DataType::Utf8View }
}

pub fn fits_offsets(bytes: usize) -> Result<i32> {
    let too_large = |_| DataFusionError::ResourcesExhausted("a batch has over 2 GiB of hex".into());
    i32::try_from(bytes).map_err(too_large)
}

pub fn is_hex(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether `ty`, or any type inside it, passes `test`.
pub fn has_leaf(ty: &DataType, test: fn(&DataType) -> bool) -> bool {
    match ty {
        DataType::Struct(fields) => fields.iter().any(|it| has_leaf(it.data_type(), test)),
        DataType::Map(entries, _) => has_leaf(entries.data_type(), test),
        _ => list_item(ty).map_or(test(ty), |item| has_leaf(item, test)),
    }
}

/// What follows `0x`, or the `\x` that PostgreSQL writes, if `text` starts so.
#[inline]
pub fn after_prefix(text: &str) -> Option<&str> {
    matches!(text.as_bytes(), [b'0', b'x' | b'X', ..] | [b'\\', b'x', ..]).then(|| &text[2..])
}

/// Without the spaces around it, as CSVs have them. Hex seldom has any, so that is found out first.
#[inline]
pub fn trimmed(text: &str) -> &str {
    match text.as_bytes() {
        [first, .., last] if first.is_ascii_graphic() && last.is_ascii_graphic() => text,
        _ => text
            .trim_matches(|it: char| it.is_whitespace() || matches!(it, '\u{200b}' | '\u{feff}')),
    }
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

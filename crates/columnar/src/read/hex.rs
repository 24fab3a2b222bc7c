//! Hex text as a storage format: the scan gives the bytes that it spells.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use parquet::errors::Result;

use super::gather::Gather;
use super::page::invalid;
use crate::types::cast_stored;

/// Writes the bytes that `text` spells at the start of `out`, and says how many they are. Any text
/// but pairs of digits, perhaps after `0x`, gives one zero, which is no topic, word or encoding.
///
/// `out` must be longer than half of `text`. None if that is not UTF-8.
#[inline(always)]
pub(super) fn parse(text: &[u8], out: &mut [u8]) -> Option<usize> {
    let ([b'0', b'x' | b'X', digits @ ..] | digits) = text;
    let length = digits.len() / 2;
    if digits.is_empty() || const_hex::decode_to_slice(digits, &mut out[..length]).is_ok() {
        return Some(length);
    }
    out[0] = 0;
    str::from_utf8(text).is_ok().then_some(1)
}

/// Parses a column that is text to a scan, given in a file's own type.
pub(super) fn parse_array(stored: &ArrayRef) -> Result<ArrayRef> {
    let texts = cast_stored(stored, &DataType::Utf8View).map_err(|it| invalid(&it.to_string()))?;
    let (texts, mut parsed) = (texts.as_string_view(), Gather::default());
    let each = || texts.iter().map(|text| text.unwrap_or_default().as_bytes());
    parsed.extend_parsed(each(), texts.nulls(), each().map(<[u8]>::len).sum())?;
    Ok(Arc::new(parsed.finish()?))
}

//! Hex text as a storage format: the scan gives the bytes that it spells.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use parquet::errors::Result;
use rebundle_kernels::Gather;

use super::page::invalid;
use crate::types::cast_stored;

pub(super) fn check(is_text: bool) -> Result<()> {
    if is_text { Ok(()) } else { Err(invalid("its text is not UTF-8")) }
}

/// Parses a column that is text to a scan, given in a file's own type.
pub(super) fn parse_array(stored: &ArrayRef) -> Result<ArrayRef> {
    let texts = cast_stored(stored, &DataType::Utf8View).map_err(|it| invalid(&it.to_string()))?;
    let (texts, mut parsed) = (texts.as_string_view(), Gather::default());
    let each = || texts.iter().map(|text| text.unwrap_or_default().as_bytes());
    check(parsed.extend_parsed(each(), texts.nulls(), each().map(<[u8]>::len).sum()))?;
    Ok(Arc::new(parsed.finish()?))
}

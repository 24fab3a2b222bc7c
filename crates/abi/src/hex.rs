//! Writes bytes as hex text.

use arrow::array::{Array, AsArray, BinaryArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::error::Result;
use rebundle_kernels::hex::prefixed;
use rebundle_kernels::{even_offsets, even_width, into_text};

use crate::bytes::{self, ByteColumn, cast_layout};
use crate::types::{ADDRESS, WORD};

pub fn encode(column: &ByteColumn) -> Result<StringArray> {
    let dense = cast_layout(column.array(), &DataType::Binary)?;
    let dense = dense.as_binary::<i32>();
    let place = |row: usize| (dense.offsets()[row] - dense.offsets()[0]) as usize;
    let all = &dense.value_data()[dense.offsets()[0] as usize..][..place(dense.len())];
    let size = 2 * (all.len() + dense.len());
    bytes::fits_offsets(size)?;
    let text = match even_width(dense.offsets()).filter(|_| dense.null_count() == 0) {
        Some(ADDRESS) => Some(prefixed::<ADDRESS, { 2 + 2 * ADDRESS }>(all.as_chunks().0)),
        Some(WORD) => Some(prefixed::<WORD, { 2 + 2 * WORD }>(all.as_chunks().0)),
        _ => None,
    };
    if let Some(text) = text {
        let offsets = even_offsets(size / dense.len(), dense.len());
        return Ok(into_text(BinaryArray::try_new(offsets, text.into(), None)?)?);
    }
    // One long call spends its time in the vector loop, where one for each value would not.
    let digits = const_hex::encode(all);
    let write = |row, text: &mut Vec<u8>| {
        text.extend_from_slice(b"0x");
        text.extend_from_slice(&digits.as_bytes()[2 * place(row)..2 * place(row + 1)]);
    };
    bytes::texts(dense.len(), size, dense.nulls().cloned(), write)
}

//! Writes bytes as hex text.

use arrow::array::{Array, AsArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use datafusion::error::Result;
use multiversion::multiversion;

use crate::bytes::{self, ByteColumn, cast_layout, even_width};
use crate::types::{ADDRESS, WORD};

pub fn encode(column: &ByteColumn) -> Result<StringArray> {
    let dense = cast_layout(column.array(), &DataType::Binary)?;
    let dense = dense.as_binary::<i32>();
    let place = |row: usize| (dense.offsets()[row] - dense.offsets()[0]) as usize;
    let all = &dense.value_data()[dense.offsets()[0] as usize..][..place(dense.len())];
    let size = 2 * (all.len() + dense.len());
    bytes::fits_offsets(size)?;
    let text = match even_width(dense).filter(|_| dense.null_count() == 0) {
        Some(ADDRESS) => Some(prefixed::<ADDRESS, { 2 + 2 * ADDRESS }>(all.as_chunks().0)),
        Some(WORD) => Some(prefixed::<WORD, { 2 + 2 * WORD }>(all.as_chunks().0)),
        _ => None,
    };
    if let Some(text) = text {
        let offsets = OffsetBuffer::from_repeated_length(size / dense.len(), dense.len());
        return Ok(StringArray::try_new(offsets, text.into(), None)?);
    }
    // One long call spends its time in the vector loop, where one for each value would not.
    let digits = const_hex::encode(all);
    let write = |row, text: &mut Vec<u8>| {
        text.extend_from_slice(b"0x");
        text.extend_from_slice(&digits.as_bytes()[2 * place(row)..2 * place(row + 1)]);
    };
    bytes::texts(dense.len(), size, dense.nulls().cloned(), write)
}

/// As above, but for so few values at a time that their digits stay in the nearest cache, and at a
/// width that makes each copy a few moves.
#[multiversion(targets("x86_64+avx2"))]
fn prefixed<const BYTES: usize, const TEXT: usize>(values: &[[u8; BYTES]]) -> Vec<u8> {
    const AT_ONCE: usize = 128;
    let (mut texts, mut digits) = (Vec::with_capacity(values.len()), [0; 2 * WORD * AT_ONCE]);
    for some in values.chunks(AT_ONCE) {
        let digits = &mut digits[..2 * BYTES * some.len()];
        const_hex::encode_to_slice(some.as_flattened(), digits).expect("it has two for each");
        texts.extend(digits.chunks_exact(2 * BYTES).map(|digits| {
            let mut text = [0; TEXT];
            text[..2].copy_from_slice(b"0x");
            text[2..].copy_from_slice(digits);
            text
        }));
    }
    texts.into_flattened()
}

//! Kernels between columns of bytes and of hex text.

use std::iter::zip;

use arrow::array::{Array, AsArray, BinaryArray, NullBufferBuilder, StringArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::error::Result;
use multiversion::multiversion;

use crate::bytes::{ByteColumn, ascii, fits_offsets, in_layout, texts};
use crate::fit::Word;
use crate::types::{ADDRESS, WORD};

/// Their digits stay in the first-level cache.
const VALUES_AT_ONCE: usize = 128;

/// Each value as `0x` and its digits.
pub fn encode(column: &ByteColumn) -> Result<StringArray> {
    let nulls = column.array().nulls().cloned();
    let (text, width) = match column {
        ByteColumn::Fixed(all) if all.value_length() == ADDRESS as i32 => {
            (encode_even::<ADDRESS, { 2 * ADDRESS }>(all.value_data()), ADDRESS)
        }
        ByteColumn::Fixed(all) if all.value_length() == WORD as i32 => {
            (encode_even::<WORD, { 2 * WORD }>(all.value_data()), WORD)
        }
        _ => {
            let rows = column.array().len();
            return in_layout!(column, all => texts(rows, (2 + 2 * WORD) * rows, nulls, |row, text| {
                let (value, start) = (all.value(row), text.len() + 2);
                text.extend_from_slice(b"0x");
                text.resize(start + 2 * value.len(), 0);
                const_hex::encode_to_slice(value, &mut text[start..]).expect("there is room");
            }));
        }
    };
    fits_offsets(text.len())?;
    Ok(ascii(OffsetBuffer::from_repeated_length(2 + 2 * width, column.array().len()), text, nulls))
}

/// One long call spends its time in the vector loop, where one for each value would not.
fn encode_even<const WIDTH: usize, const DIGITS: usize>(values: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(values.len() / WIDTH * (2 + DIGITS));
    let mut digits = [[0; DIGITS]; VALUES_AT_ONCE];
    for values in values.chunks(VALUES_AT_ONCE * WIDTH) {
        let digits = &mut digits[..values.len() / WIDTH];
        const_hex::encode_to_slice(values, digits.as_flattened_mut()).expect("there is room");
        let start = text.len();
        text.resize(start + digits.len() * (2 + DIGITS), 0);
        for (text, digits) in zip(text[start..].chunks_exact_mut(2 + DIGITS), digits) {
            text[..2].copy_from_slice(b"0x");
            text[2..].copy_from_slice(digits);
        }
    }
    text
}

/// Text that is not hex gives `invalid`.
pub fn parse(text: &dyn Array, invalid: Option<&[u8]>) -> Result<BinaryArray> {
    if text.null_count() == text.len() {
        return Ok(BinaryArray::new_null(text.len()));
    }
    let text = cast(text, &DataType::Utf8)?;
    let (offsets, bytes, mut valid) = parse_each(text.as_string(), invalid);
    fits_offsets(bytes.len())?;
    let offsets = OffsetBuffer::new(offsets.into());
    Ok(BinaryArray::try_new(offsets, Buffer::from_vec(bytes), valid.finish())?)
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn parse_each(
    texts: &StringArray,
    invalid: Option<&[u8]>,
) -> (Vec<i32>, Vec<u8>, NullBufferBuilder) {
    let (all, ends) = (texts.value_data(), texts.value_offsets());
    let mut bytes = Vec::with_capacity((ends[texts.len()] - ends[0]) as usize / 2 + WORD);
    let (mut offsets, mut valid) = (vec![0; ends.len()], NullBufferBuilder::new(texts.len()));
    for (row, (ends, offset)) in zip(ends.windows(2), &mut offsets[1..]).enumerate() {
        let (start, is_text) = (bytes.len(), texts.is_valid(row));
        let is_hex = is_text && parse_one(&all[ends[0] as usize..ends[1] as usize], &mut bytes);
        if !is_hex {
            bytes.truncate(start);
            bytes.extend_from_slice(invalid.filter(|_| is_text).unwrap_or_default());
        }
        valid.append(is_hex || is_text && invalid.is_some());
        *offset = bytes.len() as i32;
    }
    (offsets, bytes, valid)
}

/// Appends the bytes of `text` if it is hex, and otherwise anything.
#[inline(always)]
fn parse_one(text: &[u8], bytes: &mut Vec<u8>) -> bool {
    let digits = if let [b'0', b'x' | b'X', digits @ ..] = text { digits } else { text };
    let (words, rest) = digits.as_chunks();
    let mut is_hex = true;
    for digits in words {
        let (word, fits) = parse_word(digits);
        bytes.extend_from_slice(&word);
        is_hex &= fits;
    }
    if !rest.is_empty() {
        let start = bytes.len();
        bytes.resize(start + rest.len() / 2, 0);
        is_hex &= const_hex::decode_to_slice(rest, &mut bytes[start..]).is_ok();
    }
    is_hex
}

/// Topics and data are whole words. This compiles to a dozen vector instructions, where a call of
/// the library costs several times as much before it starts.
#[inline(always)]
fn parse_word(digits: &[u8; 2 * WORD]) -> (Word, bool) {
    let (mut nibbles, mut word, mut strays) = ([0; 2 * WORD], [0; WORD], 0);
    for (nibble, digit) in zip(&mut nibbles, digits) {
        let (number, letter) = (digit.wrapping_sub(b'0'), (digit | 0x20).wrapping_sub(b'a'));
        strays |= u8::from((number > 9) & (letter > 5));
        *nibble = number.min(letter.wrapping_add(10));
    }
    for (byte, pair) in zip(&mut word, nibbles.as_chunks().0) {
        let pair = u16::from_le_bytes(*pair);
        *byte = (pair << 4 | pair >> 8) as u8;
    }
    (word, strays == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_parses_as_the_library_reads_it_with_any_byte_in_any_place() {
        for (at, byte) in (0..2 * WORD).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut digits = *b"0123456789abcdefABCDEF9876543210fedcbaFEDCBA00ff11ee22dd33cc44bb";
            digits[at] = byte;
            let (word, fits) = parse_word(&digits);
            let expected = const_hex::decode(digits).ok().filter(|bytes| bytes.len() == WORD);
            assert_eq!(fits.then(|| word.to_vec()), expected, "{byte} at {at}");
        }
    }
}

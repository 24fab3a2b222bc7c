//! Random hex digits have four bits each, so their codes need no counting, tree or lookup.

use std::iter::zip;

use multiversion::multiversion;

use super::{STREAMS, section};

/// So many fill a byte of each stream.
pub const DIGITS: usize = 2 * STREAMS;

/// Appends a literals section, if the bytes are a multiple of [`DIGITS`], all in lower case.
pub fn encode(digits: &[u8], out: &mut Vec<u8>) -> bool {
    let lengths = std::array::from_fn(|byte| if is_digit(byte as u8) { 4 } else { 0 });
    digits.len().is_multiple_of(DIGITS)
        && section(digits, &lengths, out, |digits, out| {
            // A stream is read from its end, where a set bit marks its start.
            let start = out.len();
            out.resize(start + digits.len() / 2, 0);
            let is_hex = pack(digits, &mut out[start..]);
            out.push(1);
            is_hex.then_some(())
        })
        .is_some()
}

#[inline(always)]
fn is_digit(byte: u8) -> bool {
    (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6)
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn pack(digits: &[u8], out: &mut [u8]) -> bool {
    for (byte, pair) in zip(out.iter_mut().rev(), digits.as_chunks().0) {
        let pair = u16::from_le_bytes(*pair);
        let nibbles = (pair & 0x0F0F) + (pair >> 6 & 0x0101) * 9;
        *byte = (nibbles << 4 | nibbles >> 8) as u8;
    }
    let mut others = 0;
    for byte in digits {
        others |= u8::from(!is_digit(*byte));
    }
    others == 0
}

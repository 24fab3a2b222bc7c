//! Loops over bytes and text that lie end to end, for the scan, the decoders and the joins.
//!
//! A chain's values are short, and most columns have one width. Libraries spend their time on such values
//! in a call for each, and these take a few vector instructions. They are plain `for` loops, since an
//! iterator's `fold` is not compiled for the processor that its caller is.

mod bits;
mod cast;
mod gather;
pub mod hex;
pub mod keys;
pub mod runs;
#[cfg(test)]
mod tests;

use arrow::array::{BinaryArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::error::ArrowError;
use multiversion::multiversion;

pub use self::bits::set_places;
pub use self::cast::quick_cast;
pub use self::gather::{Gather, NULL, Places, count_nulls, nulls_of, take};

/// The length of every value, if there are some and they have the same.
#[multiversion(targets("x86_64+avx2"))]
pub fn even_width(offsets: &[i32]) -> Option<usize> {
    let (width, mut differ) = (offsets.get(1)? - offsets[0], 0);
    for [start, end] in offsets.array_windows() {
        differ |= (end - start) ^ width;
    }
    (differ == 0).then_some(width as usize)
}

#[multiversion(targets("x86_64+avx2"))]
pub fn longest(offsets: &[i32]) -> usize {
    let mut most = 0;
    for [start, end] in offsets.array_windows() {
        most = most.max(end - start);
    }
    most as usize
}

/// As `OffsetBuffer::from_repeated_length`, which checks each one.
#[expect(unsafe_code, reason = "checking the offsets takes longer than making them")]
pub fn even_offsets(width: usize, count: usize) -> OffsetBuffer<i32> {
    assert!(width.saturating_mul(count) <= i32::MAX as usize, "a batch's memory is limited");
    let (mut offsets, mut end) = (vec![0; count + 1], 0);
    for offset in &mut offsets[1..] {
        end += width as i32;
        *offset = end;
    }
    // SAFETY: they begin with zero and never fall, since the last one fits.
    unsafe { OffsetBuffer::new_unchecked(offsets.into()) }
}

#[multiversion(targets("x86_64+avx2"))]
pub fn is_ascii(bytes: &[u8]) -> bool {
    for stretch in bytes.chunks(4096) {
        let mut all = 0;
        for byte in stretch {
            all |= byte;
        }
        if !u8::is_ascii(&all) {
            return false;
        }
    }
    true
}

pub fn into_text(binary: BinaryArray) -> Result<StringArray, ArrowError> {
    text_after(0, binary)
}

/// So many of its first bytes must be `ascii`.
#[expect(unsafe_code, reason = "checking UTF-8 also visits the start of every value")]
fn text_after(ascii: usize, binary: BinaryArray) -> Result<StringArray, ArrowError> {
    if !is_ascii(&binary.value_data()[ascii..]) {
        return StringArray::try_from_binary(binary);
    }
    let (offsets, bytes, nulls) = binary.into_parts();
    // SAFETY: these are the parts of a valid array, and every slice of ASCII is UTF-8.
    Ok(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
}

/// Spares hashes and addresses a call of `memcmp`.
#[inline(always)]
pub fn same(a: &[u8], b: &[u8]) -> bool {
    if a.len() != b.len() || !(16..=80).contains(&a.len()) {
        return a == b;
    }
    let word = |bytes: &[u8], at: usize| u128::from_ne_bytes(bytes[at..at + 16].as_chunks().0[0]);
    let differ = |at: usize| word(a, at) ^ word(b, at);
    let last = a.len() - 16;
    let middle =
        if last > 16 { differ(16) | differ(last.min(32)) | differ(last.min(48)) } else { 0 };
    differ(0) | differ(last) | middle == 0
}

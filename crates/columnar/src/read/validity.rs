//! Which rows have a value. A page stores none for its nulls.

use std::iter::zip;
use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use multiversion::multiversion;

use super::plain::NULL;

/// Turns a page's rows into the ordinals of their values.
pub(super) struct Validity {
    /// `None` if no row is null.
    bits: Option<BooleanBuffer>,
    /// Each 64 of them, and how many values lie before those.
    words: Vec<(u64, u32)>,
}

impl Validity {
    pub fn new(bits: Option<BooleanBuffer>) -> Self {
        let (bits, mut count) = (bits.filter(BooleanBuffer::has_false), 0);
        let mut words = Vec::new();
        if let Some(bits) = &bits {
            words.extend(bits.bit_chunks().iter_padded().chain([0]).map(|word| {
                count += word.count_ones();
                (word, count - word.count_ones())
            }));
        }
        Self { bits, words }
    }

    /// Those of the values in `rows`.
    pub fn ordinals(&self, rows: Range<usize>) -> Range<usize> {
        let before =
            |row| if self.bits.is_none() { row } else { rank(&self.words, row).0 as usize };
        before(rows.start)..before(rows.end)
    }

    /// Replaces each row by its ordinal, or by [`NULL`].
    pub fn locate(&self, rows: &mut [u32]) {
        if self.bits.is_some() {
            locate(&self.words, rows);
        }
    }

    /// Puts `bytes` at those of `rows` that have a value, and `null` at the others.
    pub fn spread(&self, bytes: Vec<u8>, rows: Range<usize>, null: u8) -> Vec<u8> {
        let Some(bits) = self.bits.as_ref().filter(|_| bytes.len() < rows.len()) else {
            return bytes;
        };
        let (mut all, mut bytes) = (vec![null; rows.len().next_multiple_of(64)], &bytes[..]);
        let bits = bits.slice(rows.start, rows.len());
        for (rows, mut bits) in zip(all.as_chunks_mut::<64>().0, bits.bit_chunks().iter_padded()) {
            let these = bytes.split_off(..bits.count_ones() as usize).expect("each has a value");
            if let Ok(every) = these.try_into() {
                *rows = every;
                continue;
            }
            for byte in these {
                rows[bits.trailing_zeros() as usize % 64] = *byte;
                bits &= bits - 1;
            }
        }
        all.truncate(rows.len());
        all
    }
}

/// The values before `row`, and whether it has one.
#[inline(always)]
fn rank(words: &[(u64, u32)], row: usize) -> (u32, bool) {
    let ((word, before), bit) = (words[row / 64], 1 << (row % 64));
    (before + (word & (bit - 1)).count_ones(), word & bit != 0)
}

#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn locate(words: &[(u64, u32)], rows: &mut [u32]) {
    for row in rows {
        let (ordinal, is_valid) = rank(words, *row as usize);
        *row = std::hint::select_unpredictable(is_valid, ordinal, NULL);
    }
}

#[multiversion(targets("x86_64+avx2+popcnt"))]
pub(super) fn nulls_among(indices: &[u32]) -> Option<NullBuffer> {
    if !indices.contains(&NULL) {
        return None;
    }
    let bits = |some: &[u32]| some.iter().rfold(0, |all, it| all << 1 | u64::from(*it != NULL));
    let (whole, rest) = indices.as_chunks::<64>();
    let words: Vec<_> = whole.iter().map(|it| bits(it)).chain([bits(rest)]).collect();
    Some(NullBuffer::new(BooleanBuffer::new(words.into(), 0, indices.len())))
}

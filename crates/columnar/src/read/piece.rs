//! Some adjacent rows of one column, decoded no further than to where each value lies, and how
//! they are tested there.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use parquet::errors::Result;
use rebundle_kernels::set_places;

use super::demand::Test;
use super::plain::Plain;
use super::predicate::Tested;
use super::selection::from_places;

pub(super) struct Piece {
    /// Within the row group.
    pub rows: Range<usize>,
    pub values: Values,
}

/// A null's index or code is [`rebundle_kernels::NULL`]. All others have been checked.
pub(super) enum Values {
    Plain(Arc<Plain>, Vec<u32>),
    Coded(Arc<Dictionary>, Vec<u32>),
    Array(ArrayRef),
}

/// Whatever is worked out for its entries is worked out once.
pub(super) struct Dictionary {
    pub entries: Plain,
    parsed: OnceLock<Plain>,
    /// For each eight tests, a byte for each entry and then for null, with a bit for each test.
    verdicts: OnceLock<Vec<Vec<u8>>>,
}

impl Dictionary {
    pub fn new(entries: Plain) -> Self {
        Self { entries, parsed: OnceLock::new(), verdicts: OnceLock::new() }
    }

    fn codes(&self) -> Vec<u32> {
        (0..self.entries.count() as u32).collect()
    }

    /// The bytes that its entries spell.
    pub fn parsed(&self) -> Result<&Plain> {
        once(&self.parsed, || self.entries.parsed(&self.codes()))
    }

    fn verdicts(&self, tests: &[Test]) -> Result<&Vec<Vec<u8>>> {
        once(&self.verdicts, || {
            let (all, null) =
                (Tested::new(self.entries.array(&self.codes())?), self.entries.count());
            let pack = |eight: &[Test]| {
                let mut verdicts = vec![0; null + 1];
                for (bit, Test { predicate, .. }) in eight.iter().enumerate() {
                    let passed = predicate.evaluate(&all)?;
                    passed.set_indices().for_each(|entry| verdicts[entry] |= 1 << bit);
                    verdicts[null] |= u8::from(predicate.passes_null) << bit;
                }
                Ok(verdicts)
            };
            tests.chunks(8).map(pack).collect()
        })
    }

    fn test(&self, codes: &[u32], tests: &[Test]) -> Result<Vec<BooleanBuffer>> {
        let mut passed = Vec::with_capacity(tests.len());
        for (verdicts, eight) in self.verdicts(tests)?.iter().zip(tests.chunks(8)) {
            let (verdicts, null) = (&verdicts[..], verdicts.len() - 1);
            let mut bytes = vec![0; codes.len().next_multiple_of(8)];
            for (byte, code) in bytes.iter_mut().zip(codes) {
                *byte = verdicts[null.min(*code as usize)];
            }
            passed.extend((0..eight.len()).map(|bit| bit_of_each(&bytes, bit, codes.len())));
        }
        Ok(passed)
    }
}

fn once<T>(cell: &OnceLock<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(made) => Ok(made),
        None => make().map(|made| cell.get_or_init(|| made)),
    }
}

impl Piece {
    /// What it keeps alive, but for a dictionary.
    pub fn memory(&self) -> usize {
        match &self.values {
            Values::Plain(values, indices) => values.bytes().len() + size_of_val(&indices[..]),
            Values::Coded(_, codes) => size_of_val(&codes[..]),
            Values::Array(array) => array.get_buffer_memory_size(),
        }
    }

    /// The values of these rows, counted from row `first`, in the file's own type.
    pub fn array(&self, first: usize, rows: &[u32]) -> Result<ArrayRef> {
        let skipped = first - self.rows.start;
        let pick =
            |all: &[u32]| Vec::from_iter(rows.iter().map(|row| all[skipped + *row as usize]));
        match &self.values {
            Values::Plain(values, indices) => values.array(&pick(indices)),
            Values::Coded(dictionary, codes) => dictionary.entries.array(&pick(codes)),
            // Rows ascend, so these are adjacent.
            Values::Array(array)
                if rows.last().is_none_or(|last| *last as usize + 1 == rows.len()) =>
            {
                Ok(array.slice(skipped, rows.len()))
            }
            Values::Array(array) => {
                let rest = array.slice(skipped, array.len() - skipped);
                Ok(take(&rest, &UInt32Array::from(rows.to_vec()), None)?)
            }
        }
    }

    /// Which of `rows` pass each test. Its answer holds only in the rows that are `left` for it, and
    /// no other value is looked at. Coded rows are judged by their codes.
    pub fn test(
        &self,
        rows: Range<usize>,
        tests: &[Test],
        left: &[BooleanBuffer],
    ) -> Result<Vec<BooleanBuffer>> {
        if let Values::Coded(dictionary, codes) = &self.values {
            return dictionary.test(&codes[rows.start - self.rows.start..][..rows.len()], tests);
        }
        let mut last: Option<(&BooleanBuffer, Vec<u32>, Tested)> = None;
        let mut passed = Vec::with_capacity(tests.len());
        for (test, left) in tests.iter().zip(left) {
            if last.as_ref().is_none_or(|(rows, ..)| *rows != left) {
                let places = set_places(left);
                let values = Tested::new(self.array(rows.start, &places)?);
                last = Some((left, places, values));
            }
            passed.push(match last.as_ref().expect("it was just set") {
                (_, places, _) if places.is_empty() => left.clone(),
                (_, places, values) => {
                    from_places(places, &test.predicate.evaluate(values)?, rows.len())
                }
            });
        }
        Ok(passed)
    }
}

/// One bit of each of the first `len` bytes, which are padded to a multiple of eight.
fn bit_of_each(bytes: &[u8], bit: usize, len: usize) -> BooleanBuffer {
    // The product has the lowest bit of each of eight bytes in its highest byte.
    let pack = |eight: &[u8; 8]| {
        let bits = u64::from_le_bytes(*eight) >> bit & 0x0101_0101_0101_0101;
        (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    BooleanBuffer::new(bytes.as_chunks().0.iter().map(pack).collect::<Vec<_>>().into(), 0, len)
}

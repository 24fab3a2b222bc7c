//! A subset of a batch's rows. Work on it visits only its members, and never branches on
//! membership, which no processor can predict.

use arrow::array::Array;
use arrow::buffer::{BooleanBuffer, NullBuffer};

use crate::bytes::ByteColumn;

#[derive(Clone)]
pub struct Rows(BooleanBuffer);

impl Rows {
    pub fn new(members: BooleanBuffer) -> Self {
        Self(members)
    }

    pub fn all(len: usize) -> Self {
        Self(BooleanBuffer::new_set(len))
    }

    /// The rows that start with four given bytes. Views hold those, so no value is read.
    pub fn starting_with(column: &ByteColumn, prefix: [u8; 4]) -> Self {
        let ByteColumn::Views(array) = column else {
            let starts = |row| column.value(row).starts_with(&prefix);
            return Self(BooleanBuffer::collect_bool(column.array().len(), starts));
        };
        let (views, prefix) = (array.views(), u32::from_le_bytes(prefix));
        let chunks = views.chunks(64).map(|views| {
            let starts = |bits, view: &u128| bits << 1 | u64::from((view >> 32) as u32 == prefix);
            views.iter().rev().fold(0, starts)
        });
        // A shorter value is padded with zeros in its view.
        Self::from_chunks(chunks, views.len()).with_len(column, |len| len >= 4)
    }

    pub fn contains(&self, row: usize) -> bool {
        self.0.value(row)
    }

    pub fn into_mask(self) -> BooleanBuffer {
        self.0
    }

    /// The validity of a column that has values in these rows.
    pub fn nulls(&self) -> Option<NullBuffer> {
        Some(NullBuffer::new(self.0.clone())).filter(|nulls| nulls.null_count() > 0)
    }

    /// Those where `array` is not null.
    pub fn valid_in(&self, array: &dyn Array) -> Self {
        array.nulls().map_or_else(|| self.clone(), |nulls| Self(nulls.inner() & &self.0))
    }

    /// Those where the length of `column` passes `test`, without reading a value. Null is empty.
    pub fn with_len(&self, column: &ByteColumn, test: impl Fn(usize) -> bool) -> Self {
        let valid = self.valid_in(column.array());
        let passing = match column {
            ByteColumn::Views(array) => {
                let views = &array.views()[..];
                valid.keep(|row| test(views[row] as u32 as usize)).0
            }
            ByteColumn::Dense(_) if valid.0.count_set_bits() == 0 => valid.0.clone(),
            ByteColumn::Dense(array) => {
                let lengths = array.offsets().array_windows().map(|[start, end]| end - start);
                // Nearly always all pass, which takes much less time to see than which do.
                match lengths.fold(true, |all, len| all & test(len as usize)) {
                    true => valid.0.clone(),
                    false => {
                        let passes = |row| test(array.value_length(row) as usize);
                        &BooleanBuffer::collect_bool(array.len(), passes) & &valid.0
                    }
                }
            }
            ByteColumn::Fixed(array) if test(array.value_length() as usize) => valid.0.clone(),
            ByteColumn::Fixed(array) => BooleanBuffer::new_unset(array.len()),
        };
        Self(if test(0) { &passing | &(&self.0 ^ &valid.0) } else { passing })
    }

    /// Those that pass `test`.
    #[inline]
    pub fn keep(&self, mut test: impl FnMut(usize) -> bool) -> Self {
        let chunks = self.0.bit_chunks();
        let kept = chunks.iter_padded().enumerate().map(|(chunk, mut bits)| {
            let mut kept = 0;
            while bits != 0 {
                let bit = bits.trailing_zeros();
                kept |= u64::from(test(chunk * 64 + bit as usize)) << bit;
                bits &= bits - 1;
            }
            kept
        });
        Self::from_chunks(kept, self.0.len())
    }

    /// One value for every row of the batch: a member's from `value`, and otherwise `blank`.
    #[inline]
    pub fn map<T: Copy>(&self, blank: T, value: impl Fn(usize) -> Option<T>) -> Vec<T> {
        if self.0.count_set_bits() == self.0.len() {
            return (0..self.0.len()).map(|row| value(row).unwrap_or(blank)).collect();
        }
        let mut values = vec![blank; self.0.len()];
        for row in self.0.set_indices() {
            values[row] = value(row).unwrap_or(blank);
        }
        values
    }

    fn from_chunks(chunks: impl Iterator<Item = u64>, len: usize) -> Self {
        Self(BooleanBuffer::new(chunks.map(u64::to_le).collect::<Vec<_>>().into(), 0, len))
    }
}

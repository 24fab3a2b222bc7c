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
                let (starts, ends) = (&array.offsets()[..array.len()], &array.offsets()[1..]);
                let passes =
                    starts.iter().zip(ends).map(|(start, end)| test((end - start) as usize));
                &pack(&passes.collect::<Vec<_>>()) & &valid.0
            }
            ByteColumn::Fixed(array) if test(array.value_length() as usize) => valid.0.clone(),
            ByteColumn::Fixed(array) => BooleanBuffer::new_unset(array.len()),
        };
        Self(if test(0) { &passing | &(&self.0 ^ &valid.0) } else { passing })
    }

    /// Those that pass `test`.
    #[inline]
    pub fn keep(&self, mut test: impl FnMut(usize) -> bool) -> Self {
        let mut words: Vec<u64> = self.0.bit_chunks().iter_padded().collect();
        for (word, first) in words.iter_mut().zip((0..).step_by(64)) {
            let mut bits = *word;
            while bits != 0 {
                let bit = bits.trailing_zeros();
                *word &= !(u64::from(!test(first + bit as usize)) << bit);
                bits &= bits - 1;
            }
        }
        Self::from_chunks(words.into_iter(), self.0.len())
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

/// Comparing into bytes and then packing those both run as vectors. Setting bit by bit does not.
fn pack(flags: &[bool]) -> BooleanBuffer {
    let byte = |eight: &[bool]| eight.iter().rfold(0, |byte, flag| byte << 1 | u8::from(*flag));
    // The product has the lowest bit of each of eight bytes in its highest byte.
    let whole = |eight: &[bool; 8]| {
        (u64::from_le_bytes(eight.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let (eights, rest) = flags.as_chunks();
    let bytes: Vec<_> = eights.iter().map(whole).chain([byte(rest)]).collect();
    BooleanBuffer::new(bytes.into(), 0, flags.len())
}

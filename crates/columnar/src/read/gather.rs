//! Copies chosen values out of pages, end to end, into one dense array.

use arrow::array::{BinaryArray, NullBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use parquet::errors::Result;

use super::hex;
use super::plain::{NULL, Plain};

pub(super) struct Gather {
    bytes: Vec<u8>,
    offsets: Vec<i32>,
    valid: NullBufferBuilder,
}

impl Default for Gather {
    fn default() -> Self {
        Self { bytes: Vec::new(), offsets: vec![0], valid: NullBufferBuilder::new(0) }
    }
}

impl Gather {
    pub fn is_empty(&self) -> bool {
        self.valid.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + 4 * self.valid.len()
    }

    pub fn reserve(&mut self, rows: usize, bytes: usize) {
        self.offsets.reserve(rows);
        self.bytes.reserve(bytes);
    }

    /// Adds the `values` at `indices`, each of which is [`NULL`] or has been checked.
    pub fn extend(&mut self, values: &Plain, indices: &[u32]) {
        let nulls = indices.iter().filter(|index| **index == NULL).count();
        if nulls == indices.len() {
            self.valid.append_n_nulls(nulls);
            return self.offsets.resize(self.offsets.len() + nulls, self.bytes.len() as i32);
        }
        if nulls == 0 {
            self.valid.append_n_non_nulls(indices.len());
        } else {
            let valid = BooleanBuffer::collect_bool(indices.len(), |row| indices[row] != NULL);
            self.valid.append_buffer(&NullBuffer::new(valid));
        }
        // Addresses and words, as bytes and as hex. At a known width a copy is a move or two.
        match values.width().filter(|_| nulls == 0) {
            Some(20) => self.extend_even::<20>(values, indices),
            Some(32) => self.extend_even::<32>(values, indices),
            Some(42) => self.extend_even::<42>(values, indices),
            Some(66) => self.extend_even::<66>(values, indices),
            _ => self.extend_uneven(values, indices),
        }
    }

    fn extend_even<const WIDTH: usize>(&mut self, values: &Plain, indices: &[u32]) {
        let start = self.bytes.len();
        self.offsets.extend((1..indices.len() + 1).map(|count| (start + count * WIDTH) as i32));
        self.bytes.extend(indices.iter().flat_map(values.even::<WIDTH>()));
    }

    fn extend_uneven(&mut self, values: &Plain, indices: &[u32]) {
        let bytes = &mut self.bytes;
        self.offsets.extend(indices.iter().map(|index| {
            let value = values.get(*index);
            match <&[u8; 32]>::try_from(value) {
                Ok(word) => bytes.extend_from_slice(word),
                Err(_) => bytes.extend_from_slice(value),
            }
            bytes.len() as i32
        }));
    }

    /// Adds the bytes that each of `texts` spells. They have `size` characters together.
    pub fn extend_parsed<'a>(
        &mut self,
        texts: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
        size: usize,
    ) -> Result<()> {
        let mut end = self.bytes.len();
        self.bytes.resize(end + size / 2 + texts.len(), 0);
        self.offsets.reserve(texts.len());
        for text in texts {
            self.valid.append(text.is_some());
            if let Some(text) = text {
                end += hex::parse(text, &mut self.bytes[end..])?;
            }
            self.offsets.push(end as i32);
        }
        self.bytes.truncate(end);
        Ok(())
    }

    pub fn finish(&mut self) -> Result<BinaryArray> {
        let Self { bytes, offsets, mut valid } = std::mem::take(self);
        Ok(BinaryArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), valid.finish())?)
    }
}

//! Copies chosen values out of pages, end to end, into one dense array.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, NullBufferBuilder, StringArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use parquet::errors::Result;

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
            Some(20) => self.extend_even::<20, 24>(values, indices),
            Some(32) => self.extend_even::<32, 36>(values, indices),
            Some(42) => self.extend_even::<42, 46>(values, indices),
            Some(66) => self.extend_even::<66, 70>(values, indices),
            _ => self.extend_uneven(values, indices),
        }
    }

    fn extend_even<const WIDTH: usize, const STRIDE: usize>(
        &mut self,
        values: &Plain,
        indices: &[u32],
    ) {
        let (start, (entries, _)) = (self.bytes.len(), values.bytes().as_chunks::<STRIDE>());
        self.offsets.extend((1..indices.len() + 1).map(|count| (start + count * WIDTH) as i32));
        let value =
            |index: &u32| *entries[*index as usize].last_chunk::<WIDTH>().expect("it is shorter");
        self.bytes.extend(indices.iter().flat_map(value));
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

    /// Binary, or text if `ty` is text of any kind.
    pub fn finish(&mut self, ty: &DataType) -> Result<ArrayRef> {
        let Self { bytes, offsets, mut valid } = std::mem::take(self);
        let (offsets, nulls) = (OffsetBuffer::new(offsets.into()), valid.finish());
        Ok(match ty.is_string() {
            true => Arc::new(StringArray::try_new(offsets, bytes.into(), nulls)?),
            false => Arc::new(BinaryArray::try_new(offsets, bytes.into(), nulls)?),
        })
    }
}

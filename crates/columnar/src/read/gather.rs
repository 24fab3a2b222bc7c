//! Copies chosen byte strings out of pages, end to end, into one dense array.

use std::iter::zip;
use std::mem::{replace, take};
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, NullBufferBuilder, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use multiversion::multiversion;
use parquet::errors::Result;
use prefetch_index::prefetch_index;

use super::plain::{NULL, Plain};
use super::validity::nulls_among;

/// A value of up to this size is copied with what follows it, which takes no call or branch.
const BLOCK: usize = 96;
const PREFETCHED_VALUES: usize = 16;

pub(super) struct Gather {
    bytes: Vec<u8>,
    offsets: Vec<i32>,
    valid: NullBufferBuilder,
    is_text: bool,
    /// Of text. It is checked while it is in the cache.
    is_ascii: bool,
}

impl Gather {
    /// Binary, or text if `ty` is text of any kind.
    pub fn new(ty: &DataType) -> Self {
        let (valid, is_text) = (NullBufferBuilder::new(0), ty.is_string());
        Self { bytes: Vec::new(), offsets: vec![0], valid, is_text, is_ascii: true }
    }

    pub fn is_empty(&self) -> bool {
        self.valid.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + 4 * self.valid.len()
    }

    pub fn reserve(&mut self, rows: usize, bytes: usize) {
        self.offsets.reserve(rows);
        self.bytes.reserve(bytes + BLOCK);
    }

    /// Adds the `values` at `indices`, each of which is [`NULL`] or has been checked.
    pub fn extend(&mut self, values: &Plain, indices: &[u32]) {
        let (start, nulls) = (self.bytes.len(), nulls_among(indices));
        match &nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(indices.len()),
        }
        // Addresses and words, as bytes and as hex. At a known width a copy is a move or two.
        match values.width() {
            _ if nulls.as_ref().is_some_and(|nulls| nulls.null_count() == nulls.len()) => {
                self.offsets.resize(self.offsets.len() + indices.len(), start as i32);
            }
            Some(20) => extend_even::<20, 24>(self, values, indices, nulls.is_some()),
            Some(32) => extend_even::<32, 36>(self, values, indices, nulls.is_some()),
            Some(42) => extend_even::<42, 46>(self, values, indices, nulls.is_some()),
            Some(66) => extend_even::<66, 70>(self, values, indices, nulls.is_some()),
            _ => extend_uneven(self, values, indices),
        }
        self.is_ascii = self.is_text && self.is_ascii && self.bytes[start..].is_ascii();
    }

    #[expect(unsafe_code, reason = "validating would read every offset and byte a second time")]
    pub fn finish(&mut self) -> Result<ArrayRef> {
        let (bytes, offsets) = (take(&mut self.bytes), replace(&mut self.offsets, vec![0]));
        let (nulls, is_ascii) = (self.valid.finish(), replace(&mut self.is_ascii, true));
        assert!(i32::try_from(bytes.len()).is_ok(), "a page's size is limited");
        // SAFETY: the first offset is zero, and each other is the length that `bytes` had once its
        // row was added. None has wrapped around, and there is a null bit for each row.
        let array = unsafe {
            let offsets = OffsetBuffer::new_unchecked(offsets.into());
            BinaryArray::new_unchecked(offsets, bytes.into(), nulls)
        };
        Ok(match self.is_text {
            false => Arc::new(array),
            true if is_ascii => {
                let (offsets, bytes, nulls) = array.into_parts();
                // SAFETY: every slice of ASCII is UTF-8.
                Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
            }
            true => Arc::new(StringArray::try_from_binary(array)?),
        })
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn extend_even<const WIDTH: usize, const STRIDE: usize>(
    gather: &mut Gather,
    values: &Plain,
    indices: &[u32],
    has_nulls: bool,
) {
    let (start, (entries, _)) = (gather.bytes.len(), values.bytes().as_chunks::<STRIDE>());
    let (before, mut present) = (gather.offsets.len(), Vec::new());
    gather.offsets.resize(before + indices.len(), 0);
    let (offsets, mut indices) = (&mut gather.offsets[before..], indices);
    if has_nulls {
        present.resize(indices.len(), 0);
        let mut count = 0;
        for (offset, index) in zip(offsets, indices) {
            present[count] = *index;
            count += usize::from(*index != NULL);
            *offset = (start + count * WIDTH) as i32;
        }
        indices = &present[..count];
    } else {
        for (offset, count) in zip(offsets, 1..indices.len() + 1) {
            *offset = (start + count * WIDTH) as i32;
        }
    }
    let mut bytes = take(&mut gather.bytes);
    for (row, index) in indices.iter().enumerate() {
        if let Some(later) = indices.get(row + PREFETCHED_VALUES) {
            prefetch_index(values.bytes(), *later as usize * STRIDE + STRIDE - WIDTH);
            prefetch_index(values.bytes(), *later as usize * STRIDE + STRIDE - 1);
        }
        bytes.extend_from_slice(&entries[*index as usize][STRIDE - WIDTH..]);
    }
    gather.bytes = bytes;
}

#[multiversion(targets("x86_64+avx2"))]
fn extend_uneven(gather: &mut Gather, values: &Plain, indices: &[u32]) {
    let (source, mut bytes) = (values.bytes(), take(&mut gather.bytes));
    gather.offsets.reserve(indices.len());
    for (row, index) in indices.iter().enumerate() {
        if let Some(later) = indices.get(row + PREFETCHED_VALUES) {
            let start = values.place(*later).start;
            prefetch_index(source, start);
            prefetch_index(source, start + 64);
        }
        let place = values.place(*index);
        let end = bytes.len() + place.len();
        match source[place.start..].first_chunk::<BLOCK>() {
            Some(block) if place.len() <= BLOCK => bytes.extend_from_slice(block),
            _ => bytes.extend_from_slice(&source[place]),
        }
        bytes.truncate(end);
        gather.offsets.push(end as i32);
    }
    gather.bytes = bytes;
}

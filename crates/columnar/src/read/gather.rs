//! Copies chosen values out of pages, end to end, into one dense array.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, NullBufferBuilder, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use multiversion::multiversion;
use parquet::errors::Result;

use super::hex;
use super::plain::{Plain, nulls_of};

/// A value of up to this length is copied with what follows it, which takes no call and no branch.
const SHORT_BYTES: usize = 64;

pub(super) struct Gather {
    bytes: Vec<u8>,
    /// Each is the length that `bytes` once had.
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
        self.bytes.reserve(bytes + SHORT_BYTES);
    }

    /// Adds the `values` at `indices`, each of which is null or has been checked.
    pub fn extend(&mut self, values: &Plain, indices: &[u32]) {
        let nulls = self.add_nulls(nulls_of(indices).as_ref(), indices.len());
        let Self { bytes, offsets, .. } = self;
        // Addresses and words, as bytes and as hex. At a known width a copy is a move or two.
        match values.width().filter(|_| nulls == 0) {
            _ if nulls == indices.len() => {
                offsets.resize(offsets.len() + nulls, bytes.len() as i32)
            }
            Some(20) => extend_even::<20>(bytes, offsets, values, indices),
            Some(32) => extend_even::<32>(bytes, offsets, values, indices),
            Some(42) => extend_even::<42>(bytes, offsets, values, indices),
            Some(66) => extend_even::<66>(bytes, offsets, values, indices),
            _ => extend_uneven(bytes, offsets, values, indices),
        }
    }

    /// Adds the bytes that each of `texts` spells. They have `size` characters together, and a null
    /// has none.
    pub fn extend_parsed<'a>(
        &mut self,
        texts: impl ExactSizeIterator<Item = &'a [u8]>,
        nulls: Option<&NullBuffer>,
        size: usize,
    ) -> Result<()> {
        self.add_nulls(nulls, texts.len());
        let (mut end, mut is_text) = (self.bytes.len(), true);
        self.bytes.resize(end + size / 2 + texts.len(), 0);
        let bytes = &mut self.bytes[..];
        self.offsets.extend(texts.map(|text| {
            let length = hex::parse(text, &mut bytes[end..]);
            (end, is_text) = (end + length.unwrap_or(0), is_text && length.is_some());
            end as i32
        }));
        self.bytes.truncate(end);
        if is_text { Ok(()) } else { Err(super::page::invalid("its text is not UTF-8")) }
    }

    /// Says how many there are.
    fn add_nulls(&mut self, nulls: Option<&NullBuffer>, rows: usize) -> usize {
        match nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(rows),
        }
        nulls.map_or(0, NullBuffer::null_count)
    }

    #[expect(unsafe_code, reason = "checking the offsets one by one takes as long as making them")]
    pub fn finish(&mut self) -> Result<BinaryArray> {
        let Self { bytes, offsets, mut valid } = std::mem::take(self);
        assert!(i32::try_from(bytes.len()).is_ok(), "a batch's memory is limited");
        // SAFETY: they begin with zero, and each is a length that only grew and that fits.
        let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
        Ok(BinaryArray::try_new(offsets, bytes.into(), valid.finish())?)
    }

    #[expect(unsafe_code, reason = "checking UTF-8 also visits the start of every value")]
    pub fn finish_text(&mut self) -> Result<ArrayRef> {
        let binary = self.finish()?;
        if !binary.value_data().is_ascii() {
            return Ok(Arc::new(StringArray::try_from_binary(binary)?));
        }
        let (offsets, bytes, nulls) = binary.into_parts();
        // SAFETY: these are the parts of a valid array, and every slice of ASCII is UTF-8.
        Ok(Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) }))
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extend_even<const WIDTH: usize>(
    bytes: &mut Vec<u8>,
    offsets: &mut Vec<i32>,
    values: &Plain,
    indices: &[u32],
) {
    let (start, count) = (bytes.len() as i32, indices.len() as i32);
    offsets.extend((1..count + 1).map(|count| start + count * WIDTH as i32));
    let value = values.even::<WIDTH>();
    bytes.extend(indices.iter().flat_map(value));
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extend_uneven(bytes: &mut Vec<u8>, offsets: &mut Vec<i32>, values: &Plain, indices: &[u32]) {
    // Through a reference, the vector's length would be stored and loaded again for each value.
    let (mut all, page, first) = (std::mem::take(bytes), values.bytes(), offsets.len());
    offsets.resize(first + indices.len(), 0);
    for (index, offset) in indices.iter().zip(&mut offsets[first..]) {
        let place = values.place(*index);
        let end = all.len() + place.len();
        match page[place.start..].first_chunk::<SHORT_BYTES>() {
            Some(more) if place.len() <= SHORT_BYTES => all.extend_from_slice(more),
            _ => all.extend_from_slice(&page[place]),
        }
        all.truncate(end);
        *offset = end as i32;
    }
    *bytes = all;
}

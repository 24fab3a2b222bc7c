//! Copies chosen values, end to end, into one dense array.

use std::cell::LazyCell;
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, FixedSizeBinaryArray,
    NullBufferBuilder, PrimitiveArray, StringArray, UInt32Array, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use multiversion::multiversion;
use prefetch_index::prefetch_index;

use crate::{even_width, hex, is_ascii, text_after};

/// In place of a value's index.
pub const NULL: u32 = u32::MAX;
/// A value is copied in blocks of this size, with what follows it, which takes no call.
const BLOCK: usize = 64;
const MAX_BLOCKS: usize = 8;
/// A dictionary has left the cache since the last step, so values are asked for this many rows early.
const AHEAD: usize = 32;

/// Where values lie among some bytes. Each comes after a `gap`, which may hold its length.
#[derive(Clone, Copy)]
pub enum Places<'a> {
    Even {
        gap: usize,
        width: usize,
    },
    /// `starts` says where each gap is, and then where the last value ends.
    Uneven {
        gap: usize,
        starts: &'a [u32],
    },
}

impl Places<'_> {
    /// A null has no bytes.
    #[inline(always)]
    pub fn of(self, index: u32) -> Range<usize> {
        let at = index as usize;
        match self {
            _ if index == NULL => 0..0,
            Self::Even { gap, width } => at * (gap + width) + gap..(at + 1) * (gap + width),
            Self::Uneven { gap, starts } => starts[at] as usize + gap..starts[at + 1] as usize,
        }
    }
}

pub struct Gather {
    bytes: Vec<u8>,
    /// Each is the length that `bytes` once had.
    offsets: Vec<i32>,
    valid: NullBufferBuilder,
    /// So many of the first bytes are known to be ASCII.
    ascii: usize,
}

impl Default for Gather {
    fn default() -> Self {
        Self { bytes: Vec::new(), offsets: vec![0], valid: NullBufferBuilder::new(0), ascii: 0 }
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
        self.bytes.reserve(bytes + 2 * BLOCK);
    }

    /// Adds the values of `from` at `indices`.
    pub fn extend(&mut self, from: &[u8], places: Places, indices: &[u32]) {
        let nulls = nulls_of(indices);
        let count = indices.len() - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let (bytes, ends) = self.add_rows(nulls.as_ref(), indices.len());
        // Addresses and words, as bytes and as hex. At a known width a copy is a move or two.
        let even = match places {
            _ if count == 0 => return,
            Places::Even { width: 20, .. } => extend_even::<20>,
            Places::Even { width: 32, .. } => extend_even::<32>,
            Places::Even { width: 42, .. } => extend_even::<42>,
            Places::Even { width: 66, .. } => extend_even::<66>,
            _ => return extend_uneven(bytes, ends, from, places, indices),
        };
        even(bytes, ends, from, places.of(0).start, indices, count);
    }

    /// Adds the bytes that each of `texts` spells. They have `size` characters together, and a null has
    /// none. Any text but hex gives one zero, which is no topic, word or encoding.
    ///
    /// Says whether all were UTF-8.
    #[must_use]
    pub fn extend_parsed<'a>(
        &mut self,
        texts: impl ExactSizeIterator<Item = &'a [u8]>,
        nulls: Option<&NullBuffer>,
        size: usize,
    ) -> bool {
        let (bytes, ends) = self.add_rows(nulls, texts.len());
        extend_parsed(bytes, ends, texts, size)
    }

    /// They are empty so far. Gives their ends.
    fn add_rows(&mut self, nulls: Option<&NullBuffer>, rows: usize) -> (&mut Vec<u8>, &mut [i32]) {
        match nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(rows),
        }
        let first = self.offsets.len();
        self.offsets.resize(first + rows, self.bytes.len() as i32);
        (&mut self.bytes, &mut self.offsets[first..])
    }

    #[expect(unsafe_code, reason = "checking the offsets one by one takes as long as making them")]
    pub fn finish(&mut self) -> Result<BinaryArray, ArrowError> {
        let Self { bytes, offsets, mut valid, .. } = std::mem::take(self);
        assert!(i32::try_from(bytes.len()).is_ok(), "a batch's memory is limited");
        // SAFETY: they begin with zero, and each is a length that only grew and that fits.
        let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
        BinaryArray::try_new(offsets, bytes.into(), valid.finish())
    }

    /// Looks at the latest values while they are in the cache, which [`Self::finish_text`] is then spared.
    pub fn check_text(&mut self) {
        let stretches = self.bytes[self.ascii..].chunks(4096).take_while(|it| is_ascii(it));
        self.ascii += stretches.map(<[u8]>::len).sum::<usize>();
    }

    pub fn finish_text(&mut self) -> Result<StringArray, ArrowError> {
        let ascii = self.ascii;
        text_after(ascii, self.finish()?)
    }
}

/// `count` of the `indices` are not null. A null copies the first value, which the next one writes over.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extend_even<const WIDTH: usize>(
    bytes: &mut Vec<u8>,
    ends: &mut [i32],
    from: &[u8],
    gap: usize,
    indices: &[u32],
    count: usize,
) {
    bytes.reserve((count + 1) * WIDTH);
    let (first, stride) = (bytes.len(), gap + WIDTH);
    let (out, mut used) = (bytes.spare_capacity_mut(), 0);
    for (row, (index, end)) in zip(indices, ends).enumerate() {
        if let Some(later) = indices.get(row + AHEAD).filter(|it| **it != NULL) {
            prefetch_index(from, *later as usize * stride + gap);
            prefetch_index(from, *later as usize * stride + stride - 1);
        }
        let start =
            std::hint::select_unpredictable(*index == NULL, 0, *index as usize) * stride + gap;
        out[used..used + WIDTH].write_copy_of_slice(&from[start..start + WIDTH]);
        used += WIDTH * usize::from(*index != NULL);
        *end = (first + used) as i32;
    }
    // SAFETY: every byte before `used` has been written.
    #[allow(unsafe_code, reason = "clearing the bytes first would double the writes")]
    unsafe {
        bytes.set_len(first + used);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extend_uneven(
    bytes: &mut Vec<u8>,
    ends: &mut [i32],
    from: &[u8],
    places: Places<'_>,
    indices: &[u32],
) {
    // Through a reference, the vector's length would be stored and loaded again for each value.
    let mut all = std::mem::take(bytes);
    for (row, (index, end)) in zip(indices, ends).enumerate() {
        if let Some(later) = indices.get(row + AHEAD) {
            let later = places.of(*later);
            for at in [later.start, later.start + BLOCK, later.end] {
                prefetch_index(from, at);
            }
        }
        let place = places.of(*index);
        let (length, blocks) = (all.len() + place.len(), place.len().max(1).div_ceil(BLOCK));
        match from[place.start..].as_chunks::<BLOCK>().0.get(..blocks) {
            Some(more) if blocks <= MAX_BLOCKS => {
                for block in more {
                    all.extend_from_slice(block);
                }
            }
            _ => all.extend_from_slice(&from[place]),
        }
        all.truncate(length);
        *end = length as i32;
    }
    *bytes = all;
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extend_parsed<Texts: Iterator<Item: AsRef<[u8]>>>(
    bytes: &mut Vec<u8>,
    ends: &mut [i32],
    texts: Texts,
    size: usize,
) -> bool {
    let (mut used, mut is_text) = (bytes.len(), true);
    bytes.resize(used + size / 2 + ends.len(), 0);
    let out = &mut bytes[..];
    for (text, end) in zip(texts, ends) {
        if let Some(length) = hex::parse(text.as_ref(), &mut out[used..]) {
            used += length;
        } else {
            is_text &= str::from_utf8(text.as_ref()).is_ok();
            out[used] = 0;
            used += 1;
        }
        *end = used as i32;
    }
    bytes.truncate(used);
    is_text
}

/// As Arrow's `take`, with nulls for [`NULL`].
pub fn take(columns: &[ArrayRef], rows: &[u32]) -> Result<Vec<ArrayRef>, ArrowError> {
    let absent = nulls_of(rows);
    let places = LazyCell::new(|| {
        let places = rows.iter().map(|row| if *row == NULL { 0 } else { *row });
        UInt32Array::new(places.collect(), absent.clone())
    });
    let take = |column: &ArrayRef| -> Result<ArrayRef, ArrowError> {
        let nulls = || match column.nulls().filter(|it| it.null_count() > 0) {
            Some(own) => {
                let has = |at: usize| rows[at] != NULL && own.is_valid(rows[at] as usize);
                Some(BooleanBuffer::collect_bool(rows.len(), has).into())
            }
            None => absent.clone(),
        };
        Ok(match column.data_type() {
            DataType::Binary => Arc::new(take_bytes(column.as_binary(), rows)?),
            DataType::Utf8 => Arc::new(take_text(column.as_string(), rows)?),
            &DataType::FixedSizeBinary(size @ 1..) if !column.is_empty() => {
                let (mut taken, width) = (Gather::default(), size as usize);
                taken.reserve(rows.len(), rows.len() * width);
                let from = column.as_fixed_size_binary().value_data();
                let rows = if absent.is_some() { places.values() } else { rows };
                taken.extend(from, Places::Even { gap: 0, width }, rows);
                Arc::new(FixedSizeBinaryArray::try_new(size, taken.bytes.into(), nulls())?)
            }
            _ => downcast_primitive_array! {
                column => Arc::new(take_numbers(column, rows, nulls())),
                _ => arrow::compute::take(column, &*places, None)?,
            },
        })
    };
    columns.iter().map(take).collect()
}

fn take_numbers<T: ArrowPrimitiveType>(
    column: &PrimitiveArray<T>,
    rows: &[u32],
    nulls: Option<NullBuffer>,
) -> PrimitiveArray<T> {
    fn values<N: Copy + Default>(all: &[N], rows: &[u32]) -> Vec<N> {
        let value = |row: &u32| if *row == NULL { N::default() } else { all[*row as usize] };
        rows.iter().map(value).collect()
    }
    let taken = PrimitiveArray::new(values(column.values(), rows).into(), nulls);
    taken.with_data_type(column.data_type().clone())
}

#[expect(unsafe_code, reason = "checking the text would read it all again")]
fn take_text(column: &StringArray, rows: &[u32]) -> Result<StringArray, ArrowError> {
    let (offsets, bytes, nulls) = take_bytes(&column.clone().into(), rows)?.into_parts();
    // SAFETY: these are the parts of a valid array, and each value is one of `column`'s or empty.
    Ok(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
}

fn take_bytes(column: &BinaryArray, rows: &[u32]) -> Result<BinaryArray, ArrowError> {
    let present = column.nulls().filter(|it| it.null_count() > 0).map(|nulls| {
        let is_present = |row: u32| row != NULL && nulls.is_valid(row as usize);
        Vec::from_iter(rows.iter().map(|row| if is_present(*row) { *row } else { NULL }))
    });
    let (rows, offsets) = (present.as_deref().unwrap_or(rows), column.offsets());
    // A lookup's column is far longer than the rows that one batch takes of it.
    let width = (offsets.len() <= 32 * rows.len()).then(|| even_width(offsets)).flatten();
    let (skipped, places, bytes) = match width {
        Some(width) => (
            offsets[0] as usize,
            Places::Even { gap: 0, width },
            width * (rows.len() - count_nulls(rows)),
        ),
        None => {
            let places = Places::Uneven { gap: 0, starts: offsets.inner().inner().typed_data() };
            (0, places, rows.iter().map(|row| places.of(*row).len()).sum())
        }
    };
    i32::try_from(bytes).map_err(|_| ArrowError::OffsetOverflowError(bytes))?;
    let mut taken = Gather::default();
    taken.reserve(rows.len(), bytes);
    taken.extend(&column.value_data()[skipped..], places, rows);
    taken.finish()
}

#[multiversion(targets("x86_64+avx2"))]
pub fn count_nulls(indices: &[u32]) -> usize {
    let mut count = 0;
    for index in indices {
        count += u32::from(*index == NULL);
    }
    count as usize
}

/// None if there are none.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub fn nulls_of(indices: &[u32]) -> Option<NullBuffer> {
    if count_nulls(indices) == 0 {
        return None;
    }
    let (mut words, (whole, rest)) = (vec![0; indices.len() / 32 + 1], indices.as_chunks::<32>());
    for (word, indices) in words.iter_mut().zip(whole) {
        *word = valid_bits(indices);
    }
    words[whole.len()] = valid_bits(rest);
    Some(NullBuffer::new(BooleanBuffer::new(Buffer::from_vec(words), 0, indices.len())))
}

#[inline(always)]
fn valid_bits(indices: &[u32]) -> u32 {
    let mut word = 0;
    for (bit, index) in indices.iter().enumerate() {
        word |= u32::from(*index != NULL) << bit;
    }
    word
}

//! Byte strings as a dictionary or a plain page holds them: each after its length.

use std::cell::OnceCell;
use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, ByteView, StringViewArray, make_view};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use bytes::Bytes;
use parquet::errors::Result;

use super::page::invalid;

const LENGTH_BYTES: usize = 4;
/// The commonest sizes of a value with its length.
const ADDRESS: usize = LENGTH_BYTES + 20;
const WORD: usize = LENGTH_BYTES + 32;

pub(super) struct Plain {
    bytes: Buffer,
    count: usize,
    layout: Layout,
    is_ascii: OnceCell<bool>,
}

enum Layout {
    /// Hashes, addresses and words. Checking that is much quicker than following the lengths.
    Even { stride: usize },
    /// Where each value's length is, and then where the last value ends.
    Uneven(Vec<u32>),
}

/// Which values make up an array.
pub(super) struct Picks {
    /// For each row that is not null, the index of its value.
    pub indices: Vec<u32>,
    pub nulls: Option<NullBuffer>,
}

impl Plain {
    pub fn parse(bytes: Bytes, count: usize) -> Result<Self> {
        let length =
            |at: &[u8]| at.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
        let width = length(&bytes).unwrap_or(0);
        let stride = LENGTH_BYTES + width;
        let is_even = bytes.get(..count * stride).is_some_and(|values| {
            values.chunks_exact(stride).all(|value| length(value) == Some(width))
        });
        let layout = if is_even {
            Layout::Even { stride }
        } else {
            let (mut starts, mut at) = (Vec::with_capacity(count.min(bytes.len()) + 1), 0);
            for _ in 0..count {
                starts.push(at as u32);
                let next = length(&bytes[at..]).map(|length| at + LENGTH_BYTES + length);
                at = next
                    .filter(|next| *next <= bytes.len())
                    .ok_or_else(|| invalid("a page ends inside a value"))?;
            }
            starts.push(at as u32);
            Layout::Uneven(starts)
        };
        Ok(Self { bytes: bytes.into(), count, layout, is_ascii: OnceCell::new() })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Views of the picked values, which keep all of these bytes alive.
    pub fn view(&self, picks: Picks, ty: &DataType) -> Result<ArrayRef> {
        let bytes = &self.bytes[..];
        let views = match &self.layout {
            Layout::Even { stride } => picks.views(bytes, |index| even(*stride, index)),
            Layout::Uneven(starts) => picks.views(bytes, |index| uneven(starts, index)),
        };
        self.array(views, picks.nulls, ty)
    }

    /// A copy of the picked values alone, unless it would take over `most` bytes. The picks are
    /// renumbered for it.
    pub fn compact(&self, picks: &mut Picks, most: usize) -> Option<Self> {
        let (all, count) = (&self.bytes[..], picks.indices.len());
        let indices = picks.indices.iter().map(|index| *index as usize);
        let (bytes, layout) = match self.layout {
            Layout::Even { stride } if count * stride > most => return None,
            // With a size known to the compiler, a copy is two moves and no call.
            Layout::Even { stride: ADDRESS } => {
                (gather::<ADDRESS>(all, indices), Layout::Even { stride: ADDRESS })
            }
            Layout::Even { stride: WORD } => {
                (gather::<WORD>(all, indices), Layout::Even { stride: WORD })
            }
            Layout::Even { stride } => {
                let mut bytes = Vec::with_capacity(count * stride);
                indices.for_each(|index| bytes.extend_from_slice(&all[index * stride..][..stride]));
                (bytes, Layout::Even { stride })
            }
            Layout::Uneven(ref starts) => {
                let places =
                    indices.map(|index| starts[index] as usize..starts[index + 1] as usize);
                let size = places.clone().map(|place| place.len()).sum();
                let mut bytes = (size <= most).then(|| Vec::with_capacity(size))?;
                let ends = places.map(|place| {
                    bytes.extend_from_slice(&all[place]);
                    bytes.len() as u32
                });
                let starts = once(0).chain(ends).collect();
                (bytes, Layout::Uneven(starts))
            }
        };
        picks.indices.iter_mut().zip(0..).for_each(|(index, new)| *index = new);
        Some(Self { bytes: Buffer::from_vec(bytes), count, layout, is_ascii: OnceCell::new() })
    }

    #[expect(unsafe_code, reason = "validating the views would read every value a second time")]
    fn array(
        &self,
        views: Vec<u128>,
        nulls: Option<NullBuffer>,
        ty: &DataType,
    ) -> Result<ArrayRef> {
        let buffers = vec![self.bytes.clone()];
        // SAFETY: `view` made each view from a slice of this buffer, and one for each null bit.
        let array = unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) };
        if *ty == DataType::BinaryView {
            return Ok(Arc::new(array));
        }
        let text: StringViewArray = if *self.is_ascii.get_or_init(|| self.bytes.is_ascii()) {
            // SAFETY: every slice of ASCII is UTF-8.
            unsafe { array.to_string_view_unchecked() }
        } else {
            array.to_string_view()?
        };
        Ok(Arc::new(text))
    }
}

fn gather<const STRIDE: usize>(all: &[u8], indices: impl Iterator<Item = usize>) -> Vec<u8> {
    let (values, _) = all.as_chunks::<STRIDE>();
    indices.map(|index| values[index]).collect::<Vec<_>>().into_flattened()
}

#[inline]
fn even(stride: usize, index: usize) -> Range<usize> {
    index * stride + LENGTH_BYTES..(index + 1) * stride
}

#[inline]
fn uneven(starts: &[u32], index: usize) -> Range<usize> {
    starts[index] as usize + LENGTH_BYTES..starts[index + 1] as usize
}

impl Picks {
    /// Nulls included.
    pub fn len(&self) -> usize {
        self.nulls.as_ref().map_or(self.indices.len(), NullBuffer::len)
    }

    /// Codes come from the file, so they may name no entry.
    pub fn check(&self, entries: usize) -> Result<()> {
        let entries = u32::try_from(entries).unwrap_or(u32::MAX);
        let outside = self.indices.iter().fold(false, |any, index| any | (*index >= entries));
        if outside { Err(invalid("a value is not in its dictionary")) } else { Ok(()) }
    }

    fn views(&self, bytes: &[u8], place: impl Fn(usize) -> Range<usize>) -> Vec<u128> {
        let view = |index: &u32| {
            let place = place(*index as usize);
            let (offset, value) = (place.start as u32, &bytes[place]);
            match value.first_chunk() {
                Some(prefix) if value.len() > 12 => {
                    let (length, prefix) = (value.len() as u32, u32::from_le_bytes(*prefix));
                    ByteView { length, prefix, buffer_index: 0, offset }.as_u128()
                }
                _ => make_view(value, 0, 0),
            }
        };
        let Some(nulls) = &self.nulls else { return self.indices.iter().map(view).collect() };
        let mut views = vec![0; nulls.len()];
        nulls.valid_indices().zip(&self.indices).for_each(|(row, index)| views[row] = view(index));
        views
    }
}

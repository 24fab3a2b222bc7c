//! Values as a dictionary or a plain page holds them: end to end, and each byte string after its
//! length.

use std::sync::{Arc, OnceLock};

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryViewArray, ByteView, StringViewArray, make_array, make_view,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use bytes::Bytes;
use parquet::errors::Result;
use prefetch_index::prefetch_index;
use rebundle_kernels::{Gather, Places, count_nulls, is_ascii, nulls_of};

use super::hex;
use super::page::invalid;

const LENGTH_BYTES: usize = 4;
const LOOK_AHEAD_BYTES: usize = 2048;

pub(super) struct Plain {
    bytes: Buffer,
    /// Views of binary or text, or a number of four or eight bytes.
    ty: DataType,
    count: usize,
    /// The bytes before each value, which hold its length.
    gap: usize,
    layout: Layout,
    is_ascii: OnceLock<bool>,
}

enum Layout {
    /// Hashes, addresses and words. Checking that is much quicker than following the lengths.
    Even { stride: usize },
    /// Where each value's gap is, and then where the last value ends.
    Uneven(Vec<u32>),
}

impl Plain {
    pub fn parse(bytes: Bytes, count: usize, ty: &DataType) -> Result<Self> {
        let (gap, layout) = match ty.primitive_width() {
            Some(stride) if bytes.len() < count * stride => {
                return Err(invalid("a page ends inside a value"));
            }
            Some(stride) => (0, Layout::Even { stride }),
            None => (LENGTH_BYTES, Self::follow_lengths(&bytes, count)?),
        };
        let (bytes, ty) = (bytes.into(), ty.clone());
        Ok(Self { bytes, ty, count, gap, layout, is_ascii: OnceLock::new() })
    }

    fn follow_lengths(bytes: &[u8], count: usize) -> Result<Layout> {
        let length =
            |at: &[u8]| at.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
        let width = length(bytes).unwrap_or(0);
        let stride = LENGTH_BYTES + width;
        let is_even = bytes.get(..count * stride).is_some_and(|values| {
            values.chunks_exact(stride).all(|value| length(value) == Some(width))
        });
        Ok(if is_even {
            Layout::Even { stride }
        } else {
            let (mut starts, mut at) = (Vec::with_capacity(count.min(bytes.len()) + 1), 0);
            for _ in 0..count {
                // Each length says where the next is, so the processor cannot look ahead itself.
                prefetch_index(bytes, at + LOOK_AHEAD_BYTES);
                starts.push(at as u32);
                let next = length(&bytes[at..]).map(|length| at + LENGTH_BYTES + length);
                at = next
                    .filter(|next| *next <= bytes.len())
                    .ok_or_else(|| invalid("a page ends inside a value"))?;
            }
            starts.push(at as u32);
            Layout::Uneven(starts)
        })
    }

    /// The bytes that the texts at `indices` spell, in that order. A null's are empty.
    pub fn parsed(&self, indices: &[u32]) -> Result<Self> {
        let mut parsed = Gather::default();
        self.parse_into(indices, &mut parsed)?;
        let parsed = parsed.finish()?;
        let stride = parsed.offsets().lengths().next().unwrap_or(0);
        let layout = match parsed.offsets().lengths().all(|length| length == stride) {
            true => Layout::Even { stride },
            false => Layout::Uneven(parsed.offsets().iter().map(|at| *at as u32).collect()),
        };
        let (bytes, ty, count) = (parsed.values().clone(), DataType::BinaryView, parsed.len());
        Ok(Self { bytes, ty, count, gap: 0, layout, is_ascii: OnceLock::new() })
    }

    pub fn holds_numbers(&self) -> bool {
        self.ty.is_primitive()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn longest(&self) -> usize {
        match &self.layout {
            Layout::Even { stride } => *stride,
            Layout::Uneven(starts) => {
                starts.array_windows().map(|[start, end]| end - start).max().unwrap_or(0) as usize
            }
        }
    }

    /// The values with their lengths.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// That of every value, if they have the same.
    fn width(&self) -> Option<usize> {
        match self.layout {
            Layout::Even { stride } => Some(stride - self.gap),
            Layout::Uneven(_) => None,
        }
    }

    #[inline(always)]
    fn places(&self) -> Places<'_> {
        let gap = self.gap;
        match &self.layout {
            Layout::Even { stride } => Places::Even { gap, width: stride - gap },
            Layout::Uneven(starts) => Places::Uneven { gap, starts },
        }
    }

    /// Adds the values at `indices`, each of which is null or has been checked.
    pub fn copy_into(&self, indices: &[u32], copies: &mut Gather) {
        copies.extend(&self.bytes, self.places(), indices);
    }

    /// Adds the bytes that the texts at `indices` spell.
    pub fn parse_into(&self, indices: &[u32], parsed: &mut Gather) -> Result<()> {
        let (bytes, places) = (&self.bytes[..], self.places());
        let texts = indices.iter().map(move |index| &bytes[places.of(*index)]);
        hex::check(parsed.extend_parsed(texts, nulls_of(indices).as_ref(), self.size_of(indices)))
    }

    /// The bytes of the values at `indices` together.
    pub fn size_of(&self, indices: &[u32]) -> usize {
        match self.width() {
            Some(width) => width * (indices.len() - count_nulls(indices)),
            None => indices.iter().map(|index| self.places().of(*index).len()).sum(),
        }
    }

    /// The values at `indices`. Views keep all of these bytes alive.
    pub fn array(&self, indices: &[u32]) -> Result<ArrayRef> {
        let nulls = nulls_of(indices);
        let numbers = match self.ty.primitive_width() {
            Some(4) => Buffer::from_vec(self.numbers(indices, u32::from_le_bytes)),
            Some(_) => Buffer::from_vec(self.numbers(indices, u64::from_le_bytes)),
            None => return self.views_array(self.views(indices), nulls),
        };
        let data = ArrayData::builder(self.ty.clone()).len(indices.len()).add_buffer(numbers);
        Ok(make_array(data.nulls(nulls).build()?))
    }

    fn numbers<const WIDTH: usize, T: Default>(
        &self,
        indices: &[u32],
        number: impl Fn([u8; WIDTH]) -> T,
    ) -> Vec<T> {
        let (values, _) = self.bytes.as_chunks();
        let value =
            move |index: &u32| values.get(*index as usize).map_or(T::default(), |it| number(*it));
        indices.iter().map(value).collect()
    }

    fn views(&self, indices: &[u32]) -> Vec<u128> {
        let (bytes, places) = (&self.bytes[..], self.places());
        let view = move |index: &u32| {
            let place = places.of(*index);
            let (offset, value) = (place.start as u32, &bytes[place]);
            match value.first_chunk() {
                Some(prefix) if value.len() > 12 => {
                    let (length, prefix) = (value.len() as u32, u32::from_le_bytes(*prefix));
                    ByteView { length, prefix, buffer_index: 0, offset }.as_u128()
                }
                None if value.is_empty() => 0,
                _ => make_view(value, 0, 0),
            }
        };
        indices.iter().map(view).collect()
    }

    #[expect(unsafe_code, reason = "validating the views would read every value a second time")]
    fn views_array(&self, views: Vec<u128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let buffers = vec![self.bytes.clone()];
        // SAFETY: `views` made each view from a slice of this buffer, and one for each null bit.
        let array = unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) };
        if self.ty == DataType::BinaryView {
            return Ok(Arc::new(array));
        }
        let text: StringViewArray = if *self.is_ascii.get_or_init(|| is_ascii(&self.bytes))
// A length may be no ASCII, though its value is.
|| array.iter().flatten().all(is_ascii)
        {
            // SAFETY: every slice of ASCII is UTF-8.
            unsafe { array.to_string_view_unchecked() }
        } else {
            array.to_string_view()?
        };
        Ok(Arc::new(text))
    }
}

//! Values as a dictionary or a plain page holds them: numbers, or byte strings after their lengths.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryViewArray, ByteView, StringViewArray, make_array, make_view,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use bytes::Bytes;
use parquet::errors::Result;
use prefetch_index::prefetch_index;

use super::page::invalid;
use super::validity::nulls_among;

const LENGTH_BYTES: usize = 4;
const LOOK_AHEAD_BYTES: usize = 8192;
/// In place of a value's index.
pub(super) const NULL: u32 = u32::MAX;

pub(super) struct Plain {
    bytes: Buffer,
    count: usize,
    layout: Layout,
    is_ascii: OnceCell<bool>,
}

enum Layout {
    /// Of four or eight bytes.
    Numbers { width: usize },
    /// Hashes, addresses and words. Checking that is much quicker than following the lengths.
    Even { stride: usize },
    /// Where each value's length is, and then where the last value ends.
    Uneven(Vec<u32>),
}

impl Plain {
    pub fn parse(bytes: Bytes, count: usize, ty: &DataType) -> Result<Self> {
        let cut_short = || invalid("a page ends inside a value");
        if let Some(width) = ty.primitive_width() {
            bytes.get(..count * width).ok_or_else(cut_short)?;
            let layout = Layout::Numbers { width };
            return Ok(Self { bytes: bytes.into(), count, layout, is_ascii: OnceCell::new() });
        }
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
                // Each length says where the next is, so the processor cannot look ahead itself.
                for line in 0..3 {
                    prefetch_index(&bytes, at + LOOK_AHEAD_BYTES + 64 * line);
                }
                starts.push(at as u32);
                let next = length(&bytes[at..]).map(|length| at + LENGTH_BYTES + length);
                at = next.filter(|next| *next <= bytes.len()).ok_or_else(cut_short)?;
            }
            starts.push(at as u32);
            Layout::Uneven(starts)
        };
        Ok(Self { bytes: bytes.into(), count, layout, is_ascii: OnceCell::new() })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The values with their lengths.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// That of every value, if they have the same.
    pub fn width(&self) -> Option<usize> {
        match self.layout {
            Layout::Numbers { width } => Some(width),
            Layout::Even { stride } => Some(stride - LENGTH_BYTES),
            Layout::Uneven(_) => None,
        }
    }

    /// A null has no bytes.
    #[inline(always)]
    pub fn place(&self, index: u32) -> Range<usize> {
        let at = index as usize;
        match &self.layout {
            _ if index == NULL => 0..0,
            Layout::Numbers { width } => at * width..(at + 1) * width,
            Layout::Even { stride } => at * stride + LENGTH_BYTES..(at + 1) * stride,
            Layout::Uneven(starts) => starts[at] as usize + LENGTH_BYTES..starts[at + 1] as usize,
        }
    }

    /// The bytes of the values at `indices` together.
    pub fn size_of(&self, indices: &[u32]) -> usize {
        match self.width() {
            Some(width) => width * indices.iter().filter(|index| **index != NULL).count(),
            None => indices.iter().map(|index| self.place(*index).len()).sum(),
        }
    }

    /// The values at `indices`. Byte strings are views, which keep all of these bytes alive.
    pub fn take(&self, indices: &[u32], ty: &DataType) -> Result<ArrayRef> {
        let numbers = match self.layout {
            Layout::Numbers { width: 4 } => self.numbers(indices, u32::from_le_bytes),
            Layout::Numbers { .. } => self.numbers(indices, u64::from_le_bytes),
            _ => return self.views(indices, ty),
        };
        let data = ArrayData::builder(ty.clone()).len(indices.len()).add_buffer(numbers);
        Ok(make_array(data.nulls(nulls_among(indices)).build()?))
    }

    fn numbers<const WIDTH: usize, T: ArrowNativeType>(
        &self,
        indices: &[u32],
        read: impl Fn([u8; WIDTH]) -> T,
    ) -> Buffer {
        let numbers = self.bytes.as_chunks().0;
        let number =
            |index: &u32| numbers.get(*index as usize).map_or(T::default(), |it| read(*it));
        Buffer::from_vec(indices.iter().map(number).collect())
    }

    fn views(&self, indices: &[u32], ty: &DataType) -> Result<ArrayRef> {
        let bytes = &self.bytes[..];
        let view = |index: &u32| {
            let place = self.place(*index);
            let (offset, value) = (place.start as u32, &bytes[place]);
            match value.first_chunk() {
                Some(prefix) if value.len() > 12 => {
                    let (length, prefix) = (value.len() as u32, u32::from_le_bytes(*prefix));
                    ByteView { length, prefix, buffer_index: 0, offset }.as_u128()
                }
                _ => make_view(value, 0, 0),
            }
        };
        self.array(indices.iter().map(view).collect(), nulls_among(indices), ty)
    }

    #[expect(unsafe_code, reason = "validating the views would read every value a second time")]
    fn array(
        &self,
        views: Vec<u128>,
        nulls: Option<NullBuffer>,
        ty: &DataType,
    ) -> Result<ArrayRef> {
        let buffers = vec![self.bytes.clone()];
        // SAFETY: `views` made each view from a slice of this buffer, and one for each null bit.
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

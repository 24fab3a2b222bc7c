//! Values laid end to end, which is the one form in which every encoder takes them.

use std::hash::{BuildHasher, Hasher};
use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::buffer::Buffer;
use multiversion::multiversion;
use prefetch_index::prefetch_index;
use rebundle_kernels::even_width;

/// The most values to take at once. They and the passes over them then stay in the nearest cache.
pub(super) const VECTOR_LEN: usize = 512;
/// A copy of varying length is a call and a mispredicted branch, so short ones take this much.
const WORD: usize = 32;
/// A view holds a value of up to this length itself.
const INLINE_BYTES: usize = 12;
/// In place of a width: it is not known when compiling.
pub(super) const ANY: usize = 0;

/// Runs `$body` with `$WIDTH` a constant: `$width` if that is a common one, or else [`ANY`].
/// At a known width, copying, hashing and comparing take a few instructions instead of a call.
/// The common ones are numbers, and addresses and words as bytes and as hex text.
macro_rules! specialised {
    ($width:expr, $WIDTH:ident => $body:expr) => {
        specialised!($width, $WIDTH => $body, 4 8 16 20 32 42 66)
    };
    ($width:expr, $WIDTH:ident => $body:expr, $($common:literal)*) => {
        match $width {
            $(Some($common) => {
                const $WIDTH: usize = $common;
                $body
            })*
            _ => {
                const $WIDTH: usize = $crate::write::values::ANY;
                $body
            }
        }
    };
}
pub(super) use specialised;

/// How a column's values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Physical {
    Int32,
    Int64,
    /// Floats, long decimals and fixed-length binary.
    Fixed(usize),
    Bytes,
}

impl Physical {
    pub fn width(self) -> Option<usize> {
        match self {
            Self::Int32 => Some(4),
            Self::Int64 => Some(8),
            Self::Fixed(width) => Some(width),
            Self::Bytes => None,
        }
    }
}

/// Some values of a column, without its nulls. Each is its PLAIN bytes, with no length before it.
#[derive(Clone, Copy)]
pub(super) struct Values<'a> {
    bytes: &'a [u8],
    len: usize,
    /// That of every value, if there are no `offsets`.
    width: usize,
    /// Where each value starts, and then the end. The first is that of `bytes`.
    offsets: &'a [i32],
}

impl<'a> Values<'a> {
    pub fn of_width(width: usize, bytes: &'a [u8]) -> Self {
        Self { bytes, len: bytes.len() / width, width, offsets: &[] }
    }

    pub fn from_offsets(offsets: &'a [i32], bytes: &'a [u8]) -> Self {
        let len = offsets.len() - 1;
        let bytes = &bytes[offsets[0] as usize..offsets[len] as usize];
        match even_width(offsets).or((len == 0).then_some(0)) {
            Some(width) => Self { bytes, len, width, offsets: &[] },
            None => Self { bytes, len, width: 0, offsets },
        }
    }

    /// Values of one width that lie end to end are borrowed. Others are gathered in `scratch`.
    pub fn from_views(
        views: &[[u8; 16]],
        buffers: &'a [Buffer],
        scratch: &'a mut ValueBuffer,
    ) -> Self {
        if let Some((first, bytes)) = contiguous(views) {
            return Self::of_width(first.length, &buffers[first.buffer][first.offset..][..bytes]);
        }
        scratch.gather(views, buffers);
        Self::from_offsets(&scratch.offsets, &scratch.bytes)
    }

    pub fn len(self) -> usize {
        self.len
    }

    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// That of every value, if there are some and they have the same.
    pub fn width(self) -> Option<usize> {
        (self.len > 0 && self.offsets.is_empty()).then_some(self.width)
    }

    pub fn longest(self) -> usize {
        let lengths = self.offsets.array_windows().map(|[start, end]| end - start);
        lengths.reduce(i32::max).map_or(self.width, |length| length as usize)
    }

    /// Here and below, `WIDTH` is [`ANY`] or that of every value.
    #[inline(always)]
    pub fn start<const WIDTH: usize>(self, index: usize) -> usize {
        match (WIDTH, self.offsets) {
            (ANY, []) => index * self.width,
            (ANY, offsets) => (offsets[index] - offsets[0]) as usize,
            _ => index * WIDTH,
        }
    }

    #[inline(always)]
    pub fn get<const WIDTH: usize>(self, index: usize) -> &'a [u8] {
        match WIDTH {
            ANY => &self.bytes[self.start::<ANY>(index)..self.start::<ANY>(index + 1)],
            _ => &self.bytes.as_chunks::<WIDTH>().0[index],
        }
    }

    /// Starts to fetch a value, or where it is. Any `index` will do.
    #[inline(always)]
    pub fn prefetch<const WIDTH: usize>(self, index: usize) {
        if WIDTH == ANY && !self.offsets.is_empty() {
            return prefetch_index(self.offsets, index);
        }
        let width = if WIDTH == ANY { self.width } else { WIDTH };
        prefetch_index(self.bytes, index * width);
        prefetch_index(self.bytes, (index * width + width).wrapping_sub(1));
    }

    #[inline(always)]
    pub fn iter<const WIDTH: usize>(self) -> impl ExactSizeIterator<Item = &'a [u8]> {
        let len = if WIDTH == ANY { self.len } else { self.bytes.len() / WIDTH };
        (0..len).map(move |index| self.get::<WIDTH>(index))
    }

    pub fn slice(self, rows: Range<usize>) -> Self {
        let bytes = &self.bytes[self.start::<ANY>(rows.start)..self.start::<ANY>(rows.end)];
        let offsets = self.offsets.get(rows.start..=rows.end).unwrap_or_default();
        Self { bytes, len: rows.len(), width: self.width, offsets }
    }

    /// In pieces that encoders take.
    pub fn vectors(self) -> impl Iterator<Item = Self> {
        let starts = (0..self.len).step_by(VECTOR_LEN);
        starts.map(move |start| self.slice(start..self.len.min(start + VECTOR_LEN)))
    }
}

#[derive(Clone, Copy)]
struct View {
    length: usize,
    buffer: usize,
    offset: usize,
}

impl View {
    #[inline(always)]
    fn new(view: &[u8; 16]) -> Self {
        let field = |index: usize| u32::from_le_bytes(view.as_chunks().0[index]) as usize;
        Self { length: field(0), buffer: field(2), offset: field(3) }
    }
}

/// The first view and the size of them all, if they have one width and each follows the last.
#[multiversion(targets("x86_64+avx2"))]
fn contiguous(views: &[[u8; 16]]) -> Option<(View, usize)> {
    let first = View::new(views.first()?);
    let (mut end, mut differ) = (first.offset, 0);
    for view in views {
        let view = View::new(view);
        differ |= (view.length ^ first.length) | (view.buffer ^ first.buffer) | (view.offset ^ end);
        end += first.length;
    }
    (differ == 0 && first.length > INLINE_BYTES).then_some((first, end - first.offset))
}

/// Owns [`Values`].
#[derive(Default)]
pub(super) struct ValueBuffer {
    bytes: Vec<u8>,
    len: usize,
    width: usize,
    /// Empty until two values differ in width.
    offsets: Vec<i32>,
}

impl ValueBuffer {
    /// The values that `source` has at `indices`.
    pub fn take(source: Values, indices: &[u32]) -> Self {
        let mut taken = Self::default();
        taken.reserve(indices.len(), indices.len() * source.width().unwrap_or(0));
        specialised!(source.width(), WIDTH => for index in indices {
            taken.push::<WIDTH>(source.get::<WIDTH>(*index as usize));
        });
        taken
    }

    #[inline(always)]
    pub fn values(&self) -> Values<'_> {
        Values { bytes: &self.bytes, len: self.len, width: self.width, offsets: &self.offsets }
    }

    pub fn memory(&self) -> usize {
        self.bytes.capacity() + 4 * self.offsets.capacity()
    }

    /// See [`growth`]. The values to come are taken to be like these.
    pub fn growth(&self, values: usize) -> usize {
        let bytes = values * self.bytes.len().div_ceil(self.len.max(1));
        growth(&self.bytes, bytes) + 4 * growth(&self.offsets, values)
    }

    pub fn reserve(&mut self, values: usize, bytes: usize) {
        reserve(&mut self.bytes, bytes);
        if !self.offsets.is_empty() {
            reserve(&mut self.offsets, values);
        }
    }

    /// `WIDTH` is [`ANY`], or that of this value and of those before it.
    #[inline(always)]
    pub fn push<const WIDTH: usize>(&mut self, value: &[u8]) {
        if WIDTH != ANY || self.len == 0 {
            self.width = value.len();
        } else if self.offsets.is_empty() && value.len() != self.width {
            self.offsets = (0..=self.len).map(|index| (index * self.width) as i32).collect();
        }
        self.bytes.extend_from_slice(value);
        self.len += 1;
        if WIDTH == ANY && !self.offsets.is_empty() {
            self.offsets.push(self.bytes.len() as i32);
        }
    }

    /// Holds only these integers, each as its first `width` bytes.
    pub fn narrow(&mut self, width: usize, all: impl ExactSizeIterator<Item = u128>) -> Values<'_> {
        let bytes = all.len() * width;
        self.bytes.resize(bytes + size_of::<u128>(), 0);
        for (index, value) in all.enumerate() {
            self.bytes[index * width..][..size_of::<u128>()].copy_from_slice(&value.to_le_bytes());
        }
        Values::of_width(width, &self.bytes[..bytes])
    }

    fn gather(&mut self, views: &[[u8; 16]], buffers: &[Buffer]) {
        let mut bytes = 0;
        // The values may be anywhere in memory, so all are asked for before any is waited for.
        for view in views.iter().map(View::new) {
            bytes += view.length;
            if let Some(buffer) = buffers.get(buffer_of(view)) {
                prefetch_index(buffer, view.offset);
                prefetch_index(buffer, (view.offset + view.length).wrapping_sub(1));
            }
        }
        self.bytes.resize(self.bytes.len().max(bytes + WORD), 0);
        self.offsets.resize(views.len() + 1, 0);
        let (out, mut end) = (&mut self.bytes[..], 0);
        for (row, offset) in self.offsets[1..].iter_mut().enumerate() {
            let view = View::new(&views[row]);
            let stored = buffers.get(buffer_of(view)).map_or(&[][..], |buffer| buffer);
            let (source, start) = select_unpredictable(
                view.length <= INLINE_BYTES,
                (views.as_flattened(), 16 * row + 4),
                (stored, view.offset),
            );
            match source[start..].first_chunk::<WORD>() {
                Some(word) if view.length <= WORD => out[end..][..WORD].copy_from_slice(word),
                _ => out[end..][..view.length].copy_from_slice(&source[start..][..view.length]),
            }
            end += view.length;
            *offset = end as i32;
        }
    }
}

/// An inline view has text where others name their buffer.
#[inline(always)]
fn buffer_of(view: View) -> usize {
    select_unpredictable(view.length <= INLINE_BYTES, 0, view.buffer)
}

impl<'a> FromIterator<&'a [u8]> for ValueBuffer {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(all: I) -> Self {
        let mut values = Self::default();
        all.into_iter().for_each(|value| values.push::<ANY>(value));
        values
    }
}

/// Makes room. Growing copies a buffer, but what it leaves unused is taken from its row group's rows.
pub(super) fn reserve<T>(buffer: &mut Vec<T>, more: usize) {
    if buffer.len() + more > buffer.capacity() {
        buffer.reserve_exact(more + growth(buffer, more));
    }
}

/// The spare room that [`reserve`] would add.
pub(super) fn growth<T>(buffer: &Vec<T>, more: usize) -> usize {
    let (len, few) = (buffer.len(), (256 << 10) / size_of::<T>());
    if len + more > buffer.capacity() { (2 * len).min(few).max(len / 2) } else { 0 }
}

/// The same whether or not the value's width is known when compiling.
#[inline(always)]
pub(super) fn hash(state: &impl BuildHasher, value: &[u8]) -> u64 {
    let mut hasher = state.build_hasher();
    match value.last_chunk() {
        Some(last) if value.len() <= 80 => {
            for chunk in value[..value.len() - 1].as_chunks().0 {
                hasher.write_u128(u128::from_le_bytes(*chunk));
            }
            hasher.write_u128(u128::from_le_bytes(*last) ^ value.len() as u128);
        }
        _ => hasher.write(value),
    }
    hasher.finish()
}

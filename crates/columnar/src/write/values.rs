//! Values laid end to end, which is the one form in which every encoder takes them.

use std::hash::{BuildHasher, Hasher};

use arrow::buffer::Buffer;
use prefetch_index::prefetch_index;

/// The most values to take at once. They and the passes over them then stay in the nearest cache.
pub(super) const RUN_VALUES: usize = 512;
/// A view holds a value of up to this length itself.
const INLINE_BYTES: usize = 12;
/// In place of a width: it is not known when compiling.
pub(super) const ANY: usize = 0;

/// Runs `$body` with `$WIDTH` a constant: `$width` if that is a common one, or else [`ANY`].
/// At a known width, copying, hashing and comparing take a few instructions instead of a call.
macro_rules! specialised {
    ($width:expr, $WIDTH:ident => $body:expr) => {
        specialised!($width, $WIDTH => $body, 4 8 20 32)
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
    /// Floats, decimals and fixed-length binary.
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
#[derive(Default)]
pub(super) struct Values {
    bytes: Vec<u8>,
    len: usize,
    /// That of every value, while there are no `offsets`.
    width: usize,
    /// Where each value starts, and then the end. Empty until two values differ in width.
    offsets: Vec<u32>,
}

impl Values {
    pub fn of_width(width: usize, bytes: Vec<u8>) -> Self {
        Self { len: bytes.len() / width, bytes, width, offsets: Vec::new() }
    }

    pub fn from_offsets(offsets: &[i32], bytes: &[u8]) -> Self {
        let (start, len) = (offsets[0], offsets.len() - 1);
        let width = offsets.get(1).map_or(0, |end| end - start);
        let differ = offsets.array_windows().fold(0, |all, [from, to]| all | ((to - from) ^ width));
        let bytes = bytes[start as usize..offsets[len] as usize].to_vec();
        let offsets = offsets.iter().map(|offset| (offset - start) as u32);
        let offsets = if differ == 0 { Vec::new() } else { offsets.collect() };
        Self { bytes, len, width: width as usize, offsets }
    }

    pub fn from_views(views: &[u128], buffers: &[Buffer]) -> Self {
        let length = |view: &u128| *view as u32 as usize;
        let stored = |view: &u128| &buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..];
        let first = views.first().map_or(0, length);
        // The values may be anywhere in memory, so all are asked for before any is waited for.
        let mut differ = 0;
        for view in views {
            differ |= length(view) ^ first;
            if let Some(buffer) = buffers.get((view >> 64) as u32 as usize) {
                prefetch(buffer, (view >> 96) as usize, length(view));
            }
        }
        specialised!((differ == 0 && first > INLINE_BYTES).then_some(first), WIDTH => {
            if WIDTH != ANY {
                let value = |view| *stored(view).first_chunk::<WIDTH>().expect("views are valid");
                let values: Vec<_> = views.iter().map(value).collect();
                return Self::of_width(WIDTH, values.into_flattened());
            }
        });
        let mut bytes = Vec::with_capacity(views.iter().map(length).sum::<usize>() + INLINE_BYTES);
        let mut offsets = Vec::with_capacity(views.len() + 1);
        for view in views {
            let start = bytes.len();
            offsets.push(start as u32);
            if length(view) <= INLINE_BYTES {
                bytes.extend_from_slice(&view.to_le_bytes()[4..]);
                bytes.truncate(start + length(view));
            } else {
                bytes.extend_from_slice(&stored(view)[..length(view)]);
            }
        }
        offsets.push(bytes.len() as u32);
        if differ == 0 {
            offsets.clear();
        }
        Self { bytes, len: views.len(), width: first, offsets }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// That of every value, if there are some and they have the same.
    pub fn width(&self) -> Option<usize> {
        (self.len > 0 && self.offsets.is_empty()).then_some(self.width)
    }

    pub fn longest(&self) -> usize {
        let lengths = self.offsets.array_windows().map(|[start, end]| (end - start) as usize);
        lengths.max().unwrap_or(self.width)
    }

    pub fn memory(&self) -> usize {
        self.bytes.capacity() + 4 * self.offsets.capacity()
    }

    /// See [`growth`]. The values to come are taken to be like these.
    pub fn growth(&self, values: usize) -> usize {
        let bytes = values * self.bytes.len().div_ceil(self.len.max(1));
        growth(&self.bytes, bytes) + 4 * growth(&self.offsets, values)
    }

    /// Here and below, `WIDTH` is [`ANY`] or that of every value.
    #[inline(always)]
    pub fn start<const WIDTH: usize>(&self, index: usize) -> usize {
        match WIDTH {
            ANY if self.offsets.is_empty() => index * self.width,
            ANY => self.offsets[index] as usize,
            _ => index * WIDTH,
        }
    }

    #[inline(always)]
    pub fn get<const WIDTH: usize>(&self, index: usize) -> &[u8] {
        match WIDTH {
            ANY => &self.bytes[self.start::<ANY>(index)..self.start::<ANY>(index + 1)],
            _ => &self.bytes.as_chunks::<WIDTH>().0[index],
        }
    }

    /// Starts to fetch a value, if there is one at `index` and it is known where.
    #[inline(always)]
    pub fn prefetch<const WIDTH: usize>(&self, index: usize) {
        if self.offsets.is_empty() {
            let width = if WIDTH == ANY { self.width } else { WIDTH };
            prefetch(&self.bytes, index * width, width);
        }
    }

    pub fn iter<const WIDTH: usize>(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len).map(|index| self.get::<WIDTH>(index))
    }

    #[inline]
    pub fn push(&mut self, value: &[u8]) {
        if self.len == 0 {
            self.width = value.len();
        }
        if self.offsets.is_empty() && value.len() != self.width {
            self.offsets = (0..=self.len).map(|index| (index * self.width) as u32).collect();
        }
        self.bytes.extend_from_slice(value);
        self.len += 1;
        if !self.offsets.is_empty() {
            self.offsets.push(self.bytes.len() as u32);
        }
    }

    /// Adds the values that `source` has at `indices`.
    pub fn take<const WIDTH: usize>(&mut self, source: &Self, indices: &[u32]) {
        let values = indices.iter().map(|index| source.get::<WIDTH>(*index as usize));
        reserve(&mut self.bytes, values.clone().map(<[u8]>::len).sum());
        if WIDTH == ANY {
            if !self.offsets.is_empty() {
                reserve(&mut self.offsets, indices.len());
            }
            values.for_each(|value| self.push(value));
        } else {
            values.for_each(|value| self.bytes.extend_from_slice(value));
            (self.len, self.width) = (self.len + indices.len(), WIDTH);
        }
    }
}

impl<'a> FromIterator<&'a [u8]> for Values {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(all: I) -> Self {
        let mut values = Self::default();
        all.into_iter().for_each(|value| values.push(value));
        values
    }
}

/// A short value may lie across two cache lines.
#[inline(always)]
fn prefetch(bytes: &[u8], start: usize, length: usize) {
    prefetch_index(bytes, start);
    prefetch_index(bytes, (start + length).wrapping_sub(1));
}

/// Makes room without doubling: what a buffer leaves unused is taken from its row group's rows.
pub(super) fn reserve<T>(buffer: &mut Vec<T>, more: usize) {
    if buffer.len() + more > buffer.capacity() {
        buffer.reserve_exact(more + buffer.len() / 2);
    }
}

/// The spare room that [`reserve`] would add.
pub(super) fn growth<T>(buffer: &Vec<T>, more: usize) -> usize {
    if buffer.len() + more > buffer.capacity() { buffer.capacity() / 2 } else { 0 }
}

#[inline(always)]
pub(super) fn hash(state: &impl BuildHasher, value: &[u8]) -> u64 {
    let mut hasher = state.build_hasher();
    match (value.len(), value.first_chunk(), value.last_chunk()) {
        (16..=32, Some(first), Some(last)) => {
            hasher.write_u128(u128::from_le_bytes(*first));
            hasher.write_u128(u128::from_le_bytes(*last));
        }
        _ => hasher.write(value),
    }
    hasher.finish()
}

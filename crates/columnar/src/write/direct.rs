//! A page's values without a dictionary.

use std::hint::select_unpredictable;
use std::io;

use parquet::basic::Encoding;

use super::compress;
use super::packing::Deltas;
use super::values::{Physical, Values, reserve, specialised};

/// The size of hashes and of the EVM's numbers.
const WORD: usize = 32;
const MIN_PREFIX_BYTES: usize = 4;
/// Deltas that are narrower than this are always kept.
const WIDE_DELTA_BYTES: usize = 3;

pub(super) enum Direct {
    Int32(Deltas<i32>),
    Int64(Deltas<i64>),
    Plain(Vec<u8>),
    Bytes(Suffixes),
}

/// Binary values keep only what differs from the one before, which drops both the padding of
/// 256-bit words and a hash that its transaction's next row repeats.
#[derive(Default)]
pub(super) struct Suffixes {
    prefix_lengths: Deltas<i32>,
    lengths: Deltas<i32>,
    bytes: Vec<u8>,
    last: Vec<u8>,
}

impl Direct {
    /// A page that starts with `sample`.
    pub fn suited_to(sample: &Values, physical: Physical) -> io::Result<Self> {
        let mut direct = match physical {
            Physical::Int32 => Self::Int32(Deltas::default()),
            Physical::Int64 => Self::Int64(Deltas::default()),
            Physical::Fixed(_) => Self::Plain(Vec::new()),
            Physical::Bytes => Self::Bytes(Suffixes::default()),
        };
        direct.extend(sample);
        // Packing hides from zstd the bytes that round or uneven numbers leave zero.
        if let Self::Int32(Deltas { blocks, .. }) | Self::Int64(Deltas { blocks, .. }) = &direct
            && direct.len() > WIDE_DELTA_BYTES * sample.len()
            && compress::share_left(sample.bytes())? * (sample.bytes().len() as f64)
                < compress::share_left(blocks)? * direct.len() as f64
        {
            return Ok(Self::Plain(sample.bytes().to_vec()));
        }
        Ok(direct)
    }

    /// Makes room for a page of this size, which spares copying it as it grows.
    pub fn reserve(&mut self, page_bytes: usize) {
        if let Self::Plain(bytes) | Self::Bytes(Suffixes { bytes, .. }) = self {
            bytes.reserve_exact((page_bytes + WORD).saturating_sub(bytes.len()));
        }
    }

    pub fn extend(&mut self, values: &Values) {
        let plain = values.bytes();
        match self {
            Self::Int32(deltas) => {
                deltas.extend(plain.as_chunks().0.iter().map(|value| i32::from_le_bytes(*value)));
            }
            Self::Int64(deltas) => {
                deltas.extend(plain.as_chunks().0.iter().map(|value| i64::from_le_bytes(*value)));
            }
            Self::Plain(bytes) => {
                reserve(bytes, plain.len());
                bytes.extend_from_slice(plain);
            }
            Self::Bytes(suffixes) => {
                specialised!(values.width(), WIDTH => suffixes.extend::<WIDTH>(values));
            }
        }
    }

    /// About the page's size, before compression.
    pub fn len(&self) -> usize {
        match self {
            Self::Int32(deltas) => deltas.len(),
            Self::Int64(deltas) => deltas.len(),
            Self::Plain(bytes) => bytes.len(),
            Self::Bytes(all) => all.prefix_lengths.len() + all.lengths.len() + all.bytes.len(),
        }
    }

    /// What to weigh against a dictionary, when this share of the values differ from the one before.
    /// zstd all but removes the others, and lengths, which take few values, shrink well too.
    pub fn cost(&self, changing: f64) -> f64 {
        match self {
            Self::Int32(_) | Self::Int64(_) => self.len() as f64,
            Self::Plain(bytes) => bytes.len() as f64 * changing,
            Self::Bytes(all) => (all.bytes.len() + (self.len() - all.bytes.len()) / 3) as f64,
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Int32(deltas) => deltas.memory(),
            Self::Int64(deltas) => deltas.memory(),
            Self::Plain(bytes) => bytes.capacity(),
            Self::Bytes(Suffixes { prefix_lengths, lengths, bytes, last }) => {
                prefix_lengths.memory() + lengths.memory() + bytes.capacity() + last.capacity()
            }
        }
    }

    pub fn encoding(&self) -> Encoding {
        match self {
            Self::Int32(_) | Self::Int64(_) => Encoding::DELTA_BINARY_PACKED,
            Self::Plain(_) => Encoding::PLAIN,
            Self::Bytes(_) => Encoding::DELTA_BYTE_ARRAY,
        }
    }

    /// Appends the start of the page to `head`, and returns the rest, which must be cleared before
    /// the next page begins.
    pub fn close(&mut self, head: &mut Vec<u8>) -> &mut Vec<u8> {
        match self {
            Self::Int32(deltas) => deltas.close(head),
            Self::Int64(deltas) => deltas.close(head),
            Self::Plain(bytes) => bytes,
            Self::Bytes(Suffixes { prefix_lengths, lengths, bytes, last }) => {
                for deltas in [prefix_lengths, lengths] {
                    let blocks = deltas.close(head);
                    head.append(blocks);
                }
                last.clear();
                bytes
            }
        }
    }
}

impl Suffixes {
    fn extend<const WIDTH: usize>(&mut self, values: &Values) {
        let Some(last) = values.len().checked_sub(1) else { return };
        let all = values.bytes();
        let (mut prefixes, mut suffixes) = (vec![0; values.len()], vec![0; all.len() + WORD]);
        let mut end = 0;
        for (row, prefix) in prefixes.iter_mut().enumerate() {
            let value = values.get::<WIDTH>(row);
            let shared = match row {
                0 => common_prefix(&self.last, value),
                _ => common_prefix(values.get::<WIDTH>(row - 1), value),
            };
            // A very short prefix is mostly chance, and uneven lengths cost more than it saves.
            let shared = select_unpredictable(shared < MIN_PREFIX_BYTES, 0, shared);
            let length = value.len() - shared;
            // A copy of varying length is a call and a mispredicted branch, so it takes a whole word.
            match all[values.start::<WIDTH>(row) + shared..].first_chunk::<WORD>() {
                Some(word) if length <= WORD => suffixes[end..][..WORD].copy_from_slice(word),
                _ => suffixes[end..][..length].copy_from_slice(&value[shared..]),
            }
            (*prefix, end) = (shared as i32, end + length);
        }
        values.get::<WIDTH>(last).clone_into(&mut self.last);
        reserve(&mut self.bytes, end);
        self.bytes.extend_from_slice(&suffixes[..end]);

        let lengths = values.iter::<WIDTH>().zip(&prefixes);
        self.lengths.extend(lengths.map(|(value, prefix)| value.len() as i32 - prefix));
        self.prefix_lengths.extend(prefixes.into_iter());
    }
}

#[inline(always)]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let length = a.len().min(b.len());
    if length < 8 {
        return a.iter().zip(b).take_while(|(a, b)| a == b).count();
    }
    // Eight bytes at a time, but a word between branches: nothing could predict where one differs.
    let mut start = 0;
    loop {
        let (mut at, mut difference) = (0, 0);
        for offset in [24, 16, 8, 0] {
            let here = (start + offset).min(length - 8);
            let eight = |bytes: &[u8]| u64::from_le_bytes(bytes[here..here + 8].as_chunks().0[0]);
            let found = eight(a) ^ eight(b);
            let is_earlier = (found != 0) | (offset == 24);
            at = select_unpredictable(is_earlier, here, at);
            difference = select_unpredictable(is_earlier, found, difference);
        }
        start += WORD;
        if start >= length || difference != 0 {
            return at + difference.trailing_zeros() as usize / 8;
        }
    }
}

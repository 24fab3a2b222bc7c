//! A page's values without a dictionary.

use std::hint::select_unpredictable;
use std::io;

use parquet::basic::Encoding;

use super::compress;
use super::packing::Deltas;
use super::values::{Physical, Values, reserve, specialised};

/// The size of hashes and of the EVM's numbers.
const WORD: usize = 32;
const MIN_PREFIX_BYTES: i32 = 4;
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

    /// What to weigh against a dictionary. Lengths take few values, and zstd shrinks them well.
    pub fn cost(&self) -> usize {
        match self {
            Self::Bytes(all) => all.bytes.len() + (self.len() - all.bytes.len()) / 3,
            Self::Int32(_) | Self::Int64(_) | Self::Plain(_) => self.len(),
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
        let mut prefixes = Vec::with_capacity(values.len());
        prefixes.push(useful_prefix(&self.last, values.get::<WIDTH>(0)));
        prefixes.extend(
            (0..last)
                .map(|row| useful_prefix(values.get::<WIDTH>(row), values.get::<WIDTH>(row + 1))),
        );
        values.get::<WIDTH>(last).clone_into(&mut self.last);

        let shared: usize = prefixes.iter().map(|prefix| *prefix as usize).sum();
        reserve(&mut self.bytes, values.bytes().len() - shared + WORD);
        let mut bytes = std::mem::take(&mut self.bytes);
        for (row, prefix) in prefixes.iter().enumerate() {
            let start = values.start::<WIDTH>(row) + *prefix as usize;
            let (rest, length) = (&values.bytes()[start..], values.start::<WIDTH>(row + 1) - start);
            // A copy of varying length is a call and a mispredicted branch, so it takes a whole word.
            match rest.first_chunk::<WORD>().filter(|_| length <= WORD) {
                Some(word) => {
                    let end = bytes.len() + length;
                    bytes.extend_from_slice(word);
                    bytes.truncate(end);
                }
                None => bytes.extend_from_slice(&rest[..length]),
            }
        }
        self.bytes = bytes;

        let lengths = values.iter::<WIDTH>().zip(&prefixes);
        self.lengths.extend(lengths.map(|(value, prefix)| value.len() as i32 - prefix));
        self.prefix_lengths.extend(prefixes.into_iter());
    }
}

/// A very short prefix is mostly chance, and the uneven lengths would cost more than it saves.
#[inline(always)]
fn useful_prefix(a: &[u8], b: &[u8]) -> i32 {
    let length = common_prefix(a, b) as i32;
    select_unpredictable(length < MIN_PREFIX_BYTES, 0, length)
}

#[inline(always)]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let in_halves = |a: &[u8; 16], b: &[u8; 16]| {
        (u128::from_le_bytes(*a) ^ u128::from_le_bytes(*b)).trailing_zeros() as usize / 8
    };
    let length = a.len().min(b.len());
    let (a, b) = (&a[..length], &b[..length]);
    // Words, hashes and addresses take no branch on their content, which nothing could predict.
    if let (16..=32, Some(a0), Some(b0), Some(a1), Some(b1)) =
        (length, a.first_chunk(), b.first_chunk(), a.last_chunk(), b.last_chunk())
    {
        let first = in_halves(a0, b0);
        return select_unpredictable(first < 16, first, length - 16 + in_halves(a1, b1));
    }
    let halves = a.as_chunks::<16>().0.iter().zip(b.as_chunks::<16>().0);
    let shared = 16 * halves.take_while(|(a, b)| a == b).count();
    shared + a[shared..].iter().zip(&b[shared..]).take_while(|(a, b)| a == b).count()
}

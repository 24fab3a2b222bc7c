//! A page's values without a dictionary.

use parquet::basic::Encoding;

use super::compress::Ratios;
use super::delta::{DeltaBinaryPacked, DeltaByteArray};
use super::huffman;
use super::values::{Physical, Values, reserve};

/// Deltas that are narrower than this are always kept.
const WIDE_DELTA_BYTES: usize = 3;

pub(super) enum Fallback {
    Int32(DeltaBinaryPacked<i32>),
    Int64(DeltaBinaryPacked<i64>),
    Plain(Vec<u8>),
    Bytes(DeltaByteArray),
}

impl Fallback {
    /// A page that starts with `sample`.
    pub fn suited_to(sample: Values, physical: Physical) -> Self {
        let mut page = match physical {
            Physical::Int32 => Self::Int32(DeltaBinaryPacked::default()),
            Physical::Int64 => Self::Int64(DeltaBinaryPacked::default()),
            Physical::Fixed(_) => Self::Plain(Vec::new()),
            Physical::Bytes => Self::Bytes(DeltaByteArray::default()),
        };
        sample.vectors().for_each(|values| page.extend(values));
        // Packing hides from zstd the bytes that round or uneven numbers leave zero.
        if let Self::Int32(DeltaBinaryPacked { blocks, .. })
        | Self::Int64(DeltaBinaryPacked { blocks, .. }) = &page
            && page.len() > WIDE_DELTA_BYTES * sample.len()
            && Ratios::estimate(sample.bytes()).zstd * (sample.bytes().len() as f64)
                < Ratios::estimate(blocks).zstd * page.len() as f64
        {
            return Self::Plain(sample.bytes().to_vec());
        }
        page
    }

    /// Makes room for a page of this size, which spares copying it as it grows.
    pub fn reserve(&mut self, page_bytes: usize) {
        if let Self::Plain(bytes) | Self::Bytes(DeltaByteArray { suffixes: bytes, .. }) = self {
            bytes.reserve_exact(page_bytes.saturating_sub(bytes.len()));
        }
    }

    pub fn extend(&mut self, values: Values) {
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
            Self::Bytes(deltas) => deltas.extend(values),
        }
    }

    /// About the page's size, before compression.
    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(deltas) => deltas.length_bytes() + deltas.suffixes.len(),
            _ => self.value_bytes(),
        }
    }

    /// The same without lengths.
    pub fn value_bytes(&self) -> usize {
        match self {
            Self::Int32(deltas) => deltas.len(),
            Self::Int64(deltas) => deltas.len(),
            Self::Plain(bytes) | Self::Bytes(DeltaByteArray { suffixes: bytes, .. }) => bytes.len(),
        }
    }

    /// What to weigh against a dictionary, when this share of the values differ from the one before.
    /// zstd all but removes the others, and lengths, which take few values, shrink well too.
    /// The second part is the values' own bytes, which [`Self::ratio`] has yet to shrink.
    pub fn cost(&self, changing: f64) -> (f64, f64) {
        match self {
            Self::Int32(_) | Self::Int64(_) => (0.0, self.len() as f64),
            Self::Plain(bytes) => (0.0, bytes.len() as f64 * changing),
            Self::Bytes(deltas) => {
                (deltas.length_bytes() as f64 / 4.0, deltas.suffixes.len() as f64)
            }
        }
    }

    /// The share of the values' bytes that is left under Huffman coding, which ignores repeats.
    pub fn ratio(&self) -> f64 {
        match self {
            Self::Int32(_) | Self::Int64(_) => 1.0,
            Self::Plain(bytes) | Self::Bytes(DeltaByteArray { suffixes: bytes, .. }) => {
                let sample = &bytes[..bytes.len().min(2048)];
                huffman::bits_per_byte(&huffman::histogram([sample])) / 8.0
            }
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Int32(deltas) => deltas.memory(),
            Self::Int64(deltas) => deltas.memory(),
            Self::Plain(bytes) => bytes.capacity(),
            Self::Bytes(deltas) => deltas.memory(),
        }
    }

    pub fn encoding(&self) -> Encoding {
        match self {
            Self::Int32(_) | Self::Int64(_) => Encoding::DELTA_BINARY_PACKED,
            Self::Plain(_) => Encoding::PLAIN,
            Self::Bytes(_) => Encoding::DELTA_BYTE_ARRAY,
        }
    }

    /// Appends the start of the page to `head`, and returns the rest, which must be emptied before
    /// the next page begins.
    pub fn close(&mut self, head: &mut Vec<u8>) -> &mut Vec<u8> {
        match self {
            Self::Int32(deltas) => deltas.close(head),
            Self::Int64(deltas) => deltas.close(head),
            Self::Plain(bytes) => bytes,
            Self::Bytes(deltas) => deltas.close(head),
        }
    }
}

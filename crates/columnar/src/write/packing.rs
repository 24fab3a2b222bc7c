//! Parquet's encodings of integers: runs, bit-packing and deltas.

use std::ops::BitOr;

use arrow::array::{ArrowNativeTypeOp, NullBufferBuilder};
use multiversion::multiversion;
use parquet::encodings::rle::RleEncoder;
use parquet::util::bit_util::{BitPacking, BitWriter, num_required_bits};

use crate::page_header::put_varint;

const BLOCK_VALUES: usize = 128;
const MINIBLOCKS: usize = 4;
/// Where runs of one index are shorter than this on average, nothing is gained by finding them.
const SHORT_RUN: usize = 2;

/// The definition levels of a flat column, which are its validity bitmap. That is then emptied.
pub(super) fn levels(valid: &mut NullBufferBuilder) -> Vec<u8> {
    let (rows, mut run) = (valid.len(), Vec::new());
    match valid.finish().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => {
            put_varint(&mut run, (rows.div_ceil(8) as u64) << 1 | 1);
            run.extend_from_slice(&nulls.validity()[..rows.div_ceil(8)]);
        }
        None => {
            put_varint(&mut run, (rows as u64) << 1);
            run.push(1);
        }
    }
    [&(run.len() as u32).to_le_bytes(), &run[..]].concat()
}

/// How many differ from the one before. The first counts.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn changes(indices: &[u32]) -> usize {
    let mut changes = 1;
    for [before, index] in indices.array_windows() {
        changes += u32::from(before != index);
    }
    changes as usize
}

/// About the size of packed indices into a dictionary of so many `entries`.
pub(super) fn index_bytes(indices: usize, changes: usize, entries: usize) -> usize {
    let width = usize::from(num_required_bits(entries.max(2) as u64 - 1));
    (indices * width / 8).min(changes * (width.div_ceil(8) + 2))
}

pub(super) fn pack_indices(indices: &[u32]) -> Vec<u8> {
    let width = num_required_bits(indices.iter().fold(1, |all, index| all | index).into());
    if indices.is_empty() || changes(indices) * SHORT_RUN < indices.len() {
        let mut runs = RleEncoder::new_from_buf(width, vec![width]);
        indices.iter().for_each(|index| runs.put((*index).into()));
        return runs.consume();
    }
    let groups = indices.len().div_ceil(8);
    let mut out = BitWriter::new(16 + groups * usize::from(width));
    out.put_aligned(width, 1);
    out.put_vlq_int((groups as u64) << 1 | 1);
    out.put_batch(indices, width.into());
    out.put_batch(&[0_u32; 8][..groups * 8 - indices.len()], width.into());
    out.consume()
}

pub(super) trait Integer:
    ArrowNativeTypeOp + BitPacking + BitOr<Output = Self> + Ord + Into<i64>
{
}
impl Integer for i32 {}
impl Integer for i64 {}

/// The least and the greatest. Before AVX2, x86 cannot compare several at once.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn bounds<T: Integer>(values: &[T]) -> Option<(i64, i64)> {
    let (mut least, mut most) = (*values.first()?, *values.first()?);
    for value in values {
        (least, most) = (least.min(*value), most.max(*value));
    }
    Some((least.into(), most.into()))
}

/// DELTA_BINARY_PACKED. Values are packed as they come, while they are in the cache.
#[derive(Default)]
pub(super) struct Deltas<T> {
    count: usize,
    first: Option<T>,
    /// The last value that is accounted for, and then those that do not yet fill a block.
    pending: Vec<T>,
    pub blocks: Vec<u8>,
}

impl<T: Integer> Deltas<T> {
    pub fn extend(&mut self, values: impl ExactSizeIterator<Item = T>) {
        self.count += values.len();
        self.pending.extend(values);
        self.first = self.first.or(self.pending.first().copied());
        let whole = self.pending.len().saturating_sub(1) / BLOCK_VALUES * BLOCK_VALUES;
        self.pack(whole);
    }

    pub fn len(&self) -> usize {
        self.blocks.len() * self.count / (self.count + 1 - self.pending.len())
    }

    pub fn memory(&self) -> usize {
        self.blocks.capacity() + size_of::<T>() * self.pending.capacity()
    }

    /// Appends the header to `head`, and returns the blocks that follow it.
    pub fn close(&mut self, head: &mut Vec<u8>) -> &mut Vec<u8> {
        self.pack(self.pending.len().saturating_sub(1));
        self.pending.clear();
        let mut header = BitWriter::new(32);
        for number in [BLOCK_VALUES, MINIBLOCKS, std::mem::take(&mut self.count)] {
            header.put_vlq_int(number as u64);
        }
        header.put_zigzag_vlq_int(self.first.take().map_or(0, T::into));
        head.extend(header.consume());
        &mut self.blocks
    }

    fn pack(&mut self, count: usize) {
        let mut out = BitWriter::new_from_buf(std::mem::take(&mut self.blocks));
        for start in (0..count).step_by(BLOCK_VALUES) {
            put_block(&mut out, &self.pending[start..=count.min(start + BLOCK_VALUES)]);
        }
        self.blocks = out.consume();
        self.pending.drain(..count);
    }
}

/// The differences between `values`, which wrap around, as the format says.
#[multiversion(targets("x86_64+avx2"))]
fn put_block<T: Integer>(out: &mut BitWriter, values: &[T]) {
    let mut block = [T::ZERO; BLOCK_VALUES];
    let deltas = &mut block[..values.len() - 1];
    for ((delta, value), previous) in deltas.iter_mut().zip(&values[1..]).zip(values) {
        *delta = value.sub_wrapping(*previous);
    }
    let least = deltas.iter().copied().fold(T::MAX_TOTAL_ORDER, Ord::min);
    deltas.iter_mut().for_each(|delta| *delta = delta.sub_wrapping(least));
    let miniblocks = block.as_chunks::<{ BLOCK_VALUES / MINIBLOCKS }>().0;
    let widths: [u8; MINIBLOCKS] = std::array::from_fn(|index| {
        let all = miniblocks[index].into_iter().fold(T::ZERO, T::bitor);
        num_required_bits(all.into().cast_unsigned()).min(8 * size_of::<T>() as u8)
    });
    out.put_zigzag_vlq_int(least.into());
    out.put_aligned(u32::from_le_bytes(widths), MINIBLOCKS);
    for (miniblock, width) in miniblocks.iter().zip(widths) {
        out.put_batch(miniblock, width.into());
    }
}

//! DELTA_BINARY_PACKED and DELTA_BYTE_ARRAY. Values are packed as they come, while in the cache.

use std::hint::select_unpredictable;
use std::iter::zip;

use multiversion::multiversion;
use parquet::util::bit_util::num_required_bits;

use super::packing::{Integer, pack};
use super::values::{ANY, VECTOR_LEN, Values, reserve, specialised};
use crate::page_header::put_varint;

const BLOCK_VALUES: usize = 128;
/// A shorter prefix is mostly chance, and uneven lengths cost more than it saves.
const MIN_PREFIX_BYTES: usize = 4;

/// For lengths, which take few values: a whole byte each, which Huffman coding then shrinks.
type LengthDeltas = DeltaBinaryPacked<i32, 1>;

#[derive(Default)]
pub(super) struct DeltaBinaryPacked<T, const MINIBLOCKS: usize = 4> {
    count: usize,
    first: Option<T>,
    /// The last value that is accounted for, and then those that do not yet fill a block.
    pending: Vec<T>,
    pub blocks: Vec<u8>,
}

impl<T: Integer, const MINIBLOCKS: usize> DeltaBinaryPacked<T, MINIBLOCKS> {
    #[inline(always)]
    pub fn extend(&mut self, values: impl ExactSizeIterator<Item = T>) {
        self.count += values.len();
        self.pending.extend(values);
        self.first = self.first.or(self.pending.first().copied());
        let whole = self.pending.len().saturating_sub(1) / BLOCK_VALUES * BLOCK_VALUES;
        if whole > 0 {
            put_blocks::<T, MINIBLOCKS>(&self.pending[..=whole], BLOCK_VALUES, &mut self.blocks);
            self.pending.drain(..whole);
        }
    }

    pub fn len(&self) -> usize {
        self.blocks.len() * self.count / (self.count + 1 - self.pending.len())
    }

    pub fn memory(&self) -> usize {
        self.blocks.capacity() + size_of::<T>() * self.pending.capacity()
    }

    /// Appends the header to `head`, and returns the blocks that follow it.
    pub fn close(&mut self, head: &mut Vec<u8>) -> &mut Vec<u8> {
        if let [_, .., last] = self.pending[..] {
            let used = self.pending.len() - 1;
            self.pending.resize(1 + BLOCK_VALUES, last);
            put_blocks::<T, MINIBLOCKS>(&self.pending, used, &mut self.blocks);
        }
        self.pending.clear();
        for number in [BLOCK_VALUES, MINIBLOCKS, std::mem::take(&mut self.count)] {
            put_varint(head, number as u64);
        }
        put_zigzag(head, self.first.take().map_or(0, T::into));
        &mut self.blocks
    }
}

#[inline(always)]
fn put_zigzag(out: &mut Vec<u8>, value: i64) {
    put_varint(out, ((value << 1) ^ (value >> 63)).cast_unsigned());
}

/// The differences between `values`, which wrap around, as the format says. Of each block only the
/// first `used` count.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq+bmi2+lzcnt", "x86_64+avx2"))]
fn put_blocks<T: Integer, const MINIBLOCKS: usize>(values: &[T], used: usize, out: &mut Vec<u8>) {
    let (before, after) = (values.as_chunks::<BLOCK_VALUES>().0, values[1..].as_chunks().0);
    for (before, after) in zip(before, after as &[[T; BLOCK_VALUES]]) {
        let (mut deltas, mut least, mut most) = (*after, T::MAX_TOTAL_ORDER, T::MIN_TOTAL_ORDER);
        for (delta, before) in zip(&mut deltas, before) {
            *delta = delta.sub_wrapping(*before);
            (least, most) = (least.min(*delta), most.max(*delta));
        }
        if MINIBLOCKS == 1 && least != most && least.into() >= -128 && most.into() < 128 {
            // With one base for all blocks, a byte means the same throughout the page.
            put_zigzag(out, -128);
            let mut bytes = [8; 1 + BLOCK_VALUES];
            for (byte, delta) in zip(&mut bytes[1..], &deltas) {
                *byte = (*delta).into() as u8 ^ 0x80;
            }
            out.extend_from_slice(&bytes);
            continue;
        }
        for delta in &mut deltas {
            *delta = delta.sub_wrapping(least);
        }
        deltas[used..].fill(T::ZERO);
        let mut widths = [0; MINIBLOCKS];
        for (width, miniblock) in zip(&mut widths, deltas.chunks_exact(BLOCK_VALUES / MINIBLOCKS)) {
            let all = miniblock.iter().copied().fold(T::ZERO, T::bitor);
            *width = num_required_bits(all.into().cast_unsigned()).min(8 * size_of::<T>() as u8);
        }
        put_zigzag(out, least.into());
        out.extend_from_slice(&widths);
        for (width, miniblock) in zip(widths, deltas.chunks_exact(BLOCK_VALUES / MINIBLOCKS)) {
            pack(miniblock, width, out);
        }
    }
}

/// Binary values keep only what differs from the one before, which drops both the padding of
/// 256-bit words and a hash that its transaction's next row repeats.
#[derive(Default)]
pub(super) struct DeltaByteArray {
    prefix_lengths: LengthDeltas,
    suffix_lengths: LengthDeltas,
    pub suffixes: Vec<u8>,
    last: Vec<u8>,
}

impl DeltaByteArray {
    /// Takes up to [`VECTOR_LEN`] values.
    pub fn extend(&mut self, values: Values) {
        if values.len() > 0 {
            specialised!(values.width(), WIDTH => put_suffixes::<WIDTH>(self, values));
        }
    }

    pub fn length_bytes(&self) -> usize {
        self.prefix_lengths.len() + self.suffix_lengths.len()
    }

    pub fn memory(&self) -> usize {
        let lengths = self.prefix_lengths.memory() + self.suffix_lengths.memory();
        lengths + self.suffixes.capacity() + self.last.capacity()
    }

    /// Appends the lengths to `head`, and returns the suffixes that follow them.
    pub fn close(&mut self, head: &mut Vec<u8>) -> &mut Vec<u8> {
        for lengths in [&mut self.prefix_lengths, &mut self.suffix_lengths] {
            let blocks = lengths.close(head);
            head.append(blocks);
        }
        self.last.clear();
        &mut self.suffixes
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn put_suffixes<const WIDTH: usize>(page: &mut DeltaByteArray, values: Values<'_>) {
    let (all, last) = (values.bytes(), values.len() - 1);
    let mut prefixes = [0; VECTOR_LEN];
    let prefixes = &mut prefixes[..=last];
    prefixes[0] = common_prefix(&page.last, values.get::<WIDTH>(0));
    let pairs = zip(values.iter::<WIDTH>(), values.slice(1..last + 1).iter::<WIDTH>());
    for (prefix, (before, value)) in zip(&mut prefixes[1..], pairs) {
        let is_hopeless = WIDTH == ANY && before.first_chunk::<4>() != value.first_chunk();
        *prefix = if is_hopeless { 0 } else { common_prefix(before, value) };
    }
    values.get::<WIDTH>(last).clone_into(&mut page.last);

    let shared: i32 = prefixes.iter().sum();
    reserve(&mut page.suffixes, all.len() - shared as usize);
    let mut copied = 0;
    if WIDTH != ANY && shared > 0 {
        // A copy of varying length is a call and a mispredicted branch, so each takes a whole width.
        let mut out = [[0; WIDTH]; 128];
        for (prefixes, start) in prefixes[..last].chunks(out.len()).zip((0..).step_by(out.len())) {
            let (out, mut end) = (out.as_flattened_mut(), 0);
            for (prefix, pair) in
                zip(prefixes, all[start * WIDTH..].windows(2 * WIDTH).step_by(WIDTH))
            {
                let prefix = (*prefix as usize).min(WIDTH);
                out[end..end + WIDTH].copy_from_slice(&pair[prefix..prefix + WIDTH]);
                end += WIDTH - prefix;
            }
            page.suffixes.extend_from_slice(&out[..end]);
        }
        copied = last * WIDTH + prefixes[last] as usize;
    } else if shared > 0 {
        for (row, prefix) in prefixes.iter().enumerate().filter(|(_, prefix)| **prefix > 0) {
            page.suffixes.extend_from_slice(&all[copied..values.start::<WIDTH>(row)]);
            copied = values.start::<WIDTH>(row) + *prefix as usize;
        }
    }
    page.suffixes.extend_from_slice(&all[copied..]);

    page.prefix_lengths.extend(prefixes.iter().copied());
    for (prefix, value) in zip(&mut *prefixes, values.iter::<WIDTH>()) {
        *prefix = value.len() as i32 - *prefix;
    }
    page.suffix_lengths.extend(prefixes.iter().copied());
}

/// Zero if it is too short to use.
#[inline(always)]
fn common_prefix(a: &[u8], b: &[u8]) -> i32 {
    /// The bytes between branches. Nothing could predict where two values differ.
    const STRETCH: usize = 72;
    let length = a.len().min(b.len());
    let mut shared = 0;
    if length < 8 {
        shared = zip(a, b).take_while(|(a, b)| a == b).count();
    }
    for start in (0..length).step_by(STRETCH).filter(|_| length >= 8) {
        let end = length.min(start + STRETCH);
        let (mut at, mut difference) = (end - 8, 0);
        for offset in (0..(end - start).div_ceil(8)).rev() {
            let here = (start + 8 * offset).min(end - 8);
            let eight = |bytes: &[u8]| u64::from_le_bytes(bytes[here..here + 8].as_chunks().0[0]);
            let found = eight(a) ^ eight(b);
            at = select_unpredictable(found != 0, here, at);
            difference = select_unpredictable(found != 0, found, difference);
        }
        shared = at + difference.trailing_zeros() as usize / 8;
        if end == length || difference != 0 {
            break;
        }
    }
    select_unpredictable(shared < MIN_PREFIX_BYTES, 0, shared as i32)
}

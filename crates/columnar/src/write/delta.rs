//! DELTA_BINARY_PACKED and DELTA_BYTE_ARRAY. Values are packed as they come, while in the cache.

use std::hint::select_unpredictable;
use std::iter::zip;

use multiversion::multiversion;
use parquet::util::bit_util::num_required_bits;
use prefetch_index::prefetch_index;

use super::packing::{Integer, pack};
use super::values::{ANY, HEX_MARK, VECTOR_LEN, Values, reserve, specialised};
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
            specialised!(values.width(), WIDTH => {
                put_suffixes::<WIDTH, { if WIDTH == ANY { 32 } else { WIDTH } }>(self, values)
            }, 20 32 42 66);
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

/// A copy or a comparison of varying length is a call and a mispredicted branch. So each takes
/// `STRIDE` bytes, where a value is no longer than that, and enough follows it.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn put_suffixes<const WIDTH: usize, const STRIDE: usize>(
    page: &mut DeltaByteArray,
    values: Values<'_>,
) {
    const STAGED: usize = 2048;
    let (all, count, out) = (values.bytes(), values.len(), &mut page.suffixes);
    let (mut prefixes, mut lengths) = ([0; VECTOR_LEN], [0; VECTOR_LEN]);
    let (prefixes, lengths) = (&mut prefixes[..count], &mut lengths[..count]);
    let (mut staged, mut row) = ([0; STAGED + 128], 0);
    let least = if all.starts_with(HEX_MARK) { HEX_MARK.len() } else { 0 };
    while row < count {
        let value = values.get::<WIDTH>(row);
        let before = if row == 0 { &page.last } else { values.get::<WIDTH>(row - 1) };
        let prefix = useful(common_prefix(before, value), least);
        (prefixes[row], lengths[row]) = (prefix as i32, (value.len() - prefix) as i32);
        reserve(out, value.len() - prefix);
        out.extend_from_slice(&value[prefix..]);

        let (mut before, mut end) = (values.start::<WIDTH>(row), 0);
        let mut start = before + value.len();
        row += 1;
        while row < count && end < STAGED {
            let length = values.start::<WIDTH>(row + 1) - start;
            let Some(ahead) = all.get(start..start + 2 * STRIDE).filter(|_| length <= STRIDE)
            else {
                break;
            };
            let most = if WIDTH == ANY { length.min(start - before) } else { WIDTH };
            let prefix = useful(equal_start::<STRIDE>(&all[before..], ahead).min(most), least);
            staged[end..][..STRIDE].copy_from_slice(&ahead[prefix..][..STRIDE]);
            // The page has left the cache since the last batch.
            prefetch_index(&*out, out.len() + end);
            (prefixes[row], lengths[row]) = (prefix as i32, (length - prefix) as i32);
            (before, start, end, row) = (start, start + length, end + length - prefix, row + 1);
        }
        reserve(out, end);
        out.extend_from_slice(&staged[..end]);
    }
    values.get::<WIDTH>(count - 1).clone_into(&mut page.last);
    page.prefix_lengths.extend(prefixes.iter().copied());
    page.suffix_lengths.extend(lengths.iter().copied());
}

/// A short prefix is cut to the `least`, which nearly all values share.
#[inline(always)]
fn useful(prefix: usize, least: usize) -> usize {
    select_unpredictable(prefix < MIN_PREFIX_BYTES, prefix.min(least), prefix)
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let (length, mut at) = (a.len().min(b.len()), 0);
    while at + 32 <= length {
        let equal = equal_start::<32>(&a[at..], &b[at..]);
        at += equal;
        if equal < 32 {
            return at;
        }
    }
    at + zip(&a[at..], &b[at..]).take_while(|(a, b)| a == b).count()
}

/// How many of the first `BYTES`, from 16 to 127, are equal before any differs. It takes no branch.
#[inline(always)]
fn equal_start<const BYTES: usize>(a: &[u8], b: &[u8]) -> usize {
    let (a, b, mut equal) = (&a[..BYTES], &b[..BYTES], 0_u128);
    for at in (0..BYTES.div_ceil(16)).map(|chunk| (16 * chunk).min(BYTES - 16)) {
        equal |= u128::from(equal_bytes(a[at..].as_chunks().0[0], b[at..].as_chunks().0[0])) << at;
    }
    equal.trailing_ones() as usize
}

/// A bit for each byte.
#[inline(always)]
fn equal_bytes(a: [u8; 16], b: [u8; 16]) -> u16 {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 processor has SSE2, and any 16 bytes are a valid vector.
    unsafe {
        use std::arch::x86_64::{__m128i, _mm_cmpeq_epi8, _mm_movemask_epi8};
        let [a, b] = std::mem::transmute::<[[u8; 16]; 2], [__m128i; 2]>([a, b]);
        _mm_movemask_epi8(_mm_cmpeq_epi8(a, b)) as u16
    }
    #[cfg(not(target_arch = "x86_64"))]
    (0..16).fold(0, |bits, at| bits | u16::from(a[at] == b[at]) << at)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::write::values::ValueBuffer;

    #[test]
    fn suffixes_are_those_of_a_comparison_byte_by_byte() {
        for seed in 0..2000 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let longest = *[0, 3, 4, 8, 16, 20, 31, 32, 33, 42, 66, 200].choose(rng).unwrap();
            let shortest = *[0, longest / 2, longest, longest].choose(rng).unwrap();
            let (mut all, mut last) = (ValueBuffer::default(), Vec::new());
            let (mut page, mut plain) = (DeltaByteArray::default(), DeltaByteArray::default());
            for _ in 0..rng.random_range(1..1200) {
                let mut value = last[..rng.random_range(0..=last.len())].to_vec();
                value.resize_with(rng.random_range(shortest..=longest), || rng.random_range(0..3));
                let prefix = useful(zip(&last, &value).take_while(|(a, b)| a == b).count(), 0);
                plain.prefix_lengths.extend([prefix as i32].into_iter());
                plain.suffix_lengths.extend([(value.len() - prefix) as i32].into_iter());
                plain.suffixes.extend(&value[prefix..]);
                all.push::<ANY>(&value);
                last = value;
            }
            all.values().vectors().for_each(|values| page.extend(values));
            let (mut head, mut plain_head) = (Vec::new(), Vec::new());
            assert!(page.close(&mut head) == plain.close(&mut plain_head), "seed {seed}");
            assert!(head == plain_head, "seed {seed}");
        }
    }
}

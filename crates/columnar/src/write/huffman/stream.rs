//! One stream of Huffman codes. It is read from its end, where a set bit marks its start.

use multiversion::multiversion;

pub(super) const MAX_BITS: u8 = 11;
/// So many bits fit in a word, beside those that are left of the last.
const GROUP_BITS: usize = 56;
pub(super) const SPARE_BYTES: usize = 72;
/// The length of a byte that has no code. No group that has one fits.
const ABSENT: u8 = 64;

pub(super) struct Table {
    codes: [u16; 256],
    lengths: [u8; 256],
}

impl Table {
    /// Canonical codes: the longest come first, in the order of their bytes.
    pub fn new(lengths: &[u8; 256]) -> Self {
        let (mut counts, mut next) = ([0; MAX_BITS as usize + 1], [0; MAX_BITS as usize + 1]);
        lengths.iter().for_each(|length| counts[usize::from(*length)] += 1);
        for length in (1..MAX_BITS as usize).rev() {
            next[length] = (next[length + 1] + counts[length + 1]) / 2;
        }
        let codes = lengths.map(|length| {
            next[usize::from(length)] += 1;
            next[usize::from(length)] - 1
        });
        Self { codes, lengths: lengths.map(|length| if length == 0 { ABSENT } else { length }) }
    }
}

/// Returns the stream's size, or `None` if a byte has no code. `out` needs [`SPARE_BYTES`] more.
pub(super) fn put_stream(bytes: &[u8], table: &Table, out: &mut [u8]) -> Option<usize> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("popcnt")
        && is_x86_feature_detected!("bmi2")
    {
        // SAFETY: the function is safe but for the features that it enables, which were just found.
        #[allow(unsafe_code)]
        return unsafe { avx512::put_stream(bytes, table, out) };
    }
    put_stream_portable(bytes, table, out)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn put_stream_portable(bytes: &[u8], table: &Table, out: &mut [u8]) -> Option<usize> {
    let mut stream = Stream { out, end: 0, word: 0, used: 0 };
    stream.put_bytes(bytes, table)?;
    Some(stream.finish())
}

struct Stream<'a> {
    out: &'a mut [u8],
    end: usize,
    /// The bits that do not yet fill a byte, and how many they are.
    word: u64,
    used: usize,
}

impl Stream<'_> {
    #[inline(always)]
    fn put(&mut self, codes: u64, bits: usize) {
        let (word, used) = (self.word | codes << self.used, self.used + bits);
        self.out[self.end..][..8].copy_from_slice(&word.to_le_bytes());
        (self.word, self.used, self.end) = (word >> (used & !7), used % 8, self.end + used / 8);
    }

    #[inline(always)]
    fn put_bytes(&mut self, bytes: &[u8], table: &Table) -> Option<()> {
        let (first, groups) = bytes.as_rchunks::<{ GROUP_BITS / MAX_BITS as usize }>();
        for group in groups.iter().rev() {
            self.put_group(group, table)?;
        }
        self.put_group(first, table)
    }

    #[inline(always)]
    fn put_group(&mut self, group: &[u8], table: &Table) -> Option<()> {
        let (mut codes, mut bits) = (0_u64, 0);
        for byte in group.iter().map(|byte| usize::from(*byte)) {
            codes = codes.wrapping_shl(table.lengths[byte].into()) | u64::from(table.codes[byte]);
            bits += usize::from(table.lengths[byte]);
        }
        (bits <= GROUP_BITS).then(|| self.put(codes, bits))
    }

    fn finish(self) -> usize {
        self.out[self.end] = self.word as u8 | 1 << self.used;
        self.end + 1
    }
}

/// Looks up 64 bytes at once, and joins their codes by twos, fours and eights.
#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{GROUP_BITS, Stream, Table};

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,popcnt,bmi2")]
    pub fn put_stream(bytes: &[u8], table: &Table, out: &mut [u8]) -> Option<usize> {
        let low = table.codes.map(|code| code as u8);
        let high = table.codes.map(|code| (code >> 8) as u8);
        let [lengths, low, high] = [table.lengths, low, high]
            .map(|table| std::array::from_fn(|at| load(table.as_chunks().0[at])));
        let (even_bytes, even_halves) = (_mm512_set1_epi16(0xFF), _mm512_set1_epi32(0xFFFF));

        let mut stream = Stream { out, end: 0, word: 0, used: 0 };
        let (first, vectors) = bytes.as_rchunks::<64>();
        for vector in vectors.iter().rev() {
            let bytes = load(*vector);
            let (lengths, low, high) =
                (look_up(&lengths, bytes), look_up(&low, bytes), look_up(&high, bytes));

            let even =
                _mm512_or_si512(_mm512_and_si512(low, even_bytes), _mm512_slli_epi16(high, 8));
            let odd =
                _mm512_or_si512(_mm512_srli_epi16(low, 8), _mm512_andnot_si512(even_bytes, high));
            let shift = _mm512_srli_epi16(lengths, 8);
            let twos = _mm512_or_si512(_mm512_sllv_epi16(even, shift), odd);
            let two_bits = _mm512_add_epi16(_mm512_and_si512(lengths, even_bytes), shift);

            let shift = _mm512_srli_epi32(two_bits, 16);
            let even = _mm512_sllv_epi32(_mm512_and_si512(twos, even_halves), shift);
            let fours = _mm512_or_si512(even, _mm512_srli_epi32(twos, 16));
            let four_bits = _mm512_add_epi32(_mm512_and_si512(two_bits, even_halves), shift);

            let shift = _mm512_srli_epi64(four_bits, 32);
            let even = _mm512_sllv_epi64(_mm512_maskz_mov_epi32(0x5555, fours), shift);
            let eights = _mm512_or_si512(even, _mm512_srli_epi64(fours, 32));
            let bits = _mm512_sad_epu8(lengths, _mm512_setzero_si512());

            if _mm512_cmpgt_epu16_mask(two_bits, _mm512_set1_epi16(16)) != 0
                || _mm512_cmpgt_epu64_mask(bits, _mm512_set1_epi64(GROUP_BITS as i64)) != 0
            {
                stream.put_bytes(vector, table)?;
                continue;
            }
            put_groups(&mut stream, eights, bits);
        }
        stream.put_bytes(first, table)?;
        Some(stream.finish())
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn load(bytes: [u8; 64]) -> __m512i {
        // SAFETY: both are 64 bytes, of which any pattern is valid.
        unsafe { std::mem::transmute(bytes) }
    }

    /// The last group comes first. Each has at least eight bits, so what it leaves of a byte goes to
    /// the next alone, and all can be placed at once.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,popcnt")]
    fn put_groups(stream: &mut Stream, codes: __m512i, bits: __m512i) {
        let (zero, seven) = (_mm512_setzero_si512(), _mm512_set1_epi64(7));
        let backwards = _mm512_set_epi64(0, 1, 2, 3, 4, 5, 6, 7);
        let codes = _mm512_permutexvar_epi64(backwards, codes);
        let bits = _mm512_permutexvar_epi64(backwards, bits);
        let sums = _mm512_add_epi64(bits, _mm512_alignr_epi64(bits, zero, 7));
        let sums = _mm512_add_epi64(sums, _mm512_alignr_epi64(sums, zero, 6));
        let sums = _mm512_add_epi64(sums, _mm512_alignr_epi64(sums, zero, 4));

        let starts =
            _mm512_add_epi64(_mm512_sub_epi64(sums, bits), _mm512_set1_epi64(stream.used as i64));
        let shifts = _mm512_and_si512(starts, seven);
        let words = _mm512_sllv_epi64(codes, shifts);
        let whole = _mm512_andnot_si512(seven, _mm512_add_epi64(shifts, bits));
        let left = _mm512_srlv_epi64(words, whole);
        let words = _mm512_or_si512(
            words,
            _mm512_alignr_epi64(left, _mm512_set1_epi64(stream.word as i64), 7),
        );
        let kept = !_mm512_movepi8_mask(_mm512_sllv_epi64(_mm512_set1_epi8(-1), whole));
        stream.out[stream.end..][..64]
            .copy_from_slice(&bytes_of(_mm512_maskz_compress_epi8(kept, words)));
        stream.end += kept.count_ones() as usize;
        (stream.word, stream.used) = (last(left), (stream.used + last(sums) as usize) % 8);
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn last(lanes: __m512i) -> u64 {
        _mm_extract_epi64(_mm512_extracti32x4_epi32(lanes, 3), 1) as u64
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn bytes_of(vector: __m512i) -> [u8; 64] {
        // SAFETY: as above.
        unsafe { std::mem::transmute(vector) }
    }

    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512bw")]
    fn look_up([a, b, c, d]: &[__m512i; 4], bytes: __m512i) -> __m512i {
        let below = _mm512_permutex2var_epi8(*a, bytes, *b);
        let above = _mm512_permutex2var_epi8(*c, bytes, *d);
        _mm512_mask_blend_epi8(_mm512_movepi8_mask(bytes), below, above)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_processor_gives_the_same_stream() {
        for seed in 0..3000 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let (longest, absent) = (rng.random_range(1..=MAX_BITS), rng.random::<u16>() % 2000);
            let mut lengths = [(); 256].map(|()| rng.random_range(1..=longest));
            let codes = lengths.map(|length| rng.random_range(0..1 << length));
            if let Some(length) = lengths.get_mut(usize::from(absent)) {
                *length = ABSENT;
            }
            let bytes: Vec<u8> = (0..rng.random_range(0..700)).map(|_| rng.random()).collect();
            let [chosen, portable] = [put_stream, put_stream_portable].map(|put| {
                let mut out = [0; 1100];
                put(&bytes, &Table { codes, lengths }, &mut out).map(|size| out[..size].to_vec())
            });
            assert_eq!(chosen, portable, "seed {seed}");
            assert_eq!(chosen.is_none(), bytes.iter().any(|byte| u16::from(*byte) == absent));
        }
    }
}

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
        && is_x86_feature_detected!("avx512bw")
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
        if bits > GROUP_BITS {
            return None;
        }
        let (word, used) = (self.word | codes << self.used, self.used + bits);
        self.out[self.end..][..8].copy_from_slice(&word.to_le_bytes());
        (self.word, self.used, self.end) = (word >> (used & !7), used % 8, self.end + used / 8);
        Some(())
    }

    fn finish(self) -> usize {
        self.out[self.end] = self.word as u8 | 1 << self.used;
        self.end + 1
    }
}

/// Looks up 64 bytes at once, joins their codes by eights or else by fours, and packs those groups.
#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{ABSENT, GROUP_BITS, Stream, Table};

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512bw,bmi2,popcnt")]
    pub fn put_stream(bytes: &[u8], table: &Table, out: &mut [u8]) -> Option<usize> {
        let low = table.codes.map(|code| code as u8);
        let high = table.codes.map(|code| (code >> 8) as u8);
        let [lengths, low, high] = [table.lengths, low, high]
            .map(|table| std::array::from_fn(|at| load(table.as_chunks().0[at])));
        let zero = _mm512_setzero_si512();
        // The last bytes come first: by eights, or by fours in the order that unpacking undoes.
        let by_eights = _mm512_set_epi64(0, 1, 2, 3, 4, 5, 6, 7);
        let by_fours = _mm512_set_epi32(0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15);

        let mut packer = Packer { out, end: 0, word: zero, used: zero };
        let (first, vectors) = bytes.as_rchunks::<64>();
        for vector in vectors.iter().rev() {
            let bytes = load(*vector);
            let (lengths, low) = (look_up(&lengths, bytes), look_up(&low, bytes));
            let bits = _mm512_sad_epu8(lengths, zero);
            if _mm512_cmpgt_epu8_mask(lengths, _mm512_set1_epi8(8)) == 0
                && _mm512_cmpgt_epu64_mask(bits, _mm512_set1_epi64(GROUP_BITS as i64)) == 0
            {
                let even = _mm512_and_si512(low, _mm512_set1_epi16(0xFF));
                let even = _mm512_sllv_epi16(even, _mm512_srli_epi16(lengths, 8));
                let twos = _mm512_or_si512(even, _mm512_srli_epi16(low, 8));
                let eights = join_four(twos, _mm512_maddubs_epi16(lengths, _mm512_set1_epi8(1)));
                let eights = _mm512_permutexvar_epi64(by_eights, eights);
                packer.put(eights, _mm512_permutexvar_epi64(by_eights, bits));
                continue;
            }
            if _mm512_test_epi8_mask(lengths, _mm512_set1_epi8(ABSENT as i8)) != 0 {
                return None;
            }
            let lengths = _mm512_permutexvar_epi32(by_fours, lengths);
            let low = _mm512_permutexvar_epi32(by_fours, low);
            let high = _mm512_permutexvar_epi32(by_fours, look_up(&high, bytes));
            for (codes, lengths) in [
                (_mm512_unpacklo_epi8(low, high), _mm512_unpacklo_epi8(lengths, zero)),
                (_mm512_unpackhi_epi8(low, high), _mm512_unpackhi_epi8(lengths, zero)),
            ] {
                packer.put(join_four(codes, lengths), _mm512_sad_epu8(lengths, zero));
            }
        }
        let last = |vector| u64::from_le_bytes(store(vector).as_chunks().0[7]);
        let Packer { out, end, word, used } = packer;
        let mut stream = Stream { out, end, word: last(word), used: last(used) as usize % 8 };
        stream.put_bytes(first, table)?;
        Some(stream.finish())
    }

    /// Joins the four codes of 16 bits in each lane. The first ends up highest.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn join_four(codes: __m512i, lengths: __m512i) -> __m512i {
        let even = _mm512_and_si512(codes, _mm512_set1_epi32(0xFFFF));
        let even = _mm512_sllv_epi32(even, _mm512_srli_epi32(lengths, 16));
        let twos = _mm512_or_si512(even, _mm512_srli_epi32(codes, 16));
        let shift = _mm512_srli_epi64(_mm512_madd_epi16(lengths, _mm512_set1_epi16(1)), 32);
        let even = _mm512_sllv_epi64(_mm512_maskz_mov_epi32(0x5555, twos), shift);
        _mm512_or_si512(even, _mm512_srli_epi64(twos, 32))
    }

    /// A [`Stream`] whose state is in vectors.
    struct Packer<'a> {
        out: &'a mut [u8],
        end: usize,
        /// In the last lane.
        word: __m512i,
        /// In every lane. Only its low three bits count.
        used: __m512i,
    }

    impl Packer<'_> {
        /// Each group is shifted to its place in a byte, and what it leaves over goes before the
        /// next. That takes two steps, as of two groups of four bits or more only one may end no
        /// byte. Then the whole bytes are drawn together.
        #[inline]
        #[target_feature(enable = "avx512vbmi2,avx512bw,popcnt")]
        fn put(&mut self, groups: __m512i, bits: __m512i) {
            let (zero, seven) = (_mm512_setzero_si512(), _mm512_set1_epi64(7));
            let ends = _mm512_add_epi64(bits, _mm512_alignr_epi64(bits, zero, 7));
            let ends = _mm512_add_epi64(ends, _mm512_alignr_epi64(ends, zero, 6));
            let ends = _mm512_add_epi64(ends, _mm512_alignr_epi64(ends, zero, 4));
            let starts = _mm512_add_epi64(_mm512_sub_epi64(ends, bits), self.used);
            self.used = _mm512_add_epi64(self.used, _mm512_permutexvar_epi64(seven, ends));

            let shift = _mm512_and_si512(starts, seven);
            let whole = _mm512_andnot_si512(seven, _mm512_add_epi64(shift, bits));
            let groups = _mm512_sllv_epi64(groups, shift);
            let left = _mm512_srlv_epi64(groups, whole);
            let groups = _mm512_or_si512(groups, _mm512_alignr_epi64(left, self.word, 7));
            let left = _mm512_srlv_epi64(groups, whole);
            let groups = _mm512_or_si512(groups, _mm512_alignr_epi64(left, self.word, 7));
            self.word = left;

            let unused = _mm512_sllv_epi64(_mm512_set1_epi8(-1), whole);
            let is_used = _mm512_testn_epi8_mask(unused, unused);
            let packed = store(_mm512_maskz_compress_epi8(is_used, groups));
            self.out[self.end..][..64].copy_from_slice(&packed);
            self.end += is_used.count_ones() as usize;
        }
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn load(bytes: [u8; 64]) -> __m512i {
        // SAFETY: both are 64 bytes, of which any pattern is valid.
        unsafe { std::mem::transmute(bytes) }
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn store(vector: __m512i) -> [u8; 64] {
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

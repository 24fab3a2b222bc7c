//! NH of eight values at once, with AVX-512's multiplier of 52 bits. The sums are those of `column`.

use std::arch::x86_64::*;
use std::iter::zip;

use crate::column::PAIR;

const LANES: usize = 8;
const LIMB_BITS: u32 = 52;

/// Adds `same` and each value's products to its row's hash. Returns how many rows that was done for.
#[allow(unsafe_code)]
pub fn add<const WIDTH: usize>(
    values: &[[u8; WIDTH]],
    keys: &[[u64; 2]],
    same: u128,
    hashes: &mut [u128],
) -> usize {
    if !is_x86_feature_detected!("avx512f") || !is_x86_feature_detected!("avx512ifma") {
        return 0;
    }
    // SAFETY: the function is safe but for the features that it enables, which were just found.
    unsafe { add_vectors(values, &keys[..WIDTH.div_ceil(PAIR)], same, hashes) };
    hashes.len().min(values.len()) / LANES * LANES
}

/// Its lanes hold rows 0, 4, 1, 5 and so on, which is what unpacking two vectors of four gives.
#[target_feature(enable = "avx512f,avx512ifma")]
fn add_vectors<const WIDTH: usize>(
    values: &[[u8; WIDTH]],
    keys: &[[u64; 2]],
    same: u128,
    hashes: &mut [u128],
) {
    let all = |word: u64| _mm512_set1_epi64(word.cast_signed());
    let limb = |at: u32| all((same >> (LIMB_BITS * at)) as u64 % (1 << LIMB_BITS));
    let (same, keys) = ([limb(0), limb(1), limb(2)], &keys[..WIDTH.div_ceil(PAIR)]);
    for (values, hashes) in zip(values.as_chunks::<LANES>().0, hashes.as_chunks_mut::<LANES>().0) {
        let [mut low, mut middle, mut high] = same;
        for (index, key) in keys.iter().enumerate() {
            // The last pair is read from further back, and shifted.
            let start = (PAIR * index).min(WIDTH - PAIR);
            let mut pairs = [0; LANES];
            for (pair, value) in zip(&mut pairs, values) {
                *pair = u128::from_le_bytes(value[start..].as_chunks().0[0]);
            }
            let [mut a, mut b] = split(pairs);
            let early = 8 * (PAIR * index - start) as u64;
            if early >= 64 {
                (a, b) = (_mm512_srlv_epi64(b, all(early - 64)), all(0));
            } else if early > 0 {
                let carried = _mm512_sllv_epi64(b, all(64 - early));
                a = _mm512_or_si512(_mm512_srlv_epi64(a, all(early)), carried);
                b = _mm512_srlv_epi64(b, all(early));
            }
            let (a, b) = (_mm512_add_epi64(a, all(key[0])), _mm512_add_epi64(b, all(key[1])));
            let (a_top, b_top) = (_mm512_srli_epi64(a, LIMB_BITS), _mm512_srli_epi64(b, LIMB_BITS));
            low = _mm512_madd52lo_epu64(low, a, b);
            middle = _mm512_madd52hi_epu64(middle, a, b);
            middle = _mm512_madd52lo_epu64(_mm512_madd52lo_epu64(middle, a, b_top), a_top, b);
            high = _mm512_madd52hi_epu64(_mm512_madd52hi_epu64(high, a, b_top), a_top, b);
            high = _mm512_madd52lo_epu64(high, a_top, b_top);
        }
        let [mut bottom, mut top] = split(*hashes);
        for part in [low, _mm512_slli_epi64(middle, LIMB_BITS)] {
            bottom = _mm512_add_epi64(bottom, part);
            top = _mm512_mask_add_epi64(top, _mm512_cmplt_epu64_mask(bottom, part), top, all(1));
        }
        top = _mm512_add_epi64(top, _mm512_srli_epi64(middle, 64 - LIMB_BITS));
        top = _mm512_add_epi64(top, _mm512_slli_epi64(high, 2 * LIMB_BITS - 64));
        *hashes = join(bottom, top);
    }
}

/// The low and the high halves.
#[inline]
#[target_feature(enable = "avx512f")]
#[allow(unsafe_code)]
fn split(numbers: [u128; LANES]) -> [__m512i; 2] {
    // SAFETY: both are 128 bytes, of which any pattern is valid.
    let [first, second] = unsafe { std::mem::transmute::<[u128; LANES], [__m512i; 2]>(numbers) };
    [_mm512_unpacklo_epi64(first, second), _mm512_unpackhi_epi64(first, second)]
}

#[inline]
#[target_feature(enable = "avx512f")]
#[allow(unsafe_code)]
fn join(low: __m512i, high: __m512i) -> [u128; LANES] {
    let vectors = [_mm512_unpacklo_epi64(low, high), _mm512_unpackhi_epi64(low, high)];
    // SAFETY: as above.
    unsafe { std::mem::transmute::<[__m512i; 2], [u128; LANES]>(vectors) }
}

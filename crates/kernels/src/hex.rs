//! Hex digits, in blocks of a fixed size, of which the last overlaps the one before.

use std::iter::zip;

use multiversion::multiversion;

/// Writes the bytes that `text` spells at the start of `out`, and says how many they are. None unless it
/// is pairs of digits, perhaps after `0x`.
#[inline(always)]
pub fn parse(text: &[u8], out: &mut [u8]) -> Option<usize> {
    let ([b'0', b'x' | b'X', digits @ ..] | digits) = text;
    let (pairs, odd) = digits.as_chunks();
    let out = &mut out[..pairs.len()];
    let is_hex = match pairs.len() {
        0 => true,
        32.. => parse_blocks::<32>(pairs, out),
        16.. => parse_blocks::<16>(pairs, out),
        _ => const_hex::decode_to_slice(pairs.as_flattened(), out).is_ok(),
    };
    (is_hex && odd.is_empty()).then_some(pairs.len())
}

#[inline(always)]
fn parse_blocks<const N: usize>(pairs: &[[u8; 2]], out: &mut [u8]) -> bool {
    let (mut at, last) = (0, pairs.len() - N);
    loop {
        let mut nibbles = [[0; 2]; N];
        let mut all = 0;
        for (nibble, digit) in zip(nibbles.as_flattened_mut(), pairs[at..at + N].as_flattened()) {
            let (number, letter) = (digit.wrapping_sub(b'0'), (digit | 0x20).wrapping_sub(b'a'));
            *nibble = if number < 10 { number } else { letter.saturating_add(10) };
            all |= *nibble;
        }
        for (byte, pair) in zip(&mut out[at..at + N], &nibbles) {
            let pair = u16::from_le_bytes(*pair);
            *byte = (pair << 4 | pair >> 8) as u8;
        }
        if at == last || all > 15 {
            return all <= 15;
        }
        at = last.min(at + N);
    }
}

/// Each value as `0x` and its digits, which makes `TEXT` bytes.
pub fn prefixed<const BYTES: usize, const TEXT: usize>(values: &[[u8; BYTES]]) -> Vec<u8> {
    const { assert!(BYTES >= 16 && BYTES <= 32 && TEXT == 2 + 2 * BYTES) };
    let mut all = vec![b'x'; TEXT * values.len()];
    let texts = all.as_chunks_mut::<TEXT>().0;
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the function is safe but for the feature that it enables, which was just found.
        #[expect(unsafe_code, reason = "not every processor has it")]
        unsafe {
            write_with_avx2(values, texts);
        }
        return all;
    }
    for (text, value) in zip(texts, values) {
        text[0] = b'0';
        const_hex::encode_to_slice(value, &mut text[2..]).expect("it has two for each");
    }
    all
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[expect(unsafe_code, reason = "it casts between bytes and vectors")]
fn write_with_avx2<const BYTES: usize, const TEXT: usize>(
    values: &[[u8; BYTES]],
    texts: &mut [[u8; TEXT]],
) {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    // SAFETY: any bytes are a vector, and any vector is bytes.
    let digits = |bytes: &[u8]| unsafe {
        let wide = _mm256_cvtepu8_epi16(transmute::<[u8; 16], __m128i>(bytes.as_chunks().0[0]));
        let both = _mm256_or_si256(_mm256_srli_epi16(wide, 4), _mm256_slli_epi16(wide, 8));
        let table = transmute::<[[u8; 16]; 2], __m256i>([*b"0123456789abcdef"; 2]);
        let nibbles = _mm256_and_si256(both, _mm256_set1_epi8(15));
        transmute::<__m256i, [u8; 32]>(_mm256_shuffle_epi8(table, nibbles))
    };
    for (text, value) in zip(texts, values) {
        text[0] = b'0';
        text[2..34].copy_from_slice(&digits(value));
        text[TEXT - 32..].copy_from_slice(&digits(&value[BYTES - 16..]));
    }
}

/// Whether each of `texts` is `0x` and digits in lower case. They have `width` bytes each, at least two.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub fn are_lower(texts: &[u8], width: usize) -> bool {
    let (mut others, (stretches, rest)) = (0, texts.as_chunks::<128>());
    for stretch in stretches {
        others += count_others(stretch);
    }
    others + count_others(rest) == texts.len() / width
        && texts.chunks_exact(width).all(|text| matches!(text, [b'0', b'x', ..]))
}

#[inline(always)]
fn count_others(few: &[u8]) -> usize {
    let mut count = 0_u8;
    for byte in few {
        let is_digit = (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
        count = count.wrapping_add(u8::from(!is_digit));
    }
    count.into()
}

//! Kernels that convert dense 256-bit big-endian words.

use std::hint::select_unpredictable as select;

use alloy_primitives::U256;
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use multiversion::multiversion;

use crate::fit::Word;

/// The largest power of ten in a `u64` is 10^19.
const DIGITS: usize = 19;
const SIXTEEN_DIGITS: u64 = 10_u64.pow(16);

/// Correctly rounded.
#[multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512cd+avx512dq+avx512vl",
    "x86_64+avx2+bmi2+lzcnt+movbe"
))]
pub fn to_doubles(words: &[Word], signed: bool) -> Vec<f64> {
    let mut doubles = vec![0.0; words.len()];
    for (double, word) in doubles.iter_mut().zip(words) {
        *double = to_double(word, signed);
    }
    doubles
}

/// Keeps the leading 63 bits, and folds the rest into the last of them. The processor's one
/// rounding to 53 bits then sees a tie only where the whole number has one.
#[inline(always)]
fn to_double(word: &Word, signed: bool) -> f64 {
    let (negative, [a, b, c, d]) = magnitude(word, signed);
    let is_small = a | b == 0;
    let (high, low) = (select(is_small, c, a), select(is_small, d, b));
    let (third, fourth) = (select(is_small, 0, c), select(is_small, 0, d));
    let (top, next) = (select(high == 0, low, high), select(high == 0, third, low));
    let rest = select(high == 0, 0, third) | fourth;
    let zeros = u64::from((top | 1).leading_zeros());
    let leading = top << zeros | next >> 1 >> (63 - zeros);
    let mantissa = (leading >> 1 | u64::from(leading & 1 | next << zeros | rest != 0)) as i64;
    let exponent = select(is_small, 0, 128) + select(high == 0, 0, 64) + 1024 - zeros;
    mantissa as f64 * f64::from_bits(u64::from(negative) << 63 | exponent << 52)
}

/// `None` if it has more than 38 digits.
#[inline]
pub fn to_decimal(word: &Word, signed: bool) -> Option<i128> {
    let (negative, [a, b, c, d]) = magnitude(word, signed);
    let low = u128::from(c) << 64 | u128::from(d);
    let fits = a | b == 0 && low < 10_u128.pow(DECIMAL128_MAX_PRECISION.into());
    fits.then(|| if negative { -low.cast_signed() } else { low.cast_signed() })
}

/// Appends its decimal digits.
#[inline]
pub fn write_text(word: &Word, signed: bool, text: &mut Vec<u8>) {
    let (negative, [a, b, c, d]) = magnitude(word, signed);
    if negative {
        text.push(b'-');
    }
    let low = u128::from(c) << 64 | u128::from(d);
    if a | b == 0 && low < u128::from(SIXTEEN_DIGITS).pow(2) {
        return write_short(low, text);
    }
    let mut digits = itoa::Buffer::new();
    let whole = U256::from_limbs([d, c, b, a]);
    let groups = whole.to_base_be(10_u64.pow(DIGITS as u32));
    for (place, group) in groups.enumerate() {
        let group = digits.format(group);
        text.resize(text.len() + if place > 0 { DIGITS - group.len() } else { 0 }, b'0');
        text.extend_from_slice(group.as_bytes());
    }
}

/// A number of up to 32 digits, as nearly all amounts are. Their lengths are unpredictable, so all
/// 32 are made, and nothing branches.
#[inline(always)]
fn write_short(number: u128, text: &mut Vec<u8>) {
    const EIGHT_DIGITS: u64 = 100_000_000;
    let high = (number / u128::from(SIXTEEN_DIGITS)) as u64;
    let low = (number as u64).wrapping_sub(high.wrapping_mul(SIXTEEN_DIGITS));
    let sixteen = |number: u64| {
        u128::from(eight_digits(number / EIGHT_DIGITS))
            | u128::from(eight_digits(number % EIGHT_DIGITS)) << 64
    };
    let (high, low) = (sixteen(high), sixteen(low));
    let zeros = select(high == 0, 128 + low.trailing_zeros().min(120), high.trailing_zeros()) / 8;
    let ascii = |digits: u128| (digits | u128::from_le_bytes([b'0'; 16])).to_le_bytes();
    let (start, all) = (text.len(), [ascii(high), ascii(low), [0; 16], [0; 16]]);
    text.extend_from_slice(&all.as_flattened()[zeros as usize..][..32]);
    text.truncate(start + 32 - zeros as usize);
}

/// One in each byte, from the lowest. Each step halves every lane at once.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = (fours * 10_486) >> 20 & 0x0000_007f_0000_007f;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = (twos * 103) >> 10 & 0x000f_000f_000f_000f;
    tens | (twos - 10 * tens) << 8
}

/// The sign, and the absolute value's limbs from the highest. Signs are unpredictable, so nothing
/// branches.
#[inline(always)]
fn magnitude(word: &Word, signed: bool) -> (bool, [u64; 4]) {
    let limb = |at: usize| u64::from_be_bytes(word.as_chunks().0[at]);
    let (a, b, c, d) = (limb(0), limb(1), limb(2), limb(3));
    let negative = signed & (a >> 63 == 1);
    let flip = u64::from(negative).wrapping_neg();
    // The one that is added after flipping is carried past every limb that was zero.
    let negate =
        |limb: u64, lower: u64| (limb ^ flip).wrapping_add((negative & (lower == 0)).into());
    (negative, [negate(a, b | c | d), negate(b, c | d), negate(c, d), negate(d, 0)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_are_right_in_every_lane_and_around_every_power_of_ten() {
        let lanes =
            (0..10_000_u128).map(|four| four * 10_001 * 100_000_001 * (10_u128.pow(16) + 1));
        let powers = (0..=38).flat_map(|power| [0, 1, 2].map(|step| 10_u128.pow(power) - 1 + step));
        for number in lanes.chain(powers) {
            let mut text = b"before".to_vec();
            write_text(&U256::from(number).to_be_bytes(), false, &mut text);
            assert_eq!(text, format!("before{number}").into_bytes());
        }
    }
}

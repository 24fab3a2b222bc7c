//! Kernels that convert dense 256-bit big-endian words.

use std::hint::select_unpredictable as select;

use alloy_primitives::U256;
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use multiversion::multiversion;

use crate::fit::Word;

/// The largest power of ten in a `u64` is 10^19.
const DIGITS: usize = 19;

/// A million tokens of 18 decimals have this many zeros.
const SHORT_DIGITS: usize = 24;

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
    let (mut digits, low) = (itoa::Buffer::new(), u128::from(c) << 64 | u128::from(d));
    if a | b == 0 && low < 10_u128.pow(SHORT_DIGITS as u32) {
        return write_short(low, text);
    } else if a | b == 0 {
        return text.extend_from_slice(digits.format(low).as_bytes());
    }
    let whole = U256::from_limbs([d, c, b, a]);
    let groups = whole.to_base_be(10_u64.pow(DIGITS as u32));
    for (place, group) in groups.enumerate() {
        let group = digits.format(group);
        text.resize(text.len() + if place > 0 { DIGITS - group.len() } else { 0 }, b'0');
        text.extend_from_slice(group.as_bytes());
    }
}

/// Nothing could predict an amount's length, so all digits are made, and the leading zeros left behind.
#[inline(always)]
fn write_short(number: u128, text: &mut Vec<u8>) {
    const EIGHT: u64 = 100_000_000;
    let high = (number >> 16) as u64 / 5_u64.pow(16);
    let low = (number as u64).wrapping_sub(high.wrapping_mul(EIGHT * EIGHT));
    let groups @ [a, b, c] = [high, low / EIGHT, low % EIGHT].map(eight_digits);
    let last = select(b == 0, 128 + (c | 1 << 56).trailing_zeros(), 64 + b.trailing_zeros());
    let zeros = select(a == 0, last, a.trailing_zeros()) as usize / 8;
    let mut padded = [[0; 8]; 6];
    padded[..3].copy_from_slice(&groups.map(|it| (it | 0x3030_3030_3030_3030).to_le_bytes()));
    text.extend_from_slice(&padded.as_flattened()[zeros..][..SHORT_DIGITS]);
    text.truncate(text.len() - zeros);
}

/// One in each byte, the first in the lowest. Each step divides all parts of the word at once.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = ((fours * 10_486) >> 20) & 0x7f_0000_007f;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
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
    fn any_four_digits_are_written_right_in_any_place() {
        for (four, place) in (0..10_000).flat_map(|it| (0..24).map(move |place| (it, place))) {
            let round = four * 10_u128.pow(place);
            for number in [round, round.saturating_sub(1)] {
                let mut text = vec![b'x'];
                write_text(&U256::from(number).to_be_bytes(), false, &mut text);
                assert_eq!(text, format!("x{number}").as_bytes());
            }
        }
    }
}

//! A whole number that holds any `uint256` and any `int256`. No operation on it wraps around.

use std::fmt;

use alloy_primitives::U256;
use arrow::datatypes::DataType;

use crate::bytes::after_prefix;
use crate::fit::Word;
use crate::types::WORD;

pub fn is_whole(ty: &DataType) -> bool {
    ty.is_integer() || matches!(ty, DataType::Decimal128(_, ..=0) | DataType::Decimal256(_, ..=0))
}

pub const fn type_name(signed: bool) -> &'static str {
    if signed { "int256" } else { "uint256" }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Integer {
    /// Never set for zero.
    negative: bool,
    magnitude: U256,
}

impl Integer {
    pub fn new(negative: bool, magnitude: U256) -> Self {
        Self { negative: negative && !magnitude.is_zero(), magnitude }
    }

    pub fn power_of_ten(exponent: u32) -> Option<Self> {
        Some(Self::new(false, U256::from(10).checked_pow(U256::from(exponent))?))
    }

    pub fn from_word(word: &Word, signed: bool) -> Self {
        let (bits, negative) = (U256::from_be_bytes(*word), signed && word[0] >= 0x80);
        Self::new(negative, if negative { bits.wrapping_neg() } else { bits })
    }

    /// From 1 to 32 big-endian bytes.
    pub fn from_bytes(bytes: &[u8], signed: bool) -> Option<Self> {
        let mut word = [if signed && *bytes.first()? >= 0x80 { 0xff } else { 0 }; WORD];
        word[WORD.checked_sub(bytes.len()).filter(|at| *at < WORD)?..].copy_from_slice(bytes);
        Some(Self::from_word(&word, signed))
    }

    /// The greatest integer that is not above the number in `text`, and the digits of what is
    /// left over, without zeros at their end.
    pub fn floor(text: &str) -> Option<(Self, Vec<u8>)> {
        let text = text.trim();
        let digits = |text: &str, radix| {
            let valid = !text.is_empty() && text.chars().all(|c| c.is_digit(radix));
            U256::from_str_radix(text, radix.into()).ok().filter(|_| valid)
        };
        if let Some(hex) = after_prefix(text) {
            return Some((Self::new(false, digits(hex, 16)?), Vec::new()));
        }
        // A `+` is put before a whole column to say that it is decimal, whatever its signs.
        let text = text.strip_prefix('+').filter(|it| it.starts_with('-')).unwrap_or(text);
        let (negative, text) =
            (text.starts_with('-'), text.strip_prefix(['-', '+']).unwrap_or(text));
        if let Some(magnitude) = digits(text, 10) {
            return Some((Self::new(negative, magnitude), Vec::new()));
        }
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all = [whole, fraction].concat();
        if all.is_empty() || !all.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let point = whole.len() as isize + isize::from(exponent.parse::<i16>().ok()?);
        let all = "0".repeat(point.min(0).unsigned_abs()) + &all;
        let point = point.max(0) as usize;
        let all = format!("{all:0<point$}", point = point.min(u16::MAX.into()));
        let (whole, fraction) = all.split_at_checked(point)?;
        let mut magnitude = digits(&format!("0{whole}"), 10)?;
        let mut rest: Vec<_> = fraction.trim_end_matches('0').bytes().map(|it| it - b'0').collect();
        if let (true, [first @ .., last]) = (negative, &mut rest[..]) {
            first.iter_mut().for_each(|digit| *digit = 9 - *digit);
            (*last, magnitude) = (10 - *last, magnitude.checked_add(U256::ONE)?);
        }
        Some((Self::new(negative, magnitude), rest))
    }

    pub fn parse(text: &str) -> Option<Self> {
        Self::floor(text).and_then(|(value, rest)| rest.is_empty().then_some(value))
    }

    /// `None` if it is out of that type's range.
    pub fn to_word(self, signed: bool) -> Option<Word> {
        let word = self.bits();
        (self.negative == (signed && word[0] >= 0x80)).then_some(word)
    }

    /// Its last 256 bits in two's complement.
    pub fn bits(self) -> Word {
        if self.negative { self.magnitude.wrapping_neg() } else { self.magnitude }.to_be_bytes()
    }

    pub fn is_negative(self) -> bool {
        self.negative
    }

    pub fn is_zero(self) -> bool {
        self.magnitude.is_zero()
    }

    pub fn negated(self) -> Self {
        Self::new(!self.negative, self.magnitude)
    }

    pub fn abs(self) -> Self {
        Self::new(false, self.magnitude)
    }

    pub fn plus(self, other: Self) -> Option<Self> {
        if self.negative == other.negative {
            return Some(Self::new(self.negative, self.magnitude.checked_add(other.magnitude)?));
        }
        let negative = if self.magnitude > other.magnitude { self } else { other }.negative;
        Some(Self::new(negative, self.magnitude.abs_diff(other.magnitude)))
    }

    pub fn times(self, other: Self) -> Option<Self> {
        Some(Self::new(
            self.negative != other.negative,
            self.magnitude.checked_mul(other.magnitude)?,
        ))
    }

    /// Cuts toward zero.
    pub fn over(self, other: Self) -> Option<Self> {
        Some(Self::new(
            self.negative != other.negative,
            self.magnitude.checked_div(other.magnitude)?,
        ))
    }

    /// Of both in two's complement, with signs that go on without end.
    pub fn bitwise(self, other: Self, operation: fn(U256, U256) -> U256) -> Option<Self> {
        let sign = |it: Self| U256::from(u8::from(it.negative));
        let negative = !operation(sign(self), sign(other)).is_zero();
        let bits = operation(U256::from_be_bytes(self.bits()), U256::from_be_bytes(other.bits()));
        let magnitude = if negative { bits.wrapping_neg() } else { bits };
        (!negative || !bits.is_zero()).then(|| Self::new(negative, magnitude))
    }

    /// A count is from 0 to 255. A shift to the right rounds down.
    pub fn shifted(self, count: Self, is_left: bool) -> Option<Self> {
        let count = u8::try_from(count.magnitude).ok().filter(|_| !count.negative)?;
        let factor = Self::new(false, U256::ONE << count);
        if is_left {
            return self.times(factor);
        }
        let is_inexact = self.negative && !self.modulo(factor)?.is_zero();
        self.over(factor)?.plus(Self::new(true, U256::from(u8::from(is_inexact))))
    }

    pub fn modulo(self, other: Self) -> Option<Self> {
        Some(Self::new(self.negative, self.magnitude.checked_rem(other.magnitude)?))
    }
}

impl fmt::Display for Integer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}", if self.negative { "-" } else { "" }, self.magnitude)
    }
}

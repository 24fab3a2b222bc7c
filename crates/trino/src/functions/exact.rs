//! Integers, decimals and 256-bit words as one kind of number, which has no limit.

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};

use crate::shortcuts::Number;
use crate::types::{MAX_DIGITS, Type};
use crate::value::{Outcome, Owned, Value, fail, ok};

pub const WORD: usize = 32;
/// No type has a number with a longer exponent, other than zero.
const MAX_EXPONENT: i64 = 1000;
/// Of ten.
const POWERS: [i128; MAX_DIGITS as usize + 1] = {
    let (mut powers, mut at) = ([1; _], 1);
    while at < powers.len() {
        powers[at] = 10 * powers[at - 1];
        at += 1;
    }
    powers
};

/// `digits / 10^scale`.
#[derive(Clone)]
pub struct Exact {
    pub digits: BigInt,
    pub scale: u32,
}

pub fn ten_to(power: u32) -> BigInt {
    BigInt::from(10).pow(power)
}

/// Halves go away from zero.
pub fn rounded_quotient(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let quotient = (dividend.abs() * 2 + divisor.abs()) / (divisor.abs() * 2);
    if dividend.sign() == divisor.sign() { quotient } else { -quotient }
}

pub fn out_of_range<T>(value: impl std::fmt::Display, ty: &Type) -> Outcome<T> {
    fail(format!("{:.100} is out of range for {ty}", value.to_string()))
}

/// If it fits an integer of so many `bits`.
#[inline]
pub fn narrowed(value: i128, bits: u8) -> Option<i64> {
    matches!(value >> (bits - 1), 0 | -1).then_some(value as i64)
}

pub fn integer(value: i128, bits: u8) -> Outcome {
    narrowed(value, bits).map_or_else(|| out_of_range(value, &Type::Integer(bits)), ok)
}

/// The digits and the scale of an integer or a decimal. Arithmetic that fits them needs no [`Exact`].
pub fn short(value: &Value, ty: &Type) -> Option<(i128, u8)> {
    Some((i128::of_value(value)?, ty.as_decimal()?.1))
}

/// The digits of the same number at a scale that is no less.
#[inline]
pub fn rescaled((digits, scale): (i128, u8), to: u8) -> Option<i128> {
    match to.checked_sub(scale)? {
        0 => Some(digits),
        more => digits.checked_mul(*POWERS.get(usize::from(more))?),
    }
}

/// If they are no more than `most`.
#[inline]
pub fn within(digits: i128, most: u8) -> Option<i128> {
    let limit = POWERS[usize::from(most)];
    (-limit < digits && digits < limit).then_some(digits)
}

/// The integer or decimal that has these digits at its own scale, if they fit.
pub fn in_type(digits: i128, ty: &Type) -> Option<Owned> {
    match ty {
        Type::Integer(bits) => narrowed(digits, *bits).map(Value::Integer),
        Type::Decimal(most, _) => within(digits, *most).map(Value::Decimal),
        _ => None,
    }
}

impl Exact {
    pub fn whole(digits: impl Into<BigInt>) -> Self {
        Self { digits: digits.into(), scale: 0 }
    }

    pub fn of(value: &Value, ty: &Type) -> Self {
        match ty {
            Type::Decimal(_, scale) => {
                Self { digits: value.decimal().into(), scale: (*scale).into() }
            }
            Type::Word { signed: true } => Self::whole(BigInt::from_signed_bytes_be(value.bytes())),
            Type::Word { signed: false } => {
                Self::whole(BigInt::from_bytes_be(Sign::Plus, value.bytes()))
            }
            Type::Boolean => Self::whole(u8::from(value.boolean())),
            _ => Self::whole(value.int()),
        }
    }

    /// Digits, perhaps with a sign, a point and an exponent.
    pub fn parse(text: &str) -> Option<Self> {
        let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let mut digits =
            whole.strip_prefix(['+', '-']).unwrap_or(whole).bytes().chain(fraction.bytes());
        digits.all(|it| it.is_ascii_digit()).then_some(())?;
        let digits: BigInt = format!("{whole}{fraction}").parse().ok()?;
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
        Some(match scale.clamp(-MAX_EXPONENT, text.len() as i64 + MAX_EXPONENT) {
            scale @ 0.. => Self { digits, scale: scale as u32 },
            scale => Self::whole(digits * ten_to(-scale as u32)),
        })
    }

    pub fn at_scale(&self, scale: u32) -> BigInt {
        match scale.checked_sub(self.scale) {
            Some(0) => self.digits.clone(),
            Some(more) => &self.digits * ten_to(more),
            None => rounded_quotient(&self.digits, &ten_to(self.scale - scale)),
        }
    }

    /// Rounded to the type's scale, if it then fits.
    pub fn to(&self, ty: &Type) -> Outcome {
        let digits =
            self.at_scale(if let Type::Decimal(_, scale) = ty { (*scale).into() } else { 0 });
        let value = match (ty, digits.to_i128()) {
            (Type::Integer(_) | Type::Decimal(..), Some(digits)) => in_type(digits, ty),
            (Type::Word { signed: true }, _) => {
                padded(&digits.to_signed_bytes_be(), if digits.is_negative() { 0xff } else { 0 })
            }
            (Type::Word { signed: false }, _) if !digits.is_negative() => {
                padded(&digits.to_bytes_be().1, 0)
            }
            _ => None,
        };
        value.map_or_else(|| out_of_range(self, ty), Ok)
    }

    pub fn is_zero(&self) -> bool {
        self.digits.is_zero()
    }
}

/// As a word, if they are no longer.
pub fn word(bytes: &[u8], fill: u8) -> Option<[u8; WORD]> {
    let mut word = [fill; WORD];
    word[WORD.checked_sub(bytes.len())?..].copy_from_slice(bytes);
    Some(word)
}

pub fn padded(bytes: &[u8], fill: u8) -> Option<Owned> {
    word(bytes, fill).map(|it| it[..].into())
}

impl std::fmt::Display for Exact {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (sign, scale) = (if self.digits.is_negative() { "-" } else { "" }, self.scale as usize);
        let digits = format!("{:0>1$}", self.digits.magnitude().to_string(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        write!(f, "{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." })
    }
}

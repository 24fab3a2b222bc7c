//! Integers, decimals and 256-bit words as one kind of number, which has no limit.

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};

use crate::types::Type;
use crate::value::{Outcome, Value, fail};

pub const WORD: usize = 32;
/// No type has a number with a longer exponent, other than zero.
const MAX_EXPONENT: i64 = 1000;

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
pub fn integer(value: i128, bits: u8) -> Outcome {
    match matches!(value >> (bits - 1), 0 | -1) {
        true => Ok(Value::Integer(value as i64)),
        false => out_of_range(value, &Type::Integer(bits)),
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
            (Type::Integer(bits), Some(digits)) => integer(digits, *bits).ok(),
            (Type::Decimal(most, _), Some(digits)) => (digits.unsigned_abs()
                < 10_u128.pow((*most).into()))
            .then_some(Value::Decimal(digits)),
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
pub fn padded(bytes: &[u8], fill: u8) -> Option<crate::value::Owned> {
    let mut word = vec![fill; WORD];
    word[WORD.checked_sub(bytes.len())?..].copy_from_slice(bytes);
    Some(word.into())
}

impl std::fmt::Display for Exact {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (sign, scale) = (if self.digits.is_negative() { "-" } else { "" }, self.scale as usize);
        let digits = format!("{:0>1$}", self.digits.magnitude().to_string(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        write!(f, "{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." })
    }
}

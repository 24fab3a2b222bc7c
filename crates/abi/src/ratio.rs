//! A fraction of any size, for arithmetic that SQL would do in doubles.

use std::cmp::Ordering;
use std::fmt;

use datafusion::logical_expr::Operator;
use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};

/// No double has more, so a larger power is infinite or zero anyway.
const MAX_POWER_BITS: u64 = 2200;
/// More than a 256-bit number has, so that a quotient of two keeps all that a double would.
const PLACES: u32 = 100;

/// It is not reduced, and its denominator is positive.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ratio(BigInt, BigInt);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rounding {
    Floor,
    Ceil,
    Trunc,
    /// Away from zero at a half.
    Round,
}

impl Ratio {
    fn whole(value: BigInt) -> Self {
        Self(value, BigInt::one())
    }

    /// From decimal digits, with or without a point and an exponent.
    pub fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = Self::whole([whole, fraction].concat().parse().ok()?);
        let exponent = i64::from(exponent.parse::<i16>().ok()?) - fraction.len() as i64;
        if exponent == 0 {
            return Some(digits);
        }
        let factor = Self::whole(10.into()).power(&Self::whole(exponent.into()))?;
        digits.apply(Operator::Multiply, &factor)
    }

    pub fn is_whole(&self) -> bool {
        (&self.0 % &self.1).is_zero()
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        (&self.0 * &other.1).cmp(&(&other.0 * &self.1))
    }

    pub fn negated(self) -> Self {
        Self(-self.0, self.1)
    }

    pub fn abs(self) -> Self {
        Self(self.0.abs(), self.1)
    }

    pub fn rounded(self, how: Rounding) -> Self {
        let (cut, rest) = (&self.0 / &self.1, &self.0 % &self.1);
        let goes_outwards = match how {
            Rounding::Floor => rest.is_negative(),
            Rounding::Ceil => rest.is_positive(),
            Rounding::Trunc => false,
            Rounding::Round => rest.abs() * 2 >= self.1,
        };
        Self::whole(if goes_outwards { cut + rest.signum() } else { cut })
    }

    /// `None` for a division by zero.
    pub fn apply(&self, operator: Operator, other: &Self) -> Option<Self> {
        let (own, others) = (|| &self.0 * &other.1, || &other.0 * &self.1);
        let above = match operator {
            Operator::Plus => own() + others(),
            Operator::Minus => own() - others(),
            Operator::Multiply => &self.0 * &other.0,
            _ if other.0.is_zero() => return None,
            Operator::Divide => return Some(Self(own() * other.0.signum(), others().abs())),
            _ => own() % others(),
        };
        Some(Self(above, &self.1 * &other.1))
    }

    /// `None` unless the exponent is whole and of a modest size.
    pub fn power(&self, exponent: &Self) -> Option<Self> {
        let times = Some(&exponent.0 / &exponent.1).filter(|_| exponent.is_whole())?.to_i16()?;
        let count = times.unsigned_abs();
        if self.0.bits().max(self.1.bits()) * u64::from(count) > MAX_POWER_BITS {
            return None;
        }
        let power = Self(self.0.pow(count.into()), self.1.pow(count.into()));
        if times < 0 { Self::whole(1.into()).apply(Operator::Divide, &power) } else { Some(power) }
    }
}

/// Digits that never end are cut, and a last 1 keeps them apart from every shorter number.
impl fmt::Display for Ratio {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (sign, above) = (if self.0.is_negative() { "-" } else { "" }, self.0.abs());
        write!(formatter, "{sign}{}", &above / &self.1)?;
        let rest = above % &self.1;
        if rest.is_zero() {
            return Ok(());
        }
        let places = PLACES + (self.1.bits() - rest.bits()) as u32 / 3;
        let shifted = rest * BigInt::from(10).pow(places);
        let digits = format!("{:0>1$}", (&shifted / &self.1).to_string(), places as usize);
        match (shifted % &self.1).is_zero() {
            true => write!(formatter, ".{}", digits.trim_end_matches('0')),
            false => write!(formatter, ".{digits}1"),
        }
    }
}

//! Sums and products of doubles that neither round nor overflow.

use num_bigint::BigInt;
use num_traits::{Float, ToPrimitive, Zero};

/// It is `units * 2^exponent + odd`.
#[derive(Clone, Debug, Default)]
pub struct Unrounded {
    units: BigInt,
    exponent: i32,
    /// Zero, an infinity or NaN.
    odd: f64,
}

impl From<f64> for Unrounded {
    fn from(value: f64) -> Self {
        if value == 0.0 || !value.is_finite() {
            return Self { odd: value, ..Self::default() };
        }
        let (units, exponent, sign) = value.integer_decode();
        Self { units: (units as i64 * i64::from(sign)).into(), exponent: exponent.into(), odd: 0.0 }
    }
}

impl Unrounded {
    pub fn add(&mut self, other: Self) {
        if other.exponent < self.exponent {
            self.units <<= self.exponent - other.exponent;
            self.exponent = other.exponent;
        }
        self.units += other.units << (other.exponent - self.exponent);
        self.odd += other.odd;
    }

    pub fn minus(mut self, other: Self) -> Self {
        self.add(Self { units: -other.units, odd: -other.odd, ..other });
        self
    }

    /// NaN unless both are finite.
    pub fn times(&self, other: &Self) -> Self {
        Self {
            units: &self.units * &other.units,
            exponent: self.exponent + other.exponent,
            odd: (self.odd + other.odd) * 0.0,
        }
    }

    pub fn is_zero(&self) -> bool {
        self.units.is_zero() && self.odd == 0.0
    }

    /// The nearest double to it, divided by the power of two that is also given.
    fn scaled(&self) -> (f64, i32) {
        let Some(zeros) = self.units.trailing_zeros().filter(|_| self.odd == 0.0) else {
            return (self.odd + 0.0, 0);
        };
        let (bits, digits) = (self.units.bits(), self.units.magnitude());
        let cut = bits.saturating_sub(u64::BITS.into());
        // The last bit tells what only seems to lie halfway.
        let top = (digits >> cut).to_u64().expect("the rest was cut") | u64::from(zeros < cut);
        let fraction = libm::scalbn(top as f64, -((bits - cut) as i32));
        (if self.units < BigInt::ZERO { -fraction } else { fraction }, self.exponent + bits as i32)
    }

    pub fn rounded(&self) -> f64 {
        let (fraction, exponent) = self.scaled();
        libm::scalbn(fraction, exponent)
    }

    pub fn over(&self, divisor: &Self) -> f64 {
        let [(a, up), (b, down)] = [self, divisor].map(Self::scaled);
        libm::scalbn(a / b, up - down)
    }

    /// The square root of the quotient, which itself need not fit a double.
    pub fn root_over(&self, divisor: &Self) -> f64 {
        let [(a, up), (b, down)] = [self, divisor].map(Self::scaled);
        libm::scalbn(libm::scalbn(a / b, (up - down) & 1).sqrt(), (up - down) >> 1)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let (odd, exponent) = (self.odd.to_le_bytes(), self.exponent.to_le_bytes());
        [&odd[..], &exponent, &self.units.to_signed_bytes_le()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (odd, rest) = bytes.split_first_chunk()?;
        let (exponent, units) = rest.split_first_chunk()?;
        Some(Self {
            units: BigInt::from_signed_bytes_le(units),
            exponent: i32::from_le_bytes(*exponent),
            odd: f64::from_le_bytes(*odd),
        })
    }

    pub fn size(&self) -> usize {
        size_of_val(self) + 2 * self.units.bits().div_ceil(8) as usize
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_sum_is_the_nearest_double_in_every_order() {
        let half = f64::EPSILON / 2.0;
        for (values, expected) in [
            (vec![1e30, 1.0, -1e30, 0.5, 0.0], 1.5),
            (vec![1.0, half, half * half], 1.0 + f64::EPSILON),
            (vec![1.0, half, -half * half], 1.0),
            (vec![1e308, 1e308, -1e308], 1e308),
            (vec![0.1, 0.2, 0.3, 0.4], 1.0),
            (vec![0.1, f64::INFINITY, 1e30], f64::INFINITY),
            (vec![0.1, f64::INFINITY, f64::NEG_INFINITY], f64::NAN),
        ] {
            for order in values.iter().permutations(values.len()) {
                let mut sum = Unrounded::default();
                order.iter().for_each(|it| sum.add((**it).into()));
                assert_eq!(sum.rounded().to_string(), expected.to_string(), "{order:?}");
            }
        }
    }
}

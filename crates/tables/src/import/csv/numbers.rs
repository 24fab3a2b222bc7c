//! Numbers as CSV spells them, and the types that hold them.

use std::borrow::Cow;

use arrow::datatypes::DataType;

const MAX_DIGITS: usize = 38;
const MAX_WIDE_DIGITS: usize = 76;
/// A double gives back any number with this many significant digits.
const DOUBLE_DIGITS: usize = f64::DIGITS as usize;
/// Programs write a decimal of up to this scale without an exponent, however small it is.
const PLAIN_SCALE: usize = 6;

/// What it takes to hold some numbers.
#[derive(Clone, Copy)]
pub struct Numbers {
    whole_digits: usize,
    pub scale: usize,
    are_longs: bool,
    /// A double gives back all the digits of each.
    fit_doubles: bool,
    /// One is a whole number that ends in zeros where its double has other digits. JavaScript and Go print doubles so.
    has_padded: bool,
    /// One has an exponent or is not finite, which is how programs write their doubles.
    has_double: bool,
    /// One has zeros that only a decimal's fixed scale explains, as `0E-18` and `0.10000000` do.
    has_decimal: bool,
    has_finite: bool,
    are_finite: bool,
}

impl Numbers {
    pub fn of(text: &str) -> Option<Self> {
        let Some(number) = Number::parse(text) else {
            return is_not_finite(text).then_some(Self {
                whole_digits: 0,
                scale: 0,
                are_longs: false,
                fit_doubles: true,
                has_padded: false,
                has_double: true,
                has_decimal: false,
                has_finite: false,
                are_finite: false,
            });
        };
        let plain = number.plain();
        let (whole, fraction) = plain.split_once('.').unwrap_or((&plain, ""));
        Some(Self {
            whole_digits: whole.trim_start_matches(['-', '0']).len(),
            scale: fraction.len(),
            are_longs: text.parse::<i64>().is_ok(),
            fit_doubles: number.fits_a_double(),
            has_padded: number.is_padded(),
            has_double: number.exponent.is_some(),
            has_decimal: fraction.len() > PLAIN_SCALE
                && fraction.ends_with('0')
                && (number.exponent.is_none() || (number.whole, number.fraction) == ("0", "")),
            has_finite: true,
            are_finite: true,
        })
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            whole_digits: self.whole_digits.max(other.whole_digits),
            scale: self.scale.max(other.scale),
            are_longs: self.are_longs && other.are_longs,
            fit_doubles: self.fit_doubles && other.fit_doubles,
            has_padded: self.has_padded || other.has_padded,
            has_double: self.has_double || other.has_double,
            has_decimal: self.has_decimal || other.has_decimal,
            has_finite: self.has_finite || other.has_finite,
            are_finite: self.are_finite && other.are_finite,
        }
    }

    /// Text, if no other type holds them all.
    pub fn data_type(self) -> DataType {
        let is_too_wide = self.whole_digits + self.scale > MAX_WIDE_DIGITS;
        // Functions read 256-bit integers from their digits.
        let are_words = self.scale == 0 && !self.has_double && self.whole_digits > MAX_DIGITS;
        // Among nothing but whole numbers, such zeros may be an amount's own.
        let are_exact = self.has_decimal || self.has_padded && self.scale == 0;
        let are_decimals =
            are_exact && self.are_finite && self.whole_digits + self.scale <= MAX_DIGITS;
        if self.are_longs {
            DataType::Int64
        } else if are_words || !self.has_finite {
            DataType::Utf8
        } else if self.fit_doubles && !are_decimals && (self.has_double || is_too_wide) {
            DataType::Float64
        } else if is_too_wide || !self.are_finite {
            DataType::Utf8
        } else {
            self.decimal()
        }
    }

    /// For those that are said to be numbers. It may not hold them all.
    pub fn numeric_type(self) -> DataType {
        match self.data_type() {
            DataType::Utf8 if self.has_finite => self.decimal(),
            DataType::Utf8 => DataType::Float64,
            it => it,
        }
    }

    pub fn decimal(self) -> DataType {
        let scale = self.scale.min(MAX_WIDE_DIGITS) as i8;
        match self.whole_digits + self.scale {
            ..=MAX_DIGITS => DataType::Decimal128(MAX_DIGITS as u8, scale),
            _ => DataType::Decimal256(MAX_WIDE_DIGITS as u8, scale),
        }
    }
}

pub fn is_not_finite(text: &str) -> bool {
    let word = text.strip_prefix(['-', '+']).unwrap_or(text);
    ["inf", "infinity", "nan"].iter().any(|it| word.eq_ignore_ascii_case(it))
}

/// A finite number without leading zeros.
pub struct Number<'a> {
    text: &'a str,
    whole: &'a str,
    fraction: &'a str,
    exponent: Option<isize>,
}

impl<'a> Number<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (digits, exponent) = match unsigned.split_once(['e', 'E']) {
            // Beyond those of doubles it is rather hex, as `12e45678` is.
            Some((digits, it)) => {
                (digits, Some(it.parse().ok().filter(|it| (-324..=308).contains(it))?))
            }
            None => (unsigned, None),
        };
        let (whole, fraction) =
            digits.split_once('.').map_or((digits, None), |(a, b)| (a, Some(b)));
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
        let is_number = (is_digits(whole) || whole.is_empty() && fraction.is_some())
            && fraction.is_none_or(is_digits)
            && (whole == "0" || !whole.starts_with('0'));
        is_number.then(|| Self { text, whole, fraction: fraction.unwrap_or_default(), exponent })
    }

    /// The same number without an exponent.
    pub fn plain(&self) -> Cow<'a, str> {
        let Some(exponent) = self.exponent else { return self.text.into() };
        let zeros = |count: isize| "0".repeat(count.max(0).cast_unsigned());
        let point = self.whole.len().cast_signed() + exponent;
        let after = zeros(exponent - self.fraction.len().cast_signed());
        let digits = [&zeros(-point), self.whole, self.fraction, &after].concat();
        let (whole, fraction) = digits.split_at(point.max(0).cast_unsigned());
        let sign = if self.text.starts_with('-') { "-" } else { "" };
        let point = if fraction.is_empty() { "" } else { "." };
        format!("{sign}{:0>1}{point}{fraction}", whole.trim_start_matches('0')).into()
    }

    pub fn fits_a_double(&self) -> bool {
        self.exponent.is_none() && self.whole.len() + self.fraction.len() <= DOUBLE_DIGITS
            || self.is_held_by(self.text.parse().expect("it is a number"))
    }

    fn is_padded(&self) -> bool {
        let double = || self.whole.parse::<f64>().expect("it is digits");
        self.exponent.is_none()
            && self.fraction.is_empty()
            && self.whole.len() > DOUBLE_DIGITS
            && self.whole.ends_with('0')
            && format!("{:.0}", double()) != self.whole
    }

    /// Whether this float gives back its digits, but for the zeros around them.
    pub fn is_held_by(&self, float: f64) -> bool {
        let digits = [self.whole, self.fraction].concat();
        let digits = digits.trim_matches('0');
        let shown = format!("{:.*e}", digits.len().saturating_sub(1), float.abs());
        shown.replace('.', "").starts_with(digits)
    }
}

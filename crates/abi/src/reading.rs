//! Reads bytes and text as whole numbers. A value with two readings fails, unless its form is known.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{exec_datafusion_err, exec_err};
use datafusion::error::Result;

use crate::bytes::{self, after_prefix, is_bytes, is_hex, is_text};
use crate::integer::Integer;
use crate::types::WORD;

/// What the plan knows of how a number is written.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    Unknown,
    /// Text without `0x` is decimal.
    Decimal,
    /// Unknown, until the user types these commands.
    Undeclared(String),
    /// Unknown, in a cast. That takes any digits for decimal ones, unless they are as many as a word's.
    Cast,
    /// As [`Self::Cast`] or [`Self::Unknown`], but as many digits as a word has may be decimal too.
    Doubted {
        is_cast: bool,
    },
    /// A whole value has this many bytes, or twice as many hex digits. So its top bit can be a sign.
    Width(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Reader<'a> {
    pub signed: bool,
    pub form: &'a Form,
}

impl Reader<'_> {
    /// Bytes that are no number, being empty or longer than a word, give null.
    pub fn integers(self, column: &dyn Array) -> Result<Vec<Option<Integer>>> {
        if is_bytes(column.data_type()) {
            let values = bytes::convert(column, None)?;
            return values.iter().map(|it| self.bytes(it.unwrap_or_default())).collect();
        }
        let form = self.form.of(column);
        let parse = |text: Option<&str>| {
            let Some(text) = text.filter(|text| !matches!(*text, "" | "+")) else {
                return Ok(None);
            };
            let unread = || exec_datafusion_err!("'{text:.100}' is not a whole number of 256 bits");
            match form.hex_digits(text)? {
                Some(digits) if digits.len().is_multiple_of(2) => Ok(self.hex(digits)),
                Some(digits) => self.hex(digits).ok_or_else(unread).map(Some),
                None => Integer::parse(text).ok_or_else(unread).map(Some),
            }
        };
        texts(column)?.iter().map(parse).collect()
    }

    /// As [`Self::integers`], for an argument whose text stands for bytes. Other text gives null,
    /// unless it is a decimal number.
    pub fn quantities(self, column: &dyn Array) -> Result<Vec<Option<Integer>>> {
        if !is_text(column.data_type()) {
            return self.integers(column);
        }
        let parse = |text: &str| match after_prefix(text.trim()) {
            Some(digits) => Ok(self.hex(digits)),
            None if let Some(digits) = self.form.hex_number(text)? => Ok(self.hex(digits)),
            None if Integer::floor(text).is_none() => Ok(self.hex(text)),
            None if is_hex(text.trim()) => self.form.two_bases(text),
            None => self.decimal(text).map(Some),
        };
        texts(column)?.iter().map(|text| parse(text.unwrap_or_default())).collect()
    }

    fn decimal(self, text: &str) -> Result<Integer> {
        let value = Integer::parse(text).filter(|it| it.to_word(self.signed).is_some());
        value.ok_or_else(|| exec_datafusion_err!("'{text:.100}' is out of range, or is not whole"))
    }

    /// A quantity in as few bytes as hold it has the top bit as often as a narrow signed integer.
    fn bytes(self, bytes: &[u8]) -> Result<Option<Integer>> {
        let (value, len) = (Integer::from_bytes(bytes, self.signed), bytes.len());
        if len < WORD && *self.form != Form::Width(len) && value.is_some_and(Integer::is_negative) {
            return exec_err!(
                "{} has fewer than 32 bytes, and may be a positive or a negative number\n\
                 hint: write `to_int256(to_uint256(x))` for a quantity without a sign, or \
                 `to_int256(substr(x, 1, {len}))` for a signed integer of that width",
                const_hex::encode_prefixed(bytes)
            );
        }
        Ok(value)
    }

    /// Fewer digits than a word's are a quantity, as nodes write it, which has no sign.
    fn hex(self, digits: &str) -> Option<Integer> {
        match const_hex::decode_to_array(digits) {
            _ if digits.len() > 2 * WORD => None,
            Ok(word) => Some(Integer::from_word(&word, self.signed)),
            Err(_) => Integer::parse(&format!("0x{digits}")),
        }
    }

    /// Bytes that sort as the numbers do, which need not be whole or fit a word.
    pub fn sort_keys(self, column: &dyn Array) -> Result<ArrayRef> {
        let key = |value: Integer| {
            let mut key = [1 + u8::from(!value.is_negative()); 1 + WORD];
            key[1..].copy_from_slice(&value.bits());
            key
        };
        if is_bytes(column.data_type()) {
            let keys = self.integers(column)?.into_iter().map(|value| value.map(key));
            return Ok(Arc::new(keys.collect::<BinaryViewArray>()));
        }
        let form = self.form.of(column);
        let floor = |text: &str| -> Result<_> {
            Ok(match form.hex_digits(text)? {
                Some(digits) => Integer::floor(&format!("0x{digits}")),
                None => Integer::floor(text),
            })
        };
        let key = |text: &str| match floor(text)? {
            Some((value, fraction)) => Ok([&key(value)[..], &fraction].concat()),
            None => match text.parse::<f64>() {
                Ok(beyond) if beyond < 0.0 => {
                    Ok([&[0][..], &(!beyond.to_bits()).to_be_bytes()].concat())
                }
                Ok(beyond) => Ok([&[3][..], &beyond.abs().to_bits().to_be_bytes()].concat()),
                Err(_) => Err(exec_datafusion_err!("the text '{text:.100}' is not a number")),
            },
        };
        let texts = texts(column)?;
        let keys = texts.iter().map(|text| text.map(key).transpose());
        Ok(Arc::new(keys.collect::<Result<BinaryViewArray>>()?))
    }

    /// Bytes as a word if they are a number, and otherwise as they are.
    pub fn widened(self, column: &ArrayRef) -> Result<ArrayRef> {
        let values = bytes::convert(column, None)?;
        let widened = values.iter().map(|value| {
            let Some(short) = value.filter(|it| it.len() < WORD) else {
                return Ok(value.map(Cow::from));
            };
            Ok(Some(self.bytes(short)?.map_or(short.into(), |it| it.bits().to_vec().into())))
        });
        Ok(Arc::new(widened.collect::<Result<BinaryViewArray>>()?))
    }
}

impl Form {
    fn of(&self, column: &dyn Array) -> &Self {
        if is_text(column.data_type()) { self } else { &Self::Decimal }
    }

    /// Whether a few digits without `0x` are decimal.
    pub fn takes_decimals(&self) -> bool {
        matches!(self, Self::Decimal | Self::Cast | Self::Doubted { is_cast: true })
    }

    /// Each text, in decimal if it is a hex number.
    pub fn decimal_digits(&self, column: &ArrayRef) -> Result<ArrayRef> {
        let texts = texts(column)?;
        let is_decimal =
            |it: &str| it.len() < 2 * WORD && matches!(it.as_bytes(), [b'1'..=b'9', ..] | [b'0']);
        if self.takes_decimals() && texts.iter().flatten().all(is_decimal) {
            return Ok(Arc::new(texts));
        }
        let digits = texts.iter().map(|text| {
            let hex = self.hex_digits(text.unwrap_or_default())?;
            let number = hex.and_then(|digits| Integer::parse(&format!("0x{digits}")));
            Ok(number.map(|it| Cow::from(it.to_string())).or(text.map(Cow::from)))
        });
        Ok(Arc::new(digits.collect::<Result<StringViewArray>>()?))
    }

    /// Its digits, if `text` is hex: it says so, or is made of words that no decimal number looks like.
    fn hex_number<'a>(&self, text: &'a str) -> Result<Option<&'a str>> {
        let text = text.trim();
        let is_words = !text.is_empty() && text.len().is_multiple_of(2 * WORD) && is_hex(text);
        if !is_words || *self == Self::Decimal {
            return Ok(after_prefix(text).filter(|digits| is_hex(digits)));
        }
        let may_be_decimal = match self {
            Self::Width(_) => false,
            Self::Doubted { .. } => has_two_values(text) && text.parse::<f64>().is_ok(),
            _ => text.len() == 2 * WORD && is_plain_decimal(text),
        };
        if may_be_decimal {
            return self.two_bases(text);
        }
        Ok(Some(text))
    }

    /// The same, but fails on any other digits whose value depends on their base.
    fn hex_digits<'a>(&self, text: &'a str) -> Result<Option<&'a str>> {
        let (hex, text) = (self.hex_number(text)?, text.trim());
        let is_open = hex.is_none() && !self.takes_decimals();
        if !(is_open && is_hex(text) && has_two_values(text)) {
            return Ok(hex);
        }
        if text.parse::<f64>().is_ok() {
            return self.two_bases(text);
        }
        exec_err!("the text '{text:.100}' is not a number\nhint: write `'0x' || x` for hex")
    }

    pub fn two_bases<T>(&self, text: &str) -> Result<T> {
        let declaration = match self {
            Self::Undeclared(commands) => {
                format!("; for a column of only such numbers, `{commands}`")
            }
            _ => String::new(),
        };
        exec_err!(
            "the text '{text:.100}' may be a decimal or a hex number\n\
             hint: write `'0x' || x` for hex, or `'+' || x` for a decimal number{declaration}"
        )
    }
}

/// One digit is the same in any base.
fn has_two_values(digits: &str) -> bool {
    digits.trim_start_matches('0').len() > 1
}

/// Whether it is a number, and is not written as hex is: as words, or as `00000010` or `1e05`.
pub fn is_decimal_constant(text: &str) -> bool {
    let is_padded = |digits: &str| digits.len() > 1 && digits.starts_with('0');
    let looks_like_hex = is_hex(text)
        && (text.len().is_multiple_of(2 * WORD) || text.split(['e', 'E']).any(is_padded));
    after_prefix(text.trim()).is_none() && Integer::floor(text).is_some() && !looks_like_hex
}

/// Whether a column of text may hold a decimal number that has no zero before it.
pub fn may_hold_decimals(column: &dyn Array) -> Result<bool> {
    let may_be = |text: &str| !text.starts_with('0') && (is_plain_decimal(text) || !is_hex(text));
    Ok(texts(column)?.iter().flatten().any(may_be))
}

/// Whether it is only decimal digits, with no zero before them.
pub fn is_plain_decimal(text: &str) -> bool {
    !text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Numbers as the text of their values.
pub fn texts(column: &dyn Array) -> Result<StringViewArray> {
    if !column.data_type().is_floating() {
        return Ok(bytes::cast_layout(column, &DataType::Utf8View)?.as_string_view().clone());
    }
    let doubles = cast(column, &DataType::Float64)?;
    Ok(doubles.as_primitive::<Float64Type>().iter().map(|it| it.map(double_text)).collect())
}

/// A large double counts by its bits, so `power(2, 96)` is exact. No double is 10^30, so one that is
/// a rounder number in decimal than in binary counts by those digits.
pub fn double_text(value: f64) -> String {
    let shortest = value.to_string();
    let digits = shortest.trim_matches(['-', '0']).len() as u32;
    let bits =
        f64::MANTISSA_DIGITS - value.to_bits().trailing_zeros().min(f64::MANTISSA_DIGITS - 1);
    let is_decimal = digits <= f64::DIGITS && 10_u64.pow(digits) < 1 << bits;
    if value.fract() != 0.0 || is_decimal { shortest } else { format!("{value:.0}") }
}

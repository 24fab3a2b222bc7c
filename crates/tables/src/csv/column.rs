//! Chooses the type that holds every cell of a column exactly, and converts the cells to it.
//!
//! A column of which most cells are of one kind must be all of that kind. So a slip in one address
//! is an error, and does not turn the others into text.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use arrow::error::ArrowError;

use super::cell::{Cell, classify};

const ADDRESS_DIGITS: usize = 40;
const HASH_DIGITS: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub enum Reading {
    Text,
    Hex,
    /// Arrow parses the cells, once they are spelt its way.
    As(DataType),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Hex {
        digits: usize,
    },
    /// With or without a mark before its fraction, and whether that can be nothing else.
    Number {
        mark: Option<char>,
        is_clear: bool,
    },
    Code,
    UnclearNumber,
    Boolean,
    Date,
    Time,
    UnclearDate,
    Text,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    Hex,
    Numbers,
    Booleans,
    Dates,
    Text,
}

impl Class {
    fn family(self) -> Family {
        match self {
            Self::Hex { .. } => Family::Hex,
            Self::Number { .. } | Self::Code | Self::UnclearNumber => Family::Numbers,
            Self::Boolean => Family::Booleans,
            Self::Date | Self::Time | Self::UnclearDate => Family::Dates,
            Self::Text => Family::Text,
        }
    }
}

/// How many cells are of one class, and the first of them.
struct Seen {
    count: u64,
    line: u64,
    text: String,
}

#[derive(Default)]
pub struct Census {
    classes: BTreeMap<Class, Seen>,
    whole_digits: usize,
    scale: usize,
    has_exponent: bool,
    exceeds_long: bool,
    exceeds_double: bool,
}

impl Census {
    pub fn add(&mut self, text: &str, line: u64) {
        let class = match classify(text) {
            Cell::Empty | Cell::Missing => return,
            Cell::Hex { digits } => Class::Hex { digits: digits.len() },
            Cell::Number(number) => {
                self.whole_digits = self.whole_digits.max(number.whole_digits());
                self.scale = self.scale.max(number.fraction.len());
                self.has_exponent |= number.has_exponent;
                self.exceeds_long |= number.whole.parse::<i64>().is_err();
                self.exceeds_double = self.exceeds_double || !number.is_double();
                Class::Number { mark: number.mark, is_clear: !number.may_be_grouped }
            }
            Cell::Code => Class::Code,
            Cell::UnclearNumber => Class::UnclearNumber,
            Cell::Boolean => Class::Boolean,
            Cell::Date => Class::Date,
            Cell::Time => Class::Time,
            Cell::UnclearDate => Class::UnclearDate,
            Cell::Text => Class::Text,
        };
        let first = || Seen { count: 0, line, text: text.chars().take(80).collect() };
        self.classes.entry(class).or_insert_with(first).count += 1;
    }

    fn count(&self, of: impl Fn(Class) -> bool) -> u64 {
        self.classes.iter().filter(|(class, _)| of(**class)).map(|(_, seen)| seen.count).sum()
    }

    fn is_mostly(&self, of: impl Fn(Class) -> bool) -> bool {
        2 * self.count(of) > self.count(|_| true)
    }

    /// Names the first cell of such a class, if there is one.
    fn refuse(&self, of: impl Fn(Class) -> bool, why: &str) -> Result<(), String> {
        let misfits = self.classes.iter().filter(|(class, _)| of(**class));
        let first = misfits.map(|(_, seen)| seen).min_by_key(|seen| seen.line);
        first.map_or(Ok(()), |Seen { line, text, .. }| Err(format!("line {line}: {text:?} {why}")))
    }

    pub fn reading(&self, separator: u8) -> Result<Reading, String> {
        let families = [
            (Family::Hex, "hex"),
            (Family::Numbers, "a number"),
            (Family::Booleans, "true or false"),
            (Family::Dates, "a date"),
        ];
        let most =
            families.into_iter().find(|(family, _)| self.is_mostly(|it| it.family() == *family));
        let Some((family, what)) = most else { return Ok(Reading::Text) };
        let has = |class| self.classes.contains_key(&class);
        if family == Family::Numbers && has(Class::Code) {
            return Ok(Reading::Text);
        }
        self.refuse(
            |it| it.family() != family,
            &format!("is not {what}, as most of its cells are"),
        )?;
        Ok(match family {
            Family::Hex => self.check_hex().map(|()| Reading::Hex)?,
            Family::Numbers => self.check_marks(separator).map(|()| self.number())?,
            Family::Booleans => Reading::As(DataType::Boolean),
            Family::Dates => {
                let why = "is a date, but not written as 2024-01-31 or 2024-01-31 23:59:59";
                self.refuse(|it| it == Class::UnclearDate, why)?;
                let time = DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()));
                Reading::As(if has(Class::Time) { time } else { DataType::Date32 })
            }
            Family::Text => Reading::Text,
        })
    }

    fn check_hex(&self) -> Result<(), String> {
        for digits in [ADDRESS_DIGITS, HASH_DIGITS] {
            if self.is_mostly(|it| it == Class::Hex { digits }) {
                let why = format!("does not have {digits} hex digits, as most of its cells do");
                self.refuse(|it| it != Class::Hex { digits }, &why)?;
            }
        }
        let is_odd = |it| matches!(it, Class::Hex { digits } if digits % 2 == 1);
        self.refuse(is_odd, "has an odd number of hex digits")
    }

    /// Spreadsheets that put semicolons between fields put points between thousands.
    fn check_marks(&self, separator: u8) -> Result<(), String> {
        self.refuse(|it| it == Class::UnclearNumber, "has a unit, or marks between thousands")?;
        let with =
            |wanted| move |it| matches!(it, Class::Number { mark, .. } if mark == Some(wanted));
        if self.count(with('.')) > 0 {
            self.refuse(with(','), "has a comma, where other numbers have a point")?;
        }
        for mark in if separator == b';' { &[',', '.'][..] } else { &[','] } {
            if !self.classes.contains_key(&Class::Number { mark: Some(*mark), is_clear: true }) {
                self.refuse(with(*mark), "may be a fraction, or a number of thousands")?;
            }
        }
        Ok(())
    }

    fn number(&self) -> Reading {
        let is_whole = self.scale == 0 && !self.has_exponent;
        let precision = DECIMAL128_MAX_PRECISION;
        let fits = !self.has_exponent && self.whole_digits + self.scale <= precision.into();
        match is_whole {
            true if !self.exceeds_long => Reading::As(DataType::Int64),
            false if !self.exceeds_double => Reading::As(DataType::Float64),
            _ if fits => Reading::As(DataType::Decimal128(precision, self.scale as i8)),
            _ => Reading::Text,
        }
    }
}

impl Reading {
    pub fn data_type(&self) -> DataType {
        match self {
            Self::Text => DataType::Utf8,
            Self::Hex => DataType::Binary,
            Self::As(ty) => ty.clone(),
        }
    }

    pub fn convert<'a>(
        &self,
        cells: impl Iterator<Item = &'a str>,
    ) -> Result<ArrayRef, ArrowError> {
        let bytes = |text| match classify(text) {
            Cell::Hex { digits } => const_hex::decode(digits).ok(),
            _ => None,
        };
        let respelt = |text: &'a str| match classify(text) {
            Cell::Empty | Cell::Missing => None,
            Cell::Number(number) if *self == Self::As(DataType::Int64) => Some(number.whole.into()),
            Cell::Time => Some(with_seconds(text.trim_end_matches(" UTC"))),
            _ => Some(text.replace(',', ".")),
        };
        match self {
            Self::Text => {
                let texts = cells.map(|text| Some(text).filter(|text| !text.is_empty()));
                Ok(Arc::new(texts.collect::<StringArray>()))
            }
            Self::Hex => Ok(Arc::new(cells.map(bytes).collect::<BinaryArray>())),
            Self::As(ty) => {
                let exactly = CastOptions { safe: false, ..CastOptions::default() };
                cast_with_options(&cells.map(respelt).collect::<StringArray>(), ty, &exactly)
            }
        }
    }
}

fn with_seconds(time: &str) -> String {
    let (minute, rest) = time.split_at("2024-01-31 23:59".len());
    format!("{minute}{}{rest}", if rest.starts_with(':') { "" } else { ":00" })
}

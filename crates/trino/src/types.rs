//! Trino's types, how they are written and stored, and which of them convert without a cast.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;
use rebundle_model::schema::{Column, ColumnKind, ColumnType};

use crate::{Result, unsupported};

pub const MAX_DIGITS: u8 = 38;
/// Of a second. Trino has up to twelve.
pub const MAX_TIME_DIGITS: u8 = 6;
const MAX_DEPTH: usize = 32;

#[derive(Clone, Debug, PartialEq)]
pub enum Type {
    /// Of a bare `NULL`.
    Unknown,
    Boolean,
    /// Of so many bits.
    Integer(u8),
    /// Of so many digits, and so many of them after the point.
    Decimal(u8, u8),
    Real,
    Double,
    /// Dune's `UINT256` and `INT256`.
    Word {
        signed: bool,
    },
    /// Only a cast's target has a length, since no other changes a value.
    Varchar(Option<usize>),
    Varbinary,
    Json,
    Date,
    /// The only zone is UTC.
    Timestamp {
        digits: u8,
        zoned: bool,
    },
    /// `INTERVAL DAY TO SECOND`.
    Millis,
    /// `INTERVAL YEAR TO MONTH`.
    Months,
    Array(Box<Type>),
    Map(Box<Type>, Box<Type>),
    Row(Vec<(Option<String>, Type)>),
    /// Of a table's column that can only be passed on.
    Other(DataType),
}

pub const INTEGER: Type = Type::Integer(32);
pub const BIGINT: Type = Type::Integer(64);
pub const VARCHAR: Type = Type::Varchar(None);

impl Type {
    pub fn array(item: Self) -> Self {
        Self::Array(Box::new(item))
    }

    pub fn map(key: Self, value: Self) -> Self {
        Self::Map(Box::new(key), Box::new(value))
    }

    pub fn row(fields: impl IntoIterator<Item = Self>) -> Self {
        Self::Row(fields.into_iter().map(|it| (None, it)).collect())
    }

    pub fn parse(text: &str) -> Result<Self> {
        let tokens = Tokenizer::new(&GenericDialect, text).tokenize().unwrap_or_default();
        let tokens = tokens.into_iter().filter(|it| !matches!(it, Token::Whitespace(_)));
        let words = tokens.map(|it| match it {
            Token::Word(word) => word.value.to_lowercase(),
            other => other.to_string(),
        });
        let words = words.collect_vec();
        let mut words = Words(&words);
        match words.ty(0).filter(|_| words.0.is_empty()) {
            Some(ty) => Ok(ty),
            None => unsupported(format!("the type `{text}`")),
        }
    }

    /// Of a column that is scanned as `ty`. A target's `column` has the kinds of its parts.
    pub fn of_column(ty: &DataType, kind: Option<ColumnKind>, column: Option<&Column>) -> Self {
        let part =
            |ty: &DataType, it: Option<&Column>| Self::of_column(ty, it.and_then(|it| it.kind), it);
        let stored = column.map(|it| &it.ty);
        let bits = match kind {
            Some(ColumnKind::Tinyint) => Some(8),
            Some(ColumnKind::Smallint) => Some(16),
            Some(ColumnKind::Bigint) => Some(64),
            _ => None,
        };
        let found = match ty {
            DataType::Null => Self::Unknown,
            DataType::Boolean => Self::Boolean,
            DataType::Int32 | DataType::Decimal128(_, 0) if let Some(bits) = bits => {
                Self::Integer(bits)
            }
            DataType::Int8 => Self::Integer(8),
            DataType::Int16 | DataType::UInt8 => Self::Integer(16),
            DataType::Int32 | DataType::UInt16 => INTEGER,
            DataType::Int64 | DataType::UInt32 | DataType::UInt64 => BIGINT,
            DataType::Float32 => Self::Real,
            DataType::Float64 => Self::Double,
            DataType::Decimal128(digits, scale @ 0..) => Self::Decimal(*digits, *scale as u8),
            DataType::Utf8 | DataType::Utf8View if kind == Some(ColumnKind::Json) => Self::Json,
            DataType::Utf8 | DataType::Utf8View => VARCHAR,
            DataType::Binary | DataType::BinaryView => match kind {
                Some(ColumnKind::Uint256) => Self::Word { signed: false },
                Some(ColumnKind::Int256) => Self::Word { signed: true },
                _ => Self::Varbinary,
            },
            DataType::Date32 => Self::Date,
            DataType::Timestamp(unit, zone) => {
                let marked = ColumnKind::TIMESTAMPS.iter().position(|it| Some(*it) == kind);
                let digits = match unit {
                    _ if let Some(digits) = marked => digits as u8,
                    TimeUnit::Second => 0,
                    TimeUnit::Millisecond => 3,
                    TimeUnit::Microsecond | TimeUnit::Nanosecond => MAX_TIME_DIGITS,
                };
                Self::Timestamp { digits, zoned: zone.is_some() }
            }
            DataType::List(item) => Self::array(match stored {
                Some(ColumnType::List(stored)) => part(item.data_type(), Some(stored)),
                _ => part(item.data_type(), None),
            }),
            DataType::Map(entries, _) if let DataType::Struct(both) = entries.data_type() => {
                let (key, value) = match stored {
                    Some(ColumnType::Map { key, value }) => (Some(&**key), Some(&**value)),
                    _ => (None, None),
                };
                Self::map(part(both[0].data_type(), key), part(both[1].data_type(), value))
            }
            DataType::Struct(fields) => {
                let field = |it: &Arc<Field>| {
                    let stored = match stored {
                        Some(ColumnType::Struct(all)) => {
                            all.iter().find(|of| of.name == *it.name())
                        }
                        _ => None,
                    };
                    (Some(it.name().to_lowercase()), part(it.data_type(), stored))
                };
                Self::Row(fields.iter().map(field).collect())
            }
            _ => Self::Other(ty.clone()),
        };
        if found.has(|it| matches!(it, Self::Other(_))) { Self::Other(ty.clone()) } else { found }
    }

    /// How the values that a query computes are held.
    pub fn arrow(&self) -> DataType {
        match self {
            Self::Unknown => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Integer(8) => DataType::Int8,
            Self::Integer(16) => DataType::Int16,
            Self::Integer(32) => DataType::Int32,
            Self::Integer(_) | Self::Millis | Self::Months => DataType::Int64,
            Self::Decimal(digits, scale) => DataType::Decimal128(*digits, *scale as i8),
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Word { .. } | Self::Varbinary => DataType::BinaryView,
            Self::Varchar(_) | Self::Json => DataType::Utf8View,
            Self::Date => DataType::Date32,
            Self::Timestamp { zoned, .. } => {
                DataType::Timestamp(TimeUnit::Microsecond, zoned.then(|| "+00:00".into()))
            }
            Self::Array(item) => DataType::new_list(item.arrow(), true),
            Self::Map(key, value) => {
                let both = vec![
                    Field::new("key", key.arrow(), false),
                    Field::new("value", value.arrow(), true),
                ];
                DataType::Map(Arc::new(Field::new_struct("entries", both, false)), false)
            }
            Self::Row(fields) => {
                let field = |(at, it): (usize, &(_, Self))| {
                    Field::new(field_name(&it.0, at), it.1.arrow(), true)
                };
                DataType::Struct(fields.iter().enumerate().map(field).collect())
            }
            Self::Other(ty) => ty.clone(),
        }
    }

    pub fn parts(&self) -> Vec<&Self> {
        match self {
            Self::Array(item) => vec![item],
            Self::Map(key, value) => vec![key, value],
            Self::Row(fields) => fields.iter().map(|it| &it.1).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether it, or any type inside it, passes `test`.
    pub fn has(&self, test: fn(&Self) -> bool) -> bool {
        test(self) || self.parts().iter().any(|it| it.has(test))
    }

    pub fn is_nested(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Map(..) | Self::Row(_))
    }

    pub fn is_float(&self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    pub fn is_number(&self) -> bool {
        self.is_float() || matches!(self, Self::Integer(_) | Self::Decimal(..) | Self::Word { .. })
    }

    pub fn is_time(&self) -> bool {
        matches!(self, Self::Date | Self::Timestamp { .. })
    }

    pub fn is_comparable(&self) -> bool {
        !self.has(|it| matches!(it, Self::Map(..) | Self::Other(_)))
    }

    pub fn is_orderable(&self) -> bool {
        self.is_comparable() && !self.has(|it| *it == Self::Json)
    }

    pub fn without_lengths(&self) -> Self {
        match self {
            Self::Varchar(_) => VARCHAR,
            Self::Array(item) => Self::array(item.without_lengths()),
            Self::Map(key, value) => Self::map(key.without_lengths(), value.without_lengths()),
            Self::Row(fields) => {
                Self::Row(fields.iter().map(|it| (it.0.clone(), it.1.without_lengths())).collect())
            }
            _ => self.clone(),
        }
    }

    /// The digits and the scale of the decimal that holds all its values.
    pub fn as_decimal(&self) -> Option<(u8, u8)> {
        match self {
            Self::Integer(8) => Some((3, 0)),
            Self::Integer(16) => Some((5, 0)),
            Self::Integer(32) => Some((10, 0)),
            Self::Integer(_) => Some((19, 0)),
            Self::Decimal(digits, scale) => Some((*digits, *scale)),
            _ => None,
        }
    }

    /// The type to which both convert without a cast.
    pub fn common(&self, other: &Self) -> Option<Self> {
        use Type::*;
        Some(match (self, other) {
            (a, b) if a == b => a.clone(),
            (Unknown, ty) | (ty, Unknown) => ty.clone(),
            (Integer(a), Integer(b)) => Integer(*a.max(b)),
            (a, b) if let (Some(a), Some(b)) = (a.as_decimal(), b.as_decimal()) => {
                let (whole, scale) = ((a.0 - a.1).max(b.0 - b.1), a.1.max(b.1));
                Decimal(MAX_DIGITS.min(whole + scale), scale)
            }
            (Word { .. }, Word { .. }) => Word { signed: true },
            (word @ Word { .. }, Integer(_) | Decimal(_, 0))
            | (Integer(_) | Decimal(_, 0), word @ Word { .. }) => word.clone(),
            (Real, Integer(_) | Decimal(..)) | (Integer(_) | Decimal(..), Real) => Real,
            (a, b) if a.is_number() && b.is_number() => Double,
            (Date, time @ Timestamp { .. }) | (time @ Timestamp { .. }, Date) => time.clone(),
            (Timestamp { digits, zoned }, Timestamp { digits: others, zoned: is_zoned }) => {
                Timestamp { digits: *digits.max(others), zoned: zoned | is_zoned }
            }
            (Array(a), Array(b)) => Self::array(a.common(b)?),
            (Map(a, of_a), Map(b, of_b)) => Self::map(a.common(b)?, of_a.common(of_b)?),
            (Row(a), Row(b)) if a.len() == b.len() => {
                let fields = a
                    .iter()
                    .zip(b)
                    .map(|(a, b)| Some((a.0.clone().filter(|_| a.0 == b.0), a.1.common(&b.1)?)));
                Row(fields.collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }

    pub fn converts_to(&self, other: &Self) -> bool {
        self.common(other).as_ref() == Some(other)
    }
}

/// As the field at this place is stored.
pub fn field_name(name: &Option<String>, at: usize) -> String {
    name.clone().unwrap_or_else(|| format!("c{at}"))
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unknown => "unknown",
            Self::Boolean => "boolean",
            Self::Integer(8) => "tinyint",
            Self::Integer(16) => "smallint",
            Self::Integer(32) => "integer",
            Self::Integer(_) => "bigint",
            Self::Decimal(digits, scale) => return write!(f, "decimal({digits},{scale})"),
            Self::Real => "real",
            Self::Double => "double",
            Self::Word { signed: false } => "uint256",
            Self::Word { signed: true } => "int256",
            Self::Varchar(None) => "varchar",
            Self::Varchar(Some(length)) => return write!(f, "varchar({length})"),
            Self::Varbinary => "varbinary",
            Self::Json => "json",
            Self::Date => "date",
            Self::Timestamp { digits, zoned } => {
                let zone = if *zoned { " with time zone" } else { "" };
                return write!(f, "timestamp({digits}){zone}");
            }
            Self::Millis => "interval day to second",
            Self::Months => "interval year to month",
            Self::Array(item) => return write!(f, "array({item})"),
            Self::Map(key, value) => return write!(f, "map({key}, {value})"),
            Self::Row(fields) => {
                let field = |it: &(Option<String>, Self)| match &it.0 {
                    Some(name) => format!("{name} {}", it.1),
                    None => it.1.to_string(),
                };
                return write!(f, "row({})", fields.iter().map(field).join(", "));
            }
            Self::Other(ty) => return write!(f, "{ty}"),
        })
    }
}

/// The rest of a type's text.
struct Words<'a>(&'a [String]);

impl<'a> Words<'a> {
    fn next(&mut self) -> Option<&'a str> {
        self.0.split_off_first().map(String::as_str)
    }

    fn takes(&mut self, words: &[&str]) -> bool {
        let is_next = self.0.get(..words.len()).is_some_and(|it| it == words);
        self.0 = &self.0[if is_next { words.len() } else { 0 }..];
        is_next
    }

    /// Empty if there are no brackets.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        if self.takes(&["("]) {
            items.push(item(self)?);
            while !self.takes(&[")"]) {
                self.takes(&[","]).then_some(())?;
                items.push(item(self)?);
            }
        }
        Some(items)
    }

    fn numbers<T: std::str::FromStr>(&mut self) -> Option<Vec<T>> {
        self.list(|it| it.next()?.parse().ok())
    }

    fn field(&mut self, depth: usize) -> Option<(Option<String>, Type)> {
        let start = self.0;
        match self.ty(depth) {
            Some(ty) if self.0.first().is_some_and(|it| it == "," || it == ")") => Some((None, ty)),
            _ => {
                self.0 = start;
                Some((Some(self.next()?.to_owned()), self.ty(depth)?))
            }
        }
    }

    fn ty(&mut self, depth: usize) -> Option<Type> {
        let depth = Some(depth + 1).filter(|it| *it < MAX_DEPTH)?;
        Some(match self.next()? {
            "boolean" => Type::Boolean,
            "tinyint" => Type::Integer(8),
            "smallint" => Type::Integer(16),
            "int" | "integer" => INTEGER,
            "bigint" => BIGINT,
            "real" => Type::Real,
            "double" => {
                self.takes(&["precision"]);
                Type::Double
            }
            "decimal" => match self.numbers()?[..] {
                [] => Type::Decimal(MAX_DIGITS, 0),
                [digits @ 1..=MAX_DIGITS] => Type::Decimal(digits, 0),
                [digits @ 1..=MAX_DIGITS, scale] if scale <= digits => Type::Decimal(digits, scale),
                _ => return None,
            },
            "uint256" => Type::Word { signed: false },
            "int256" => Type::Word { signed: true },
            "varchar" => Type::Varchar(self.numbers()?.into_iter().at_most_one().ok()?),
            "varbinary" => Type::Varbinary,
            "json" => Type::Json,
            "date" => Type::Date,
            "timestamp" => {
                let digits = self.numbers()?.into_iter().at_most_one().ok()?.unwrap_or(3);
                self.takes(&["without", "time", "zone"]);
                let zoned = self.takes(&["with", "time", "zone"]);
                (digits <= MAX_TIME_DIGITS).then_some(Type::Timestamp { digits, zoned })?
            }
            "array" if self.takes(&["<"]) => {
                Type::array(self.ty(depth).filter(|_| self.takes(&[">"]))?)
            }
            "array" => Type::array(self.list(|it| it.ty(depth))?.into_iter().exactly_one().ok()?),
            "map" => {
                let (key, value) = self.list(|it| it.ty(depth))?.into_iter().collect_tuple()?;
                Type::map(key, value)
            }
            "row" => {
                let fields = self.list(|it| it.field(depth))?;
                let names = fields.iter().enumerate().map(|(at, it)| field_name(&it.0, at));
                (!fields.is_empty() && names.into_iter().all_unique()).then_some(())?;
                Type::Row(fields)
            }
            _ => return None,
        })
    }
}

//! The type that holds a column of CSV. It is text unless every value is a plain number, or an ISO time.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, Date32Array, Int64Array, StringArray, new_null_array,
};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Float64Type, TimeUnit};
use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta};
use rebundle_model::schema::CsvType;
use regex::Regex;

use super::numbers::{Number, Numbers, is_not_finite};

/// How databases, R and spreadsheets write a missing value. Only a column of text keeps them.
pub const NULLS: [&str; 6] = ["NULL", "null", "\\N", "#N/A", "<nil>", "<NA>"];
/// The same, but a column of nothing else is text: `NA` is also a country.
const LIKELY_NULLS: [&str; 5] = ["", "NA", "N/A", "n/a", "None"];

/// What all values so far have been.
#[derive(Clone, Copy, Default)]
pub enum Shape {
    #[default]
    Nothing,
    /// Each is one of [`LIKELY_NULLS`], or null.
    Nulls,
    Numbers(Numbers),
    Times(Form),
    Text,
}

#[derive(Clone, Copy)]
pub struct Form {
    has_time: bool,
    has_zone: bool,
    needs_nanoseconds: bool,
}

impl Shape {
    pub fn add(&mut self, value: &str) {
        let times = |a: Form| {
            time(value).map(|(_, b)| {
                Self::Times(Form {
                    has_time: a.has_time || b.has_time,
                    has_zone: a.has_zone || b.has_zone,
                    needs_nanoseconds: a.needs_nanoseconds || b.needs_nanoseconds,
                })
            })
        };
        let shape = match *self {
            Self::Nothing if LIKELY_NULLS.contains(&value) => Some(Self::Nulls),
            so_far if is_null(value, &DataType::Null) => Some(so_far),
            Self::Nothing | Self::Nulls => {
                Numbers::of(value).map(Self::Numbers).or_else(|| Some(Self::Times(time(value)?.1)))
            }
            Self::Numbers(so_far) => Numbers::of(value).map(|it| Self::Numbers(so_far.and(it))),
            Self::Times(so_far) => times(so_far),
            Self::Text => None,
        };
        *self = shape.unwrap_or(Self::Text);
    }

    /// A column keeps its `earlier` type. A decimal may gain digits.
    pub fn data_type(self, earlier: Option<&DataType>, chosen: Option<CsvType>) -> DataType {
        match (earlier.filter(|it| !it.is_null()), self) {
            (
                Some(DataType::Decimal128(_, old) | DataType::Decimal256(_, old)),
                Self::Numbers(new),
            ) if new.scale > *old as usize => new.decimal(),
            (Some(DataType::Utf8View), _) => DataType::Utf8,
            (Some(DataType::BinaryView), _) => DataType::Binary,
            (Some(earlier), _) => earlier.clone(),
            (None, _) if chosen == Some(CsvType::Text) => DataType::Utf8,
            (None, Self::Nothing) => DataType::Null,
            (None, Self::Nulls) if chosen.is_some() => DataType::Null,
            (None, Self::Text | Self::Nulls) => DataType::Utf8,
            (None, Self::Numbers(it)) if chosen.is_some() => it.numeric_type(),
            (None, Self::Numbers(it)) => it.data_type(),
            (None, Self::Times(Form { has_time: false, .. })) => DataType::Date32,
            (None, Self::Times(it)) => DataType::Timestamp(
                if it.needs_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond },
                it.has_zone.then(|| "+00:00".into()),
            ),
        }
    }
}

pub fn is_null(text: &str, ty: &DataType) -> bool {
    *ty != DataType::Utf8 && (NULLS.contains(&text) || LIKELY_NULLS.contains(&text))
}

/// In UTC, as a time without a zone is taken to be.
pub fn time(text: &str) -> Option<(NaiveDateTime, Form)> {
    static ISO: LazyLock<Regex> = LazyLock::new(|| {
        let zone = r"(Z| ?\+?(?:UTC|GMT)| ?([+-])([01]\d|2[0-3])(?::?([0-5]\d))?)";
        let time = format!(r"[T ](\d\d):(\d\d)(?::(\d\d)(?:\.(\d{{1,9}}))?)?{zone}?");
        Regex::new(&format!(r"(?-u)^(\d{{4}})-(\d\d)-(\d\d)(?:{time})?$")).expect("it is valid")
    });
    let parts = ISO.captures(text)?;
    let part = |at: usize| parts.get(at).map_or(0, |it| it.as_str().parse().expect("it is digits"));
    let nanoseconds: u32 = part(7) * 10_u32.pow(9 - parts.get(7).map_or(0, |it| it.len() as u32));
    let date = NaiveDate::from_ymd_opt(part(1).cast_signed(), part(2), part(3))?;
    let local =
        date.and_time(NaiveTime::from_hms_nano_opt(part(4), part(5), part(6), nanoseconds)?);
    let offset = TimeDelta::minutes((part(10) * 60 + part(11)).into());
    let is_west = parts.get(9).is_some_and(|it| it.as_str() == "-");
    let form = Form {
        has_time: parts.get(4).is_some(),
        has_zone: parts.get(8).is_some(),
        needs_nanoseconds: !nanoseconds.is_multiple_of(1000),
    };
    Some((if is_west { local + offset } else { local - offset }, form))
}

/// None unless `ty` holds every value: exactly, or as a float that gives back its digits.
pub fn convert(texts: &StringArray, ty: &DataType) -> Option<ArrayRef> {
    fn each<'a, T, A: FromIterator<Option<T>>>(
        texts: &'a StringArray,
        read: impl Fn(&'a str) -> Option<T>,
    ) -> Option<A> {
        texts.iter().map(|text| text.map_or(Some(None), |it| read(it).map(Some))).collect()
    }
    let exactly = CastOptions { safe: false, ..CastOptions::default() };
    let with_scale = |most: usize| {
        let plain: StringArray = each(texts, |text| {
            let plain = Number::parse(text)?.plain();
            (plain.split_once('.').map_or(0, |(_, it)| it.len()) <= most).then_some(plain)
        })?;
        cast_with_options(&plain, ty, &exactly).ok()
    };
    Some(match ty {
        DataType::Utf8 => Arc::new(texts.clone()),
        DataType::Binary => {
            let bytes = |text: &str| text.strip_prefix("0x").and(const_hex::decode(text).ok());
            Arc::new(each::<_, BinaryArray>(texts, bytes)?)
        }
        DataType::Date32 => Arc::new(each::<_, Date32Array>(texts, |text| {
            let (time, _) = time(text).filter(|(it, _)| it.time() == NaiveTime::MIN)?;
            Some((time.date() - DateTime::UNIX_EPOCH.date_naive()).num_days() as i32)
        })?),
        DataType::Timestamp(unit, _) => {
            let length = match unit {
                TimeUnit::Second => 1_000_000_000,
                TimeUnit::Millisecond => 1_000_000,
                TimeUnit::Microsecond => 1_000,
                TimeUnit::Nanosecond => 1,
            };
            let counts: Int64Array = each(texts, |text| {
                let time = time(text)?.0.and_utc();
                let nanoseconds = i128::from(time.timestamp()) * 1_000_000_000
                    + i128::from(time.timestamp_subsec_nanos());
                (nanoseconds % length == 0).then(|| i64::try_from(nanoseconds / length).ok())?
            })?;
            cast(&counts, ty).ok()?
        }
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => {
            with_scale(usize::try_from(*scale).ok()?)?
        }
        _ if ty.is_integer() => with_scale(0)?,
        _ if ty.is_floating() => {
            let floats = cast_with_options(texts, ty, &exactly).ok()?;
            let doubles = cast(&floats, &DataType::Float64).ok()?;
            let is_held = |(text, value): (&str, f64)| {
                let mut digits = text.chars().take_while(|it| !matches!(it, 'e' | 'E'));
                value.is_finite() != is_not_finite(text)
                    && Number::parse(text).is_none_or(|it| it.is_held_by(value))
                    && (value != 0.0 || !digits.any(|it| matches!(it, '1'..='9')))
            };
            let values = doubles.as_primitive::<Float64Type>().iter().flatten();
            texts.iter().flatten().zip(values).all(is_held).then_some(floats)?
        }
        // The type of an earlier import from Parquet.
        DataType::Boolean => cast_with_options(texts, ty, &exactly).ok()?,
        _ => texts.iter().all(|it| it.is_none()).then(|| new_null_array(ty, texts.iter().len()))?,
    })
}

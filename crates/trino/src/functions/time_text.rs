//! Reads and writes dates and timestamps.

use std::sync::LazyLock;

use chrono::{Datelike, NaiveDate};
use regex::{Captures, Regex};

use super::times::{SECOND, calendar, instant, of_instant};
use crate::types::{MAX_TIME_DIGITS, Type};
use crate::value::{Failure, Outcome, Owned};
use crate::{Result, unsupported};

static TIMESTAMP: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?-u)^([-+]?\d{4,})-(\d\d?)-(\d\d?)(?: (\d\d?):(\d\d?)(?::(\d\d?)(?:\.(\d+))?)?)?\s*(?u:(.+))?$";
    Regex::new(pattern).expect("it is valid")
});
static DATE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?-u)^([-+]?\d{1,9})-(\d\d?)-(\d\d?)$").expect("it is valid"));
static ISO: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?-u)^(\d{4})-(\d\d)-(\d\d)(?:T(\d\d):(\d\d)(?::(\d\d)(?:\.(\d{1,3})\d{0,6})?)?(Z|\+00:00)?)?$";
    Regex::new(pattern).expect("it is valid")
});
const FRACTION: usize = 7;
const ZONE: usize = 8;

pub fn is_utc(zone: &str) -> bool {
    ["UTC", "Z", "+00:00", "-00:00"].iter().any(|it| it.eq_ignore_ascii_case(zone))
}

/// That of `TIMESTAMP 'text'`, which has as many digits as are written.
pub fn time_literal_type(text: &str) -> Result<Type> {
    let parts = TIMESTAMP.captures(text.trim());
    let part = |at| parts.as_ref().and_then(|it| it.get(at));
    match part(FRACTION).map_or(0, |it| it.len()) {
        digits if digits > MAX_TIME_DIGITS.into() => unsupported("a time finer than microseconds"),
        digits => Ok(Type::Timestamp { digits: digits as u8, zoned: part(ZONE).is_some() }),
    }
}

fn of_parts(parts: &Captures, ty: &Type) -> Outcome<Option<Owned>> {
    let number = |at| parts.get(at).map_or(Some(0), |it| it.as_str().parse::<u32>().ok());
    let Some(year) = parts[1].parse::<i32>().ok().filter(|it| it.unsigned_abs() < 200_000) else {
        return Err(Failure::Unsupported(format!("the year {:.20} is too far away", &parts[1])));
    };
    let time = || {
        let date = NaiveDate::from_ymd_opt(year, number(2)?, number(3)?)?;
        let seconds = date.and_hms_opt(number(4)?, number(5)?, number(6)?)?.and_utc().timestamp();
        let tenths: i64 =
            format!("{:0<7.7}", parts.get(FRACTION).map_or("", |it| it.as_str())).parse().ok()?;
        let is_finest = matches!(ty, Type::Timestamp { digits: MAX_TIME_DIGITS, .. });
        Some(of_instant(seconds * SECOND + (tenths + if is_finest { 5 } else { 0 }) / 10, ty))
    };
    Ok(time())
}

/// `None` if it is no such time.
pub fn parse(text: &str, ty: &Type) -> Outcome<Option<Owned>> {
    let pattern = if *ty == Type::Date { &DATE } else { &TIMESTAMP };
    let Some(parts) = pattern.captures(text.trim_matches(|it: char| it.is_ascii_whitespace()))
    else {
        return Ok(None);
    };
    let is_offset = |it: &str| {
        matches!(
            it.as_bytes(),
            [b'+' | b'-', b'0'..=b'1', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']
        )
    };
    match parts.get(ZONE).map(|it| it.as_str()) {
        None => of_parts(&parts, ty),
        // A cast to a time without a zone drops it.
        Some(zone)
            if is_utc(zone)
                || is_offset(zone) && matches!(ty, Type::Timestamp { zoned: false, .. }) =>
        {
            of_parts(&parts, ty)
        }
        // These are the rest of a time in another form, and no zone's name.
        Some(rest) if rest.trim_start_matches('T').starts_with(|it: char| it.is_ascii_digit()) => {
            Ok(None)
        }
        Some(zone) => Err(Failure::Unsupported(format!("the time zone '{zone:.40}' is not UTC"))),
    }
}

pub fn parse_iso(text: &str, ty: &Type) -> Outcome {
    let parts = ISO.captures(text).filter(|it| *ty != Type::Date || it.get(4).is_none());
    let cause = || format!("'{text:.100}' is not a plain {ty} of ISO 8601 in UTC");
    let parts = parts.ok_or_else(|| Failure::Unsupported(cause()))?;
    of_parts(&parts, ty)?.ok_or_else(|| Failure::Invalid(cause()))
}

pub fn print(value: i64, ty: &Type) -> Outcome<String> {
    let time = calendar(instant(value, ty)?)?;
    if !(0..10_000).contains(&time.year()) {
        return Err(Failure::Unsupported(format!("the year {} cannot be written", time.year())));
    }
    let Type::Timestamp { digits, zoned } = ty else { return Ok(time.date().to_string()) };
    let text = time.format("%Y-%m-%d %H:%M:%S%.6f").to_string();
    let text = text[..text.len() - usize::from(MAX_TIME_DIGITS - digits)].trim_end_matches('.');
    Ok(format!("{text}{}", if *zoned { " UTC" } else { "" }))
}

/// A format of `date_format`, which is MySQL's, as one of C.
pub fn format_of(written: &str) -> Option<String> {
    let (mut format, mut chars) = (String::new(), written.chars());
    while let Some(char) = chars.next() {
        if char != '%' {
            format.push(char);
            continue;
        }
        format += match chars.next()? {
            'Y' => "%Y",
            'y' => "%y",
            'm' => "%m",
            'c' => "%-m",
            'M' => "%B",
            'b' => "%b",
            'd' => "%d",
            'e' => "%-d",
            'j' => "%j",
            'W' => "%A",
            'a' => "%a",
            'v' => "%V",
            'x' => "%G",
            'H' => "%H",
            'k' => "%-H",
            'h' | 'I' => "%I",
            'l' => "%-I",
            'p' => "%p",
            'i' => "%M",
            's' | 'S' => "%S",
            'f' => "%6f",
            'T' => "%T",
            '%' => "%%",
            _ => return None,
        };
    }
    Some(format)
}

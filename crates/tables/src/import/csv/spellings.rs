//! Writes the values of a column that `--types` names as plain numbers, or as ISO times.

use std::sync::LazyLock;

use chrono::Month;
use rebundle_model::schema::CsvType;
use regex::Regex;

use super::numbers::Numbers;
use super::types::time;

/// A year of two digits is in the 1900s from here on, as for `strptime`.
const FIRST_OLD_YEAR: u32 = 69;

/// None if it is no such value.
pub fn respell(text: &str, ty: CsvType) -> Option<String> {
    let is_time = |it: &String| time(it).is_some();
    match ty {
        CsvType::Text => Some(text.into()),
        CsvType::Number => {
            let text = text.trim();
            Some(plain_number(text).unwrap_or_else(|| text.into()))
                .filter(|it| Numbers::of(it).is_some())
        }
        CsvType::Mdy | CsvType::Dmy => iso_time(text.trim(), ty == CsvType::Mdy).filter(is_time),
    }
}

/// A comma is taken only before three digits, so `1,5` is none.
fn plain_number(text: &str) -> Option<String> {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        let whole = r"[1-9]\d{0,2}(?:,\d{3})+|\d+|";
        Regex::new(&format!(r"(?i-u)^(?:\+|(-))?({whole})(\.\d*)?(e[-+]?\d+)?$"))
            .expect("it is valid")
    });
    let parts = NUMBER.captures(text)?;
    let [sign, whole, fraction, exponent] =
        [1, 2, 3, 4].map(|at| parts.get(at).map_or("", |it| it.as_str()));
    let (digits, fraction) = (whole.replace(',', ""), fraction.trim_end_matches('.'));
    (!whole.is_empty() || !fraction.is_empty())
        .then(|| format!("{sign}{:0>1}{fraction}{exponent}", digits.trim_start_matches('0')))
}

/// A year of four digits or a month's name shows its own place.
fn iso_time(text: &str, is_month_first: bool) -> Option<String> {
    static TIME: LazyLock<Regex> = LazyLock::new(|| {
        let (part, gap) = (r"(\d{1,2}|[a-z]{3,9})", "[-/., ]{1,2}");
        let date = format!(r"(\d{{4}}|\d{{1,2}}|[a-z]{{3,9}}){gap}{part}{gap}(\d{{4}}|\d{{1,2}})");
        let clock = r"(?:T|,? +)(\d{1,2})(:\d\d(?::\d\d(?:\.\d+)?)?) ?([ap]m)?([[:print:]]*)";
        Regex::new(&format!("(?i-u)^{date}(?:{clock})?$")).expect("it is valid")
    });
    let parts = TIME.captures(text)?;
    let [a, b, c, hour, minutes, half, zone] =
        [1, 2, 3, 4, 5, 6, 7].map(|at| parts.get(at).map_or("", |it| it.as_str()));
    let is_name = |it: &str| it.parse::<u32>().is_err();
    let [year, month, day] = match a.len() {
        4 if !is_name(a) => [a, b, c],
        _ if is_name(a) || is_month_first && !is_name(b) => [c, a, b],
        _ => [c, b, a],
    };
    let year = match (year.len(), year.parse().ok()?) {
        (2, it @ ..FIRST_OLD_YEAR) => 2000 + it,
        (2, it) => 1900 + it,
        (4, it) => it,
        _ => return None,
    };
    let month =
        month.parse().ok().or_else(|| Some(month.parse::<Month>().ok()?.number_from_month()))?;
    let date = format!("{year:04}-{month:02}-{day:0>2}");
    let hour = match (hour.parse::<u32>(), &*half.to_ascii_lowercase()) {
        (Err(_), _) => return Some(date),
        (Ok(it), "") => it,
        (Ok(it @ 1..=12), half) => it % 12 + if half == "pm" { 12 } else { 0 },
        (Ok(_), _) => return None,
    };
    Some(format!("{date} {hour:02}{minutes}{zone}"))
}

#[cfg(test)]
mod tests {
    use super::CsvType::{Dmy, Mdy, Number};
    use super::*;
    use crate::import::csv::looks::is_value;

    #[test]
    fn a_value_that_is_asked_about_is_read_as_the_answer_says_or_not_at_all() {
        for (text, ty, plain) in [
            ("+1.5", Number, "1.5"),
            ("-1,234,567.50", Number, "-1234567.50"),
            (" 007 ", Number, "7"),
            ("+.5e3", Number, "0.5e3"),
            ("5.", Number, "5"),
            ("1,5", Number, ""),
            ("0,125", Number, ""),
            ("1.234,50", Number, ""),
            ("12,34,567", Number, ""),
            ("$5", Number, ""),
            ("5 %", Number, ""),
            ("10/1/2024", Mdy, "2024-10-01"),
            ("10/1/2024", Dmy, "2024-01-10"),
            ("13.01.24 7:05", Dmy, "2024-01-13 07:05"),
            ("1/2/99 12:00:01 AM", Mdy, "1999-01-02 00:00:01"),
            ("Oct-01-2024 12:30:00 PM +UTC", Dmy, "2024-10-01 12:30:00 +UTC"),
            ("June 3, 2024", Dmy, "2024-06-03"),
            ("3-Jun-24", Mdy, "2024-06-03"),
            ("2024/10/01", Dmy, "2024-10-01"),
            ("2024-10-01T01:02:03.5+02:00", Dmy, "2024-10-01 01:02:03.5+02:00"),
            ("13/01/2024", Mdy, ""),
            ("1/2/2024 13:00 PM", Mdy, ""),
            ("1/2/3", Mdy, ""),
            ("Tue, 01 Oct 2024 00:00:00 GMT", Dmy, ""),
            ("1/2/2024 13:00 CET", Mdy, ""),
            ("Tue Oct 01 2024 00:00:00 GMT+0200", Mdy, ""),
        ] {
            assert!(is_value(text), "{text}");
            assert_eq!(respell(text, ty).unwrap_or_default(), plain, "{text}");
        }
        for word in ["1inch", "24h", "2024_total", "may", "12e45678", "Uniswap 3", "e"] {
            assert!(!is_value(word), "{word}");
        }
    }
}

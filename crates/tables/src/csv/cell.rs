//! What one cell looks like.

use std::sync::LazyLock;

use regex::Regex;

/// How databases and data frames write that there is no value. In a column of text they are text.
const MISSING: [&str; 7] = ["null", "none", "nan", "na", "n/a", "#n/a", "\\n"];
/// A double keeps any number of this many digits.
const DOUBLE_DIGITS: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cell<'a> {
    Empty,
    Missing,
    Hex {
        digits: &'a str,
    },
    Number(Number<'a>),
    /// Digits after a zero, as in `007`.
    Code,
    Boolean,
    Date,
    Time,
    /// It has marks between thousands, or a unit.
    UnclearNumber,
    UnclearDate,
    Text,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Number<'a> {
    pub text: &'a str,
    /// With its sign.
    pub whole: &'a str,
    /// `.` or `,`.
    pub mark: Option<char>,
    /// Without zeros at the end.
    pub fraction: &'a str,
    pub has_exponent: bool,
    /// Its mark may as well stand between thousands, as in `1,234`.
    pub may_be_grouped: bool,
}

impl Cell<'_> {
    /// Whether it cannot be a column's name.
    pub fn is_value(self) -> bool {
        matches!(self, Self::Hex { .. } | Self::Number(_) | Self::Date | Self::Time)
    }
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("a valid pattern")
}

static DATE: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[0-9]{4}-[0-9]{2}-[0-9]{2}$"));
static TIME: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?-u)^\d{4}-\d\d-\d\d[T ]\d\d:\d\d(:\d\d(\.\d{1,6}0*)?)?(Z| UTC| ?[+-]\d\d(:?\d\d)?)?$",
    )
});
static UNCLEAR_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let numbers = r"\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d|\d{4}[-/.]\d\d?[-/.]\d\d?";
    let words = r"\d\d?[- ]\p{L}{3,9}[- ]\d{2,4}|\p{L}{3,9} \d\d?, \d{4}";
    pattern(&format!(r"^({numbers}|{words})([T ,].*)?$"))
});
static UNCLEAR_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let grouped = r"\d{1,3}([.,'’\s]\d{3})+([.,]\d+)?";
    pattern(&format!(
        r"^-?({grouped}|\p{{Sc}}\s?-?\d[\d.,]*|\d[\d.,]*(\s?[%\p{{Sc}}]|\s\p{{L}}{{1,4}}))$"
    ))
});

pub fn classify(text: &str) -> Cell<'_> {
    let hex = ["0x", "0X", "\\x"].iter().find_map(|prefix| text.strip_prefix(prefix));
    let is_one_of = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    match text {
        "" => Cell::Empty,
        _ if let Some(digits) =
            hex.filter(|it| it.bytes().all(|byte| byte.is_ascii_hexdigit())) =>
        {
            Cell::Hex { digits }
        }
        _ if let Some(cell) = number(text) => cell,
        _ if is_one_of(&MISSING) => Cell::Missing,
        _ if is_one_of(&["true", "false"]) => Cell::Boolean,
        _ if DATE.is_match(text) => Cell::Date,
        _ if TIME.is_match(text) => Cell::Time,
        _ if UNCLEAR_DATE.is_match(text) => Cell::UnclearDate,
        _ if UNCLEAR_NUMBER.is_match(text) => Cell::UnclearNumber,
        _ => Cell::Text,
    }
}

fn number(text: &str) -> Option<Cell<'_>> {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let (mantissa, exponent) =
        text.split_once(['e', 'E']).map_or((text, None), |it| (it.0, Some(it.1)));
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let (digits, mark) =
        (whole.strip_prefix('-').unwrap_or(whole), mantissa[whole.len()..].chars().next());
    let is_number = is_digits(digits)
        && is_digits(fraction)
        && digits.len() + fraction.len() > 0
        && exponent.is_none_or(|exponent| exponent.parse::<i16>().is_ok());
    is_number.then(|| match digits.as_bytes() {
        [b'0', _, ..] => Cell::Code,
        _ => Cell::Number(Number {
            text,
            whole,
            mark,
            fraction: fraction.trim_end_matches('0'),
            has_exponent: exponent.is_some(),
            may_be_grouped: matches!(digits.as_bytes(), [b'1'..=b'9', ..] if digits.len() <= 3)
                && fraction.len() == 3
                && exponent.is_none(),
        }),
    })
}

impl Number<'_> {
    pub fn whole_digits(&self) -> usize {
        self.whole.trim_start_matches('-').len()
    }

    /// Whether it is the number that some double is written as.
    pub fn is_double(&self) -> bool {
        if !self.has_exponent && self.whole_digits() + self.fraction.len() <= DOUBLE_DIGITS {
            return true;
        }
        let significant = |text: &str| {
            let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
            mantissa.replace(['-', '.', ','], "").trim_matches('0').to_owned()
        };
        let is_short = self.has_exponent || self.whole_digits() <= DOUBLE_DIGITS;
        let double = self.text.replace(',', ".").parse::<f64>().ok().filter(|it| it.is_finite());
        is_short
            && double.is_some_and(|it| significant(&format!("{it:e}")) == significant(self.text))
    }
}

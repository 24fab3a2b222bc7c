//! What values look like, in any usual spelling. That decides only whether to ask.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use regex::Regex;

use super::numbers::is_not_finite;
use super::types::is_null;

/// Of one column's values, without the words for a missing one.
#[derive(Clone, Copy, Default)]
pub struct Looks {
    all: u64,
    figures: u64,
    /// Those that are neither figures, hex nor truth values.
    words: u64,
}

impl Looks {
    pub fn add(&mut self, text: &str) {
        if !is_null(text, &DataType::Null) && !is_not_finite(text) {
            let is_figure = is_figure(text);
            self.all += 1;
            self.figures += u64::from(is_figure);
            self.words += u64::from(!is_figure && !is_code(text));
        }
    }

    pub fn and(self, Self { all, figures, words }: Self) -> Self {
        Self { all: self.all + all, figures: self.figures + figures, words: self.words + words }
    }

    pub fn is_empty(self) -> bool {
        self.all == 0
    }

    /// Whether most are like decimal numbers or times, which would be misordered as text.
    pub fn are_figures(self) -> bool {
        self.figures * 2 > self.all
    }

    /// Whether so few are words that a word above them is none of them.
    pub fn show_a_header(self) -> bool {
        self.words * 2 < self.all
    }
}

/// Whether it is no column's name.
pub fn is_value(text: &str) -> bool {
    is_figure(text) || is_code(text)
}

fn is_figure(text: &str) -> bool {
    static FIGURE: LazyLock<Regex> = LazyLock::new(|| {
        let (sign, gap) = (r"[-+−($€£¥'\s]", r"[-+.,:/'’\s]");
        let month = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|\
                     sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)";
        let start = format!(r"{sign}*[.,]?|([a-z]{{3,9}},? )?{month}{gap}+|[a-z]{{3,9}}, ");
        let rest = format!(r"({gap}|t?[0-9]|{gap}{month}{gap}+[0-9])*");
        let end = r"(e[-+]?[0-9]{1,3}|[%)$€£]|z|[ap]m)?\s*(\+?(utc|gmt)[-+:0-9]*)?";
        let named_zone = r":[0-9]{2}( ?[ap]m)? [a-z]{3,5}";
        Regex::new(&format!("(?i)^({start})[0-9]{rest}({end}|{named_zone})$")).expect("it is valid")
    });
    FIGURE.is_match(text)
}

fn is_code(text: &str) -> bool {
    static CODE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i-u)^([0\\]x[[:xdigit:]]+|true|false)$").expect("it is valid")
    });
    CODE.is_match(text)
}

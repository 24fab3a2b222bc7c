//! Reads and writes JSON. Trino reads no further than a path leads, and keeps a number's digits as they
//! are written, neither of which a library's parser does.

use std::borrow::Cow;
use std::fmt::{self, Write};

use itertools::Itertools;

use crate::deeper;
use crate::types::Type;

const MAX_DEPTH: usize = 1000;

#[derive(Clone, Debug, PartialEq)]
pub enum Json<'a> {
    Null,
    Boolean(bool),
    Number(Cow<'a, str>),
    Text(Cow<'a, str>),
    Array(Vec<Self>),
    Object(Vec<(Cow<'a, str>, Self)>),
}

/// The text that is still to be read. Each method gives `None` where it is invalid.
#[derive(Clone)]
pub struct Parser<'a>(pub &'a str);

impl<'a> Parser<'a> {
    pub fn peek(&mut self) -> Option<u8> {
        self.0 = self.0.trim_start_matches([' ', '\t', '\n', '\r']);
        self.0.bytes().next()
    }

    fn takes(&mut self, sign: u8) -> bool {
        let is_next = self.peek() == Some(sign);
        self.0 = &self.0[usize::from(is_next)..];
        is_next
    }

    /// A whole text's first value, after which anything may follow.
    pub fn first(&mut self) -> Option<Json<'a>> {
        let value = self.value(0)?;
        let is_ended = self.0.bytes().next().is_none_or(|it| it.is_ascii_whitespace());
        (is_ended || !matches!(value, Json::Number(_))).then_some(value)
    }

    /// Moves to a member of an object by its `key`, or to an item of an array by its number.
    pub fn enter(&mut self, key: &str) -> Option<()> {
        let is_object = self.takes(b'{');
        let mut before =
            if is_object { usize::MAX } else { key.parse().ok().filter(|_| self.takes(b'['))? };
        while !(if is_object { self.key()? == key } else { before == 0 }) {
            self.value(1)?;
            self.takes(b',').then_some(())?;
            before -= 1;
        }
        Some(())
    }

    fn key(&mut self) -> Option<Cow<'a, str>> {
        self.text().filter(|_| self.takes(b':'))
    }

    fn text(&mut self) -> Option<Cow<'a, str>> {
        (self.peek()? == b'"').then_some(())?;
        let (bytes, mut end, mut has_escapes) = (self.0.as_bytes(), 1, false);
        loop {
            match bytes.get(end)? {
                b'"' => break,
                b'\\' => (end, has_escapes) = (end + 2, true),
                ..0x20 => return None,
                _ => end += 1,
            }
        }
        let quoted;
        (quoted, self.0) = self.0.split_at(end + 1);
        match has_escapes {
            true => serde_json::from_str::<String>(quoted).ok().map(Cow::from),
            false => Some(quoted[1..end].into()),
        }
    }

    fn number(&mut self) -> Option<&'a str> {
        let bytes = self.0.as_bytes();
        let digits = |from: usize| {
            Some(from + bytes.iter().skip(from).take_while(|it| it.is_ascii_digit()).count())
                .filter(|it| *it > from)
        };
        let start = usize::from(bytes[0] == b'-');
        let mut end = digits(start).filter(|end| *end == start + 1 || bytes[start] != b'0')?;
        if bytes.get(end) == Some(&b'.') {
            end = digits(end + 1)?;
        }
        if matches!(bytes.get(end), Some(b'e' | b'E')) {
            end = digits(end + 1 + usize::from(matches!(bytes.get(end + 1), Some(b'+' | b'-'))))?;
        }
        let number;
        (number, self.0) = self.0.split_at(end);
        Some(number)
    }

    fn items<T>(
        &mut self,
        end: u8,
        mut item: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let mut items = Vec::new();
        self.0 = &self.0[1..];
        while !self.takes(end) {
            (items.is_empty() || self.takes(b',')).then_some(())?;
            items.push(item(self)?);
        }
        Some(items)
    }

    pub fn value(&mut self, depth: usize) -> Option<Json<'a>> {
        let inner = |it: &mut Self| deeper(|| (depth < MAX_DEPTH).then(|| it.value(depth + 1))?);
        Some(match self.peek()? {
            b'"' => Json::Text(self.text()?),
            b'[' => Json::Array(self.items(b']', inner)?),
            b'{' => Json::Object(self.items(b'}', |it| Some((it.key()?, inner(it)?)))?),
            b'-' | b'0'..=b'9' => Json::Number(self.number()?.into()),
            _ => {
                let word;
                (word, self.0) = self.0.split_at(
                    self.0.find(|it: char| !it.is_alphanumeric()).unwrap_or(self.0.len()),
                );
                match word {
                    "null" => Json::Null,
                    "true" => Json::Boolean(true),
                    "false" => Json::Boolean(false),
                    _ => return None,
                }
            }
        })
    }
}

pub fn is_whole(number: &str) -> bool {
    !number.contains(['.', 'e', 'E'])
}

/// As Java writes it. JSON has no words for what is not finite, so those are text.
pub fn of_double(value: f64, ty: &Type) -> Json<'static> {
    let text = super::casts::double_text(value, ty);
    match value.abs() {
        size if !size.is_finite() => Json::Text(text.into()),
        size if size != 0.0 && !(1e-3..1e7).contains(&size) => Json::Number(text.into()),
        _ if *ty == Type::Real => Json::Number(format!("{:?}", value as f32).into()),
        _ => Json::Number(format!("{value:?}").into()),
    }
}

/// What becomes of the members of an object when it is written anew.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Members {
    All,
    /// The last value of each key, in the place of its first.
    Merged,
    Sorted,
}

impl Json<'_> {
    /// As Trino writes it after reading it.
    pub fn rewritten(self, members: Members) -> Self {
        let inner = |it: Self| deeper(|| it.rewritten(members));
        match self {
            Self::Number(digits) if digits == "-0" => Self::Number("0".into()),
            Self::Number(digits) if !is_whole(&digits) => {
                of_double(digits.parse().unwrap_or(f64::NAN), &Type::Double)
            }
            Self::Array(items) => Self::Array(items.into_iter().map(inner).collect()),
            Self::Object(all) => {
                let mut all = all.into_iter().map(|(key, value)| (key, inner(value))).collect_vec();
                if members != Members::All && !all.iter().map(|it| &it.0).all_unique() {
                    let mut last: std::collections::HashMap<_, _> = all.iter().cloned().collect();
                    all = all.into_iter().filter_map(|it| last.remove_entry(&it.0)).collect();
                }
                if members == Members::Sorted {
                    all.sort_by(|a, b| a.0.encode_utf16().cmp(b.0.encode_utf16()));
                }
                Self::Object(all)
            }
            other => other,
        }
    }
}

fn write_text(text: &str, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    f.write_char('"')?;
    for char in text.chars() {
        match char {
            '"' | '\\' => write!(f, "\\{char}")?,
            '\n' => f.write_str("\\n")?,
            '\r' => f.write_str("\\r")?,
            '\t' => f.write_str("\\t")?,
            '\u{8}' => f.write_str("\\b")?,
            '\u{c}' => f.write_str("\\f")?,
            ' '.. if char.len_utf16() == 1 || f.alternate() => f.write_char(char)?,
            _ => {
                char.encode_utf16(&mut [0; 2]).iter().try_for_each(|it| write!(f, "\\u{it:04X}"))?
            }
        }
    }
    f.write_char('"')
}

/// Only `{:#}` leaves characters beyond 16 bits as they are.
impl fmt::Display for Json<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        deeper(|| match self {
            Self::Null => f.write_str("null"),
            Self::Boolean(it) => write!(f, "{it}"),
            Self::Number(digits) => f.write_str(digits),
            Self::Text(text) => write_text(text, f),
            Self::Array(items) => {
                f.write_char('[')?;
                items.iter().format(",").fmt(f)?;
                f.write_char(']')
            }
            Self::Object(members) => {
                f.write_char('{')?;
                for (at, (key, value)) in members.iter().enumerate() {
                    f.write_str(if at == 0 { "" } else { "," })?;
                    write_text(key, f)?;
                    f.write_char(':')?;
                    value.fmt(f)?;
                }
                f.write_char('}')
            }
        })
    }
}

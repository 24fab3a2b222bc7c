//! Splits CSV into records. Unlike the `csv` crate, it tells an empty field from `""`, and refuses
//! quotes that would otherwise swallow or merge rows.

use std::borrow::Cow;

use itertools::Itertools;

const MAX_COLUMNS: usize = 10_000;
const DELIMITERS: [u8; 3] = *b",;\t";

/// None for an empty field without quotes.
pub type Record<'a> = Vec<Option<Cow<'a, str>>>;

/// What is wrong, and where in the text.
pub struct Flaw {
    pub at: usize,
    pub cause: String,
    pub hint: &'static str,
}

const QUOTING: &str =
    "put a field with a delimiter, a quote or a line break in quotes, and double the quotes in it";
const ONE_TABLE: &str =
    "the file must be one table: a row of column names, and then rows with as many fields";

/// A file's header, and the text of its rows.
pub struct Sheet<'a> {
    pub header: Record<'a>,
    rows: Records<'a>,
}

impl<'a> Sheet<'a> {
    /// The delimiter is the one in the header that gives every row its number of fields.
    pub fn new(text: &'a str) -> Result<Self, Flaw> {
        // Excel's own way to name it.
        let named = DELIMITERS.into_iter().find_map(|delimiter| {
            let rest = text.strip_prefix("sep=")?.strip_prefix(char::from(delimiter))?;
            rest.starts_with(['\r', '\n']).then_some((delimiter, text.len() - rest.len()))
        });
        if let Some((delimiter, start)) = named {
            return Self::with(text, start, delimiter);
        }
        let (sheets, flaws): (Vec<_>, Vec<_>) =
            DELIMITERS.into_iter().map(|it| Self::with(text, 0, it)).partition_result();
        let (wide, narrow): (Vec<_>, Vec<_>) =
            sheets.into_iter().partition(|it| it.header.len() > 1);
        // One column is meant only if no delimiter would split any row.
        if wide.is_empty() {
            let flaw = flaws
                .into_iter()
                .chain(narrow.iter().filter_map(Self::flaw))
                .max_by_key(|it| it.at);
            return flaw
                .map_or_else(|| Ok(narrow.into_iter().next().expect("it has no flaw")), Err);
        }
        if wide.len() == 1 {
            return Ok(wide.into_iter().next().expect("there is one"));
        }
        let (sound, flaws): (Vec<_>, Vec<_>) =
            wide.into_iter().map(|it| it.flaw().map_or(Ok(it), Err)).partition_result();
        match sound.into_iter().at_most_one() {
            Ok(Some(sheet)) => Ok(sheet),
            Ok(None) => Err(flaws.into_iter().max_by_key(|it| it.at).expect("each has a flaw")),
            Err(_) => Err(Flaw {
                at: 0,
                cause: "more than one of comma, semicolon and tab could be the delimiter".into(),
                hint: QUOTING,
            }),
        }
    }

    fn with(text: &'a str, at: usize, delimiter: u8) -> Result<Self, Flaw> {
        let header = text[at..].split(['\r', '\n']).next().unwrap_or_default();
        let mut later_names = header.split(char::from(delimiter)).skip(1).peekable();
        let is_spaced = later_names.peek().is_some() && later_names.all(|it| it.starts_with(' '));
        let mut rows = Records { text, at, delimiter, is_spaced };
        let empty = || Flaw { at, cause: "it is empty".into(), hint: ONE_TABLE };
        Ok(Self { header: rows.next().ok_or_else(empty)??.1, rows })
    }

    /// Files that were joined each bring their own byte order mark.
    fn is_header(&self, row: &Record) -> bool {
        let first = row[0].as_deref().map(|it| it.trim_start_matches('\u{feff}'));
        first.filter(|it| !it.is_empty()) == self.header[0].as_deref().filter(|it| !it.is_empty())
            && row[1..] == self.header[1..]
    }

    fn flaw(&self) -> Option<Flaw> {
        self.rows().find_map(Result::err)
    }

    /// Each with where it starts.
    pub fn rows(&self) -> impl Iterator<Item = Result<(usize, Record<'a>), Flaw>> {
        self.rows.clone().map(|row| {
            let ((at, row), width) = (row?, self.header.len());
            let cause = if row.len() != width {
                format!("the row has {} fields, and the header has {width}", row.len())
            } else if self.is_header(&row) {
                "the header is repeated".into()
            } else {
                return Ok((at, row));
            };
            Err(Flaw { at, cause, hint: ONE_TABLE })
        })
    }
}

/// Passes over empty rows.
#[derive(Clone)]
struct Records<'a> {
    text: &'a str,
    at: usize,
    delimiter: u8,
    /// The header has a space after each delimiter, so spaces around a field are no part of it.
    is_spaced: bool,
}

impl<'a> Records<'a> {
    /// Stops at what ends the field.
    fn field(&mut self) -> Result<Option<Cow<'a, str>>, Flaw> {
        if self.is_spaced {
            self.at = self.text.len() - self.text[self.at..].trim_start_matches(' ').len();
        }
        let (start, rest, delimiter) = (self.at, &self.text[self.at..], self.delimiter);
        let is_end = |byte: u8| [delimiter, b'\r', b'\n'].contains(&byte);
        let Some(quoted) = rest.strip_prefix('"') else {
            let length = rest.bytes().position(is_end).unwrap_or(rest.len());
            let field = &rest[..length];
            if field.trim_start().starts_with('"') || field.matches('"').count() % 2 == 1 {
                let cause = "a field has a stray quote".into();
                return Err(Flaw { at: start, cause, hint: QUOTING });
            }
            self.at += length;
            let field = if self.is_spaced { field.trim_end_matches(' ') } else { field };
            return Ok((!field.is_empty()).then(|| field.into()));
        };
        let (flaw, mut from) =
            (|cause: &str| Flaw { at: start, cause: cause.into(), hint: QUOTING }, 0);
        let end = loop {
            let quote =
                from + quoted[from..].find('"').ok_or_else(|| flaw("a quote is never closed"))?;
            match quoted.as_bytes().get(quote + 1).copied() {
                Some(b'"') => from = quote + 2,
                Some(next) if !is_end(next) => {
                    return Err(flaw("a field goes on after its closing quote"));
                }
                Some(_) | None => break quote,
            }
        };
        self.at += end + 2;
        let text = if from == 0 {
            quoted[..end].into()
        } else {
            quoted[..end].replace("\"\"", "\"").into()
        };
        Ok(Some(text))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<(usize, Record<'a>), Flaw>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.at < self.text.len() {
            // Before a quote, the mark of a joined file can be no part of a value.
            if self.text[self.at..].starts_with("\u{feff}\"") {
                self.at += '\u{feff}'.len_utf8();
            }
            let (start, mut record) = (self.at, Vec::new());
            loop {
                let too_wide = || Flaw {
                    at: start,
                    cause: format!("the row has over the limit of {MAX_COLUMNS} columns"),
                    hint: ONE_TABLE,
                };
                match if record.len() < MAX_COLUMNS { self.field() } else { Err(too_wide()) } {
                    Ok(field) => record.push(field),
                    Err(flaw) => {
                        self.at = self.text.len();
                        return Some(Err(flaw));
                    }
                }
                let end = self.text.as_bytes().get(self.at).copied();
                self.at += usize::from(end.is_some());
                if end != Some(self.delimiter) {
                    break;
                }
            }
            let is_blank = |byte: u8| byte == self.delimiter || byte.is_ascii_whitespace();
            if !self.text[start..self.at].bytes().all(is_blank) {
                return Some(Ok((start, record)));
            }
        }
        None
    }
}

//! Finds the table in a CSV file: its separator, its header and its rows.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use csv::{ByteRecord, ReaderBuilder, StringRecord};
use encoding_rs_io::DecodeReaderBytesBuilder;
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::table::MAX_WHOLE_BYTES;

use super::cell::{Cell, classify};

/// Of two that fit equally, the later wins. Commas are the likeliest to be inside values.
const SEPARATORS: [u8; 4] = [b',', b'|', b';', b'\t'];
const SAMPLE_ROWS: usize = 200;
const SAMPLE_BYTES: u64 = 4 << 20;
const MAX_COLUMNS: usize = 1000;
/// What files start with that are often taken for CSV.
const OTHER_FORMATS: [(&[u8], &str); 5] = [
    (b"PK\x03\x04", "a workbook or a ZIP archive"),
    (b"\xd0\xcf\x11\xe0", "a workbook"),
    (b"\x1f\x8b", "compressed"),
    (b"{", "JSON"),
    (b"[{", "JSON"),
];

pub struct Sheet {
    path: PathBuf,
    pub separator: u8,
    pub header_line: u64,
    pub names: Vec<String>,
    /// The field that holds each column. The others are empty.
    fields: Vec<usize>,
}

/// As SQL reads a name that is not quoted.
pub fn column_name(written: &str) -> String {
    written.split_whitespace().join("_").to_lowercase()
}

pub fn line(row: &StringRecord) -> u64 {
    row.position().map_or(0, csv::Position::line)
}

/// UTF-8, or UTF-16 after a byte order mark.
fn text(path: &Path) -> Result<impl Read + use<>, Problem> {
    let file = File::open(path).map_err(|error| Problem::invalid(error.to_string()))?;
    if file.metadata().is_ok_and(|file| file.len() > MAX_WHOLE_BYTES) {
        let limit = MAX_WHOLE_BYTES >> 30;
        return Err(Problem::invalid(format!("it is larger than a lookup's limit of {limit} GiB")));
    }
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    Ok(LineFeeds { text, follows_return: false }.chain(&b"\n"[..]))
}

/// Ends every line in `\n`, which is all that the reader counts lines by.
struct LineFeeds<R> {
    text: R,
    follows_return: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (read, mut kept) = (self.text.read(buffer)?, 0);
            for at in 0..read {
                let byte = buffer[at];
                if !(std::mem::replace(&mut self.follows_return, byte == b'\r') && byte == b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
            }
            if kept > 0 || read == 0 {
                return Ok(kept);
            }
        }
    }
}

/// Leaves out the blank ones.
fn records(text: impl Read, separator: u8) -> impl Iterator<Item = Result<StringRecord, Problem>> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(separator).has_headers(false).flexible(true);
    let mut reader = reader.from_reader(text);
    let records = std::iter::from_fn(move || {
        let mut record = ByteRecord::new();
        match reader.read_byte_record(&mut record) {
            Ok(is_read) => is_read.then_some(())?,
            Err(error) => return Some(Err(Problem::invalid(error.to_string()))),
        }
        // The record's own position is that of any blank lines before it.
        let breaks = record.as_slice().iter().filter(|byte| **byte == b'\n').count() as u64;
        let earliest = record.position().map_or(1, csv::Position::line);
        let line = (reader.position().line() - breaks - 1).max(earliest);
        record.set_position(Some(csv::Position::new().set_line(line).clone()));
        Some(StringRecord::from_byte_record(record).map_err(|_| {
            Problem::invalid(format!("line {line} is not UTF-8 text"))
                .hint("save the file as \"CSV UTF-8\"")
        }))
    });
    records.filter_ok(|record| filled(record).next().is_some())
}

/// The places of the fields that have a value.
fn filled(record: &StringRecord) -> impl Iterator<Item = usize> {
    record.iter().positions(|field| !field.trim().is_empty())
}

impl Sheet {
    pub fn open(path: &Path) -> Result<Self, Problem> {
        let mut start = Vec::new();
        let read = text(path)?.take(SAMPLE_BYTES).read_to_end(&mut start);
        read.map_err(|error| Problem::invalid(error.to_string()))?;
        if let Some((_, what)) = OTHER_FORMATS.iter().find(|(magic, _)| start.starts_with(magic)) {
            return Err(Problem::invalid(format!("it is {what}, and neither CSV nor Parquet"))
                .hint("save it as \"CSV UTF-8\""));
        }
        let sample = |separator| {
            let is_note =
                |row: &StringRecord| row[0].starts_with("# ") || row[0].starts_with("sep=");
            let rows = records(&start[..], separator).map_while(Result::ok).skip_while(is_note);
            (separator, rows.take(SAMPLE_ROWS).collect_vec())
        };
        // The right separator cuts most rows, and into equally many fields.
        let fit = |(separator, rows): &(u8, Vec<StringRecord>)| {
            let widths = rows.iter().map(StringRecord::len).filter(|width| *width > 1).counts();
            let even = widths.into_values().max().filter(|even| 2 * even >= rows.len());
            (even, even.is_none() && *separator == b',')
        };
        let (separator, rows) = SEPARATORS.map(sample).into_iter().max_by_key(fit).expect("some");
        records(&start[..], separator).next().ok_or_else(|| Problem::invalid("it is empty"))??;

        // A title, or a row of group names, fills few of the columns.
        let widest = rows.iter().map(|row| filled(row).count()).counts().into_iter();
        let usual = widest.max_by_key(|(width, rows)| (*rows, *width)).map_or(0, |it| it.0);
        let header = rows.iter().position(|row| 2 * filled(row).count() > usual);
        let above = &rows[..header.ok_or_else(|| no_header(1))?];
        let header = &rows[above.len()];
        let is_value = |field: &str| classify(field.trim()).is_value();
        let is_hex = |field: &str| matches!(classify(field.trim()), Cell::Hex { .. });
        let data = above.iter().find(|row| row.iter().any(is_hex));
        if let Some(row) = data.or(header.iter().any(is_value).then_some(header)) {
            return Err(no_header(line(row)));
        }

        let mut fields = filled(header).collect_vec();
        let mut names = fields.iter().map(|at| column_name(&header[*at])).collect_vec();
        // pandas leaves the name of a frame's index blank.
        if fields[0] == 1 && rows[above.len()..].iter().any(|row| !row[0].trim().is_empty()) {
            fields.insert(0, 0);
            names.insert(0, "index".into());
        }
        if let Some(twice) = names.iter().duplicates().next() {
            return Err(Problem::invalid(format!("two columns are named `{twice}`")));
        }
        if names.len() > MAX_COLUMNS {
            return Err(Problem::invalid(format!("it has over {MAX_COLUMNS} columns")));
        }
        if header.as_slice().contains('\0') {
            return Err(Problem::invalid("it is not UTF-8 text").hint("save it as \"CSV UTF-8\""));
        }
        Ok(Self { path: path.to_owned(), separator, header_line: line(header), names, fields })
    }

    /// Those below the header, each with a field for every column.
    pub fn rows(&self) -> Result<impl Iterator<Item = Result<StringRecord, Problem>>, Problem> {
        let rows = records(text(&self.path)?, self.separator);
        Ok(rows.filter_ok(|row| line(row) > self.header_line).map(|row| self.checked(row?)))
    }

    fn checked(&self, row: StringRecord) -> Result<StringRecord, Problem> {
        let (line, width) = (line(&row), self.fields.last().map_or(0, |last| last + 1));
        let stray = filled(&row).find(|at| self.fields.binary_search(at).is_err());
        let cause = match stray {
            _ if row.len() < width => format!("has only {} of the {width} fields", row.len()),
            Some(at) => format!("has a value in field {}, which has no name", at + 1),
            None => return Ok(row),
        };
        let (separator, header) = (char::from(self.separator), self.header_line);
        Err(Problem::invalid(format!("line {line} {cause} in the header on line {header}"))
            .hint(format!("remove notes, and put a value that holds {separator:?} in quotes")))
    }

    pub fn cell<'a>(&self, row: &'a StringRecord, column: usize) -> &'a str {
        row[self.fields[column]].trim()
    }

    /// Whether a cell has a further line that looks like a row of this table.
    pub fn holds_a_row(&self, cell: &str) -> bool {
        let separators = self.names.len() - 1;
        let is_row = |line: &str| line.matches(char::from(self.separator)).count() >= separators;
        cell.lines().skip(1).any(is_row)
    }
}

fn no_header(line: u64) -> Problem {
    Problem::invalid(format!("line {line} holds values, but no line before it names the columns"))
        .hint("start the file with a line of names, such as `address,symbol,decimals`")
}

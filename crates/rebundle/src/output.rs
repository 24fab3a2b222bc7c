//! Data goes to stdout and everything else to stderr. Neither is styled unless it is a terminal,
//! and a reader that has gone away is no error.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use chrono::{DateTime, Local};
use comfy_table::{Table, presets};
use console::style;
use indicatif::HumanCount;
use rebundle_model::UnixMillis;
use serde::Serialize;

/// Writes one line of data.
pub fn print(text: impl Display) -> anyhow::Result<()> {
    quiet_on_closed_pipe(writeln!(io::stdout().lock(), "{text}").context("cannot write to stdout"))
}

pub fn quiet_on_closed_pipe(written: anyhow::Result<()>) -> anyhow::Result<()> {
    written.or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print(serde_json::to_string_pretty(value)?)
}

/// Writes one line of progress or advice.
pub fn note(text: impl Display) {
    // There is nowhere left to report a failure to write here.
    let _ = writeln!(io::stderr().lock(), "{text}");
}

/// Escapes control characters, so that one user's text cannot drive another's terminal.
pub fn printable(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

fn aligned<R: IntoIterator<Item = String>>(rows: impl IntoIterator<Item = R>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    for row in rows {
        table.add_row(row.into_iter().map(|cell| printable(&cell)).collect::<Vec<_>>());
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Aligned columns under a heading, with no borders to get in the way of `grep` and `awk`.
pub fn table<R: IntoIterator<Item = String>>(
    heading: impl IntoIterator<Item = impl ToString>,
    rows: impl IntoIterator<Item = R>,
) -> String {
    let heading: Vec<_> = heading.into_iter().map(|name| name.to_string()).collect();
    let text = aligned([heading].into_iter().chain(rows.into_iter().map(Vec::from_iter)));
    match text.split_once('\n') {
        Some((heading, rows)) => format!("{}\n{rows}", style(heading).bold()),
        None => style(text).bold().to_string(),
    }
}

/// A name and a value on each line.
pub fn fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    aligned(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub fn number(count: u64) -> String {
    HumanCount(count).to_string()
}

/// "1 bundle", "42,000 bundles".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(count), if count == 1 { "" } else { "s" })
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn duration(time: Duration) -> String {
    match time.as_secs() {
        0..60 => format!("{:.1}s", time.as_secs_f64()),
        seconds => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
    }
}

pub fn local_time(time: UnixMillis) -> String {
    let time = i64::try_from(time.0).ok().and_then(DateTime::from_timestamp_millis);
    or_dash(time.map(|time| time.with_timezone(&Local).format("%F %T")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_sequences_stay_text() {
        assert_eq!(printable("a\u{1b}[2J\r\n\té"), "a\\u{1b}[2J\\r\n\té");
    }
}

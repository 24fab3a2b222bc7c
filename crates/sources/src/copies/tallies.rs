//! What a comparison remembers of each row.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, LargeStringArray, LargeStringBuilder, RecordBatch};
use arrow::datatypes::{DataType, UInt64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::keys::TRANSACTION;
use crate::columns::{CHAIN, LOG_INDEX, TRACE, is_whole, plain};
use crate::passes::Tally;

/// A bit for each index, so that 64 logs of a block take one entry.
#[derive(Clone)]
pub struct Indexes {
    /// The index, and then the key's other columns.
    pub key: Vec<String>,
    /// That of each file, where its rows do not say.
    pub chains: Arc<[u64]>,
}

#[derive(Clone, Copy)]
pub struct Seen {
    bits: u64,
    pub repeats: bool,
}

impl Tally for Indexes {
    type Key = u64;
    type Value = Seen;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(u64, Seen)>, ArrowError> {
        let (index, chain) = (&batch[&self.key[0]], self.chains[file]);
        // A row without an index may repeat any other.
        if !is_whole(index.data_type()) {
            let nulls = arrow::compute::is_null(index)?;
            let rows = hashes(batch, &self.key)?.into_iter().zip(nulls.values());
            return Ok(rows
                .map(|(key, repeats)| (key ^ chain, Seen { bits: 1, repeats }))
                .collect());
        }
        let index = arrow::compute::cast(index, &DataType::UInt64)?;
        let rows = index.as_primitive::<UInt64Type>().iter().zip(hashes(batch, &self.key[1..])?);
        let entry = |(index, rest): (Option<u64>, u64)| {
            let (repeats, index) = (index.is_none(), index.unwrap_or(u64::MAX));
            ((rest ^ chain).wrapping_add(index / 64), Seen { bits: 1 << (index % 64), repeats })
        };
        Ok(rows.map(entry).collect())
    }

    fn merge(a: Seen, b: Seen) -> Seen {
        Seen { bits: a.bits | b.bits, repeats: a.repeats || b.repeats || a.bits & b.bits != 0 }
    }
}

/// Counts each file's equal rows. Names the columns of a [`Row`]'s hashes.
#[derive(Clone)]
pub struct Rows {
    pub key: Vec<String>,
    pub content: Vec<String>,
    /// As in [`Indexes`].
    pub chains: Arc<[u64]>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub key: u64,
    pub content: u64,
    pub file: u32,
}

/// For a row without an index.
pub const NO_KEY: u64 = 0;

impl Tally for Rows {
    type Key = Row;
    type Value = u32;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(Row, u32)>, ArrowError> {
        let nulls = self.key.first().and_then(|index| batch[index].logical_nulls());
        let rows = hashes(batch, &self.key)?.into_iter().zip(hashes(batch, &self.content)?);
        let chain = self.chains[file];
        let entry = |(place, (key, content)): (usize, (u64, u64))| {
            let has_none = key == NO_KEY || nulls.as_ref().is_some_and(|it| it.is_null(place));
            let key = if has_none { NO_KEY } else { key ^ chain };
            (Row { key, content: content ^ chain, file: file as u32 }, 1)
        };
        Ok(rows.enumerate().map(entry).collect())
    }

    fn merge(a: u32, b: u32) -> u32 {
        a.saturating_add(b)
    }
}

pub fn hashes(batch: &RecordBatch, columns: &[String]) -> Result<Vec<u64>, ArrowError> {
    if columns.is_empty() {
        return Ok(vec![NO_KEY; batch.num_rows()]);
    }
    let columns = columns.iter().map(|name| in_one_spelling(name, &batch[name]));
    let columns = columns.collect::<Result<Vec<_>, _>>()?;
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
    Ok(rows.iter().map(|row| xxh3_64(row.as_ref())).collect())
}

/// Extractors write a hash in either case, and with or without its `0x`. They may pad a key's numbers
/// with zeros. A trace's address may be `0,1`, `0_1` or `[0, 1]`, and that of a transaction's own
/// call empty or null.
fn in_one_spelling(name: &str, column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if TRACE.contains(&&*plain(name))
        && !column.data_type().is_binary()
        && let Ok(texts) = arrow::compute::cast(column, &DataType::Utf8)
    {
        let (mut all, mut own) = (LargeStringBuilder::new(), String::new());
        for text in texts.as_string::<i32>() {
            let steps = text.unwrap_or_default().split(|it: char| !it.is_alphanumeric());
            own.clear();
            own.extend(Itertools::intersperse(steps.filter(|step| !step.is_empty()), ","));
            all.append_value(&own);
        }
        return Ok(Arc::new(all.finish()));
    }
    if !column.data_type().is_string() {
        return Ok(column.clone());
    }
    let texts = arrow::compute::cast(column, &DataType::Utf8View)?;
    let is_key = [&LOG_INDEX[..], &TRANSACTION, &CHAIN].concat().contains(&&*plain(name));
    let plain = |text: &str| {
        let digits = text.strip_prefix("0x").unwrap_or(text);
        digits.trim_start_matches(|it| is_key && it == '0').to_ascii_lowercase()
    };
    let texts = texts.as_string_view().iter().map(|text| text.map(plain));
    Ok(Arc::new(texts.collect::<LargeStringArray>()))
}

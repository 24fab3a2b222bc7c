//! One data page of flat binary or text: finds the values of wanted rows, among its nulls.

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::filter;
use arrow::datatypes::DataType;
use parquet::arrow::array_reader::{ArrayReader, make_byte_view_array_reader};
use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::leaf::PageQueue;
use super::page::{Sections, invalid};
use super::pages::StoredPage;
use super::plain::{Picks, Plain};
use super::runs::Runs;

pub(super) struct BytePage {
    stored: StoredPage,
    column: ColumnDescPtr,
    ty: DataType,
    batch_rows: usize,
    /// Its rows that have been taken or skipped.
    done: usize,
    /// Made when a row is first taken.
    open: Option<Open>,
}

enum Open {
    Values(Cursor, Plain),
    Codes(Cursor, Runs),
    /// The delta encodings are left to the `parquet` crate, which has read this many rows.
    Stock(Box<dyn ArrayReader>, usize),
}

pub(super) enum Taken<'a> {
    Values(&'a Plain, Picks),
    /// The picks are entries of the dictionary.
    Codes(Picks),
    /// All of the rows, wanted or not.
    Decoded(ArrayRef),
}

impl BytePage {
    pub fn new(stored: StoredPage, column: ColumnDescPtr, ty: DataType, batch_rows: usize) -> Self {
        Self { stored, column, ty, batch_rows, done: 0, open: None }
    }

    /// Passes over as much of `skip` as it holds, and says how many rows can then be taken at once.
    pub fn ready(&mut self, skip: &mut usize) -> usize {
        let skipped = (*skip).min(self.stored.values() - self.done);
        (*skip, self.done) = (*skip - skipped, self.done + skipped);
        let rows = self.stored.values() - self.done;
        // Deltas may expand to far more than their page.
        if self.has_views() { rows } else { rows.min(self.batch_rows) }
    }

    /// Takes one row for each bit of `wanted`.
    pub fn take(&mut self, wanted: &BooleanBuffer) -> Result<Taken<'_>> {
        if self.open.is_none() {
            self.open = Some(self.decompress()?);
        }
        let start = self.done;
        self.done += wanted.len();
        Ok(match self.open.as_mut().expect("it was just opened") {
            Open::Values(cursor, values) => Taken::Values(values, cursor.picks(start, wanted)?),
            Open::Codes(cursor, codes) => {
                let mut picks = cursor.picks(start, wanted)?;
                codes.look_up(&mut picks.indices)?;
                Taken::Codes(picks)
            }
            Open::Stock(reader, row) => loop {
                let skip = (start - *row).min(self.batch_rows);
                let rows = if skip > 0 { skip } else { wanted.len() };
                let array = reader.next_batch(rows)?;
                if array.len() != rows {
                    return Err(invalid("a page has too few values"));
                }
                *row += rows;
                if skip == 0 {
                    break Taken::Decoded(array);
                }
            },
        })
    }

    fn has_views(&self) -> bool {
        use Encoding::*;
        matches!(self.stored.encoding(), PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY)
    }

    fn decompress(&mut self) -> Result<Open> {
        let (page, rows) = (self.stored.open(&self.column)?, self.stored.values());
        if !self.has_views() {
            let queue = PageQueue::default();
            queue.push(page, true);
            let (column, ty) = (self.column.clone(), Some(self.ty.clone()));
            let reader =
                make_byte_view_array_reader(queue.as_chunks(), column, ty, self.batch_rows, None);
            return Ok(Open::Stock(reader?, 0));
        }
        let Sections { definition, values, .. } = Sections::of(&page, &self.column)?;
        let valid = (self.column.max_def_level() > 0).then(|| definition.into_bits(rows));
        let valid = valid.transpose()?;
        let count = valid.as_ref().map_or(rows, BooleanBuffer::count_set_bits);
        let cursor = Cursor { valid: valid.filter(|_| count < rows), row: 0, value: 0 };
        Ok(match (page.encoding(), values.first()) {
            (Encoding::PLAIN, _) => Open::Values(cursor, Plain::parse(values, count)?),
            (_, Some(width)) => Open::Codes(cursor, Runs::new(values.slice(1..), *width)?),
            (_, None) => Open::Codes(cursor, Runs::new(values, 0)?),
        })
    }
}

/// Turns rows into the ordinals of their values, since nulls have none.
struct Cursor {
    valid: Option<BooleanBuffer>,
    /// How many values lie before this row.
    row: usize,
    value: usize,
}

impl Cursor {
    fn picks(&mut self, start: usize, wanted: &BooleanBuffer) -> Result<Picks> {
        let Some(valid) = &self.valid else {
            return Ok(Picks { indices: ordinals(start, wanted), nulls: None });
        };
        self.value += valid.slice(self.row, start - self.row).count_set_bits();
        self.row = start;
        let valid = valid.slice(start, wanted.len());
        let nulls = NullBuffer::new(squeeze(&valid, wanted)?);
        let indices = ordinals(self.value, &squeeze(wanted, &valid)?);
        Ok(Picks { indices, nulls: Some(nulls).filter(|nulls| nulls.null_count() > 0) })
    }
}

/// The places of the bits that are set, counted from `first`.
fn ordinals(first: usize, bits: &BooleanBuffer) -> Vec<u32> {
    let (first, count) = (first as u32, bits.count_set_bits());
    if count == bits.len() {
        return (first..first + count as u32).collect();
    }
    let mut ordinals = Vec::with_capacity(count);
    for (mut word, start) in bits.bit_chunks().iter_padded().zip((first..).step_by(64)) {
        ordinals.extend((0..word.count_ones()).map(|_| {
            let place = start + word.trailing_zeros();
            word &= word - 1;
            place
        }));
    }
    ordinals
}

/// The `bits` at the places that are set in `places`.
fn squeeze(bits: &BooleanBuffer, places: &BooleanBuffer) -> Result<BooleanBuffer> {
    let [bits, places] = [bits, places].map(|buffer| BooleanArray::new(buffer.clone(), None));
    Ok(filter(&bits, &places)?.as_boolean().values().clone())
}

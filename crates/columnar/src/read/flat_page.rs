//! One data page of flat binary, text or numbers: finds each row's value, among its nulls.

use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use parquet::arrow::array_reader::{
    ArrayReader, PrimitiveArrayReader, make_byte_view_array_reader,
};
use parquet::basic::{Encoding, Type};
use parquet::data_type::{DoubleType, FloatType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;
use rebundle_kernels::NULL;

use super::leaf::PageQueue;
use super::page::{Sections, invalid, longest_shared};
use super::pages::StoredPage;
use super::plain::Plain;
use super::runs::Runs;
use super::stock::HARMLESS_BYTES;

pub(super) struct FlatPage {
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
    Values(Cursor, Arc<Plain>),
    Codes(Cursor, Runs),
    /// The other encodings are left to the `parquet` crate, which has read this many rows.
    Stock(Box<dyn ArrayReader>, usize),
}

/// Some rows. A null's index or code is [`NULL`].
pub(super) enum Decoded {
    Values(Arc<Plain>, Vec<u32>),
    /// Entries of the dictionary, which may have no such entry.
    Codes(Vec<u32>),
    Array(ArrayRef),
}

impl FlatPage {
    pub fn new(stored: StoredPage, column: ColumnDescPtr, ty: DataType, batch_rows: usize) -> Self {
        Self { stored, column, ty, batch_rows, done: 0, open: None }
    }

    /// Passes over as much of `skip` as it holds, and says how many rows can then be taken at once.
    pub fn ready(&mut self, skip: &mut usize) -> Result<usize> {
        let skipped = (*skip).min(self.stored.values() - self.done);
        (*skip, self.done) = (*skip - skipped, self.done + skipped);
        let rows = self.stored.values() - self.done;
        if self.is_indexed() || rows == 0 {
            return Ok(rows);
        }
        self.open()?;
        Ok(rows.min(self.batch_rows))
    }

    fn open(&mut self) -> Result<()> {
        if self.open.is_none() {
            self.open = Some(self.decompress()?);
        }
        Ok(())
    }

    pub fn is_done(&self) -> bool {
        self.done == self.stored.values()
    }

    pub fn take(&mut self, count: usize) -> Result<Decoded> {
        self.open()?;
        let start = self.done;
        self.done += count;
        Ok(match self.open.as_mut().expect("it was just opened") {
            Open::Values(cursor, values) => {
                let ordinals = cursor.ordinals(start, count);
                let ordinals = (ordinals.start as u32..ordinals.end as u32).collect();
                Decoded::Values(values.clone(), cursor.spread(ordinals, count))
            }
            Open::Codes(cursor, runs) => {
                let ordinals = cursor.ordinals(start, count);
                let mut codes = vec![0; ordinals.len()];
                runs.read(ordinals.start, &mut codes)?;
                if runs.may_hold(NULL) && codes.contains(&NULL) {
                    return Err(invalid("a value is not in its dictionary"));
                }
                Decoded::Codes(cursor.spread(codes, count))
            }
            Open::Stock(reader, row) => loop {
                let skip = (start - *row).min(self.batch_rows);
                let rows = if skip > 0 { skip } else { count };
                let array = reader.next_batch(rows)?;
                if array.len() != rows {
                    return Err(invalid("a page has too few values"));
                }
                *row += rows;
                if skip == 0 {
                    break Decoded::Array(array);
                }
            },
        })
    }

    fn is_indexed(&self) -> bool {
        use Encoding::*;
        matches!(self.stored.encoding(), PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY)
    }

    fn decompress(&mut self) -> Result<Open> {
        let (page, rows) = (self.stored.open(&self.column)?, self.stored.values());
        if !self.is_indexed() {
            // Deltas may expand to far more than their page.
            let fitting = HARMLESS_BYTES / longest_shared(&page, &self.column)?.max(1);
            self.batch_rows = fitting.clamp(1, self.batch_rows);
            let queue = PageQueue::default();
            queue.push(page, true);
            return Ok(Open::Stock(self.stock_reader(&queue)?, 0));
        }
        let Sections { definition, values, .. } = Sections::of(&page, &self.column)?;
        let valid = (self.column.max_def_level() > 0).then(|| definition.into_bits(rows));
        let valid = valid.transpose()?;
        let count = valid.as_ref().map_or(rows, BooleanBuffer::count_set_bits);
        let cursor = Cursor { valid: valid.filter(|_| count < rows), row: 0, value: 0 };
        Ok(match (page.encoding(), values.first()) {
            (Encoding::PLAIN, _) => {
                Open::Values(cursor, Plain::parse(values, count, &self.ty)?.into())
            }
            (_, Some(width)) => Open::Codes(cursor, Runs::new(values.slice(1..), *width)?),
            (_, None) => Open::Codes(cursor, Runs::new(values, 0)?),
        })
    }

    fn stock_reader(&self, queue: &PageQueue) -> Result<Box<dyn ArrayReader>> {
        let (pages, column) = (queue.as_chunks(), self.column.clone());
        // Each array that it gives keeps room for this many rows.
        let (ty, rows) = (Some(self.ty.clone()), self.batch_rows.min(self.stored.values()));
        macro_rules! numbers {
            ($ty:ty) => {
                Box::new(PrimitiveArrayReader::<$ty>::new(pages, column, ty, rows, None)?)
            };
        }
        Ok(match column.physical_type() {
            Type::INT32 => numbers!(Int32Type),
            Type::INT64 => numbers!(Int64Type),
            Type::FLOAT => numbers!(FloatType),
            Type::DOUBLE => numbers!(DoubleType),
            _ => make_byte_view_array_reader(pages, column, ty, rows, None)?,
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
    /// Moves to row `start`, and gives the ordinals of the values in the `count` rows from there.
    fn ordinals(&mut self, start: usize, count: usize) -> Range<usize> {
        let Some(valid) = &self.valid else { return start..start + count };
        self.value += valid.slice(self.row, start - self.row).count_set_bits();
        self.row = start;
        self.value..self.value + valid.slice(start, count).count_set_bits()
    }

    /// Puts `numbers` at those of the `count` rows that have a value, and [`NULL`] at the others.
    fn spread(&self, numbers: Vec<u32>, count: usize) -> Vec<u32> {
        let Some(valid) = self.valid.as_ref().filter(|_| numbers.len() < count) else {
            return numbers;
        };
        let (mut all, mut numbers) = (vec![NULL; count.next_multiple_of(64)], &numbers[..]);
        let valid = valid.slice(self.row, count);
        for (rows, mut bits) in zip(all.as_chunks_mut::<64>().0, valid.bit_chunks().iter_padded()) {
            let (these, rest) = numbers.split_at(bits.count_ones() as usize);
            numbers = rest;
            if let Ok(these) = these.try_into() {
                *rows = these;
                continue;
            }
            for number in these {
                rows[bits.trailing_zeros() as usize % 64] = *number;
                bits &= bits - 1;
            }
        }
        all.truncate(count);
        all
    }
}

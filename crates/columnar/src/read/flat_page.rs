//! One data page of a flat column: finds the values of chosen rows, among its nulls.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use parquet::arrow::array_reader::{
    ArrayReader, PrimitiveArrayReader, make_byte_view_array_reader,
};
use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::data_type::{Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::leaf::PageQueue;
use super::page::{Sections, invalid};
use super::pages::StoredPage;
use super::plain::{NULL, Plain};
use super::runs::Runs;
use super::validity::Validity;

/// What the pages of a column have in common.
pub(super) struct Format {
    pub column: ColumnDescPtr,
    pub ty: DataType,
    /// The most rows that the `parquet` crate decodes at once.
    pub step_rows: usize,
}

pub(super) struct FlatPage {
    /// Numbered within the row group.
    pub rows: Range<usize>,
    pub stored: StoredPage,
    /// Made when a row is first needed.
    open: Option<Open>,
}

/// Its rows are numbered within the page.
pub(super) enum Open {
    Values(Validity, Plain),
    /// The dictionary may have no such entries.
    Codes(Validity, Runs),
    Stock(StockPage),
}

impl FlatPage {
    pub fn new(stored: StoredPage, first_row: usize) -> Self {
        Self { rows: first_row..first_row + stored.values(), stored, open: None }
    }

    /// Deltas and split bytes are left to the `parquet` crate.
    pub fn is_stock(&self) -> bool {
        use Encoding::*;
        !matches!(self.stored.encoding(), PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY)
    }

    pub fn open(&mut self, format: &Format) -> Result<&mut Open> {
        if self.open.is_none() {
            self.open = Some(self.decompress(format)?);
        }
        Ok(self.open.as_mut().expect("it was just opened"))
    }

    fn decompress(&mut self, Format { column, ty, .. }: &Format) -> Result<Open> {
        let (page, rows) = (self.stored.open(column)?, self.rows.len());
        if self.is_stock() {
            return Ok(Open::Stock(StockPage { page, readers: Vec::new() }));
        }
        let Sections { definition, values, .. } = Sections::of(&page, column)?;
        let valid = (column.max_def_level() > 0).then(|| definition.into_bits(rows));
        let valid = Validity::new(valid.transpose()?);
        let count = valid.ordinals(0..rows).len();
        Ok(match (page.encoding(), values.first()) {
            (Encoding::PLAIN, _) => Open::Values(valid, Plain::parse(values, count, ty)?),
            (_, Some(width)) => Open::Codes(valid, Runs::new(values.slice(1..), *width)?),
            (_, None) => Open::Codes(valid, Runs::new(values, 0)?),
        })
    }
}

/// Replaces each of the `chosen` ordinals by its code. Each list ascends within `all`, but for its
/// nulls.
pub(super) fn look_up(runs: &mut Runs, all: Range<usize>, chosen: &mut [Vec<u32>]) -> Result<()> {
    if all.is_empty() {
        return Ok(());
    }
    // To follow the runs takes about a quarter of the time to unpack them.
    let lists = chosen.iter().filter(|list| !list.is_empty());
    if lists.map(|list| all.len() / 4 + 8 * list.len()).sum::<usize>() < all.len() {
        runs.seek(all.start)?;
        let first = runs.clone();
        for list in chosen.iter_mut().filter(|list| !list.is_empty()) {
            *runs = first.clone();
            for ordinal in list.iter_mut().filter(|ordinal| **ordinal != NULL) {
                *ordinal = runs.get(*ordinal as usize)?;
            }
        }
        return Ok(());
    }
    let mut codes = runs.read(all.clone())?;
    codes.push(NULL);
    for list in chosen {
        list.iter_mut().for_each(|it| *it = codes[(*it as usize - all.start).min(all.len())]);
    }
    Ok(())
}

pub(super) struct StockPage {
    page: Page,
    /// Each with the rows that it has read. None goes back, so tests and routes have one each.
    readers: Vec<(Box<dyn ArrayReader>, usize)>,
}

impl StockPage {
    pub fn read(&mut self, rows: Range<usize>, format: &Format) -> Result<ArrayRef> {
        if self.readers.iter().all(|(_, row)| *row > rows.start) {
            self.readers.push((self.new_reader(format)?, 0));
        }
        let behind = self.readers.iter_mut().filter(|(_, row)| *row <= rows.start);
        let (reader, row) = behind.max_by_key(|(_, row)| *row).expect("one was just made");
        loop {
            let skip = (rows.start - *row).min(format.step_rows);
            let count = if skip > 0 { skip } else { rows.len() };
            let array = reader.next_batch(count)?;
            if array.len() != count {
                return Err(invalid("a page has too few values"));
            }
            *row += count;
            if skip == 0 {
                return Ok(array);
            }
        }
    }

    fn new_reader(&self, format: &Format) -> Result<Box<dyn ArrayReader>> {
        let queue = PageQueue::default();
        queue.push(self.page.clone(), true);
        let (pages, column, ty) = (queue.as_chunks(), format.column.clone(), format.ty.clone());
        let (ty, step) = (Some(ty), format.step_rows);
        Ok(match column.physical_type() {
            Type::INT32 => {
                Box::new(PrimitiveArrayReader::<Int32Type>::new(pages, column, ty, step, None)?)
            }
            Type::INT64 => {
                Box::new(PrimitiveArrayReader::<Int64Type>::new(pages, column, ty, step, None)?)
            }
            _ => make_byte_view_array_reader(pages, column, ty, step, None)?,
        })
    }
}

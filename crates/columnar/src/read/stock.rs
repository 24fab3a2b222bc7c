//! Decodes a column of any type with the `parquet` crate's reader, which takes steps of one size.
//!
//! A few rows may hold most of a column's bytes. Where that could matter the reader's steps are short,
//! and are joined while they fit.

use std::collections::VecDeque;
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Fields};
use arrow::error::ArrowError;
use parquet::arrow::array_reader::RowGroups;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type;
use parquet::column::page::PageIterator;
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};

use super::column::Limits;
use super::file::OpenFile;
use super::footer::guarded;
use super::leaf::Leaf;
use super::page::invalid;
use super::spill::{SpillFile, Spilled};
use crate::Error;
use crate::weight::{Scale, unpinned, weight};

/// A column with fewer bytes in a row group needs no short steps, however they lie among its rows.
pub(super) const HARMLESS_BYTES: usize = 8 << 20;
const SHORT_STEP_ROWS: usize = 16;
/// With more, even so few rows may not fit in a slot.
const ROW_BY_ROW_BYTES: f64 = (96 << 20) as f64;

pub(super) struct StockDecoder {
    file: Arc<OpenFile>,
    group: usize,
    leaf_range: Range<usize>,
    leaves: Vec<Leaf>,
    limits: Limits,
    /// Made once whole pages have been skipped.
    reader: Option<ParquetRecordBatchReader>,
    /// The rows that it decodes at once.
    reader_step: usize,
    /// The short steps that the next one begins with.
    gathered: Gathered,
    /// What is left of the last step.
    decoded: Option<ArrayRef>,
    /// Rows of the row group after that.
    rows_left: usize,
    /// Steps that were decoded ahead, and come next.
    spilled: VecDeque<Spilled>,
}

#[derive(Default)]
struct Gathered {
    arrays: Vec<ArrayRef>,
    rows: usize,
    bytes: usize,
}

impl StockDecoder {
    pub fn new(
        file: &Arc<OpenFile>,
        group: usize,
        leaf_range: Range<usize>,
        leaves: Vec<Leaf>,
        limits: Limits,
    ) -> Self {
        let rows_left = file.footer.metadata().row_group(group).num_rows() as usize;
        let (file, spilled) = (file.clone(), VecDeque::new());
        Self {
            file,
            group,
            leaf_range,
            leaves,
            limits,
            reader: None,
            reader_step: 0,
            gathered: Gathered::default(),
            decoded: None,
            rows_left,
            spilled,
        }
    }

    /// Counts `skip` down to nothing, and says how many of the rows after those can be taken.
    pub async fn ready(&mut self, skip: &mut usize) -> Result<usize, Error> {
        if let (None, [leaf]) = (&self.reader, &mut self.leaves[..])
            && !leaf.is_repeated()
        {
            leaf.skip_pages(skip).await?;
            self.rows_left = leaf.rows_left();
        }
        loop {
            match self.decoded.as_ref().map_or(0, |decoded| decoded.len()) {
                0 if let Some(spilled) = self.spilled.pop_front() => {
                    self.decoded = Some(spilled.read().map_err(|it| unspilled(&self.file, it))?);
                }
                0 => self.decoded = Some(self.decode_step().await?),
                rows if *skip == 0 => return Ok(rows),
                rows => *skip -= self.take(rows.min(*skip)).len(),
            }
        }
    }

    /// Decodes every step into `file`, and lets go of the pages.
    pub async fn spill(&mut self, file: &Arc<SpillFile>) -> Result<(), Error> {
        while self.rows_left > 0 {
            let step = self.decode_step().await?;
            self.spilled.push_back(file.push(step).map_err(|it| unspilled(&self.file, it))?);
        }
        (self.reader, self.leaves) = (None, Vec::new());
        Ok(())
    }

    pub fn take(&mut self, rows: usize) -> ArrayRef {
        let array = self.decoded.take().expect("rows are taken only when ready");
        self.decoded = (rows < array.len()).then(|| array.slice(rows, array.len() - rows));
        array.slice(0, rows)
    }

    async fn decode_step(&mut self) -> Result<ArrayRef, Error> {
        if self.reader.is_none() {
            for leaf in &mut self.leaves {
                leaf.fill(1).await?;
            }
            self.reader_step = self.short_step();
        }
        let (step, short) = (self.step(), self.reader_step);
        if short == step {
            return self.decode(step).await;
        }
        while self.rows_left > 0
            && self.gathered.rows < step
            && self.gathered.bytes <= self.budget()
        {
            let array = self.decode(short).await?;
            self.gathered.rows += array.len();
            self.gathered.bytes +=
                weight(std::slice::from_ref(&array), 0..array.len(), Scale::Memory);
            self.gathered.arrays.push(array);
        }
        let arrays = std::mem::take(&mut self.gathered).arrays;
        let arrays: Vec<_> = arrays.iter().map(AsRef::as_ref).collect();
        guarded(&self.file.object.key, || Ok(unpinned(&concat(&arrays)?)))
    }

    /// Takes the reader's own step.
    async fn decode(&mut self, step: usize) -> Result<ArrayRef, Error> {
        let (key, rows) = (&self.file.object.key, self.rows_left.min(step));
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => self.reader.insert(guarded(key, || self.new_reader())?),
        };
        for leaf in &mut self.leaves {
            leaf.fill(rows).await?;
        }
        let array = guarded(key, || match reader.next().transpose()? {
            Some(batch) if batch.num_rows() == rows => Ok(batch.column(0).clone()),
            _ => Err(invalid("a column has too few rows")),
        })?;
        self.leaves.iter_mut().for_each(|leaf| leaf.consumed(rows));
        self.rows_left -= rows;
        match self.leaves.iter().find(|leaf| self.rows_left == 0 && leaf.rows_left() > 0) {
            Some(leaf) => Err(leaf.pages.corrupt("has more rows than its row group")),
            None => Ok(array),
        }
    }

    fn new_reader(&self) -> ParquetResult<ParquetRecordBatchReader> {
        let footer = &self.file.footer;
        let layout = footer.metadata().file_metadata().schema_descr();
        let hints: Fields = footer
            .stored
            .fields()
            .iter()
            .map(|field| match field.data_type() {
                DataType::Dictionary(_, values) => {
                    Arc::new(field.as_ref().clone().with_data_type(*values.clone()))
                }
                _ => field.clone(),
            })
            .collect();
        let mask = ProjectionMask::leaves(layout, self.leaf_range.clone());
        let levels = parquet_to_arrow_field_levels(layout, mask, Some(&hints))?;
        ParquetRecordBatchReader::try_new_with_row_groups(&levels, self, self.reader_step, None)
    }

    fn budget(&self) -> usize {
        self.limits.leaf_bytes * self.leaves.len()
    }

    fn chunks(&self) -> &[ColumnChunkMetaData] {
        &self.metadata().row_group(self.group).columns()[self.leaf_range.clone()]
    }

    /// About what all of the column takes when it is decoded.
    fn bytes(&self) -> f64 {
        let bytes = self.chunks().iter().map(|chunk| {
            let width = chunk.column_descr().type_length().max(8) as f64;
            let plain =
                chunk.unencoded_byte_array_data_bytes().unwrap_or(0).max(chunk.uncompressed_size());
            (plain as f64).max(width * chunk.num_values() as f64)
        });
        bytes.sum()
    }

    fn short_step(&self) -> usize {
        let varies = |chunk: &ColumnChunkMetaData| {
            chunk.column_type() == Type::BYTE_ARRAY || chunk.column_descr().max_rep_level() > 0
        };
        if !self.chunks().iter().any(varies) {
            return self.step();
        }
        // A writer need not say how much its dictionaries and prefixes expand to.
        let (step, rows) = (self.step(), self.metadata().row_group(self.group).num_rows() as f64);
        let untold = zip(self.chunks(), &self.leaves)
            .filter(|(chunk, _)| chunk.unencoded_byte_array_data_bytes().is_none());
        let untold_of_row: f64 =
            untold.map(|(chunk, leaf)| leaf.shared as f64 * chunk.num_values() as f64 / rows).sum();
        let may_pass = |rows: usize, bytes: f64| self.bytes() + rows as f64 * untold_of_row > bytes;
        if may_pass(SHORT_STEP_ROWS, ROW_BY_ROW_BYTES) {
            1
        } else if may_pass(step, self.budget().max(HARMLESS_BYTES) as f64) {
            step.min(SHORT_STEP_ROWS)
        } else {
            step
        }
    }

    /// The rows of average size that fit the budget. Halving keeps columns' steps in line.
    fn step(&self) -> usize {
        let rows = self.metadata().row_group(self.group).num_rows() as f64;
        let fitting = self.budget() as f64 / (self.bytes() / rows);
        let mut step = self.limits.step_rows;
        while step > 1 && step as f64 > fitting {
            step /= 2;
        }
        step
    }
}

pub(super) fn unspilled(file: &OpenFile, error: ArrowError) -> Error {
    Error::Scratch { key: file.object.key.clone(), reason: error.to_string() }
}

impl RowGroups for StockDecoder {
    fn num_rows(&self) -> usize {
        self.rows_left
    }

    fn column_chunks(&self, leaf: usize) -> ParquetResult<Box<dyn PageIterator>> {
        Ok(self.leaves[leaf - self.leaf_range.start].queue.as_chunks())
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.metadata().row_group(self.group)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.file.footer.metadata()
    }
}

//! Turns one row group into batches of the scan's schema.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::buffer::BooleanBuffer;
use rebundle_model::Span;
use tokio::sync::OwnedSemaphorePermit;

use super::column::{ColumnReader, Limits};
use super::plan::{OpenFile, Planned};
use super::{ScanBatch, ScanOptions, Sieve, extent};
use crate::Error;
use crate::types::cast_stored;

/// Rows are sieved this far ahead, so that a page is done with while it is still in the cache.
const SIEVED_ROWS: usize = 128 << 10;

pub(super) struct GroupReader {
    /// The positions that have yet to be read.
    pub rows: Span,
    /// The position of the row group's first row.
    first_row: u64,
    file: Arc<OpenFile>,
    sieves: Vec<(Sieve, ColumnReader)>,
    /// Which of the next rows have passed.
    wanted: BooleanBuffer,
    /// The scan's columns that the file has.
    readers: Vec<ColumnReader>,
    _credit: Arc<OwnedSemaphorePermit>,
}

impl GroupReader {
    pub fn new(Planned { file, group, chunks, credit }: Planned, options: &ScanOptions) -> Self {
        let leaf_bytes = options.memory / 4 / chunks.len().max(1);
        let limits = Limits { batch_rows: options.batch_rows.max(1), leaf_bytes };
        let mut chunks = chunks.into_iter();
        let reader = |leaves| {
            let reader = ColumnReader::new(&file, group.index, leaves, &mut chunks, limits);
            reader.reversing(&options.little_endian)
        };
        let mut readers = group.columns.into_iter().map(reader);
        let sieves = group.sieves.into_iter().zip(&mut readers).collect();
        let (readers, wanted) = (readers.collect(), BooleanBuffer::new_set(0));
        let (rows, first_row) = (group.rows, group.first_row);
        Self { rows, first_row, file, sieves, wanted, readers, _credit: credit }
    }

    /// Passes at least one position, and none from `end` on.
    pub async fn next(&mut self, end: u64, options: &ScanOptions) -> Result<ScanBatch, Error> {
        let (start, most) =
            ((self.rows.start - self.first_row) as usize, options.batch_rows.max(1));
        if self.wanted.is_empty() {
            self.wanted = self.sift(start, most).await?;
        }
        let before_end = (self.wanted.len() as u64).min(end - self.rows.start) as usize;
        let wanted = self.wanted.slice(0, before_end);
        let first = |rows| wanted.slice(0, extent(&wanted, rows));
        let mut kept = first(most);
        let mut rows = kept.count_set_bits();
        for reader in &mut self.readers {
            let fitting = reader.pick(start, &wanted, rows).await?;
            if fitting < rows {
                (kept, rows) = (first(fitting), fitting);
            }
        }
        let batch = self.assemble(rows, options)?;
        self.wanted = self.wanted.slice(kept.len(), self.wanted.len() - kept.len());
        self.rows.start += kept.len() as u64;
        Ok(ScanBatch { batch, position: self.rows.start, kept })
    }

    async fn sift(&mut self, start: usize, batch_rows: usize) -> Result<BooleanBuffer, Error> {
        let count = self.rows.len().min(SIEVED_ROWS.next_multiple_of(batch_rows) as u64) as usize;
        for (sieve, reader) in &mut self.sieves {
            reader.sift(start..start + count, sieve).await?;
        }
        let passed = self.sieves.iter_mut().map(|(_, reader)| reader.passed());
        Ok(passed.fold(BooleanBuffer::new_set(count), |all, passed| &all & &passed))
    }

    fn assemble(&mut self, rows: usize, options: &ScanOptions) -> Result<RecordBatch, Error> {
        let key = &self.file.object.key;
        let (mut present, mut columns) = (self.readers.iter_mut(), Vec::new());
        for (field, leaves) in options.schema.fields().iter().zip(&self.file.leaves) {
            if rows == 0 || leaves.is_empty() {
                columns.push(new_null_array(field.data_type(), rows));
                continue;
            }
            let stored = present.next().expect("each present column has a reader").take(rows)?;
            let inexact = |loss| Error::corrupt(key, format!("column `{}` {loss}", field.name()));
            columns.push(cast_stored(&stored, field.data_type()).map_err(inexact)?);
        }
        let count = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(options.schema.clone(), columns, &count)
            .map_err(|error| Error::corrupt(key, error))
    }
}

//! One column chunk of booleans that are not nested. They are stored as Arrow has them, a bit each.

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, NullBufferBuilder};
use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescPtr;

use super::budget::EncodingBudget;
use super::column::split_nulls;
use super::pages::Pages;
use super::row_group::Chunk;

/// A row group has under a million rows, so one page holds them all.
pub(super) struct BooleanColumn {
    column: ColumnDescPtr,
    valid: NullBufferBuilder,
    values: BooleanBufferBuilder,
}

impl BooleanColumn {
    pub fn new(column: ColumnDescPtr) -> Self {
        Self { column, valid: NullBufferBuilder::new(0), values: BooleanBufferBuilder::new(0) }
    }

    pub fn write(&mut self, array: &ArrayRef) -> Result<()> {
        let (nulls, present) = split_nulls(array)?;
        match nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(array.len()),
        }
        self.values.append_buffer(present.as_boolean().values());
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.values.len() / 8
    }

    /// With room for its buffers to double.
    pub fn memory(&self) -> usize {
        2 * (self.values.capacity() / 8 + self.valid.allocated_size())
    }

    pub fn finish(mut self, budget: &mut EncodingBudget) -> Result<Chunk> {
        let (values, mut pages) = (self.values.finish(), Pages::default());
        let (trues, nulls) = (values.count_set_bits(), (self.valid.len() - values.len()) as u64);
        let (low, high) =
            (!values.is_empty()).then_some((trues == values.len(), trues > 0)).unzip();
        let mut bytes = values.values().to_vec();
        pages.add_data(Encoding::PLAIN, &mut self.valid, &[], &mut bytes, budget)?;
        let statistics = Statistics::boolean(low, high, None, Some(nulls), false);
        let metadata = pages.metadata(self.column).set_statistics(statistics).build()?;
        Ok(Chunk { metadata, pieces: pages.pieces })
    }
}

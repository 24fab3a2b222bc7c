//! A node's rows for one step, and the memory that they are charged.

use std::ops::Deref;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{Stream, TryStreamExt};
use rebundle_columnar::{Scale, weight};
use rebundle_kernels::take;

use super::keys::NONE;
use crate::batches::{BATCH_BYTES, assemble, visible_bytes};

pub struct Held {
    pub batch: RecordBatch,
    pub memory: MemoryReservation,
}

impl Deref for Held {
    type Target = RecordBatch;

    fn deref(&self) -> &RecordBatch {
        &self.batch
    }
}

impl Held {
    pub fn new(batch: RecordBatch, memory: &MemoryReservation) -> Result<Self> {
        let memory = memory.new_empty();
        memory.try_grow(visible_bytes(&batch))?;
        Ok(Self { batch, memory })
    }

    /// Fails as soon as `batches` outgrow the memory.
    pub async fn collect(
        schema: &SchemaRef,
        batches: impl Stream<Item = Result<RecordBatch>>,
        memory: &MemoryReservation,
    ) -> Result<Self> {
        let memory = memory.new_empty();
        let charge = async |batch: RecordBatch| {
            memory.try_grow(visible_bytes(&batch))?;
            Ok(assemble(schema, batch.columns().to_vec(), batch.num_rows())?)
        };
        let mut batches: Vec<_> = batches.and_then(charge).try_collect().await?;
        if batches.len() == 1 {
            return Ok(Self { batch: batches.remove(0), memory });
        }
        let copy = memory.new_empty();
        copy.try_grow(memory.size())?;
        Ok(Self { batch: concat_batches(schema, &batches)?, memory: copy })
    }

    /// These rows, with nulls for [`NONE`]. One wide row may be taken many times, so it is charged first.
    pub fn gather(batch: &RecordBatch, rows: &[u32], memory: &MemoryReservation) -> Result<Self> {
        let memory = memory.new_empty();
        if rows.len() == batch.num_rows() && rows.iter().copied().eq(0..rows.len() as u32) {
            memory.try_grow(visible_bytes(batch))?;
            return Ok(Self { batch: batch.clone(), memory });
        }
        memory.try_grow(batch.columns().iter().map(|it| gathered_bytes(it, rows)).sum())?;
        let columns = take(batch.columns(), rows)?;
        let batch = assemble(batch.schema_ref(), columns, rows.len())?;
        memory.try_resize(visible_bytes(&batch))?;
        Ok(Self { batch, memory })
    }
}

/// At least what [`take`] allocates.
fn gathered_bytes(column: &ArrayRef, rows: &[u32]) -> usize {
    let longest = |offsets: &[i32]| {
        let lengths = offsets.array_windows().map(|[start, end]| end - start);
        lengths.fold(0, i32::max) as usize
    };
    let widest = match column.data_type() {
        DataType::Binary => Some(4 + longest(column.as_binary::<i32>().offsets())),
        DataType::Utf8 => Some(4 + longest(column.as_string::<i32>().offsets())),
        DataType::BinaryView | DataType::Utf8View => Some(size_of::<u128>()),
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        DataType::Boolean => Some(1),
        other => other.primitive_width(),
    };
    widest.map(|it| it * rows.len()).filter(|it| *it <= BATCH_BYTES).unwrap_or_else(|| {
        let rows = rows.iter().filter(|row| **row != NONE).map(|row| *row as usize);
        rows.map(|row| weight(std::slice::from_ref(column), row..row + 1, Scale::Memory)).sum()
    })
}

//! A node's rows for one step, and the memory that they are charged.

use std::iter::zip;
use std::ops::Deref;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{Stream, TryStreamExt};
use rebundle_columnar::{Scale, weight};
use rebundle_kernels::{NULL, longest, take};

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

    /// The columns of all `parts`, which have equally many rows.
    pub fn beside(schema: &SchemaRef, parts: impl AsRef<[Self]>) -> Result<Self> {
        let parts = parts.as_ref();
        let columns = parts.iter().flat_map(|it| it.columns()).cloned().collect();
        let batch = assemble(schema, columns, parts[0].num_rows())?;
        let memory = parts[0].memory.new_empty();
        memory.grow(parts.iter().map(|it| it.memory.size()).sum());
        Ok(Self { batch, memory })
    }

    /// These rows, with nulls for [`NULL`]. One wide row may be taken many times, so it is charged first.
    pub fn gather(batch: &RecordBatch, rows: &[u32], memory: &MemoryReservation) -> Result<Self> {
        let memory = memory.new_empty();
        if rows.len() == batch.num_rows() && is_identity(rows) {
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

pub fn is_identity(rows: &[u32]) -> bool {
    // A stretch at a time, since a loop that may stop at any row is not vectorised.
    zip(rows.chunks(256), (0_u32..).step_by(256)).all(|(rows, first)| {
        zip(rows, 0..256).fold(0, |all, (row, at)| all | row ^ (first + at)) == 0
    })
}

/// At least what [`take`] allocates.
fn gathered_bytes(column: &ArrayRef, rows: &[u32]) -> usize {
    let dense = |offsets: &[i32]| match rows.len() * (4 + longest(offsets)) {
        bytes @ ..=BATCH_BYTES => bytes,
        _ => {
            let length = |row: usize| offsets.get(row + 1).map_or(0, |end| end - offsets[row]);
            rows.iter().map(|row| 4 + length(*row as usize) as usize).sum()
        }
    };
    match column.data_type() {
        DataType::Binary => dense(column.as_binary::<i32>().offsets()),
        DataType::Utf8 => dense(column.as_string::<i32>().offsets()),
        DataType::BinaryView | DataType::Utf8View => rows.len() * size_of::<u128>(),
        DataType::FixedSizeBinary(width) => rows.len() * *width as usize,
        DataType::Boolean => rows.len(),
        DataType::Struct(_) => {
            column.as_struct().columns().iter().map(|it| gathered_bytes(it, rows)).sum()
        }
        ty if let Some(width) = ty.primitive_width() => rows.len() * width,
        _ => {
            let rows = rows.iter().filter(|row| **row != NULL).map(|row| *row as usize);
            rows.map(|row| weight(std::slice::from_ref(column), row..row + 1, Scale::Memory)).sum()
        }
    }
}

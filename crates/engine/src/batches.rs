//! The true size of batches. A view array pins its buffers whole, however little of them it shows.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use rebundle_columnar::{Scale, light_rows, unpinned, weight};

/// What a batch between operators should hold at most. They copy batches without counting them.
pub const BATCH_BYTES: usize = 4 << 20;

/// The bytes that a tight copy of `batch` would take.
pub fn visible_bytes(batch: &RecordBatch) -> usize {
    weight(batch.columns(), 0..batch.num_rows(), Scale::Memory)
}

/// Copies the views that pin more than they show, so that the batch can be kept or counted.
pub fn unpin(batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().map(unpinned);
    assemble(batch.schema_ref(), columns.collect(), batch.num_rows())
}

/// Cuts `batch` into batches of at most so many rows and bytes, or else of one row.
pub fn small_slices(
    batch: RecordBatch,
    most_rows: usize,
    most_bytes: usize,
) -> impl Iterator<Item = RecordBatch> {
    let (mut at, mut tried) = (0, most_rows);
    std::iter::from_fn(move || {
        let rest = at..batch.num_rows().min(at + tried);
        let (rows, _) = light_rows(batch.columns(), rest, most_bytes, Scale::Memory);
        (at, tried) = (at + rows, most_rows.min(2 * rows));
        (rows > 0).then(|| batch.slice(at - rows, rows))
    })
}

/// Cuts `batch` into batches of at most `most` rows.
pub fn slices(batch: RecordBatch, most: usize) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows).step_by(most).map(move |at| batch.slice(at, most.min(rows - at)))
}

/// A batch that may have no columns, as the input of `count(*)` has.
pub fn assemble(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch, ArrowError> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)
}

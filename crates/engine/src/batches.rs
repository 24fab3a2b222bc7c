//! The true size of batches. A view array pins its buffers whole, however little of them it shows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteViewArray, RecordBatch, RecordBatchOptions,
};
use arrow::datatypes::{ByteViewType, DataType, SchemaRef};
use arrow::error::ArrowError;

/// The bytes that a tight copy of `batch` would take.
pub fn visible_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| match array.data_type() {
        DataType::BinaryView => 16 * array.len() + array.as_binary_view().total_buffer_bytes_used(),
        DataType::Utf8View => 16 * array.len() + array.as_string_view().total_buffer_bytes_used(),
        other => match other.primitive_width() {
            Some(width) => width * array.len(),
            None => array.to_data().get_slice_memory_size().unwrap_or(0),
        },
    };
    batch.columns().iter().map(bytes).sum()
}

/// Copies the view columns that pin more than they show, so that the batch can be kept or counted.
pub fn unpin(batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().map(unpin_column);
    assemble(batch.schema_ref(), columns.collect(), batch.num_rows())
}

pub fn unpin_column(array: &ArrayRef) -> ArrayRef {
    fn tight<T: ByteViewType + ?Sized>(views: &GenericByteViewArray<T>) -> Option<ArrayRef> {
        let pinned: usize = views.data_buffers().iter().map(|b| b.capacity().max(b.len())).sum();
        (pinned > views.total_buffer_bytes_used()).then(|| Arc::new(views.gc()) as ArrayRef)
    }
    let copy = match array.data_type() {
        DataType::BinaryView => tight(array.as_binary_view()),
        DataType::Utf8View => tight(array.as_string_view()),
        _ => None,
    };
    copy.unwrap_or_else(|| Arc::clone(array))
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

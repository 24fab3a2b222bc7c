//! Makes other batches from a sample's rows, to which a row-wise function must be indifferent.

use arrow::array::{Array, ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::kernels::numeric::add_wrapping;
use arrow::compute::{cast, take, take_record_batch};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use itertools::{Itertools, iproduct};

use crate::batches::assemble;

/// The first row alone, and each half of the rest dealt out like cards, which parts neighbours
/// wherever they are. A piece keeps its rows in their order, but the last piece comes first.
pub fn pieces(batch: &RecordBatch) -> Result<Vec<RecordBatch>, ArrowError> {
    let rows = batch.num_rows() as u64;
    // Primes, so that transactions of one length are parted too. Few, while calls may be slow.
    let hands = match rows {
        ..=8 => 1,
        9..=256 => 3,
        257.. => 7,
    };
    let middle = rows.div_ceil(2);
    let parts = iproduct!([0..1, 1..middle, middle..rows], 0..hands);
    let parts = parts.map(|(part, hand)| part.skip(hand).step_by(hands).collect_vec());
    let parts = parts.filter(|rows| !rows.is_empty()).collect_vec();
    parts.into_iter().rev().map(|rows| take_record_batch(batch, &UInt64Array::from(rows))).collect()
}

/// One row up to `most` times, so that however rare it is, its group has others in it.
///
/// The copies differ in the columns that tell the batch's own rows apart, such as a hash or a
/// log's index in its block. A function may rightly join its rows back by those.
pub fn copies(
    batch: &RecordBatch,
    row: usize,
    most: usize,
    block_column: &str,
) -> Result<RecordBatch, ArrowError> {
    let (row, rows) = (row as u64, batch.num_rows() as u64);
    let steps = UInt64Array::from_iter_values(0..rows.min(most.max(1) as u64));
    let same: UInt64Array = steps.unary(|_| row);
    let onward: UInt64Array = steps.unary(|step| (row + step) % rows);
    let blocks = batch.column_by_name(block_column);
    let copy = |column: &ArrayRef| {
        if are_unique(&[column]) {
            return take(column, &onward, None);
        }
        let (values, ty) = (take(column, &same, None)?, column.data_type());
        match ty.is_integer() && blocks.is_some_and(|blocks| are_unique(&[blocks, column])) {
            true => add_wrapping(&values, &cast(&steps, ty)?),
            false => Ok(values),
        }
    };
    assemble(batch.schema_ref(), batch.columns().iter().map(copy).try_collect()?, steps.len())
}

/// False too for types that cannot be compared, which make no key.
fn are_unique(columns: &[&ArrayRef]) -> bool {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let columns = columns.iter().copied().cloned().collect_vec();
    let rows = RowConverter::new(fields.collect()).and_then(|rows| rows.convert_columns(&columns));
    rows.is_ok_and(|rows| rows.iter().all_unique())
}

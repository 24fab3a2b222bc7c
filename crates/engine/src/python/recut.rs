//! Makes other batches from a sample's whole blocks, to which a `transform` must be indifferent.

use std::collections::HashMap;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::take;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;

use crate::Fault;
use crate::batches::assemble;
use crate::task::census::block_numbers;

/// The batch with every row made like one, so that however rare that is, every block has it.
///
/// Columns whose values each lie in one block stay, such as a transaction's hash. A function may
/// rightly group by those.
pub fn copies(batch: &RecordBatch, row: usize, column: &str) -> Result<RecordBatch, Fault> {
    let blocks = block_numbers(batch, column)?;
    let same = UInt64Array::from_value(row as u64, batch.num_rows());
    let copy = |values: &ArrayRef| match is_tied(values, &blocks) {
        true => Ok(values.clone()),
        false => take(values, &same, None),
    };
    Ok(assemble(batch.schema_ref(), batch.columns().iter().map(copy).try_collect()?, same.len())?)
}

/// Nulls aside. True too for types that cannot be compared.
fn is_tied(values: &ArrayRef, blocks: &UInt64Array) -> bool {
    let rows = RowConverter::new(vec![SortField::new(values.data_type().clone())]);
    let Ok(rows) = rows.and_then(|rows| rows.convert_columns(std::slice::from_ref(values))) else {
        return true;
    };
    let mut homes = HashMap::new();
    (0..values.len())
        .filter(|row| values.is_valid(*row))
        .all(|row| *homes.entry(rows.row(row)).or_insert(blocks.value(row)) == blocks.value(row))
}

//! Cuts a batch into steps that each add a bounded amount to a writer.
//!
//! An array's own size is no guide: a few views may pin a whole page, or all repeat one huge value.

use std::ops::Range;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;

use super::row_group::STEP_ROWS;

/// How many rows from `start` weigh at most `limit` bytes, or else one row. Also their weight.
pub(super) fn step(batch: &RecordBatch, start: usize, limit: usize) -> (usize, usize) {
    let mut rows = STEP_ROWS.min(batch.num_rows() - start);
    loop {
        let bytes = batch.columns().iter().map(|column| weight(column, start..start + rows)).sum();
        if bytes <= limit || rows == 1 {
            return (rows, bytes);
        }
        rows /= 2;
    }
}

/// The bytes of these rows' values, for the types that the writer takes.
fn weight(array: &dyn Array, rows: Range<usize>) -> usize {
    let viewed = |views: &[u128]| -> usize {
        views[rows.clone()].iter().map(|view| *view as u32 as usize + 4).sum()
    };
    let children = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    match array.data_type() {
        DataType::Binary => 4 * rows.len() + children(array.as_binary::<i32>().offsets()).len(),
        DataType::Utf8 => 4 * rows.len() + children(array.as_string::<i32>().offsets()).len(),
        DataType::BinaryView => viewed(array.as_binary_view().views()),
        DataType::Utf8View => viewed(array.as_string_view().views()),
        DataType::FixedSizeBinary(width) => rows.len() * *width as usize,
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            rows.len() + weight(list.values(), children(list.offsets()))
        }
        DataType::Map(..) => {
            rows.len() + weight(array.as_map().entries(), children(array.as_map().offsets()))
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|field| weight(field, rows.clone())).sum()
        }
        other => rows.len() * other.primitive_width().unwrap_or(1),
    }
}

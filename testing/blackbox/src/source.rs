//! The source table, whose every row follows from its size alone.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rebundle_model::BUNDLE_BLOCKS;
use rebundle_testkit::write_parquet;
use serde::{Deserialize, Serialize};

pub const SOURCE: &str = "events";
/// The same rows, but for one file that is missing.
pub const SPARSE: &str = "sparse";
pub const GAP: Range<u64> = 4..6;
/// The same rows, imported only once. A repair needs the rows that its run read.
pub const STEADY: &str = "steady";
/// A source that is imported again and again, with files that it had before.
pub const CHURN: &str = "churn";
/// Its label has a letter for each of its three files, and the file's rows have that letter.
pub const CHURN_SOURCE: Source = Source { bundles: 6 };
const ORDINARY_ROWS: u64 = 600;
const HOT_ROWS: u64 = 40 * ORDINARY_ROWS;

/// A block number, and `n`.
pub type Row = (i64, i64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    pub bundles: u64,
}

impl Source {
    /// One bundle in eight is hot, and one is empty. No two rows have the same `n`.
    pub fn rows(self, bundle: u64) -> Vec<Row> {
        let count = match bundle % 8 {
            2 => HOT_ROWS,
            5 => 0,
            _ => ORDINARY_ROWS,
        };
        let block = |row| bundle * BUNDLE_BLOCKS + row * (BUNDLE_BLOCKS - 1) / (count - 1);
        (0..count).map(|row| (block(row) as i64, (bundle * HOT_ROWS + row) as i64)).collect()
    }

    /// Writes files of two bundles each, every third in reverse, with the label of the file's
    /// number in the `run` column.
    pub fn write<'a>(self, folder: &Path, label: impl Fn(usize) -> &'a str) {
        for first in (0..self.bundles).step_by(2) {
            let end = (first + 2).min(self.bundles);
            let mut rows: Vec<Row> = (first..end).flat_map(|bundle| self.rows(bundle)).collect();
            if first % 3 == 1 {
                rows.reverse();
            }
            let label = label(first as usize / 2);
            let labels: ArrayRef = Arc::new(StringArray::from(vec![label; rows.len()]));
            let (blocks, n): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
            let numbers = |values| Arc::new(Int64Array::from(values)) as ArrayRef;
            let columns = [("block_number", numbers(blocks)), ("n", numbers(n)), ("run", labels)];
            let name = file_name(first..end);
            write_parquet(&folder.join(name), &RecordBatch::try_from_iter(columns).unwrap());
        }
    }
}

pub fn file_name(bundles: Range<u64>) -> String {
    format!("{}_to_{}.parquet", bundles.start * BUNDLE_BLOCKS, bundles.end * BUNDLE_BLOCKS - 1)
}

//! Seeks an old export's rows among a new one's.

use std::iter::zip;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::likeness::Excerpt;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockSet, BundleId, BundleSet};

use super::hashes::{self, mix};
use crate::passes::{Entries, Passes, Tally};
use crate::stores::{Buckets, inputs};
use crate::{File, blocks};

/// Those of the `bundles` in which the `new` export lacks one of the `old` one's rows of these `columns`.
/// If it `may_fill` the first of them, rows with a null there do not count.
pub async fn lacking(
    access: &dyn Buckets,
    [old, new]: [&Excerpt; 2],
    (columns, may_fill): (Vec<SourceColumn>, bool),
    bundles: &BundleSet,
) -> anyhow::Result<BundleSet> {
    let read = [blocks::column(&old.columns, &old.block_column), columns.clone()].concat();
    if !read.iter().all(|column| new.columns.iter().any(|it| it.reads_like(column))) {
        return Ok(bundles.clone());
    }
    let files = inputs(access, old.files.iter().chain(&new.files).cloned())?;
    let files = files.into_iter().map(File::kept).collect_vec();
    let (files, mut lacking) = (files.iter().collect_vec(), Vec::new());
    let note = |entries: &Entries<u64, i64>| {
        let lost = entries.iter().filter(|it| *it.1 < 0);
        lacking.extend(lost.map(|((block, _), _)| BundleId::of_block(*block)).dedup());
        Ok(())
    };
    let wanted = old.blocks.intersection(&BlockSet::from(bundles));
    let passes = Passes { files: &files, block_column: &old.block_column, progress: &() };
    passes
        .run(&wanted, &read, Surplus { old_files: old.files.len(), columns, may_fill }, note)
        .await?;
    Ok(lacking.into_iter().collect())
}

/// How much more often each row comes in the new files than in the old, which are the first.
#[derive(Clone)]
struct Surplus {
    old_files: usize,
    columns: Vec<SourceColumn>,
    may_fill: bool,
}

impl Tally for Surplus {
    type Key = u64;
    type Value = i64;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(u64, i64)>, ArrowError> {
        let mut rows = vec![(0, if file < self.old_files { -1 } else { 1 }); batch.num_rows()];
        for (at, column) in self.columns.iter().enumerate() {
            let hashes = hashes::of(&batch[&column.name])?;
            for (row, hash) in zip(&mut rows, hashes) {
                row.0 = mix(hash.unwrap_or(0), row.0);
                row.1 *= i64::from(hash.is_some() || at > 0 || !self.may_fill);
            }
        }
        Ok(rows)
    }

    fn merge(a: i64, b: i64) -> i64 {
        a + b
    }
}

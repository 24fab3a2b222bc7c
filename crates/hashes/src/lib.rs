//! Checks against whole tables what a plan takes from a column's name: that a hash brings together
//! only rows of one bundle, or even of one block.
//!
//! [`compare_columns`] looks at just the hashes, and usually finds none in two places. That holds for
//! any function, and so can be recorded. Where it finds some, a filter may yet leave those rows out,
//! so [`judge`] has the function's own keys computed in just those bundles.
//!
//! Workers do all the reading. This crate only shares it out, through a [`Desk`].

mod alone;
mod compare;
mod index;
mod merge;
mod ties;
pub mod words;

use async_trait::async_trait;
use rebundle_model::Problem;
use rebundle_model::hash_keys::{HashColumn, IndexPart, Segment};
use rebundle_model::inspection::Question;
use rebundle_model::table::{SourceFile, TablePin};

pub use crate::alone::check_alone;
pub use crate::index::{columns, compare_columns, index_column};
pub use crate::merge::Merged;
pub use crate::ties::judge;

type Result<T> = std::result::Result<T, Problem>;

/// One inspection reads at most about this much: a few seconds of work.
const BATCH_FILES: usize = 512;
const BATCH_ROWS: u64 = 8 << 20;
const INSPECTIONS_AT_ONCE: usize = 256;

#[async_trait]
pub trait Desk: Sync {
    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Facts>;

    /// Sorted by their first block.
    async fn files(&self, source: &TablePin) -> Result<Vec<SourceFile>>;

    async fn index(&self, column: &HashColumn) -> Result<Vec<IndexPart>>;

    /// Adds a part to the column's index, durably.
    async fn add(&self, column: &HashColumn, part: &IndexPart) -> Result<()>;

    async fn remove(&self, column: &HashColumn, part: &IndexPart) -> Result<()>;

    /// Both at once, or neither.
    async fn replace(
        &self,
        column: &HashColumn,
        parts: &[IndexPart],
        merged: &IndexPart,
    ) -> Result<()>;

    async fn delete(&self, segments: &[Segment]) -> Result<()>;
}

/// Cuts a list of files into what one inspection should read, and keeps its order.
fn batches<T>(files: impl IntoIterator<Item = T>, rows: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut filled) = (Vec::<Vec<T>>::new(), 0);
    for file in files {
        filled += rows(&file);
        match batches.last_mut().filter(|last| last.len() < BATCH_FILES && filled <= BATCH_ROWS) {
            Some(last) => last.push(file),
            None => {
                filled = rows(&file);
                batches.push(vec![file]);
            }
        }
    }
    batches
}

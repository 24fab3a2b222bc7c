//! The true chain, which only the judge knows whole.

use std::fmt;
use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const BUNDLES: usize = 3;
pub const BUNDLE_BLOCKS: u32 = 1000;
pub const BLOCKS: u32 = BUNDLES as u32 * BUNDLE_BLOCKS;
/// No block has more rows in one dataset.
const MAX_ROWS: i64 = 4;

/// As a value. Only a copy or a filter may meet one.
pub const NULL: i64 = -1;
/// What an extractor writes for a value that it lacks.
pub const PLACEHOLDER: i64 = 999_999;

/// Every table has these columns. On the chain, no two rows have the same `value`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    pub block: u32,
    pub index: u32,
    pub value: i64,
}

impl Row {
    pub fn key(&self) -> (u32, u32) {
        (self.block, self.index)
    }
}

/// Whether `rows` have each of the `others`, as often. Both are in order.
pub fn has_all<T: Ord>(rows: &[T], others: &[T]) -> bool {
    let mut rows = rows.iter();
    others.iter().all(|other| rows.find(|it| *it >= other) == Some(other))
}

pub fn blocks_of(bundles: Range<usize>) -> Range<u32> {
    bundles.start as u32 * BUNDLE_BLOCKS..bundles.end as u32 * BUNDLE_BLOCKS
}

/// Of rows in order.
pub fn in_blocks(rows: &[Row], blocks: Range<u32>) -> &[Row] {
    let place = |block| rows.partition_point(|row| row.block < block);
    &rows[place(blocks.start)..place(blocks.end)]
}

pub fn in_bundle(rows: &[Row], bundle: usize) -> &[Row] {
    in_blocks(rows, blocks_of(bundle..bundle + 1))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Dataset {
    Logs,
    Txs,
}

#[derive(Clone, Copy, Debug)]
pub struct Density {
    /// The longest step from one block with rows to the next.
    pub max_step: u32,
    pub max_rows: u32,
    /// Its exports call the index `log_index`, which tells an import that it is a key.
    pub is_keyed: bool,
}

#[derive(Clone, Debug)]
pub struct Chain {
    datasets: [(Density, Vec<Row>); 2],
    /// Otherwise no export of `txs` shares over half of its columns' names with one of `logs`.
    pub has_alike_datasets: bool,
}

/// A table's names for the fields of [`Row`], and an import's for the load of a file.
#[derive(Clone, Copy)]
pub struct Columns {
    pub index: &'static str,
    pub value: &'static str,
    pub stamp: &'static str,
}

impl Columns {
    pub fn all(self) -> [&'static str; 4] {
        ["block_number", self.index, self.value, self.stamp]
    }
}

impl Chain {
    pub fn new(seed: u64, densities: [Density; 2]) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let datasets = [0, 1].map(|dataset| {
            let (density, mut rows) = (densities[dataset], Vec::new());
            let mut block = rng.random_range(0..density.max_step);
            while block < BLOCKS {
                for index in 0..rng.random_range(1..=density.max_rows) {
                    let place = i64::from(block) * MAX_ROWS + i64::from(index);
                    rows.push(Row { block, index, value: 2 * place + dataset as i64 });
                }
                block += rng.random_range(1..=density.max_step);
            }
            (density, rows)
        });
        Self { datasets, has_alike_datasets: true }
    }

    pub fn rows(&self, dataset: Dataset) -> &[Row] {
        &self.datasets[dataset as usize].1
    }

    pub fn is_keyed(&self, dataset: Dataset) -> bool {
        self.datasets[dataset as usize].0.is_keyed
    }

    /// Those of an import of this dataset, or with none of a target.
    pub fn columns(&self, dataset: Option<Dataset>) -> Columns {
        let index = if dataset.is_some_and(|it| self.is_keyed(it)) { "log_index" } else { "k" };
        match dataset == Some(Dataset::Txs) && !self.has_alike_datasets {
            true => Columns { index, value: "fee", stamp: "host" },
            false => Columns { index, value: "v", stamp: "node" },
        }
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for dataset in [Dataset::Logs, Dataset::Txs] {
            let (Density { max_step, max_rows, .. }, rows) = &self.datasets[dataset as usize];
            let (rows, columns) = (rows.len(), self.columns(Some(dataset)).all().join(", "));
            writeln!(
                f,
                "# {dataset}({columns}): {rows} rows, up to {max_rows} in a block \
                 and {max_step} blocks apart"
            )?;
        }
        Ok(())
    }
}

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

/// The block of the chain's row that has this value.
pub fn block_of_value(value: i64) -> u32 {
    (value / (2 * MAX_ROWS)) as u32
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
pub struct Chain([(Density, Vec<Row>); 2]);

impl Chain {
    pub fn new(seed: u64, densities: [Density; 2]) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self([0, 1].map(|dataset| {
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
        }))
    }

    pub fn rows(&self, dataset: Dataset) -> &[Row] {
        &self.0[dataset as usize].1
    }

    pub fn is_keyed(&self, dataset: Dataset) -> bool {
        self.0[dataset as usize].0.is_keyed
    }

    /// What an import of this dataset, or with none a target, calls [`Row::index`].
    pub fn index_column(&self, dataset: Option<Dataset>) -> &'static str {
        if dataset.is_some_and(|it| self.is_keyed(it)) { "log_index" } else { "k" }
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for dataset in [Dataset::Logs, Dataset::Txs] {
            let (Density { max_step, max_rows, .. }, rows) = &self.0[dataset as usize];
            let (rows, index) = (rows.len(), self.index_column(Some(dataset)));
            writeln!(
                f,
                "# {dataset}(block_number, {index}, v): {rows} rows, up to {max_rows} in a block \
                 and {max_step} blocks apart"
            )?;
        }
        Ok(())
    }
}

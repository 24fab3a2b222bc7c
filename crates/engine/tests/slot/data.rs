//! Seeded source tables. Bundle 1 is under test; its files also hold rows of its neighbours.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray, UInt32Array};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::schema::{ColumnKind, Columns};

use crate::harness::Table;

pub struct Shape {
    pub seed: u64,
    pub rows: usize,
    pub blocks: std::ops::Range<u32>,
    pub sorted: bool,
    /// Incompressible bytes in each row's `data`.
    pub width: usize,
}

impl Default for Shape {
    fn default() -> Self {
        Self { seed: 1, rows: 2000, blocks: 1000..2000, sorted: true, width: 16 }
    }
}

/// `block_number`, a unique `id`, a `kind` of few values, a nullable `n` and `data`.
pub fn logs(shape: &Shape) -> RecordBatch {
    let mut rng = ChaCha8Rng::seed_from_u64(shape.seed);
    let mut blocks: Vec<u32> =
        (0..shape.rows).map(|_| rng.random_range(shape.blocks.clone())).collect();
    blocks.sort_unstable();
    if !shape.sorted {
        blocks.shuffle(&mut rng);
    }
    let each = || 0..shape.rows;
    let kinds =
        each().map(|_| ["swap", "mint", "a transfer with a long name"][rng.random_range(0..3)]);
    let kinds = StringArray::from_iter_values(kinds);
    let n: Int64Array = each().map(|_| Some(rng.random_range(0..7)).filter(|n| *n != 6)).collect();
    let data = BinaryArray::from_iter_values(each().map(|_| {
        let mut bytes = vec![0; shape.width];
        rng.fill(&mut bytes[..]);
        bytes
    }));
    RecordBatch::try_from_iter([
        ("block_number", Arc::new(UInt32Array::from(blocks)) as ArrayRef),
        ("id", Arc::new(Int64Array::from_iter_values(0..shape.rows as i64))),
        ("kind", Arc::new(kinds)),
        ("n", Arc::new(n)),
        ("data", Arc::new(data)),
    ])
    .unwrap()
}

impl Table {
    /// Says that its random `data` holds no numbers, so that it has an order at any width.
    pub fn with_plain_data(mut self) -> Self {
        let Columns::Imported(columns) = &mut self.pin.columns else { panic!("it is a target") };
        columns.iter_mut().find(|it| it.name == "data").unwrap().kind = Some(ColumnKind::Bytes);
        self
    }
}

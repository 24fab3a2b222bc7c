//! Cuts a task's partials into ranges of places whose rows fit the processor's cache.
//!
//! A stage gives the same rows however its places are divided among tasks, and so among calls.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;

/// One place may have more.
const PIECE_ROWS: usize = 1 << 16;

/// The batches of each input.
pub type Piece = Vec<Vec<RecordBatch>>;

pub struct Pieces {
    batches: Vec<Placed>,
    rows_by_place: BTreeMap<u64, usize>,
    counter: RecordBatchMemoryCounter,
}

struct Placed {
    input: usize,
    batch: RecordBatch,
    /// A place, and how many rows in a row have it.
    runs: Vec<(u64, usize)>,
}

impl Pieces {
    pub fn new() -> Self {
        let counter = RecordBatchMemoryCounter::new();
        Self { batches: Vec::new(), rows_by_place: BTreeMap::new(), counter }
    }

    pub fn add(&mut self, input: usize, batch: RecordBatch, places: &[u64]) {
        let runs = Vec::from_iter(places.chunk_by(|a, b| a == b).map(|it| (it[0], it.len())));
        for (place, rows) in &runs {
            *self.rows_by_place.entry(*place).or_default() += rows;
        }
        self.counter.count_batch(&batch);
        self.batches.push(Placed { input, batch, runs });
    }

    pub fn bytes(&self) -> usize {
        self.counter.memory_usage()
    }

    /// In the order of their places. The rows of one place keep theirs.
    pub fn finish(self, inputs: usize) -> Vec<Piece> {
        let (mut starts, mut held) = (Vec::new(), PIECE_ROWS);
        for (place, rows) in self.rows_by_place {
            held += rows;
            if held > PIECE_ROWS {
                starts.push(place);
                held = rows;
            }
        }
        let piece = |run: &(u64, usize)| starts.partition_point(|it| *it <= run.0) - 1;
        let mut pieces = vec![vec![Vec::new(); inputs]; starts.len()];
        for Placed { input, batch, runs } in self.batches {
            let mut start = 0;
            for runs in runs.chunk_by(|a, b| piece(a) == piece(b)) {
                let rows: usize = runs.iter().map(|it| it.1).sum();
                pieces[piece(&runs[0])][input].push(batch.slice(start, rows));
                start += rows;
            }
        }
        pieces
    }
}

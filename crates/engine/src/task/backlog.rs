//! The rows of a shared scan that its Python `transform`s have yet to be given.
//!
//! Only one process runs at a time, and each change of process has a cost. So rows are kept, once for all
//! functions, until memory is full or the bundle has been read. Each function then takes its
//! [sections](super::batches), which are those that it would get alone.

use std::collections::BTreeMap;

use arrow::array::{RecordBatch, UInt64Array};
use futures::TryStreamExt;
use rebundle_model::BlockRange;

use super::by_block::{Histogram, block_numbers, divide, only};
use super::gather::Step;
use crate::batches::visible_bytes;
use crate::function::Batching;
use crate::{Fault, Input};

pub struct Backlog {
    /// By the number of their route.
    tables: BTreeMap<usize, Table>,
    /// The blocks that have been read.
    read: BlockRange,
    bundle: BlockRange,
}

struct Table {
    column: String,
    histogram: Histogram,
    pieces: Vec<Piece>,
}

struct Piece {
    batch: RecordBatch,
    numbers: UInt64Array,
    is_sorted: bool,
}

impl Backlog {
    /// Takes each route that is to be kept, with its block column.
    pub fn new(bundle: BlockRange, routes: impl Iterator<Item = (usize, String)>) -> Self {
        let table =
            |column| Table { column, histogram: Histogram::new(bundle), pieces: Vec::new() };
        let tables = routes.map(|(route, column)| (route, table(column))).collect();
        Self { tables, read: BlockRange { end: bundle.start, ..bundle }, bundle }
    }

    pub fn bytes(&self) -> usize {
        self.tables.values().flat_map(|it| &it.pieces).map(|it| visible_bytes(&it.batch)).sum()
    }

    /// What it would gain by that step.
    pub fn bytes_of(&self, step: &Step) -> usize {
        self.tables.keys().map(|route| step.sizes[*route].bytes).sum()
    }

    /// The step has all rows of the next blocks, up to `end`.
    pub async fn add(&mut self, step: &Step, end: u64) -> Result<(), Fault> {
        for (route, table) in &mut self.tables {
            let mut batches = step.inputs[*route].open();
            while let Some(batch) = batches.try_next().await? {
                let piece = Piece::new(batch, &table.column)?;
                table.histogram.add(&piece.numbers)?;
                table.pieces.push(piece);
            }
        }
        self.read.end = end;
        Ok(())
    }

    /// The sections from the one that begins at `start` on, as far as they have been read whole.
    pub fn sections(&self, route: usize, start: u64, batching: Batching) -> Vec<BlockRange> {
        let histogram = &self.tables[&route].histogram;
        let mut sections =
            divide(BlockRange { start, ..self.read }, batching.rows, |it| histogram.rows_in(it));
        // Later blocks may belong to the last, which shows unless each block is a call.
        if self.read != self.bundle && !batching.by_block {
            sections.pop();
        }
        sections
    }

    pub fn rows(&self, route: usize, blocks: BlockRange) -> Result<Input, Fault> {
        let Table { column, pieces, .. } = &self.tables[&route];
        let mut batches =
            pieces.iter().map(|it| it.rows(column, blocks)).collect::<Result<Vec<_>, _>>()?;
        batches.retain(|batch| batch.num_rows() > 0);
        Ok(Input::of(batches))
    }

    /// Keeps each route from the block on that `needed` gives for it, or not at all.
    pub fn trim(&mut self, needed: impl Fn(usize) -> Option<u64>) -> Result<(), Fault> {
        for (route, mut table) in std::mem::take(&mut self.tables) {
            let Some(start) = needed(route) else { continue };
            for Piece { batch, .. } in std::mem::take(&mut table.pieces) {
                // A copy, since a slice would keep all of its batch.
                let rest = only(&batch, &table.column, BlockRange { start, ..self.bundle })?;
                if rest.num_rows() > 0 {
                    table.pieces.push(Piece::new(rest, &table.column)?);
                }
            }
            self.tables.insert(route, table);
        }
        Ok(())
    }
}

impl Piece {
    fn new(batch: RecordBatch, column: &str) -> Result<Self, Fault> {
        let numbers = block_numbers(&batch, column)?;
        Ok(Self { is_sorted: numbers.values().is_sorted(), batch, numbers })
    }

    fn rows(&self, column: &str, blocks: BlockRange) -> Result<RecordBatch, Fault> {
        if !self.is_sorted {
            return only(&self.batch, column, blocks);
        }
        let before = |block: u64| self.numbers.values().partition_point(|it| *it < block);
        Ok(self.batch.slice(before(blocks.start), before(blocks.end) - before(blocks.start)))
    }
}

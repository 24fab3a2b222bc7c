//! Collects the rows of a step's routes, once for all functions.

use std::iter::Sum;

use arrow::array::RecordBatch;

use super::source::{Reader, Source};
use super::spool::Spool;
use crate::{Fault, Input};

/// The rows of each of a task's routes.
#[derive(Default)]
pub struct Step {
    pub inputs: Vec<Input>,
    /// Zero where they are not known.
    pub sizes: Vec<Size>,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub rows: u64,
    pub bytes: usize,
}

impl Step {
    pub fn of(inputs: Vec<Input>) -> Self {
        Self { sizes: vec![Size::default(); inputs.len()], inputs }
    }

    pub fn extend(&mut self, more: Self) {
        self.inputs.extend(more.inputs);
        self.sizes.extend(more.sizes);
    }
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        let add = |a: Self, b: Self| Self { rows: a.rows + b.rows, bytes: a.bytes + b.bytes };
        sizes.fold(Self::default(), add)
    }
}

/// One source's part of a step.
pub struct Gather {
    /// For each route. The flag says that its rows lie together in their files.
    routes: Vec<(Spool, bool)>,
}

impl Gather {
    /// Draws on the memory of `spool`.
    pub fn new(source: &Source, spool: &Spool) -> Self {
        let routes = source.options.routes.iter();
        Self { routes: routes.map(|it| (spool.sibling(), it.predicates.is_empty())).collect() }
    }

    /// Adds the rows before `end`, a position that the reader has not passed.
    pub async fn read(&mut self, reader: &mut Reader, end: u64) -> Result<(), Fault> {
        while reader.position < end {
            let start = reader.position;
            // Each function would copy several batches into one.
            reader.scan.lend(self.routes.first().map_or(0, |(spool, _)| spool.room()));
            let Some(routes) = reader.next_until(end).await? else { break };
            for ((spool, takes_all), read) in self.routes.iter_mut().zip(routes) {
                let rows = read.batch.num_rows() as u64;
                match *takes_all && read.position - start <= 2 * rows {
                    true => spool.push_adjacent(read.batch)?,
                    false => spool.push(read.batch)?,
                }
            }
        }
        Ok(())
    }

    pub fn push(&mut self, route: usize, batch: RecordBatch) -> Result<(), Fault> {
        self.routes[route].0.push(batch)
    }

    pub fn join_small_batches(&mut self) -> Result<(), Fault> {
        self.routes.iter_mut().try_for_each(|(spool, _)| spool.join_small_batches())
    }

    pub fn finish(self) -> Result<Step, Fault> {
        let sizes = self.routes.iter().map(|(spool, _)| spool.size()).collect();
        let inputs = self.routes.into_iter().map(|(spool, _)| spool.finish());
        Ok(Step { inputs: inputs.collect::<Result<_, _>>()?, sizes })
    }
}

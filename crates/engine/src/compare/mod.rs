//! Compares the two sides of one bundle as multisets of rows, in bounded memory.
//!
//! The first pass hashes every row, and finds those that the other side lacks. The second reads
//! only as far as it must, to show some of them and to tell which columns changed.

mod side;
mod tally;

use std::hash::RandomState;
use std::path::Path;

use arrow::array::BooleanBufferBuilder;
use rebundle_model::Problem;
use rebundle_model::api::diff::{Change, Sample};
use rebundle_model::comparison::{Comparison, Difference};
use rebundle_model::slot_link::SlotSetup;

use self::side::{Column, Rows, Side};
use self::tally::{Tally, unmatched};
use crate::budget::Budget;
use crate::task::Stores;
use crate::{Fault, check};

struct Bundle<'a> {
    sides: [Side; 2],
    columns: Vec<Column>,
    key: RandomState,
    scratch: &'a Path,
    /// For each side's tally.
    memory: usize,
}

/// What the first pass finds.
struct Matched {
    /// For each row of each side, whether the other side lacks it.
    alone: [BooleanBufferBuilder; 2],
    counts: [u64; 2],
    /// The places of the columns whose values are not the same multiset on both sides.
    uneven: Vec<usize>,
}

/// Unavailable if the store failed.
pub async fn compare(
    comparison: &Comparison,
    setup: &SlotSetup,
    stores: &Stores,
) -> Result<Difference, Problem> {
    difference(comparison, setup, stores).await.map_err(|fault| match fault {
        Fault::Store(message) => Problem::unavailable(message),
        fault => Problem::invalid(fault.to_string()),
    })
}

async fn difference(
    comparison: &Comparison,
    setup: &SlotSetup,
    stores: &Stores,
) -> Result<Difference, Fault> {
    let budget = Budget::new(setup.memory);
    let (sides, columns) = side::open(comparison, stores, budget.scan())?;
    let (key, memory) = (RandomState::new(), budget.operators() / 3);
    let bundle = Bundle { sides, columns, key, scratch: &setup.scratch, memory };
    let matched = bundle.match_rows().await?;
    let [removed, added] = matched.counts;
    let changed = if removed == added {
        matched.uneven.clone()
    } else if removed.min(added) == 0 {
        Vec::new()
    } else {
        bundle.with_replaced_values(&matched).await?
    };
    let mut samples = Vec::new();
    for (side, wanted) in comparison.samples.into_iter().enumerate() {
        samples.extend(bundle.samples(&matched, side, wanted).await?);
    }
    let columns = changed.into_iter().map(|at| bundle.columns[at].name.clone()).collect();
    Ok(Difference { rows: matched.counts, columns, samples })
}

impl Bundle<'_> {
    fn tallies(&self) -> [Tally; 2] {
        [(); 2].map(|()| Tally::new(self.scratch, self.memory))
    }

    async fn match_rows(&self) -> Result<Matched, Fault> {
        let mut tallies = self.tallies();
        let mut alone = [(); 2].map(|()| BooleanBufferBuilder::new(0));
        let mut sums = vec![[0u128; 2]; self.columns.len()];
        for (at, side) in self.sides.iter().enumerate() {
            let mut scan = side.scan();
            while let Some(rows) = side.next(&mut scan).await? {
                let mut hashes = vec![0u128; rows.batch.num_rows()];
                for (column, sums) in self.columns.iter().zip(&mut sums) {
                    for (row, cell) in hashes.iter_mut().zip(column.hashes(&rows, &self.key)?) {
                        (*row, sums[at]) = (row.wrapping_add(cell), sums[at].wrapping_add(cell));
                    }
                }
                for hash in hashes {
                    tallies[at].add(hash, alone[at].len() as u64).map_err(Fault::scratch)?;
                    alone[at].append(false);
                }
            }
        }
        let mut counts = [0; 2];
        let note = |side: usize, row| {
            alone[side].set_bit(row as usize, true);
            counts[side] += 1;
        };
        unmatched(tallies, note).map_err(Fault::scratch)?;
        let uneven = (0..sums.len()).filter(|at| sums[*at][0] != sums[*at][1]).collect();
        Ok(Matched { alone, counts, uneven })
    }

    /// Where the sides have different numbers of rows, every column is uneven. These are the ones
    /// in which each side has a value that the other lacks.
    async fn with_replaced_values(&self, matched: &Matched) -> Result<Vec<usize>, Fault> {
        let mut tallies = self.tallies();
        for (side, tally) in tallies.iter_mut().enumerate() {
            let visit = |rows: &Rows, alone: &[usize]| {
                for (at, column) in self.columns.iter().enumerate() {
                    let hashes = column.hashes(rows, &self.key)?;
                    let mut cells = alone.iter().map(|row| hashes[*row]);
                    cells.try_for_each(|it| tally.add(it, at as u64)).map_err(Fault::scratch)?;
                }
                Ok(())
            };
            self.visit_alone(matched, side, u64::MAX, visit).await?;
        }
        let mut has_own = vec![[false; 2]; self.columns.len()];
        unmatched(tallies, |side, at| has_own[at as usize][side] = true).map_err(Fault::scratch)?;
        Ok((0..has_own.len()).filter(|at| has_own[*at] == [true; 2]).collect())
    }

    async fn samples(
        &self,
        matched: &Matched,
        side: usize,
        wanted: usize,
    ) -> Result<Vec<Sample>, Fault> {
        let mut samples = Vec::new();
        let visit = |Rows { batch, blocks }: &Rows, alone: &[usize]| {
            for &row in alone {
                let names = batch.schema_ref().fields().iter().map(|field| field.name().clone());
                let (change, block) = (Change::BY_SIDE[side], blocks[row]);
                let row = names.zip(check::cells(batch, row)?).collect();
                samples.push(Sample { change, block, row });
            }
            Ok(())
        };
        self.visit_alone(matched, side, wanted as u64, visit).await?;
        Ok(samples)
    }

    /// Visits the first `most` rows of a side that the other lacks, a batch at a time.
    async fn visit_alone(
        &self,
        matched: &Matched,
        side: usize,
        most: u64,
        mut visit: impl FnMut(&Rows, &[usize]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut left = matched.counts[side].min(most) as usize;
        if left == 0 {
            return Ok(());
        }
        let (mut scan, mut passed) = (self.sides[side].scan(), 0);
        while left > 0
            && let Some(rows) = self.sides[side].next(&mut scan).await?
        {
            let is_alone = |row: &usize| matched.alone[side].get_bit(passed + row);
            let alone: Vec<_> = (0..rows.batch.num_rows()).filter(is_alone).take(left).collect();
            if !alone.is_empty() {
                visit(&rows, &alone)?;
            }
            (passed, left) = (passed + rows.batch.num_rows(), left - alone.len());
        }
        Ok(())
    }
}

//! A hash join that keeps the order of its left side. Where each left row has one match, as in most
//! joins of a chain's tables, the left columns stay in place and only the right ones are gathered.

use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::JoinType;
use datafusion::error::Result;
use itertools::Itertools;
use rebundle_columnar::is_true;

use super::held::Held;
use super::keys::{KeyTable, NONE};
use super::{Map, Node, Step};
use crate::batches::assemble;

pub struct Join {
    pub sides: [Side; 2],
    /// How many of each side's first columns are its keys.
    pub keys: usize,
    /// Inner, left, left semi or left anti.
    pub kind: JoinType,
    pub nulls_match: bool,
    /// Gives one boolean from the [`Side::tested`] columns of both sides.
    pub condition: Option<Map>,
}

pub struct Side {
    pub node: Node,
    /// Places among the node's columns.
    pub tested: Vec<usize>,
    pub kept: Vec<usize>,
    /// Makes the side's output from the `kept` columns, before the join or after, whichever has fewer rows.
    pub map: Option<Map>,
}

/// Rows of the left side, rising, and the row of the right side for each.
#[derive(Default)]
struct Pairs {
    left: Vec<u32>,
    right: Vec<u32>,
}

impl Join {
    pub async fn run(&self, schema: &SchemaRef, step: &Step) -> Result<Held> {
        let [left_side, right_side] = &self.sides;
        let (left, right) = (left_side.node.run(step).await?, right_side.node.run(step).await?);
        let table = step.table(&right_side.node, &right.columns()[..self.keys])?;
        let memory = step.memory.new_empty();
        let numbers = table.keys.find(&left.columns()[..self.keys], self.nulls_match)?;
        let wants_all = self.condition.is_some() || self.gives_right();
        let mut pairs = match wants_all && !table.keys.is_unique() {
            true => Pairs::all(&numbers, &table.keys, |bytes| memory.try_grow(bytes))?,
            false => Pairs::firsts(numbers, &table.keys),
        };
        if let Some(condition) = &self.condition {
            let tested = |side: &Side, rows: &RecordBatch, places| {
                Held::gather(&rows.project(&side.tested)?, places, &memory)
            };
            let tested =
                [tested(left_side, &left, &pairs.left)?, tested(right_side, &right, &pairs.right)?];
            let answers = condition.run(beside(&condition.input, tested)?.batch, step).await?;
            let passed = is_true(answers.column(0).as_boolean());
            let pick = |rows: &[u32]| passed.set_indices().map(|at| rows[at]).collect();
            pairs = Pairs { left: pick(&pairs.left), right: pick(&pairs.right) };
        }
        let pairs = pairs.of_kind(self.kind, 0..left.num_rows() as u32);
        let left = left_side.output(left, &pairs.left, step).await?;
        match self.gives_right() {
            true => beside(schema, [left, right_side.output(right, &pairs.right, step).await?]),
            false => beside(schema, [left]),
        }
    }

    fn gives_right(&self) -> bool {
        matches!(self.kind, JoinType::Inner | JoinType::Left)
    }
}

impl Side {
    async fn output(&self, all: Held, rows: &[u32], step: &Step) -> Result<Held> {
        let kept = all.project(&self.kept)?;
        let Some(map) = &self.map else { return Held::gather(&kept, rows, &step.memory) };
        // A row that has no match must not fail the step.
        if kept.num_rows() < rows.len()
            && let Ok(mapped) = map.run(kept.clone(), step).await
        {
            return Held::gather(&mapped, rows, &step.memory);
        }
        let gathered = Held::gather(&kept, rows, &step.memory)?;
        map.run(gathered.batch.clone(), step).await
    }
}

impl Pairs {
    fn firsts(mut numbers: Vec<u32>, table: &KeyTable) -> Self {
        let mut left = (0..numbers.len() as u32).collect_vec();
        if numbers.contains(&NONE) {
            // Nothing could predict which rows match, so there is no branch on that.
            let mut count = 0;
            for row in 0..numbers.len() {
                let number = numbers[row];
                (left[count], numbers[count]) = (row as u32, number);
                count += usize::from(number != NONE);
            }
            left.truncate(count);
            numbers.truncate(count);
        }
        if !table.is_unique() {
            numbers.iter_mut().for_each(|it| *it = table.firsts[*it as usize]);
        }
        Self { left, right: numbers }
    }

    fn all(
        numbers: &[u32],
        table: &KeyTable,
        charge: impl Fn(usize) -> Result<()>,
    ) -> Result<Self> {
        let (starts, rows) = table.rows_by_key();
        let matches = |number: &u32| match *number {
            NONE => &[],
            at => &rows[starts[at as usize] as usize..starts[at as usize + 1] as usize],
        };
        let count: usize = numbers.iter().map(|it| matches(it).len()).sum();
        // Each later stage copies the pairs once.
        charge(count * size_of::<[u32; 4]>())?;
        let mut pairs = Self { left: Vec::with_capacity(count), right: Vec::with_capacity(count) };
        for (number, row) in zip(numbers, 0..) {
            pairs.right.extend_from_slice(matches(number));
            pairs.left.resize(pairs.right.len(), row);
        }
        Ok(pairs)
    }

    /// Takes the pairs that match, and all rows of the left side.
    fn of_kind(mut self, kind: JoinType, rows: Range<u32>) -> Self {
        match kind {
            JoinType::Inner => self,
            JoinType::LeftSemi => {
                self.left.dedup();
                self
            }
            _ => {
                let (mut kept, mut matches) =
                    (Self::default(), zip(self.left, self.right).peekable());
                for row in rows {
                    let mut is_matched = false;
                    while let Some((_, right)) = matches.next_if(|(left, _)| *left == row) {
                        is_matched = true;
                        kept.right.extend((kind == JoinType::Left).then_some(right));
                    }
                    kept.right.extend((!is_matched).then_some(NONE));
                    kept.left.resize(kept.right.len(), row);
                }
                kept
            }
        }
    }
}

/// The columns of all `parts`, which have equally many rows.
fn beside<const N: usize>(schema: &SchemaRef, parts: [Held; N]) -> Result<Held> {
    let columns = parts.iter().flat_map(|it| it.columns()).map(Arc::clone).collect();
    let batch = assemble(schema, columns, parts[0].num_rows())?;
    let memory = parts[0].memory.new_empty();
    memory.grow(parts.iter().map(|it| it.memory.size()).sum());
    Ok(Held { batch, memory })
}

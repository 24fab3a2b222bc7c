//! A hash join that keeps the order of its left side. Where each left row has one match, as in most
//! joins of a chain's tables, the left columns stay in place and only the right ones are gathered.

use std::iter::zip;
use std::ops::Range;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::JoinType;
use datafusion::error::Result;
use itertools::Itertools;
use rebundle_columnar::is_true;
use rebundle_kernels::keys::KeyTable;
use rebundle_kernels::{NULL, count_nulls, set_places};

use super::held::Held;
use super::{Map, Node, Step};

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
            let answers =
                condition.run(Held::beside(&condition.input, tested)?.batch, step).await?;
            let passed = set_places(&is_true(answers.column(0).as_boolean()));
            let pick = |rows: &[u32]| passed.iter().map(|at| rows[*at as usize]).collect();
            pairs = Pairs { left: pick(&pairs.left), right: pick(&pairs.right) };
        }
        let pairs = pairs.of_kind(self.kind, 0..left.num_rows() as u32);
        let left = left_side.output(left, &pairs.left, step).await?;
        match self.gives_right() {
            true => {
                Held::beside(schema, [left, right_side.output(right, &pairs.right, step).await?])
            }
            false => Held::beside(schema, [left]),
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
        if count_nulls(&numbers) > 0 {
            // Nothing could predict which rows match, so there is no branch on that.
            let mut count = 0;
            for row in 0..numbers.len() {
                let number = numbers[row];
                (left[count], numbers[count]) = (row as u32, number);
                count += usize::from(number != NULL);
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
        let by_key = table.rows_by_key();
        let matches = |number: &u32| match *number {
            NULL => &[],
            at => &by_key.rows[by_key.places(at)],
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
            JoinType::Left if self.left.is_sorted_by(|a, b| a < b) => {
                let mut right = vec![NULL; rows.len()];
                zip(self.left, self.right).for_each(|(row, other)| right[row as usize] = other);
                Self { left: rows.collect(), right }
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
                    kept.right.extend((!is_matched).then_some(NULL));
                    kept.left.resize(kept.right.len(), row);
                }
                kept
            }
        }
    }
}

//! The functions that analysts run, as SQL and as what that SQL means.

use itertools::Itertools;

use super::Name;
use super::chain::{BUNDLE_BLOCKS, Chain, Columns, NULL, Row, in_blocks};

/// In hundreds of blocks.
const AHEAD: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    pub shape: Shape,
    /// As many as the shape reads.
    pub sources: Vec<Name>,
    /// Added to every value, so that rows show how often it was applied.
    pub plus: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Copy,
    /// Drops one row in so many.
    Filter(u32),
    BlockTotals,
    BundleTotal,
    Union,
    Join,
    LeftJoin,
    /// The first source's rows, with the second's values in the place of their own.
    Lookup,
    /// The first source's rows. The second stands for one that fills a column which nobody looks at.
    Enrich,
    /// The first source's rows, and those of the second whose keys it lacks.
    Patch,
    /// The first source's rows, plus the total of the second's a few hundred blocks on. That is read whole.
    Ahead,
}

impl Shape {
    pub fn sources(self) -> usize {
        match self {
            Self::Copy | Self::Filter(_) | Self::BlockTotals | Self::BundleTotal => 1,
            Self::Union
            | Self::Join
            | Self::LeftJoin
            | Self::Lookup
            | Self::Enrich
            | Self::Patch
            | Self::Ahead => 2,
        }
    }

    /// The rows of each source that reach the output, under the keys that they have there.
    fn select(self, inputs: &[&[Row]]) -> [Vec<Row>; 2] {
        let (left, right) = (inputs[0], inputs.get(1).copied().unwrap_or_default());
        let matched = |rows: &[Row], others: &[Row], wanted: bool| {
            let mut others = others.iter().map(Row::key).peekable();
            let is_wanted = |row: &Row| {
                while others.next_if(|key| *key < row.key()).is_some() {}
                (others.peek() == Some(&row.key())) == wanted
            };
            rows.iter().copied().filter(is_wanted).collect()
        };
        let moved = |blocks: u32| {
            left.iter()
                .map(|it| Row { block: it.block / blocks * blocks, index: 0, ..*it })
                .collect()
        };
        match self {
            Self::Copy | Self::Union => [left.to_vec(), right.to_vec()],
            Self::Enrich | Self::Ahead => [left.to_vec(), Vec::new()],
            Self::Filter(every) => {
                let is_kept = |row: &Row| !(row.block + row.index).is_multiple_of(every);
                [left.iter().copied().filter(is_kept).collect(), Vec::new()]
            }
            Self::BlockTotals => [moved(1), Vec::new()],
            Self::BundleTotal => [moved(BUNDLE_BLOCKS), Vec::new()],
            Self::Join => [matched(left, right, true), matched(right, left, true)],
            Self::LeftJoin | Self::Lookup => [left.to_vec(), matched(right, left, true)],
            Self::Patch => [left.to_vec(), matched(right, left, false)],
        }
    }

    /// Every input row that has a part in the output, with its value as it was.
    pub fn trace(self, inputs: &[&[Row]]) -> Vec<Row> {
        let [mut left, right] = self.select(inputs);
        if self == Self::Lookup {
            // Only the keys are left, and the first row of each stands for it.
            left.dedup_by_key(|row| row.key());
        }
        left.into_iter().merge_by(right, |a, b| a.key() <= b.key()).collect()
    }
}

fn summed(rows: Vec<Row>) -> Vec<Row> {
    let add = |a: Row, b: Row| match a.key() == b.key() {
        true => Ok(Row { value: a.value + b.value, ..a }),
        false => Err((a, b)),
    };
    rows.into_iter().coalesce(add).collect()
}

impl Function {
    /// The output for one bundle. All rows are in order.
    pub fn apply(&self, inputs: &[&[Row]]) -> Vec<Row> {
        let [mut rows, right] = self.shape.select(inputs);
        match self.shape {
            Shape::BlockTotals | Shape::BundleTotal => rows = summed(rows),
            Shape::Join | Shape::LeftJoin | Shape::Lookup => {
                let sums = summed(right);
                for row in &mut rows {
                    let found = sums.binary_search_by_key(&row.key(), Row::key);
                    let own = if self.shape == Shape::Lookup { 0 } else { row.value };
                    row.value = own + found.map_or(0, |place| sums[place].value);
                }
            }
            Shape::Ahead => {
                for row in &mut rows {
                    let first = (row.block / 100 + AHEAD) * 100;
                    row.value += in_blocks(inputs[1], first..first + 100)
                        .iter()
                        .map(|it| it.value % 97)
                        .sum::<i64>();
                }
            }
            Shape::Copy | Shape::Filter(_) | Shape::Union | Shape::Enrich | Shape::Patch => {
                rows.extend(right)
            }
        }
        rows.iter_mut().filter(|row| row.value != NULL).for_each(|row| row.value += self.plus);
        rows.sort();
        rows
    }

    pub fn sql(&self, chain: &Chain) -> String {
        let read = |name: &Name| {
            let Columns { index, value, .. } = chain.columns(name.dataset());
            format!("(select block_number, {index} as k, {value} as v from {name})")
        };
        let (x, y) = (read(&self.sources[0]), self.sources.get(1).map(read).unwrap_or_default());
        // Summed, so that a history of joins does not multiply rows without bound.
        let sums = format!("(select block_number, k, sum(v) as v from {y} group by 1, 2)");
        let on = "on x.block_number = y.block_number and x.k = y.k";
        let body = match self.shape {
            Shape::Copy => format!("select * from {x}"),
            Shape::Filter(n) => format!("select * from {x} where (block_number + k) % {n} <> 0"),
            Shape::BlockTotals => {
                format!("select block_number, 0 as k, sum(v) as v from {x} group by 1")
            }
            Shape::BundleTotal => format!(
                "select first as block_number, 0 as k, sum(v) as v \
                 from (select block_number / 1000 * 1000 as first, v from {x}) group by 1"
            ),
            Shape::Union => format!("select * from {x} union all select * from {y}"),
            Shape::Join => {
                format!("select x.block_number, x.k, x.v + y.v as v from {x} x join {sums} y {on}")
            }
            Shape::LeftJoin => format!(
                "select x.block_number, x.k, x.v + coalesce(y.v, 0) as v \
                 from {x} x left join {sums} y {on}"
            ),
            Shape::Lookup => format!(
                "select x.block_number, x.k, coalesce(y.v, 0) as v \
                 from {x} x left join {sums} y {on}"
            ),
            Shape::Enrich => format!("select x.* from {x} x left join {sums} y {on}"),
            Shape::Ahead => format!(
                "select x.block_number, x.k, x.v + coalesce(y.v, 0) as v from {x} x left join \
                 (select block_number / 100 as era, sum(v % 97) as v from {y} group by 1) y \
                 on y.era = x.block_number / 100 + {AHEAD}"
            ),
            Shape::Patch => format!(
                "select * from {x} union all \
                 select y.* from {y} y left join {x} x {on} where x.k is null"
            ),
        };
        format!("select block_number, k, v + {} as v from ({body})", self.plus)
    }
}

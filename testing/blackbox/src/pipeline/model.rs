//! The tables of a pipeline: each one's function as an analyst writes it, and as plain Rust.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use Table::*;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[strum(serialize_all = "lowercase")]
pub enum Table {
    /// An import with blocks.
    Logs,
    /// An imported lookup.
    Tokens,
    /// Row by row.
    Swaps,
    /// Python, with a `SOURCE` that joins the lookup.
    Scaled,
    /// An outer join to the lookup.
    Priced,
    /// A window across bundles.
    Running,
    /// A group whose rows move between bundles.
    Latest,
    /// A group with no block column.
    Totals,
    /// A join to a table with blocks, which is read whole.
    Active,
    /// A join to a table without blocks.
    Shares,
}

pub const IMPORTS: [Table; 2] = [Logs, Tokens];
/// Inputs come first.
pub const TARGETS: [Table; 8] = [Swaps, Scaled, Priced, Running, Latest, Totals, Active, Shares];

/// A column that a table lacks is null.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    pub block_number: Option<i64>,
    pub log_index: Option<i64>,
    pub token: i64,
    pub amount: i64,
    pub extra: Option<i64>,
}

/// Sorted.
pub type Rows = Vec<Row>;

impl Row {
    pub fn bundle(&self) -> i64 {
        self.block_number.unwrap_or(0) / 1000
    }
}

/// One run. No two add the same number to `amount`, so a row shows which made it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub reach: Reach,
    pub adds: i64,
    /// It has the column `extra`.
    pub wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    All,
    /// One that is never the table's last.
    Bundle(i64),
    /// All blocks, read from the table itself.
    Update,
}

impl Step {
    fn apply(self, row: Row) -> Row {
        Row { amount: row.amount + self.adds, extra: self.wide.then_some(self.adds), ..row }
    }
}

impl Table {
    pub fn inputs(self) -> &'static [Table] {
        match self {
            Logs | Tokens => &[],
            Swaps => &[Logs],
            Scaled => &[Logs, Tokens],
            Priced => &[Swaps, Tokens],
            Running | Latest | Totals => &[Swaps],
            Active => &[Logs, Latest],
            Shares => &[Swaps, Totals],
        }
    }

    /// Whether it is `other`, or is made from it.
    pub fn rests_on(self, other: Table) -> bool {
        self == other || self.inputs().iter().any(|input| input.rests_on(other))
    }

    pub fn spans_bundles(self) -> bool {
        matches!(self, Running | Latest | Totals)
    }

    /// The file's extension and text. SQL takes [`Step::adds`] as a parameter.
    pub fn function(self, step: Step) -> (&'static str, String) {
        let (row, itself) = ("t.block_number, t.log_index, t.token", format!("{self} t"));
        let (keys, amount, from) = match self {
            _ if step.reach == Reach::Update => (row, "amount", itself.as_str()),
            Logs | Tokens => unreachable!("{self} is imported"),
            Swaps => (row, "amount", "logs t WHERE amount % 5 <> 0"),
            Scaled => {
                let wide = if step.wide { "True" } else { "False" };
                let text = include_str!("scaled.py");
                return ("py", text.replace("0, False", &format!("{}, {wide}", step.adds)));
            }
            Priced => (
                row,
                "t.amount * coalesce(k.amount, 1)",
                "swaps t LEFT JOIN tokens k ON k.token = t.token",
            ),
            Running => (
                row,
                "sum(amount) OVER (PARTITION BY token ORDER BY block_number, log_index)",
                "swaps t",
            ),
            Latest => {
                ("max(block_number) AS block_number, token", "sum(amount)", "swaps GROUP BY token")
            }
            Totals => ("token", "sum(amount)", "swaps GROUP BY token"),
            Active => (row, "t.amount + k.amount", "logs t JOIN latest k ON k.token = t.token"),
            Shares => (row, "k.amount - t.amount", "swaps t JOIN totals k ON k.token = t.token"),
        };
        let extra = if step.wide { ", CAST($adds AS BIGINT) AS extra" } else { "" };
        (
            "sql",
            format!("SELECT {keys}, CAST({amount} + $adds AS BIGINT) AS amount{extra} FROM {from}"),
        )
    }

    /// The rows that these standing runs, oldest first, make of whole inputs.
    pub fn make(self, runs: &[Step], inputs: &[&[Row]]) -> Rows {
        let by_recipe = |plain: Row| {
            runs.iter().fold(plain, |row, step| match step.reach {
                Reach::Bundle(bundle) if bundle != plain.bundle() => row,
                Reach::All | Reach::Bundle(_) => step.apply(plain),
                Reach::Update => step.apply(row),
            })
        };
        self.query(inputs).into_iter().map(by_recipe).sorted().collect()
    }

    fn query(self, inputs: &[&[Row]]) -> Rows {
        let side = inputs.get(1).into_iter().copied().flatten();
        let side: BTreeMap<_, _> = side.map(|row| (row.token, row.amount)).collect();
        let mut sums = BTreeMap::new();
        let rows = inputs[0].iter().filter_map(|row| {
            let (own, other) = (row.amount, side.get(&row.token));
            let amount = match self {
                Logs | Tokens => unreachable!("{self} is imported"),
                Swaps => Some(own).filter(|own| own % 5 != 0)?,
                Scaled => own * other?,
                Priced => own * other.unwrap_or(&1),
                Running | Latest | Totals => {
                    *sums.entry(row.token).and_modify(|sum| *sum += own).or_insert(own)
                }
                Active => own + other?,
                Shares => other? - own,
            };
            Some(Row { amount, ..*row })
        });
        if !matches!(self, Latest | Totals) {
            return rows.collect();
        }
        let last: BTreeMap<_, _> = rows.map(|row| (row.token, row)).collect();
        let group = |row: Row| {
            let block_number = row.block_number.filter(|_| self == Latest);
            Row { block_number, log_index: None, ..row }
        };
        last.into_values().map(group).collect()
    }
}

//! Says what workers are to compare of a bundle's rows and those that would replace them, and what
//! their answer means.

use itertools::Itertools;
use rebundle_model::inspection::{Difference, KeptRows, Side, Sides, Unproven};
use rebundle_model::schema::Column;
use rebundle_model::{Problem, TableName};
use xxhash_rust::xxh3::xxh3_128;

use super::overhang::Overhang;
use crate::state::load;
use crate::state::records::{Content, Table, TableKind};
use crate::{Records, Result};

/// It has to be made before the new files may replace the held ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    target: TableName,
    pub sides: Box<Sides>,
    demand: Box<Demand>,
    /// A column of the held rows that the new ones lack.
    dropped: Option<String>,
}

/// Why the held rows must stay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Demand {
    /// Every one of them, since the new ones do not replace them freely.
    Unproven(Unproven),
    Overhang(Overhang),
}

/// A bundle's rows, with their columns and the name of their block column.
pub(super) type Rows<'a> = (&'a Content, &'a [Column], &'a str);

pub(super) fn columns_of(table: &Table) -> &[Column] {
    match &table.kind {
        TableKind::Target(it) => it.columns(),
        TableKind::Imported(_) => &[],
    }
}

impl Comparison {
    /// None if the records show that nothing is lost.
    pub(super) fn new(
        records: &dyn Records,
        target: &Table,
        held: &Content,
        (new, new_columns, new_block_column): Rows,
        demand: Demand,
    ) -> Result<Option<Self>> {
        let is_same = held.digest().zip(new.digest()).is_some_and(|(a, b)| a.has_same_rows(b));
        if is_same || held.files.is_empty() {
            return Ok(None);
        }
        let overhang = if let Demand::Overhang(it) = &demand { Some(it) } else { None };
        let except = overhang.map(|it| it.excused.clone()).unwrap_or_default();
        let named = |all: &[Column], name: &str| all.iter().find(|it| it.name == name).cloned();
        let maker = |it: &Content| load::run(records, &it.made_by().run);
        let (then, now) = (maker(held)?, maker(new)?);
        // No input shows in the time of a run.
        let is_stamp = |name| then.stamps.contains(name) || now.stamps.contains(name);
        let counts = |old| overhang.is_none_or(|it| it.tells_rows_apart(old));
        let (mut kept, mut dropped) =
            (KeptRows { held: Vec::new(), new: Vec::new(), except }, None);
        for old in then.opened.columns.iter().filter(|it| !is_stamp(&it.name) && counts(it)) {
            match named(new_columns, &old.name) {
                Some(new) => {
                    kept.held.push(old.clone());
                    kept.new.push(new);
                }
                None => dropped = dropped.or(Some(old.name.clone())),
            }
        }
        let side = |rows: &Content, columns, block_column| Side {
            files: rows.files.clone(),
            block_column: named(columns, block_column),
        };
        let held = side(held, columns_of(target), &target.block_column);
        let new = side(new, new_columns, new_block_column);
        let keys = [&held, &new].map(|it| it.files.iter().map(|it| &it.key).collect_vec());
        let key = format!("{:x}", xxh3_128(format!("{keys:?}{kept:?}").as_bytes()));
        let sides = Sides { key, held, new, kept }.into();
        Ok(Some(Self { target: target.name.clone(), sides, demand: demand.into(), dropped }))
    }

    /// Why the table `new` may not be published over these rows, if that is so by what was `found`.
    pub fn publish_refusal(&self, new: &TableName, found: &Difference) -> Option<Problem> {
        let (Unproven { cause, way_on }, old) = (self.why(), &self.target);
        let message = match found {
            Difference::Found { lost } => {
                format!("`{new}` lacks {} that `{old}` has, and {cause}", self.loss(*lost)?)
            }
            Difference::Unreadable(key) if self.sides.held.has(key) => {
                format!(
                    "`{new}` must have every row of `{old}`, since {cause}, but {key} cannot be read"
                )
            }
            Difference::Unreadable(key) => {
                let problem =
                    Problem::conflict(format!("`{new}` is damaged: {key} cannot be read"));
                return Some(
                    problem.hint(format!(
                        "`rebundle verify {new}` prints the command that repairs it"
                    )),
                );
            }
        };
        Some(Problem::conflict(message).hint(format!(
            "{way_on}. If `{old}` is meant to lose rows, run `rebundle publish {new} --as {old} --allow-shrink`"
        )))
    }

    fn why(&self) -> Unproven {
        match &*self.demand {
            Demand::Unproven(it) => it.clone(),
            Demand::Overhang(it) => it.why(&self.target),
        }
    }

    /// What the held rows would lose, if a row of the block `lost` is among that.
    fn loss(&self, lost: Option<u64>) -> Option<String> {
        Some(match (&self.dropped, &self.sides.held.block_column) {
            (Some(column), _) => format!("the column `{column}`"),
            (None, Some(_)) => format!("rows or values of block {}", lost?),
            (None, None) => lost.map(|_| "rows or values".into())?,
        })
    }

    /// Why the bundle stays as it is, if the held file with this `key` cannot be read.
    pub(crate) fn unreadable(&self, key: &str) -> String {
        let target = &self.target;
        let (why, or) = match &*self.demand {
            Demand::Unproven(Unproven { cause, way_on }) => (
                format!("must keep every row, since {cause}"),
                format!(", {way_on}, and repeat this run"),
            ),
            Demand::Overhang(Overhang { command, .. }) => (
                "may lose no rows while a source lags".into(),
                format!(" let it lose some: `{command}`"),
            ),
        };
        format!(
            "`{target}` {why}, but {key} cannot be read; repair it as `rebundle verify {target}` says. Or{or}"
        )
    }

    /// Why the bundle stays as it is, if it does.
    pub(crate) fn reason(&self, lost: Option<u64>) -> Option<String> {
        let (target, loss) = (&self.target, self.loss(lost)?);
        let or = match &*self.demand {
            Demand::Unproven(_) => ", and repeat this run".into(),
            Demand::Overhang(Overhang { command, .. }) => format!(
                ". A fix that is meant to drop or change rows needs `--allow-shrink`: `{command}`"
            ),
        };
        let Unproven { cause, way_on } = self.why();
        Some(format!("`{target}` would lose {loss}, and {cause}; {way_on}{or}"))
    }
}

//! Says what workers are to compare of a bundle's rows and those that would replace them, and what
//! their answer means.

use itertools::Itertools;
use rebundle_model::BlockSet;
use rebundle_model::census::{Shortfall, Sign};
use rebundle_model::inspection::{Difference, KeptRows, Leeway, Side, Sides, Survival, Unproven};
use rebundle_model::job::DataFile;
use rebundle_model::schema::Column;
use rebundle_model::{Problem, TableName};
use xxhash_rust::xxh3::xxh3_128;

use super::overhang::Overhang;
use super::rivals::Stake;
use crate::state::load;
use crate::state::records::{Content, Table, TableKind};
use crate::{Records, Result};

/// A bundle must keep every row that it has, `except` in these blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct MustKeep {
    pub why: Unproven,
    pub except: BlockSet,
}

/// A `shortfall` that holds if the target would lose what is at `stake`. Rows count only in its blocks.
/// Values count in any, since a total need not stand under the blocks that it counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watch {
    pub stake: Stake,
    pub shortfall: Shortfall,
    pub ground: Ground,
    /// As in a [`Survival`].
    pub if_rows_in: Option<BlockSet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// Its import has an old one's counts, which is enough if the held rows cannot be read.
    Move,
    /// Its import chooses rows, so fewer of those are the plainer sign.
    Choice,
    /// Its import is only joined once more, or a table between has gained or lost a join.
    Rejoin,
    Other,
}

impl Watch {
    pub fn new(stake: Stake, shortfall: Shortfall) -> Self {
        Self { stake, shortfall, ground: Ground::Other, if_rows_in: None }
    }

    /// For these `blocks` of an `import`, where the `former` one gave what is at `stake`.
    pub fn over(former: &TableName, stake: Stake, import: &TableName, blocks: BlockSet) -> Self {
        let sign = match &stake {
            Stake::Rows | Stake::Everything(_) => Sign::LessOutput,
            Stake::Values { column, .. } => {
                Sign::OtherValues { former: former.clone(), column: column.clone() }
            }
        };
        Self::new(stake, Shortfall { import: import.clone(), sign, blocks })
    }

    #[must_use]
    pub fn on(self, ground: Ground) -> Self {
        Self { ground, ..self }
    }

    /// Itself, and one for each column of the `target` if everything is at stake.
    fn spelt_out(self, target: &Table) -> Vec<Self> {
        let Stake::Everything(former) = &self.stake else { return vec![self] };
        let names = columns_of(target).iter().map(|it| &it.name);
        let each = names.filter(|it| **it != target.block_column).map(|name| {
            let (column, heirs) = (name.clone(), vec![name.clone()]);
            let stake = Stake::Values { column, heirs, is_exact: false, leeway: Leeway::None };
            Self::over(former, stake, &self.shortfall.import, self.shortfall.blocks.clone())
        });
        each.chain([self.clone()]).collect()
    }
}

/// It has to be made before the new files may replace the held ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    target: TableName,
    pub sides: Box<Sides>,
    of_rows: Vec<Shortfall>,
    /// One for each of [`Sides::columns`].
    of_columns: Vec<(Shortfall, Ground)>,

    why: Option<Box<Unproven>>,
    /// A column of the held rows that the new ones lack.
    dropped: Option<String>,
    overhang: Option<Overhang>,
    /// The held rows were made by the same function from the same files, or from an export with the same
    /// counts. If they are lost, the new ones may take their place.
    pub(crate) is_replay: bool,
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
    #[allow(dead_code)]
    pub(super) fn new(
        records: &dyn Records,
        target: &Table,
        held: &Content,
        (new, new_columns, new_block_column): Rows,
        keep: Option<MustKeep>,
        overhang: Option<Overhang>,
    ) -> Result<Option<Self>> {
        let is_same = held.digest().zip(new.digest()).is_some_and(|(a, b)| a.has_same_rows(b));
        if is_same || held.files.is_empty() || keep.is_none() && overhang.is_none() {
            return Ok(None);
        }
        let named = |all: &[Column], name: &str| all.iter().find(|it| it.name == name).cloned();
        let (mut kept, mut why, mut dropped) = (None, None, None);
        if let Some(keep) = keep {
            let mut pairs = Vec::new();
            for old in load::run(records, &held.made_by().run)?.opened.columns {
                match named(new_columns, &old.name) {
                    Some(new) => pairs.push((old, new)),
                    None => dropped = dropped.or(Some(old.name)),
                }
            }
            let (held, new) = pairs.into_iter().unzip();
            (kept, why) =
                (Some(KeptRows { held, new, except: keep.except }), Some(keep.why.into()));
        }
        let side = |rows: &Content, columns, block_column| Side {
            files: rows.files.clone(),
            block_column: named(columns, block_column),
        };
        let held = side(held, columns_of(target), &target.block_column);
        let new = side(new, new_columns, new_block_column);
        let keys = [&held, &new].map(|it| it.files.iter().map(|it| &it.key).collect_vec());
        let key = format!("{:x}", xxh3_128(format!("{keys:?}{kept:?}").as_bytes()));
        let sides = Sides { key, held, new, columns: Vec::new(), kept }.into();
        let (of_rows, of_columns, is_replay) = Default::default();
        let target = target.name.clone();
        Ok(Some(Self { target, sides, of_rows, of_columns, why, dropped, overhang, is_replay }))
    }

    /// Why the table `new` may not be published over these rows, if that is so by what was `found`.
    pub fn publish_refusal(&self, new: &TableName, found: &Difference) -> Option<Problem> {
        let (Unproven { cause, way_on }, old) = (self.why.as_deref()?, &self.target);
        let message = match found {
            Difference::Found { lost, .. } => {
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

    /// What the held rows would lose, if a row of the block `lost` is among that.
    fn loss(&self, lost: Option<u64>) -> Option<String> {
        Some(match (&self.dropped, &self.sides.held.block_column) {
            (Some(column), _) => format!("the column `{column}`"),
            (None, Some(_)) => format!("rows or values of block {}", lost?),
            (None, None) => lost.map(|_| "rows or values".into())?,
        })
    }

    /// None if the records show that nothing is lost.
    pub(super) fn of(
        target: &Table,
        held: &Content,
        new: Rows,
        watches: Vec<Watch>,
        overhang: Option<Overhang>,
    ) -> Option<Self> {
        let is_same = held.digest().zip(new.0.digest()).is_some_and(|(a, b)| a.has_same_rows(b));
        let named = |all: &[Column], name: &str| all.iter().find(|it| it.name == name).cloned();
        let (mut of_rows, mut of_columns, mut columns) = (Vec::new(), Vec::new(), Vec::new());
        let is_replay = overhang.is_none() && watches.iter().all(|it| it.ground == Ground::Move);
        for Watch { stake, shortfall, ground, if_rows_in } in
            watches.into_iter().flat_map(|it| it.spelt_out(target))
        {
            let Stake::Values { column, heirs, is_exact, leeway } = stake else {
                of_rows.push(shortfall);
                continue;
            };
            let heirs = heirs.iter().filter_map(|it| named(new.1, it)).collect();
            let survival = named(columns_of(target), &column).map(|held| Survival {
                held,
                heirs,
                is_exact,
                leeway,
                if_rows_in,
            });
            if let Some(survival) = survival.filter(|it| !columns.contains(it)) {
                columns.push(survival);
                of_columns.push((shortfall, ground));
            }
        }
        let is_watched = |file: &&DataFile| {
            !columns.is_empty()
                || overhang.is_some()
                || of_rows.iter().any(|it| it.blocks.overlaps(file.blocks))
        };
        let side = |(content, columns, block_column): Rows| Side {
            files: content.files.iter().filter(is_watched).cloned().collect(),
            block_column: named(columns, block_column),
        };
        let (held, new) = (side((held, columns_of(target), &target.block_column)), side(new));
        if is_same || held.files.is_empty() {
            return None;
        }
        let keys = [&held, &new].map(|it| it.files.iter().map(|it| &it.key).collect_vec());
        let key = format!("{:x}", xxh3_128(format!("{keys:?}{columns:?}").as_bytes()));
        let (target, sides) =
            (target.name.clone(), Sides { key, held, new, columns, kept: None }.into());
        Some(Self {
            target,
            sides,
            of_rows,
            of_columns,
            why: None,
            dropped: None,
            overhang,
            is_replay,
        })
    }

    /// Why the bundle stays as it is, if the held file with this `key` cannot be read.
    pub(crate) fn unreadable(&self, key: &str) -> String {
        let watched = self.of_rows.iter().chain(self.of_columns.iter().map(|it| &it.0)).next();
        let target = &self.target;
        if let Some(Unproven { cause, way_on }) = self.why.as_deref() {
            return format!(
                "`{target}` must keep every row, since {cause}, but {key} cannot be read; repair it as \
                 `rebundle verify {target}` says. Or, {way_on}, and repeat this run"
            );
        }
        let Some(Shortfall { import, .. }) = watched else {
            return format!("{key} cannot be read; repair it as `rebundle verify {target}` says");
        };
        format!(
            "source `{import}` may have a gap, and {key}, whose rows would show it, cannot be read; \
             repair it as `rebundle verify {target}` says. If that has failed, vouch for the \
             source with `rebundle import --blocks`, and repeat this run"
        )
    }

    /// Why the bundle stays as it is, if it does.
    pub(crate) fn reason(
        &self,
        fewer_rows: &BlockSet,
        lost: Option<u64>,
        column: Option<usize>,
    ) -> Option<String> {
        if let Some((Unproven { cause, way_on }, loss)) = self.why.as_deref().zip(self.loss(lost)) {
            return Some(format!(
                "`{}` would lose {loss}, and {cause}; {way_on}, and repeat this run",
                self.target
            ));
        }
        let moved = self.overhang.as_ref().and_then(|it| it.reason(&self.target, fewer_rows));
        moved.or_else(|| Some(super::reason(&self.shortfall(fewer_rows, column)?, &self.target)))
    }

    /// From what was [found](rebundle_model::inspection::Difference::Found).
    pub fn shortfall(&self, fewer_rows: &BlockSet, column: Option<usize>) -> Option<Shortfall> {
        let of_rows = self.of_rows.iter().find_map(|it| {
            let blocks = it.blocks.intersection(fewer_rows).hull()?.into();
            Some(Shortfall { blocks, ..it.clone() })
        });
        match column.map(|at| self.of_columns[at].clone()) {
            Some((it, Ground::Choice)) => of_rows.or(Some(it)),
            Some((it, Ground::Move | Ground::Rejoin | Ground::Other)) => Some(it),
            None => of_rows,
        }
    }
}

//! A published copy never takes away a change that its original has gained.

use std::collections::BTreeSet;

use rebundle_model::{BundleSet, Problem, RunSeq, TableId, list_ranges};

use crate::lineage::applied::{self, Applied};
use crate::lineage::history::{Bases, History};
use crate::lineage::rows::Rows;
use crate::lineage::{ancestry, inputs, makers, names, stale};
use crate::state::ancestry::Ancestry;
use crate::state::marks::{self, Input, MarkMap};
use crate::state::records::{Run, Table, TableKind};
use crate::state::store::Typed;
use crate::state::writers::Recipe;
use crate::state::{keys, load, succession};
use crate::{Records, Result};

/// A copy that is older than a change to its original would take that change away.
pub(crate) fn refuse_to_lose_a_change(
    records: &dyn Records,
    new: &Table,
    old: &Table,
) -> Result<()> {
    let TableKind::Target(target) = &new.kind else { return Ok(()) };
    let newest = records.require(&keys::run(&target.newest_run))?;
    let (publish, rows) = (Publish { records, new, old, newest }, Rows::present(records, new)?);
    publish.refuse_if_behind(&rows.ancestry()?, "redo those `--blocks` of")?;
    publish.read_whole(&rows)?.iter().try_for_each(|it| publish.refuse_if_behind(it, "redo all of"))
}

/// Of a `new` table over the `old` one.
struct Publish<'a> {
    records: &'a dyn Records,
    new: &'a Table,
    old: &'a Table,
    /// The last run into the new one.
    newest: Run,
}

impl Publish<'_> {
    fn refuse_if_behind(&self, ancestry: &Ancestry, redo: &str) -> Result<()> {
        let (new, old, from_earlier) =
            (&self.new.name, &self.old.name, self.made_from_earlier(ancestry)?);
        if !from_earlier.is_empty() {
            let blocks = list_ranges(from_earlier.ranges());
            return Err(Problem::conflict(format!(
                "`{new}` was made from an earlier `{old}` in blocks {blocks}, and would lose whatever the present one has gained"
            ))
            .hint(format!(
                "make it again from the present `{old}`, and first any table between the two. If the \
                 present one is meant to go, drop `{old}` and publish again"
            )));
        }
        let behind = ancestry.changed(self.old.id, &inputs::marks(self.records, self.old)?);
        if behind.is_empty() {
            return Ok(());
        }
        let blocks = list_ranges(behind.ranges());
        Err(Problem::conflict(format!(
            "`{old}` has changed in blocks {blocks} since `{new}` was made from it, and would lose that"
        ))
        .hint(format!(
            "{redo} `{new}`, and first of any table between the two. If the change \
             is meant to go, drop `{old}` and publish again"
        )))
    }

    /// The bundles of `new` that were made from a table which had `old`'s name before it, other than by
    /// way of `old`. A table that has had the name has accounted for those that had it before.
    fn made_from_earlier(&self, ancestry: &Ancestry) -> Result<BundleSet> {
        let Self { records, new, old, .. } = *self;
        let own_turn = names::last_borne(records, new.id, &old.name, &BTreeSet::new())?;
        let behind_old = Ancestry::of_runs(&records.all(keys::writers_after(old.id, RunSeq(0)))?);
        let mut found = BundleSet::default();
        for (id, names, bundles) in ancestry.tables().filter(|it| ![new.id, old.id].contains(&it.0))
        {
            let turn = names::last_borne(records, id, &old.name, names)?;
            // Its successor may have been renamed since.
            let was_before =
                names.contains(&old.name) || succession::line(records, id)?.contains(&old.id);
            let by_way_of_old =
                ancestry.by_way_of(old.id, id).intersection(&behind_old.made_from(id));
            let others = bundles.difference(&by_way_of_old);
            if turn.or(was_before.then_some(0)) > own_turn && !others.is_empty() {
                found = found.union(&others.difference(&self.staged_in(ancestry, id, &others)?));
            }
        }
        Ok(found)
    }

    /// Those of `these` bundles in which the rows that `new` has of `between` were themselves made from `old`, and
    /// from no rows that `between` had before. It is then a staging table like any other.
    fn staged_in(
        &self,
        ancestry: &Ancestry,
        between: TableId,
        these: &BundleSet,
    ) -> Result<BundleSet> {
        let Self { records, old, .. } = *self;
        let (history, now) = (History::load(records, between)?, inputs::marks(records, old)?);
        let mut staged = these.intersection(&ancestry.made_from(old.id));
        for (run, its) in ancestry.runs_of(between, &staged.clone()) {
            let bases = self.as_read(&history, &marks::marked(&its, run))?;
            let lowest = bases.lowest_makers().map(|(it, run)| (it.start..it.end, run.0));
            let lowest = history.bases_of(lowest.collect());
            let from_old = ancestry::behind(records, &history, &lowest)?.made_from(old.id);
            let all = ancestry::behind(records, &history, &bases)?;
            let own = all.made_from(between).difference(&all.by_way_of(old.id, between));
            let unnoticed = all.changed(old.id, &now).difference(&ancestry.changed(old.id, &now));
            staged = staged.difference(&its.difference(&from_old).union(&own).union(&unnoticed));
        }
        Ok(staged)
    }

    /// The ancestry of each table that was read whole for these `rows` of `new`, or for a table behind them, short
    /// of `old`.
    fn read_whole(&self, rows: &Rows) -> Result<Vec<Ancestry>> {
        let Self { records, new, old, .. } = *self;
        let present = stale::direct_of(records, old)?;
        // A list that has filtered the present table too makes a rebuild no copy of what it was totalled from.
        let is_shared_list = |recipe: &Recipe, list: &Input| -> Result<bool> {
            Ok(recipe.filters.contains(&list.name)
                && present.iter().any(|it| it.input.id == list.id && it.input.marks == list.marks)
                && list.name != old.name
                && !succession::line(records, list.id)?.contains(&old.id))
        };
        let of = |history: &History, bases: &Bases| -> Result<Vec<Ancestry>> {
            let mut read = Vec::new();
            for Applied { recipe, .. } in applied::of(records, history, bases)? {
                for input in &recipe.whole {
                    read.extend((!is_shared_list(&recipe, input)?).then(|| input.ancestry.clone()));
                }
            }
            Ok(read)
        };
        let mut found = of(&rows.history, &rows.bases)?;
        let (mut pending, mut seen) = ([&found[..], &[rows.ancestry()?]].concat(), BTreeSet::new());
        while let Some(ancestry) = pending.pop() {
            for (id, _, bundles) in ancestry.tables().filter(|it| ![new.id, old.id].contains(&it.0))
            {
                let read =
                    ancestry.runs_of(id, &bundles.difference(&ancestry.by_way_of(old.id, id)));
                let (history, table) =
                    (History::load(records, id)?, load::whole_table(records, id)?);
                let now = table.as_ref().map(|it| inputs::marks(records, it)).transpose()?;
                for (run, its) in read.into_iter().filter(|it| seen.insert((id, it.0))) {
                    let marks = marks::marked(&its, run);
                    // A later run or refresh may have made the same rows from later input.
                    let bases = match table.as_ref().zip(now.as_ref()) {
                        Some((table, now)) if marks::within(now, &its) == marks => {
                            history.bases_at(records, table, table.version, &its)?
                        }
                        _ => self.as_read(&history, &marks)?,
                    };
                    let more = of(&history, &bases)?;
                    pending.extend_from_slice(&more);
                    found.extend(more);
                }
            }
        }
        Ok(found)
    }

    /// Those of the rows with these `marks`, when `new` was last written.
    fn as_read(&self, history: &History, marks: &MarkMap) -> Result<Bases> {
        Ok(history.bases_of(makers::of_marks(self.records, &self.newest, history, marks)?))
    }
}

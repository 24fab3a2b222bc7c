//! A published copy never takes away a change that its original has gained.

use std::collections::BTreeSet;

use rebundle_model::{BundleSet, Problem, RunSeq, TableId, list_ranges};

use crate::lineage::history::History;
use crate::lineage::{ancestry, inputs, makers, names};
use crate::state::ancestry::Ancestry;
use crate::state::marks::MarkMap;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::{keys, marks};
use crate::{Records, Result};

/// The bundles of `new` that were made from a table which had `old`'s name before it, other than by
/// way of `old`. A table that has had the name has accounted for those that had it before.
fn made_from_earlier(
    records: &dyn Records,
    ancestry: &Ancestry,
    new: &Table,
    old: &Table,
) -> Result<BundleSet> {
    let own_turn = names::last_borne(records, new.id, &old.name, &BTreeSet::new())?;
    let writers = records.all(keys::writers_after(old.id, RunSeq(0)))?;
    let behind_old = Ancestry::of_runs(&writers);
    let mut found = Vec::new();
    for (id, names, bundles) in ancestry.tables().filter(|it| ![new.id, old.id].contains(&it.0)) {
        let turn = names::last_borne(records, id, &old.name, names)?;
        if turn.or(names.contains(&old.name).then_some(0)) > own_turn {
            let by_way_of_old =
                ancestry.by_way_of(old.id, id).intersection(&behind_old.made_from(id));
            let others = bundles.difference(&by_way_of_old);
            if !others.is_empty() {
                let staged = staged_in(records, ancestry, id, [new, old], &others)?;
                found.extend_from_slice(others.difference(&staged).ranges());
            }
        }
    }
    Ok(BundleSet::covering(found))
}

/// A copy that is older than a change to its original would take that change away.
pub(crate) fn refuse_to_lose_a_change(
    records: &dyn Records,
    new: &Table,
    old: &Table,
) -> Result<()> {
    let ancestry = ancestry::of(records, new)?;
    let from_earlier = made_from_earlier(records, &ancestry, new, old)?;
    if !from_earlier.is_empty() {
        let blocks = list_ranges(from_earlier.ranges());
        let (new, old) = (&new.name, &old.name);
        return Err(Problem::conflict(format!(
            "`{new}` was made from an earlier `{old}` in blocks {blocks}, and would lose whatever the present one has gained"
        ))
        .hint(format!(
            "make it again from the present `{old}`, and first any table between the two. If the \
             present one is meant to go, drop `{old}` and publish again"
        )));
    }
    let behind = ancestry.changed(old.id, &inputs::marks(records, old)?);
    if behind.is_empty() {
        return Ok(());
    }
    let (new, old, blocks) = (&new.name, &old.name, list_ranges(behind.ranges()));
    Err(Problem::conflict(format!(
        "`{old}` has changed in blocks {blocks} since `{new}` was made from it, and would lose that"
    ))
    .hint(format!(
        "redo those `--blocks` of `{new}`, and first of any table between the two. If the change \
         is meant to go, drop `{old}` and publish again"
    )))
}

/// The bundles in which the rows that `new` has of `between` were themselves made from `old`, and
/// from no rows that `between` had before. It is then a staging table like any other.
fn staged_in(
    records: &dyn Records,
    ancestry: &Ancestry,
    between: TableId,
    [new, old]: [&Table; 2],
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let TableKind::Target(new) = &new.kind else { panic!("a source was published") };
    let (history, now) = (History::load(records, between)?, inputs::marks(records, old)?);
    let newest = records.require(&keys::run(&new.newest_run))?;
    let mut staged = bundles.intersection(&ancestry.made_from(old.id));
    for (run, its) in ancestry.runs_of(between, &staged.clone()) {
        let marks = marks::marked(&its, run);
        let bases = history.bases_of(makers::of_marks(records, &newest, &history, &marks)?);
        let lowest = bases.lowest_makers().map(|(it, run)| (it.start..it.end, run.0));
        let lowest = history.bases_of(lowest.collect::<MarkMap>());
        let from_old = ancestry::behind(records, &history, &lowest)?.made_from(old.id);
        let all = ancestry::behind(records, &history, &bases)?;
        let own = all.made_from(between).difference(&all.by_way_of(old.id, between));
        let unnoticed = all.changed(old.id, &now).difference(&ancestry.changed(old.id, &now));
        staged = staged.difference(&its.difference(&from_old).union(&own).union(&unnoticed));
    }
    Ok(staged)
}

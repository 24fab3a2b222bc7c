//! Bundles that rest on an earlier version of some input than the table's others. Where that input moves
//! rows, they may still have some that are now elsewhere, or lack some that have moved to them.

use std::collections::BTreeMap;

use rebundle_model::BundleSet;

use crate::lineage::applied::{self, Applied};
use crate::lineage::drift;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::stale::Sources;
use crate::state::marks::Input;
use crate::state::provenance::Drifts;
use crate::state::records::{Dependence, Table};
use crate::state::summaries;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// The inputs whose changes may move a function's rows between bundles, with whether each is read whole.
pub(super) fn movers<'a>(recipe: &'a Recipe, proven: Option<&Drifts>) -> Vec<(&'a Input, bool)> {
    let all = recipe.tables().enumerate().map(|(at, it)| (it, at >= recipe.inputs.len()));
    all.filter(|(input, _)| proven.is_some_and(|it| it.is_moved_by(input.id))).collect()
}

/// For a run of `bundles` that is about to open. Later, the versions that show it may have expired.
pub(crate) fn left_behind(
    records: &dyn Records,
    table: &Table,
    (recipe, proven): (&Recipe, Option<&Drifts>),
    bundles: &BundleSet,
) -> Result<BundleSet> {
    // A table that totals its own source is half rewritten instead.
    let mut moving = movers(recipe, proven);
    moving.retain(|_| !can_move_rows(recipe));
    for input in &recipe.inputs {
        if let Some(source) = input.table_now(records)?
            && drift::has_moving_rows(records, &source)?
        {
            moving.push((input, false));
        }
    }
    if moving.is_empty() {
        return Ok(BundleSet::default());
    }
    let history = History::load(records, table.id)?;
    let others = summaries::every_bundle().difference(bundles);
    let bases = history.bases_at(records, table, table.version, &others)?;
    let applied = applied::of(records, &history, &bases)?;
    let earlier = moving.into_iter().flat_map(|it| earlier(applied.iter(), it, &others));
    changed(records, &Vec::from_iter(earlier))
}

/// Those of `bundles` whose bundled input has changed since these functions were `applied` to it.
pub(super) fn stale<'a>(
    records: &dyn Records,
    table: &Table,
    applied: impl Iterator<Item = &'a Applied>,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let each = applied.flat_map(|it| {
        it.recipe.inputs.iter().filter(|it| it.id != table.id && it.name != table.name).map(
            |input| Dependence {
                bundles: it.bundles.intersection(bundles),
                input: input.clone(),
                is_whole: false,
            },
        )
    });
    changed(records, &Vec::from_iter(each))
}

/// Those of `bundles` in which the `older` functions had other rows of an input than this one `read`.
pub(super) fn mixed<'a>(
    records: &dyn Records,
    own: &Applied,
    read @ (input, is_whole): (&Input, bool),
    older: impl Iterator<Item = &'a Applied>,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let earlier = earlier(older, read, &bundles.difference(&own.bundles));
    let found = changed(records, &earlier)?;
    let own = Dependence { bundles: own.bundles.clone(), input: input.clone(), is_whole };
    // The input may have gone back to their rows since.
    if found.is_empty() && !earlier.is_empty() && !changed(records, &[own])?.is_empty() {
        return Ok(earlier.iter().fold(found, |all, it| all.union(&it.bundles)));
    }
    Ok(found)
}

/// Those of `bundles` in which the `older` functions had another `now()` than this one.
pub(super) fn of_another_time<'a>(
    own: &Applied,
    older: impl Iterator<Item = &'a Applied>,
    bundles: &BundleSet,
) -> BundleSet {
    let timed =
        older.filter(|it| it.clock().zip(own.clock()).is_some_and(|(then, now)| then != now));
    let timed = BundleSet::covering(timed.flat_map(|it| it.bundles.ranges()).copied());
    timed.intersection(bundles).difference(&own.bundles)
}

fn earlier<'a>(
    older: impl Iterator<Item = &'a Applied>,
    (input, is_whole): (&Input, bool),
    within: &BundleSet,
) -> Vec<Dependence> {
    let is_earlier = |it: &&Input| match it.id == input.id {
        true => it.version < input.version,
        false => it.name == input.name,
    };
    let dependence = |Applied { recipe: Recipe { inputs, whole, .. }, bundles, .. }: &Applied| {
        let input = if is_whole { whole } else { inputs }.iter().find(is_earlier)?;
        let bundles = bundles.intersection(within);
        (!bundles.is_empty()).then(|| Dependence { bundles, input: input.clone(), is_whole })
    };
    older.take_while(|_| !within.is_empty()).filter_map(dependence).collect()
}

fn changed(records: &dyn Records, all: &[Dependence]) -> Result<BundleSet> {
    let mut sources = Sources::at(records, BTreeMap::new());
    all.iter().try_fold(BundleSet::default(), |all, it| Ok(all.union(&sources.changed_since(it)?)))
}

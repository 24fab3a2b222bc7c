//! Bundles that rest on an earlier version of some input than the table's others. Where that input moves
//! rows, they may still have some that are now elsewhere, or lack some that have moved to them.

use std::slice;

use itertools::Itertools;
use rebundle_model::BundleSet;

use crate::lineage::applied::Applied;
use crate::lineage::drift;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::sets::{try_united, united};
use crate::lineage::stale::{self, Sources};
use crate::state::marks::Input;
use crate::state::provenance::Drifts;
use crate::state::records::Dependence;
use crate::state::summaries::every_bundle;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// The inputs whose changes may move a function's rows between bundles, with whether each is read whole.
pub(super) fn movers<'a>(recipe: &'a Recipe, proven: Option<&Drifts>) -> Vec<(&'a Input, bool)> {
    recipe.reads().filter(|(input, _)| proven.is_some_and(|it| it.is_moved_by(input.id))).collect()
}

/// For a run of `bundles` that is about to open. Later, the versions that show it may have expired.
pub(crate) fn left_behind(
    table: &Pinned,
    (recipe, proven): (&Recipe, Option<&Drifts>),
    bundles: &BundleSet,
) -> Result<BundleSet> {
    // A table that totals its own source is half rewritten instead.
    let (records, mut moving) = (table.records, movers(recipe, proven));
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
    let others = every_bundle().difference(bundles);
    let applied = table.rows(&others)?.applied()?;
    let applied = applied.iter().collect_vec();
    changed(
        records,
        &moving.into_iter().flat_map(|it| earlier(&applied, it, &others)).collect_vec(),
    )
}

/// Those of `bundles` whose bundled input has changed since these functions were `applied` to it.
pub(super) fn stale(rows: &Rows, applied: &[&Applied], bundles: &BundleSet) -> Result<BundleSet> {
    let mut read = applied
        .iter()
        .flat_map(|it| stale::direct(rows.table.id, slice::from_ref(it)))
        .collect_vec();
    read.retain(|it| !it.is_whole && it.input.name != rows.table.name);
    read.iter_mut().for_each(|it| it.bundles = it.bundles.intersection(bundles));
    changed(rows.records, &read)
}

/// Those of `bundles` in which the `older` functions had other rows of an input than this one `read`.
pub(super) fn mixed(
    records: &dyn Records,
    own: &Applied,
    read @ (input, is_whole): (&Input, bool),
    older: &[&Applied],
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let earlier = earlier(older, read, &bundles.difference(&own.bundles));
    let found = changed(records, &earlier)?;
    let own = Dependence { bundles: own.bundles.clone(), input: input.clone(), is_whole };
    // The input may have gone back to their rows since.
    if found.is_empty() && !earlier.is_empty() && !changed(records, &[own])?.is_empty() {
        return Ok(united(earlier.iter().map(|it| &it.bundles)));
    }
    Ok(found)
}

/// Those of `bundles` in which the `older` functions had another `now()` than this one.
pub(super) fn of_another_time(own: &Applied, older: &[&Applied], bundles: &BundleSet) -> BundleSet {
    let Some(now) = own.clock() else { return BundleSet::default() };
    let is_timed = |it: &&&Applied| it.clock().is_some_and(|then| then != now);
    let timed = united(older.iter().filter(is_timed).map(|it| &it.bundles));
    timed.intersection(bundles).difference(&own.bundles)
}

fn earlier(
    older: &[&Applied],
    (input, is_whole): (&Input, bool),
    within: &BundleSet,
) -> Vec<Dependence> {
    let is_earlier = |it: &&Input| match it.id == input.id {
        true => it.version < input.version,
        false => it.name == input.name,
    };
    let dependence = |Applied { recipe, bundles, .. }: &Applied| {
        let input =
            if is_whole { &recipe.whole } else { &recipe.inputs }.iter().find(is_earlier)?;
        let bundles = bundles.intersection(within);
        (!bundles.is_empty()).then(|| Dependence { bundles, input: input.clone(), is_whole })
    };
    older.iter().copied().take_while(|_| !within.is_empty()).filter_map(dependence).collect()
}

fn changed(records: &dyn Records, all: &[Dependence]) -> Result<BundleSet> {
    let mut sources = Sources::new(records);
    try_united(all.iter().map(|it| sources.changed_since(it)))
}

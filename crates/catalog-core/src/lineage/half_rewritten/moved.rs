//! Where rows can move between bundles, a table is whole only if it has every bundle of each such run
//! that it holds, all from the same input.

use std::collections::BTreeMap;

use itertools::{Itertools, iproduct};
use rebundle_model::flow::Drift;
use rebundle_model::{BundleSet, Problem, RunSeq, UnixMillis, list_ranges};

use super::{Cause, Leftover};
use crate::lineage::applied::{self, Applied};
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::sets::united;
use crate::lineage::stale;
use crate::lineage::whole::unwritten;
use crate::state::summaries::every_bundle;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// Each marks all of these `rows` that can move, since a row of any bundle may be missing or doubled.
pub(super) fn leftovers(rows: &Rows) -> Result<Vec<Leftover>> {
    let can_move =
        |basis: &[RunSeq]| basis.iter().any(|it| can_move_rows(rows.history.recipe(*it)));
    let moving = rows.bases.bundles(&every_bundle(), can_move);
    if moving.is_empty() {
        return Ok(Vec::new());
    }
    let found = to_remake(rows.records, &rows.others(&every_bundle())?.applied()?)?.into_iter();
    Ok(found.map(|it| Leftover { bundles: moving.clone(), ..it }).collect())
}

/// The bundles that keep a table from being whole until they are made again. `applied` are all of its.
pub(crate) fn to_remake(records: &dyn Records, applied: &[Applied]) -> Result<Vec<Leftover>> {
    let has = united(applied.iter().map(|it| &it.bundles));
    let moving = applied.iter().filter(|it| can_move_rows(&it.recipe)).collect_vec();
    let remade = moving.iter().filter(|it| it.remake.is_some());
    let last: BTreeMap<_, _> = remade.map(|it| (it.run, &*it.recipe)).collect();
    let versions = |it: &Recipe| it.whole.iter().map(|it| (it.id, it.version)).collect_vec();
    let recipes = moving.iter().map(|it| &*it.recipe);
    let recipes = recipes.unique_by(|it| (&it.digest, versions(it))).collect_vec();
    let runs = unwritten::runs(records, &moving)?;
    let timed = runs.iter().filter(|it| moving_clock(it.0).is_some()).collect_vec();
    let leftovers = runs.iter().filter_map(|(it, run, progress)| {
        // By the order of runs, and not of times, so that any refresh ends this.
        let later = timed.iter().filter(|other| other.1.opened.seq > run.opened.seq);
        let is_of_another_time = later.map(|other| other.0).any(|other| {
            are_comparable(&it.recipe, &other.recipe)
                && !it.bundles.intersects(&other.bundles)
                && has_another_clock(it, moving_clock(other))
        });
        let lacking = run.bundles.difference(&has);
        let cause = if last.get(&it.run).is_some_and(|last| !has_same_input(last, &it.recipe)) {
            Cause::NotRefreshed
        } else if recipes.iter().any(|other| is_behind(&it.recipe, other)) {
            Cause::EarlierInput
        } else if is_of_another_time {
            Cause::AnotherClock
        } else if !lacking.is_empty() {
            let can_resume =
                it.remake.is_none() && !progress.closed && progress.settled < run.bundles.len();
            Cause::Lacking { bundles: lacking, can_resume }
        } else {
            return None;
        };
        Some(Leftover { bundles: it.bundles.clone(), run: it.run, cause })
    });
    Ok(leftovers.collect())
}

/// Refuses a run of `bundles` that would at once leave the table's others behind.
pub(crate) fn refuse_to_leave_behind(
    table: &Pinned,
    recipe: &Recipe,
    bundles: &BundleSet,
) -> Result<()> {
    if !can_move_rows(recipe) {
        return Ok(());
    }
    let (records, mut left) = (table.records, BundleSet::default());
    for it in table.rows(&every_bundle().difference(bundles))?.applied()? {
        if recipe.drift != Drift::Fixed && has_another_clock(&it, applied::clock(recipe, None)) {
            return Err(Problem::conflict(format!(
                "the function's rows can move between bundles as `now()` changes, so a run that leaves \
                 out blocks {} of `{}` could double or lose rows",
                list_ranges(it.bundles.ranges()),
                table.name
            ))
            .hint("leave out `--blocks`"));
        }
        // Bundles beyond a retraction are left without anybody having chosen that.
        if (it.recipe.digest == recipe.digest || it.bundles.intersects(&recipe.gone))
            && !has_same_input(&it.recipe, recipe)
            || can_move_rows(&it.recipe)
                && (is_behind(&it.recipe, recipe) || has_read_a_predecessor(records, &it, recipe)?)
        {
            left = left.union(&it.bundles);
        }
    }
    if left.is_empty() {
        return Ok(());
    }
    let (name, blocks) = (&table.name, list_ranges(left.ranges()));
    Err(Problem::conflict(format!(
        "the function's rows can move between bundles, and its input has changed since blocks \
         {blocks} of `{name}` were made, so a run of other blocks alone could double or lose rows"
    ))
    .hint(match left.intersects(&recipe.gone) {
        true => format!("first `rebundle refresh {name}`, which removes the retracted blocks"),
        false => format!("leave out `--blocks`, or first `rebundle refresh {name}`"),
    }))
}

/// As a group or a window does: one bundle's input decides whether another gets a row.
pub(crate) fn can_move_rows(recipe: &Recipe) -> bool {
    recipe.inputs.iter().any(|own| recipe.whole.iter().any(|it| it.id == own.id))
}

/// An update's rows come from those beneath it, so it is compared only with its own function.
fn are_comparable(recipe: &Recipe, other: &Recipe) -> bool {
    recipe.digest == other.digest || !recipe.is_update && !other.is_update
}

/// Whether a table that a `new` run reads has been published or imported over one that the `old` read.
fn has_read_a_predecessor(records: &dyn Records, old: &Applied, new: &Recipe) -> Result<bool> {
    for (own, its) in iproduct!(&old.recipe.whole, &new.whole) {
        if own.name == its.name && stale::is_replaced(records, own, &old.bundles)? {
            return Ok(are_comparable(&old.recipe, new));
        }
    }
    Ok(false)
}

/// Whether it has read earlier rows of some table than the `other`.
fn is_behind(recipe: &Recipe, other: &Recipe) -> bool {
    are_comparable(recipe, other)
        && iproduct!(&recipe.whole, &other.whole).any(|(own, its)| {
            own.id == its.id && own.version < its.version && own.marks != its.marks
        })
}

/// The `now()` by which its rows may have moved.
fn moving_clock(it: &Applied) -> Option<UnixMillis> {
    it.clock().filter(|_| can_move_rows(&it.recipe) && it.recipe.drift != Drift::Fixed)
}

fn has_another_clock(old: &Applied, new: Option<UnixMillis>) -> bool {
    moving_clock(old).zip(new).is_some_and(|(then, now)| then != now)
}

fn has_same_input(recipe: &Recipe, other: &Recipe) -> bool {
    let [own, its] = [recipe, other].map(|it| it.whole.iter().map(|it| (it.id, &it.marks)));
    own.eq(its)
}

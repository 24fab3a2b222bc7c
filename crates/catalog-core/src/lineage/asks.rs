//! What a run records at its open, so that [recipes](super::recipes) can tell how far it was meant to go.

use rebundle_model::api::runs::Redo;
use rebundle_model::refresh::{Ask, Mandate};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet};

use crate::lineage::history::History;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::onwards;
use crate::lineage::{arms, coverage, recipes};
use crate::state::store::Typed;
use crate::state::writers::{Edges, Recipe};
use crate::state::{keys, load};
use crate::{Records, Result};

/// A redo of all of a run asks for what that did, and not just for the bundles that it came to.
pub(crate) fn of(
    records: &dyn Records,
    mandate: Option<&Mandate>,
    redo: Option<&Redo>,
) -> Result<Option<Ask>> {
    let Some(mut ask) = mandate.and_then(Mandate::ask).cloned() else { return Ok(None) };
    let origin = redo.filter(|it| it.same_blocks).map(|it| load::run(records, &it.run));
    if let Some(origin) = origin.transpose()?.filter(|it| it.bundles == ask.blocks) {
        let writer = records.require(&keys::writer(origin.opened.table, origin.opened.seq))?;
        match writer.recipe().and_then(|it| it.asked.as_ref()) {
            Some(its) => {
                ask.blocks.clone_from(&its.blocks);
                ask.skip_gaps |= its.skip_gaps;
            }
            None => ask.blocks = ask.blocks.union(&onwards(BlockSet::from(&ask.blocks).end())),
        }
    }
    Ok(Some(ask))
}

/// With whether some source has nothing beyond the run's bundles.
pub(crate) fn edges(
    RunInput { sources, whole, bundles, ends, .. }: &RunInput,
) -> Result<(Edges, bool)> {
    let hull = |blocks: BlockSet| blocks.hull().unwrap_or(BlockRange { start: 0, end: 0 });
    let hulls = |all: &[Pinned]| -> Result<Vec<_>> {
        all.iter().filter(|it| !it.is_lookup).map(|it| it.blocks().map(hull)).collect()
    };
    // A union of chains goes as far as any of its arms.
    let sources = ends.extent().map_or_else(|| hulls(sources), |it| Ok(vec![it]))?;
    let (own, pruned) = (hull((*bundles).into()), ends.pruned_until.unwrap_or(0));
    let furthest = sources.iter().map(|it| it.end).max().unwrap_or(0);
    let next_end = furthest.min(own.end.saturating_add(BUNDLE_BLOCKS));
    let edges = Edges {
        is_at_start: sources.iter().any(|it| it.start.max(pruned) >= own.start),
        is_held_up: sources.iter().chain(&hulls(whole)?).any(|it| it.end < next_end),
    };
    Ok((edges, sources.iter().any(|it| it.end <= own.end)))
}

/// Notes in the `recipe` of a run how its end compares with its table's. One that names an end which the table's
/// function so far can pass may be a patch, though a source of its own ends there too.
pub(crate) fn note_end(target: &Pinned, recipe: &mut Recipe, bundles: &BundleSet) -> Result<()> {
    let end = BlockSet::from(bundles).end();
    if recipe.is_at_tip {
        recipe.gone = arms::gone_after(target.records, &target.table, bundles)?;
    }
    if recipe.asked.as_ref().is_some_and(|it| !it.blocks.intersects(&onwards(u64::MAX / 2))) {
        let goes_on = target.blocks()?.end() > end;
        recipe.stops_short =
            recipe.is_at_tip && (goes_on || !recipe.is_update) && can_pass(target, end)?;
        recipe.is_at_former_tip = !(recipe.is_at_tip || goes_on || can_pass(target, end)?);
    }
    Ok(())
}

/// Whether the function that a table has for the blocks from that `end` on has sources, and all of those now go
/// beyond it. Of the sources of a union of chains, any will do.
fn can_pass(target @ &Pinned { records, .. }: &Pinned, end: u64) -> Result<bool> {
    let (history, mut any_passes) = (History::load(records, target.id())?, false);
    let recipes = recipes::of(records, &history)?;
    let doubted = recipes.unknown.iter().map(|it| (&it.claimed, &it.bundles));
    let next = BlockRange { start: end, end: end.saturating_add(1) };
    let runs = recipes.bundles.iter().chain(doubted).filter(|it| it.1.overlaps(next));
    let inputs = runs.flat_map(|it| it.0).flat_map(|it| &history.recipe(*it).inputs);
    for input in inputs.filter(|it| it.id != target.id()) {
        match input.table_now(records)? {
            Some(source) if coverage::of(records, &source)?.blocks.end() > end => any_passes = true,
            Some(_) if input.span.is_some() => {}
            Some(_) | None => return Ok(false),
        }
    }
    Ok(any_passes)
}

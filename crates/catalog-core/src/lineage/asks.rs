//! What a run records at its open, so that [recipes](super::recipes) can tell how far it was meant to go.

use rebundle_model::api::runs::Redo;
use rebundle_model::ends::Ends;
use rebundle_model::refresh::{Ask, Mandate};
use rebundle_model::table::TablePin;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet, TableId};

use crate::lineage::coverage;
use crate::lineage::history::History;
use crate::lineage::recipes::{self, onwards};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::writers::{Edges, Recipe};
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

const NO_BLOCKS: BlockRange = BlockRange { start: 0, end: 0 };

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

/// With whether some source has nothing beyond these `bundles`.
pub(crate) fn edges(
    records: &dyn Records,
    (sources, whole): (&[TablePin], &[TablePin]),
    (bundles, ends): (&BundleSet, &Ends),
) -> Result<(Edges, bool)> {
    let hulls = |pins: &[TablePin]| -> Result<Vec<_>> {
        let hull = |&TablePin { id, version, .. }: &TablePin| {
            let table = coverage::retained(records, id, version)?;
            let blocks = coverage::at(records, &table, version, &summaries::every_bundle())?.blocks;
            Ok(blocks.hull().unwrap_or(NO_BLOCKS))
        };
        pins.iter().filter(|it| !it.is_lookup()).map(hull).collect()
    };
    let own = BlockSet::from(bundles).hull().unwrap_or(NO_BLOCKS);
    // A union of chains goes as far as any of its arms.
    let sources = ends.extent().map_or_else(|| hulls(sources), |it| Ok(vec![it]))?;
    let whole = hulls(whole)?;
    let furthest = sources.iter().map(|it| it.end).max().unwrap_or(0);
    let next_end = furthest.min(own.end.saturating_add(BUNDLE_BLOCKS));
    let edges = Edges {
        is_at_start: sources
            .iter()
            .any(|it| it.start.max(ends.pruned_until.unwrap_or(0)) >= own.start),
        is_held_up: sources.iter().chain(&whole).any(|it| it.end < next_end),
    };
    Ok((edges, sources.iter().any(|it| it.end <= own.end)))
}

/// Whether a run's `--blocks` name an end that the table's function so far can pass. It may then be a
/// patch, though a source of its own ends there too.
pub(crate) fn stops_short(
    records: &dyn Records,
    table: &Table,
    (asked, is_update): (Option<&Ask>, bool),
    bundles: &BundleSet,
) -> Result<bool> {
    let end = BlockSet::from(bundles).end();
    if asked.is_none_or(is_open) || is_update && !goes_on(records, table, end)? {
        return Ok(false);
    }
    function_can_pass(records, table, end)
}

/// Whether a run's `--blocks` name an end that neither the table nor its function so far passes.
pub(crate) fn is_at_former_tip(
    records: &dyn Records,
    table: &Table,
    asked: Option<&Ask>,
    bundles: &BundleSet,
) -> Result<bool> {
    let end = BlockSet::from(bundles).end();
    Ok(!(asked.is_none_or(is_open)
        || goes_on(records, table, end)?
        || function_can_pass(records, table, end)?))
}

/// Of the function that a table has for the blocks from that `end` on.
fn function_can_pass(records: &dyn Records, table: &Table, end: u64) -> Result<bool> {
    let next = BlockRange { start: end, end: end.saturating_add(1) };
    let history = History::load(records, table.id)?;
    let recipes = recipes::of(records, &history)?;
    let doubted = recipes.unknown.iter().map(|it| (&it.claimed, &it.bundles));
    let runs = recipes.bundles.iter().chain(doubted).filter(|it| it.1.overlaps(next));
    can_pass(records, table.id, runs.flat_map(|it| it.0).map(|it| history.recipe(*it)), end)
}

/// Whether these functions of a `table` have sources, and all of those now go beyond that `end`. Of the
/// sources of a union of chains, any will do.
pub(crate) fn can_pass<'a>(
    records: &dyn Records,
    table: TableId,
    recipes: impl IntoIterator<Item = &'a Recipe>,
    end: u64,
) -> Result<bool> {
    let mut any_passes = false;
    for input in recipes.into_iter().flat_map(|it| &it.inputs).filter(|it| it.id != table) {
        match input.table_now(records)? {
            Some(source) if goes_on(records, &source, end)? => any_passes = true,
            Some(_) if input.span.is_some() => {}
            Some(_) | None => return Ok(false),
        }
    }
    Ok(any_passes)
}

fn goes_on(records: &dyn Records, table: &Table, end: u64) -> Result<bool> {
    Ok(coverage::of(records, table)?.blocks.end() > end)
}

pub(crate) fn is_open(ask: &Ask) -> bool {
    ask.blocks.intersects(&onwards(u64::MAX / 2))
}

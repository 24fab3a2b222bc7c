//! What a run records at its open, so that [recipes](super::recipes) can tell how far it was meant to go.

use rebundle_model::api::runs::Redo;
use rebundle_model::refresh::{Ask, Mandate};
use rebundle_model::table::TablePin;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet};

use crate::lineage::coverage;
use crate::lineage::recipes::onwards;
use crate::state::store::Typed;
use crate::state::writers::Edges;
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
    bundles: &BundleSet,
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
    let (sources, whole) = (hulls(sources)?, hulls(whole)?);
    let furthest = sources.iter().map(|it| it.end).max().unwrap_or(0);
    let next_end = furthest.min(own.end.saturating_add(BUNDLE_BLOCKS));
    let edges = Edges {
        is_at_start: sources.iter().any(|it| it.start >= own.start),
        is_held_up: sources.iter().chain(&whole).any(|it| it.end < next_end),
    };
    Ok((edges, sources.iter().any(|it| it.end <= own.end)))
}

//! The blocks of a target that were made from retracted blocks, through any tables. No guard keeps them.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, TableId};

use crate::lineage::coverage;
use crate::lineage::recipes::onwards;
use crate::state::provenance::Provenance;
use crate::state::records::Table;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// Those of `blocks`. It reads a census for each bundle that was ever retracted, so ask about few.
pub fn among(records: &dyn Records, table: TableId, blocks: &BlockSet) -> Result<BlockSet> {
    let mut found = BlockSet::default();
    if !blocks.is_empty() {
        for (maker, its) in
            summaries::by_maker(&summaries::held(records, table, &blocks.bundles())?)
        {
            found = found.union(&behind(records, &Provenance::of_run(records, maker)?, &its)?);
        }
    }
    Ok(found.intersection(blocks))
}

/// How many rows of the bundles of these `blocks` may have been made from retracted ones.
pub(crate) fn rows(records: &dyn Records, table: TableId, blocks: &BlockSet) -> Result<u64> {
    let (retracted, mut found) = (among(records, table, blocks)?, 0);
    for (maker, its) in summaries::by_maker(&summaries::held(records, table, &retracted.bundles())?)
    {
        let maker = Provenance::of_run(records, maker)?;
        for bundle in its.iter() {
            let held = records.find(&keys::partition(table, bundle))?;
            let Some(content) = held.and_then(|it| it.content) else { continue };
            let within = content.files.iter().filter(|it| retracted.contains(it.blocks.start));
            let within: u64 = within.map(|it| it.rows).sum();
            found += within.max(share(records, &maker, bundle, content.rows())?);
        }
    }
    Ok(found)
}

/// No record counts a target's `rows` by block. So each retracted row of an import is taken to have
/// made as many as the average one of its bundle, rounded up.
fn share(records: &dyn Records, run: &Provenance, bundle: BundleId, rows: u64) -> Result<u64> {
    let mut found = 0;
    for reading in run.at(bundle) {
        let census = records.find(&keys::census(reading.import, reading.stamp.census, bundle))?;
        let retractions = Retractions::load(records, reading.import)?;
        let Some(blocks) = retractions.since(bundle, census.as_ref()) else { continue };
        let Some(mut census) = census else { return Ok(rows) };
        let had: u64 = census.rows.unpack().iter().sum();
        census.retract(bundle, blocks.start);
        found += (had - census.rows.unpack().iter().sum::<u64>()) * rows.div_ceil(had.max(1));
    }
    Ok(found.min(rows))
}

/// Those that lie beyond the end of one of these `sources`.
pub fn beyond(
    records: &dyn Records,
    table: &Table,
    sources: &[(TableId, TableVersion)],
) -> Result<BlockSet> {
    let mut start = u64::MAX;
    for &(id, version) in sources {
        let source = coverage::retained(records, id, version)?;
        let blocks = coverage::at(records, &source, version, &summaries::every_bundle())?.blocks;
        start = start.min(blocks.hull().map_or(0, |it| it.end));
    }
    among(records, table.id, &BlockRange { start, end: u64::MAX }.into())
}

/// The bundles after these that a target has had, and of which it has no block but retracted ones.
pub(crate) fn gone_after(
    records: &dyn Records,
    table: &Table,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let later = onwards(bundles.ranges().last().map_or(0, |it| it.end));
    let had =
        BundleSet::covering(summaries::held(records, table.id, &later)?.iter().map(|it| it.blocks));
    if had.is_empty() {
        return Ok(had);
    }
    let has = coverage::of(records, table)?.blocks.intersection(&(&had).into());
    Ok(had.difference(&has.difference(&among(records, table.id, &has)?).bundles()))
}

/// In these `bundles` of a run with this provenance.
pub(crate) fn behind(
    records: &dyn Records,
    run: &Provenance,
    bundles: &BundleSet,
) -> Result<BlockSet> {
    let mut found = Vec::new();
    for (import, .., stamps) in run.imports().filter(|_| !bundles.is_empty()) {
        let retractions = Retractions::load(records, import)?;
        for bundle in retractions.bundles().intersection(bundles).iter() {
            if let Some(stamp) = stamps.at(bundle) {
                let census = records.find(&keys::census(import, stamp.census, bundle))?;
                found.extend(retractions.since(bundle, census.as_ref()));
            }
        }
    }
    Ok(found.into())
}

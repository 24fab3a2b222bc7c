//! The blocks of a target that were made from retracted blocks, through any tables. No guard keeps them.

use rebundle_model::{BlockSet, BundleId, BundleSet, RunId, TableId};

use crate::lineage::ingredients;
use crate::state::censuses::Stamps;
use crate::state::provenance::Provenance;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// How many rows of these `bundles` retractions account for, once `run` has `made` others in their place.
pub(crate) fn rows(
    records: &dyn Records,
    (table, bundles): (TableId, &BundleSet),
    (run, made): (&RunId, &[(BundleId, u64)]),
) -> Result<u64> {
    let held_in = |bundles: &BundleSet| -> Result<u64> {
        Ok(summaries::held(records, table, bundles)?.iter().map(|it| it.rows).sum())
    };
    let mut found = 0;
    for (maker, its) in summaries::by_maker(&summaries::held(records, table, bundles)?) {
        let old = Provenance::of_run(records, maker)?;
        let own = behind(records, &old, &its)?.bundles();
        let spanned = old.spanned.iter().map(|(import, .., stamps)| (import, stamps));
        let is_local = since(records, spanned, &summaries::every_bundle())?.is_empty();
        let reached = if is_local { &own } else { &its };
        if reached.is_empty() {
            continue;
        }
        // Where only the chain has changed, whatever is lost went with it.
        let same = ingredients::of_run(records, run)?
            .shared_with(&ingredients::of_run(records, maker)?, reached);
        let left = made.iter().filter(|it| same.contains(it.0)).map(|it| it.1).sum();
        found += held_in(&same)?.saturating_sub(left);
        for bundle in own.difference(&same).iter().filter(|_| is_local) {
            found += by_censuses(records, &old, bundle, held_in(&BundleSet::from_iter([bundle]))?)?;
        }
    }
    Ok(found)
}

/// Those of a bundle's `rows` that its imports' counts show to be retracted: all if no input is left, and
/// one for each if it had one for each. No record counts a target's rows by block, so any others still count.
fn by_censuses(
    records: &dyn Records,
    run: &Provenance,
    bundle: BundleId,
    rows: u64,
) -> Result<u64> {
    let (mut had, mut left) = (0, 0);
    for reading in run.at(bundle) {
        let census = records.find(&keys::census(reading.import, reading.stamp.census, bundle))?;
        let Some(mut census) = census else { return Ok(0) };
        had += census.rows.unpack().iter().sum::<u64>();
        if let Some(blocks) =
            Retractions::load(records, reading.import)?.since(bundle, Some(&census))
        {
            census.retract(bundle, blocks.start);
        }
        left += census.rows.unpack().iter().sum::<u64>();
    }
    Ok(if left == 0 || rows == had { rows - left } else { 0 })
}

/// In these `bundles` of a run with this provenance.
pub(crate) fn behind(
    records: &dyn Records,
    run: &Provenance,
    bundles: &BundleSet,
) -> Result<BlockSet> {
    since(records, run.imports().map(|(import, .., stamps)| (import, stamps)), bundles)
}

/// In these `bundles` of some imports, since they had those stamps.
pub(crate) fn since<'a>(
    records: &dyn Records,
    imports: impl Iterator<Item = (TableId, &'a Stamps)>,
    bundles: &BundleSet,
) -> Result<BlockSet> {
    let mut found = Vec::new();
    for (import, stamps) in imports.filter(|_| !bundles.is_empty()) {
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

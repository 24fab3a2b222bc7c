//! The hashes that an import has for its blocks, and those that reorgs have taken from it.

use itertools::Itertools;
use rebundle_model::chains::{Fingerprint, ImportHashes, TakenReorg};
use rebundle_model::{BlockSet, BundleSet, TableId, TableName};

use crate::state::censuses::Stamps;
use crate::state::doubts::Doubts;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// In these `bundles`.
pub fn of_import(
    records: &dyn Records,
    name: &TableName,
    bundles: &BundleSet,
) -> Result<ImportHashes> {
    let table = load::table(records, name)?;
    let present = stamped(
        records,
        table.id,
        &Stamps::load(records, table.id, table.version)?.within(bundles),
    )?;
    let reorgs = reorgs(records, table.id, bundles)?;
    let mut retracted = reorgs.iter().flat_map(|it| &it.hashes).copied().collect_vec();
    retracted.retain(|it| present.binary_search(it).is_err());
    let doubts = Doubts::load(records, table.id)?;
    let doubted = BlockSet::from_iter(doubts.iter().flat_map(|it| it.open().ranges().to_vec()));
    let doubted = doubted.intersection(&bundles.into());
    Ok(ImportHashes { version: table.version, present, retracted, reorgs, doubted })
}

/// Those that took any of these `bundles`' blocks, oldest first.
fn reorgs(records: &dyn Records, import: TableId, bundles: &BundleSet) -> Result<Vec<TakenReorg>> {
    let mut found = Vec::new();
    for retraction in Retractions::load(records, import)?.standing() {
        let taken = retraction.taken();
        let within = bundles.intersection(&taken.bundles());
        if !within.is_empty() {
            let mut hashes = stamped(records, import, &retraction.former.within(&within))?;
            hashes.retain(|it| taken.contains(it.0));
            found.push(TakenReorg { from: retraction.blocks.start, hashes });
        }
    }
    Ok(found)
}

/// In order.
fn stamped(
    records: &dyn Records,
    import: TableId,
    stamps: &Stamps,
) -> Result<Vec<(u64, Fingerprint)>> {
    let all = stamps
        .iter()
        .flat_map(|(blocks, it)| blocks.bundles().map(move |at| (it.census, at)))
        .collect_vec();
    let found = records.find_many(all.iter().map(|it| keys::block_hashes(import, it.0, it.1)))?;
    let chains = all
        .iter()
        .zip(&found)
        .flat_map(|(it, found)| found.iter().flat_map(|it| it.0.values()).map(|own| (it.1, own)));
    let hashes = chains.flat_map(|(bundle, own)| (bundle.first_block()..).zip(own.unpack()));
    Ok(hashes.filter(|it| it.1 != 0).sorted().collect())
}

//! Finds the other imports that a reorg may have left on the orphaned fork.

use std::iter::zip;

use itertools::{Itertools, iproduct};
use rebundle_model::{BlockRange, BlockSet, BundleSet};

use super::input::Input;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::records::{Table, TableKind};
use crate::state::retractions::Retraction;
use crate::state::store::Typed;
use crate::state::witnesses::{Testimony, Witness};
use crate::{Records, Result};

/// About 2 MB of censuses, for a busy chain.
const BUNDLES_AT_ONCE: usize = 250;

/// Of the version that follows the `previous` one, and has `renewed` these blocks.
pub fn testimony(
    records: &dyn Records,
    previous: &Table,
    retraction: Option<&Retraction>,
    renewed: BlockSet,
) -> Result<Testimony> {
    let Some(retraction) = retraction else {
        return Ok(Testimony { renewed, ..Testimony::default() });
    };
    let onwards = BlockRange { end: u64::MAX, ..retraction.blocks };
    let (own, mut witnesses) = (named_chains(records, previous)?, Vec::new());
    // A sparse import may end before the reorg that it takes.
    let first = BlockRange { end: onwards.start.saturating_add(1), ..onwards };
    let retracted = retraction.taken().union(&first.into());
    let others = records.all(keys::tables())?.into_iter().filter(|it| {
        matches!(it.kind, TableKind::Imported(_)) && it.retired.is_none() && it.id != previous.id
    });
    for other in others.filter(|_| !own.is_empty()) {
        let its = named_chains(records, &other)?;
        let undecided = iproduct!(&own, &its).find(|(a, b)| {
            a.chain == b.chain && [a, b].iter().any(|it| !it.with_hashes.overlaps(onwards))
        });
        if let Some((own, its)) = undecided {
            let blocks = with_rows_in_both(records, [own, its], &retracted.bundles())?;
            witnesses.push(Witness { import: other.id, blocks: blocks.intersection(&retracted) });
        }
    }
    Ok(Testimony { retracted, witnesses, renewed })
}

fn named_chains(records: &dyn Records, import: &Table) -> Result<Vec<Input>> {
    named_in(records, import, Stamps::load(records, import.id, import.version)?)
}

/// The chains that an import names in the version with these `stamps`.
pub(super) fn named_in(
    records: &dyn Records,
    import: &Table,
    stamps: Stamps,
) -> Result<Vec<Input>> {
    let mut imports = Imports::default();
    imports.add(import.id, &import.name, None, stamps);
    let all = Input::all(records, &import.name, &imports)?;
    Ok(all.into_iter().filter(|it| it.chain.names_one()).collect())
}

fn with_rows_in_both(
    records: &dyn Records,
    pair: [&Input; 2],
    bundles: &BundleSet,
) -> Result<BlockSet> {
    let bundles = pair.iter().fold(bundles.clone(), |all, it| all.intersection(&it.with_rows));
    let mut blocks = Vec::new();
    for page in bundles.iter().collect_vec().chunks(BUNDLES_AT_ONCE) {
        let keys = iproduct!(page, pair).map(|(bundle, it)| {
            keys::census(it.import, it.stamps.at(*bundle).expect("it has rows").census, *bundle)
        });
        let found = records.find_many(keys)?.into_iter();
        for (bundle, (a, b)) in zip(page, found.map(|it| it.unwrap_or_default().rows).tuples()) {
            let places = zip(a.unpack(), b.unpack()).positions(|(a, b)| a > 0 && b > 0);
            blocks.extend(
                BlockSet::of_blocks(places.map(|it| bundle.first_block() + it as u64)).ranges(),
            );
        }
    }
    Ok(blocks.into())
}

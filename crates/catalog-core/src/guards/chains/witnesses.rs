//! Finds the other imports that a reorg may have left on the orphaned fork.

use std::iter::zip;

use itertools::{Itertools, iproduct, izip};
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

/// Of the version with these `stamps`, which follows the `previous` one. It has `replaced` the files
/// of some blocks, and `vouched` for some.
pub fn testimony(
    records: &dyn Records,
    (previous, stamps): (&Table, &Stamps),
    retraction: Option<&Retraction>,
    [replaced, vouched]: [BlockSet; 2],
) -> Result<Testimony> {
    let (mut renewed, mut current) = (replaced.union(&vouched), replaced);
    let Some(changed) = retraction.map(|it| it.blocks).or(current.hull()) else {
        return Ok(Testimony { renewed, ..Testimony::default() });
    };
    let onwards = BlockRange { end: u64::MAX, ..changed };
    let (own, mut witnesses) = (named_chains(records, previous)?, Vec::new());
    // A sparse import may end before the reorg that it takes.
    let first = BlockRange { end: onwards.start.saturating_add(1), ..onwards };
    let retracted = retraction.map(|it| it.taken().union(&first.into())).unwrap_or_default();
    let mut lost = retracted.clone();
    if let ([chain], true) = (&own[..], retraction.is_some_and(Retraction::is_declared))
        && let Some(last) = last_confirmed(records, chain, stamps, changed)?
    {
        // A block's hash covers all that come before it.
        let confirmed = BlockRange { start: 0, end: last + 1 }.into();
        (lost, renewed) = (lost.difference(&confirmed), renewed.union(&confirmed));
        current = BlockRange { start: 0, end: BlockSet::from(&stamps.bundles()).end() }.into();
    }
    let others = records.all(keys::tables())?.into_iter().filter(|it| {
        matches!(it.kind, TableKind::Imported(_)) && it.retired.is_none() && it.id != previous.id
    });
    for other in others.filter(|_| !own.is_empty()) {
        let its = named_chains(records, &other)?;
        let undecided = iproduct!(&own, &its).find(|(a, b)| {
            a.chain == b.chain && [a, b].iter().any(|it| !it.with_hashes.overlaps(onwards))
        });
        if let Some((own, its)) = undecided {
            let blocks = with_rows_in_both(records, [own, its], &lost.bundles())?;
            witnesses.push(Witness { import: other.id, blocks: blocks.intersection(&lost) });
        }
    }
    Ok(Testimony { retracted, witnesses, renewed, current })
}

/// The last `retracted` block to which the `new` version gives its `old` hash again, before any differs.
fn last_confirmed(
    records: &dyn Records,
    old: &Input,
    new: &Stamps,
    retracted: BlockRange,
) -> Result<Option<u64>> {
    let bundles = BundleSet::covering([retracted]).intersection(&old.with_hashes);
    let both = bundles.iter().filter_map(|it| Some((it, [old.stamps.at(it)?, new.at(it)?])));
    let mut last = None;
    for page in both.collect_vec().chunks(BUNDLES_AT_ONCE) {
        let keys = page.iter().flat_map(|(bundle, stamps)| {
            stamps.each_ref().map(|it| keys::block_hashes(old.import, it.census, *bundle))
        });
        let found = records.find_many(keys)?.into_iter();
        let hashes =
            found.map(|it| it.unwrap_or_default().0.remove(&old.chain).unwrap_or_default());
        for ((bundle, _), (was, now)) in zip(page, hashes.tuples()) {
            let all = izip!(bundle.first_block().., was.unpack(), now.unpack());
            for (block, was, now) in all.filter(|it| it.0 >= retracted.start && it.1 != 0) {
                if was != now {
                    return Ok(last);
                }
                last = Some(block);
            }
        }
    }
    Ok(last)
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

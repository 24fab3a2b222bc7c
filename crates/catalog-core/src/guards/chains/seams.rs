//! An import does not go on from blocks that another import has found to be orphans.
//!
//! Logs have no `parent_hash`. But a hash covers all earlier blocks, so new blocks that agree with another import
//! do not follow old ones which that has retracted.

use itertools::{Itertools, iproduct};
use rebundle_model::{BlockSet, BundleSet, Problem};

use super::doubts::chains_in;
use super::input::Input;
use crate::lineage::chains;
use crate::lineage::sets::{blocks_before, onwards};
use crate::state::censuses::Stamps;
use crate::state::load;
use crate::state::records::Table;
use crate::state::retractions::Retractions;
use crate::{Records, Result};

/// So many of its bundles are compared on either side of its first new block.
const BUNDLES_AROUND: usize = 2;
/// So are those after so many of the other's last reorgs, which it may have taken after this import went on.
const LATE_REORGS: usize = 16;

/// For the version of an `import` with these `stamps`, in which these blocks are `new`.
pub fn refuse_to_follow_orphans(
    records: &dyn Records,
    (import, stamps): (&Table, &Stamps),
    new: &BlockSet,
) -> Result<()> {
    let Some(start) = new.hull().map(|it| it.start) else { return Ok(()) };
    let mut own = chains_in(records, import, stamps)?;
    own.retain(|it| it.with_hashes.intersects(&blocks_before(start).bundles()));
    if own.is_empty() {
        return Ok(());
    }
    for other in load::tables(records)? {
        if !other.is_import() || other.id == import.id || other.is_lookup() {
            continue;
        }
        let its = chains_in(records, &other, &Stamps::load(records, other.id, other.version)?)?;
        for (own, its) in
            iproduct!(&own, &its).filter(|it| !it.0.name.has_other_id_than(&it.1.name))
        {
            if let Some(from) = orphaned_from(records, [own, its], start)? {
                let (name, other) = (&import.name, &other.name);
                return Err(Problem::conflict(format!(
                    "these files do not follow `{name}`: it would go on with the fork that `{other}` has \
                     taken from block {from}, but still has the orphans of that reorg"
                ))
                .hint(format!(
                    "extract it again from block {from}, and import that with `--from-block {from}`. \
                     If the source is meant to hold both, pass `--allow-other-chain`"
                )));
            }
        }
    }
    Ok(())
}

/// The first block of a reorg in which the `other` has retracted a hash that its `own` chain has before the new
/// blocks' `start`, if they agree afterwards.
fn orphaned_from(
    records: &dyn Records,
    [own, other]: [&Input; 2],
    start: u64,
) -> Result<Option<u64>> {
    let retractions = Retractions::load(records, other.import)?;
    let reorgs =
        retractions.standing().rev().filter_map(|it| Some((it.changed().hull()?.start, it)));
    let reorgs = reorgs.filter(|it| it.0 < start).collect_vec();
    if reorgs.is_empty() {
        return Ok(None);
    }
    let both = own.with_hashes.intersection(&other.with_hashes);
    let earlier = both.intersection(&blocks_before(start).bundles());
    let mut near = earlier.iter().rev().take(BUNDLES_AROUND).collect_vec();
    for block in reorgs.iter().take(LATE_REORGS).map(|it| it.0).chain([start]) {
        near.extend(both.intersection(&onwards(block)).iter().take(BUNDLES_AROUND));
    }
    let near = BundleSet::covering(near.iter().map(|it| it.blocks()));
    let hashes = |its: &Input, bundles: &BundleSet| {
        let all = chains::by_block(chains::hashes(records, [own, its], bundles)?);
        Result::Ok(all.filter(|it| it.1 != 0 && it.2 != 0).collect_vec())
    };
    let present = hashes(other, &near)?;
    let agreed = present.iter().rfind(|it| it.1 == it.2).map_or(0, |it| it.0);
    let differing = present.iter().filter(|it| it.1 != it.2 && it.0 < start.min(agreed));
    let differing = BlockSet::of_blocks(differing.map(|it| it.0));
    for (from, reorg) in reorgs {
        let bundles = differing.intersection(&reorg.changed()).bundles();
        if !bundles.is_empty()
            && let Some(former) = other.with_stamps(records, &reorg.former.within(&bundles))?
            && hashes(&former, &bundles)?.iter().any(|it| it.1 == it.2 && differing.contains(it.0))
        {
            return Ok(Some(from));
        }
    }
    Ok(None)
}

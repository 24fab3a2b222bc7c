//! An import does not go on from blocks that another import has found to be orphans.
//!
//! Logs have no `parent_hash`. But a hash covers all earlier blocks, so new blocks that agree with another import
//! do not follow old ones which that has retracted.

use itertools::{Itertools, iproduct};
use rebundle_model::{BUNDLE_BLOCKS, BlockSet, BundleSet, Problem};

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
                    "these files do not follow `{name}`: they are on the fork that `{other}` has \
                     taken from block {from}, and `{name}` still has the orphans of that reorg"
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
    let both = own.with_hashes.intersection(&other.with_hashes);
    let earlier = both.intersection(&blocks_before(start).bundles());
    let later = both.intersection(&onwards(start));
    let seam = earlier.iter().rev().take(BUNDLES_AROUND).chain(later.iter().take(BUNDLES_AROUND));
    let seam = BundleSet::covering(seam.map(|it| it.blocks()));
    let hashes = |its: &Input| {
        let all = chains::by_block(chains::hashes(records, [own, its], &seam)?);
        Result::Ok(all.filter(|it| it.1 != 0 && it.2 != 0).collect_vec())
    };
    let present = hashes(other)?;
    let is_recent = |block: u64| (start.saturating_sub(BUNDLE_BLOCKS)..start).contains(&block);
    let last = present.iter().rfind(|it| it.0 < start).map(|it| it.0);
    let differs = present.iter().find(|it| it.1 != it.2 && (is_recent(it.0) || Some(it.0) == last));
    let Some(&(block, ..)) = differs else { return Ok(None) };
    if !present.iter().any(|it| it.0 >= start && it.1 == it.2) {
        return Ok(None);
    }
    for reorg in Retractions::load(records, other.import)?.standing().rev() {
        if let Some(changed) = reorg.changed().hull().filter(|it| it.start <= block)
            && let Some(former) = other.with_stamps(records, &reorg.former.within(&seam))?
            && hashes(&former)?.iter().any(|it| it.0 == block && it.1 == it.2)
        {
            return Ok(Some(changed.start));
        }
    }
    Ok(None)
}

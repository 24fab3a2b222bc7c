//! Without hashes, a reorg that comes in the place of an import's files shows only in other rows of its last blocks.

use itertools::izip;
use rebundle_model::census::Census;
use rebundle_model::chains::Divergence;
use rebundle_model::{BlockRange, BlockSet, BundleId};

use super::LONGEST_REORG;
use crate::lineage::coverage;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::retractions::Retraction;
use crate::state::store::Typed;
use crate::{Records, Result};

/// Those of an import's `known` blocks that a reorg can reach.
pub fn unsettled(known: &BlockSet) -> BlockRange {
    BlockRange { start: known.end().saturating_sub(LONGEST_REORG), end: known.end() }
}

/// The blocks that are [revised](Retraction::revised) by a version which parts thus from the `previous` one. The
/// censuses that it has `changed` then count that.
pub fn find_revision<'a>(
    records: &dyn Records,
    previous: &Table,
    (again, Divergence { first_change, last_same, unread }): (&BlockSet, Divergence),
    changed: impl Iterator<Item = (BundleId, &'a mut Census)>,
) -> Result<Option<Retraction>> {
    let (id, known, changed) =
        (previous.id, coverage::of(records, previous)?.known, Vec::from_iter(changed));
    let (former, mut changes) =
        (Stamps::load(records, id, previous.version)?, Vec::from_iter(first_change));
    let last = unsettled(&known);
    for (bundle, new) in changed.iter().filter(|it| last.overlaps(it.0.blocks())) {
        let Some(stamp) = former.at(*bundle) else { continue };
        let Some(old) = records.find(&keys::census(id, stamp.census, *bundle))? else { continue };
        let mut counts = izip!(bundle.first_block().., old.rows.unpack(), new.rows.unpack());
        changes.extend(counts.find(|it| it.1 != it.2 && unread.contains(it.0)).map(|it| it.0));
    }
    // A correction of all rows is no reorg.
    let keeps_some = last_same.is_some()
        || known.hull().is_some_and(|it| !again.difference(&unread).contains(it.start));
    let first = changes.into_iter().min().filter(|it| keeps_some && *it > last.start);
    let Some(blocks) = first.map(|start| BlockRange { start, ..last }) else { return Ok(None) };
    let mut reached = Vec::new();
    for (bundle, census) in changed.into_iter().filter(|it| blocks.overlaps(it.0.blocks())) {
        census.retractions += 1;
        reached.push(bundle.blocks());
    }
    let (rehashed, revised) =
        (Some(BlockSet::default()), BlockSet::from(reached).intersection(&blocks.into()));
    Ok((!revised.is_empty()).then(|| Retraction { rehashed, revised, ..Retraction::of(blocks) }))
}

//! In format 6, a reorg was not recorded with the other imports of its chain. The retained versions show
//! which of those have yet to follow one.

use std::iter::zip;

use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockRange, BlockSet, UnixMillis};

use super::{Next, Visit};
use crate::Result;
use crate::guards::chains::{Witnesses, divergence};
use crate::lineage::coverage;
use crate::state::censuses::Stamps;
use crate::state::records::{Table, TableKind};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::witnesses::{Witnessed, WitnessedReorg};
use crate::state::{keys, listings};

/// One version at a time.
pub(super) fn of_import(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let version = TableVersion(table.oldest.0 + 1 + visit.part);
    if !matches!(table.kind, TableKind::Imported(_))
        || table.retired.is_some()
        || !table.retains(version)
    {
        return Ok(Next::Record);
    }
    let previous = Table { version: TableVersion(version.0 - 1), ..table };
    if let Some(retraction) = Retractions::load(txn, previous.id)?.made_by(version)
        && let Some(step) = txn.find(&keys::step(previous.id, version))?
        && let Some(start) = first_orphan(txn, &previous, version, retraction.blocks)?
    {
        let (forked, taken_by) = (BlockRange { start, end: u64::MAX }, (previous.id, version));
        for id in Witnesses::find(txn, &previous, start)?.imports() {
            let blocks = left_behind(txn, &txn.require(&keys::table(id))?, forked, step.at)?;
            let mut all = Witnessed::load(txn, id)?;
            if !blocks.is_empty() && all.0.iter().all(|it| it.taken_by != taken_by) {
                all.0.push(WitnessedReorg {
                    taken_by,
                    renewed: BlockRange { end: u64::MAX, ..retraction.blocks }.into(),
                    end: coverage::of_import(txn, previous.id, version)?.blocks.end(),
                    signs: BlockRange { start, end: blocks.end() }.into(),
                    blocks,
                    overlapped: BlockSet::default(),
                    cleared: Vec::new(),
                });
                txn.put(keys::witnessed(id), &all);
            }
        }
    }
    Ok(Next::Part(visit.part + 1))
}

/// No rows were compared, so only hashes and counts tell a reorg from an overlap. One that adds no blocks is none.
fn first_orphan(
    txn: &Txn,
    previous: &Table,
    version: TableVersion,
    retracted: BlockRange,
) -> Result<Option<u64>> {
    let (id, had) = (previous.id, coverage::of_import(txn, previous.id, previous.version)?.known);
    let (old, new) = (Stamps::load(txn, id, previous.version)?, Stamps::load(txn, id, version)?);
    let blocks = had.intersection(&retracted.into());
    if let Some(found) = divergence(txn, (previous, &new), &blocks)? {
        return Ok(found.first_change);
    }
    for bundle in blocks.bundles().iter() {
        let rows = |stamps: &Stamps| {
            let census = stamps.at(bundle).map(|it| txn.find(&keys::census(id, it.census, bundle)));
            Result::Ok(census.transpose()?.flatten().unwrap_or_default().rows.unpack())
        };
        if let Some(at) = zip(rows(&old)?, rows(&new)?).position(|it| it.0 != it.1) {
            return Ok(Some(retracted.start.max(bundle.first_block() + at as u64)));
        }
    }
    let adds_blocks = coverage::of_import(txn, id, version)?.known.end() > had.end();
    Ok(blocks.hull().map(|it| it.start).filter(|_| !adds_blocks))
}

/// Those of the `forked` blocks that a `witness` had at that time, unless it has ever renewed them.
fn left_behind(txn: &Txn, witness: &Table, forked: BlockRange, at: UnixMillis) -> Result<BlockSet> {
    let retractions = Retractions::load(txn, witness.id)?;
    let renewals = retractions.standing().map(|it| it.blocks).filter(|it| it.end > forked.start);
    let forked =
        BlockRange { end: renewals.map(|it| it.start).fold(forked.end, u64::min), ..forked };
    if forked.end <= forked.start {
        return Ok(BlockSet::default());
    }
    let files = |version| -> Result<Vec<SourceFile>> {
        let mut all = listings::files(txn, witness.id, version)?;
        all.retain(|it| it.rows > 0 && BlockSet::from(forked).overlaps(it.blocks));
        Ok(all)
    };
    let steps = txn.all(keys::steps_after(witness.id, witness.oldest))?;
    let then = steps.iter().rfind(|it| it.at <= at).map_or(witness.oldest, |it| it.version);
    let before = witness.oldest.max(TableVersion(then.0 - 1));
    let (had, has) = (files(then)?, files(witness.version)?);
    let stays =
        |old: &SourceFile| has.iter().any(|it| (&it.key, &it.etag) == (&old.key, &old.etag));
    if !had.iter().chain(&files(before)?).all(stays) {
        return Ok(BlockSet::default());
    }
    Ok(BlockSet::from_iter(had.iter().map(|it| it.blocks)).intersection(&forked.into()))
}

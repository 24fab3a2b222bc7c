//! Which blocks of its bundles a table has.
//!
//! A source's holes are gaps, which no run writes. So only a run's first and last bundles can be
//! partial, and one record for the run says how. A bundle finds it by the job that made its
//! rows, which a rollback keeps.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BlockSet, BundleId, BundleSet, Coverage, JobId, RunId, TableId, list_ranges};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::records::{Content, Held, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::{Records, Result, keys, read};

/// What the bundles of an import, or of a run, lack. Stored format 1 did not keep this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holes {
    pub missing: BlockSet,
    /// Covered, but known to be only where there are rows.
    pub unsure: BlockSet,
}

fn ends(bundles: &BundleSet) -> BundleSet {
    bundles.iter().next().into_iter().chain(bundles.iter().next_back()).collect()
}

pub(crate) fn of_import(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<(BundleSet, Holes)> {
    let covered = records.require(&keys::imported_bundles(table, version))?;
    let unrecorded = || Holes { unsure: BlockSet::from(&covered), ..Holes::default() };
    let holes = records.find(&keys::imported_holes(table, version))?.unwrap_or_else(unrecorded);
    Ok((covered, holes))
}

/// The blocks that these bundles of a target were made from.
pub(crate) fn of_bundles<'a>(
    records: &dyn Records,
    held: impl IntoIterator<Item = &'a Held>,
) -> Result<Coverage> {
    let contents: Vec<&Content> = held.into_iter().filter_map(|it| it.content.as_ref()).collect();
    let makers: BTreeSet<&RunId> = contents.iter().map(|it| &it.made_by().run).collect();
    let recorded = records.find_many(makers.iter().map(|run| keys::run_holes(run)))?;
    let mut by_run = BTreeMap::new();
    for (run, holes) in makers.into_iter().zip(recorded) {
        let unrecorded = || {
            let unsure = BlockSet::from(&ends(&read::run(records, run)?.bundles));
            Result::Ok(Holes { unsure, ..Holes::default() })
        };
        by_run.insert(run, holes.map_or_else(unrecorded, Ok)?);
    }
    let within = |blocks: fn(&Holes) -> &BlockSet| -> BlockSet {
        let parts = contents.iter().map(|it| it.made_by()).filter_map(|job| {
            let (blocks, bundle) = (blocks(&by_run[&job.run]), job.bundle.blocks());
            blocks.overlaps(bundle).then(|| blocks.intersection(&bundle.into()).ranges().to_vec())
        });
        parts.flatten().collect()
    };
    Ok(Coverage::of(
        &contents.iter().map(|content| content.staged_by.bundle).collect(),
        &within(|holes| &holes.missing),
        &within(|holes| &holes.unsure),
        contents.iter().flat_map(|content| &content.files).map(|file| file.blocks),
    ))
}

/// Of the table's current version.
pub fn of(records: &dyn Records, table: &Table) -> Result<Coverage> {
    match table.kind {
        TableKind::Imported(_) => Ok(read::imported(records, table.id, table.version)?.coverage()),
        TableKind::Target(_) => of_bundles(
            records,
            &read::partitions(records, table, table.version, read::EVERY_BUNDLE)?,
        ),
    }
}

/// What a run's bundles will lack: whatever any of its sources does.
pub(crate) fn of_run(txn: &Txn, sources: &[TablePin], bundles: &BundleSet) -> Result<Holes> {
    let (ends, mut holes) = (ends(bundles), Holes::default());
    for pin in sources {
        let table = txn.require(&keys::table(pin.id))?;
        let source = match table.kind {
            TableKind::Imported(_) => of_import(txn, pin.id, pin.version)?.1,
            TableKind::Target(_) => {
                let mut held = Vec::new();
                for bundle in ends.iter() {
                    let just = bundle..BundleId(bundle.0 + 1);
                    held.extend(read::partitions(txn, &table, pin.version, just)?);
                }
                let coverage = of_bundles(txn, &held)?;
                Holes { missing: coverage.missing(), unsure: coverage.unsure() }
            }
        };
        holes.missing = holes.missing.union(&source.missing.intersection(&(&ends).into()));
        holes.unsure = holes.unsure.union(&source.unsure.intersection(&(&ends).into()));
    }
    Ok(holes)
}

/// Whether two jobs of one bundle are known to have had the same blocks of it as input.
pub(crate) fn same_blocks(records: &dyn Records, jobs: [&JobId; 2]) -> Result<bool> {
    let [a, b] = jobs.map(|job| {
        let holes = records.find(&keys::run_holes(&job.run))?;
        Result::Ok(holes.map(|it| it.missing.intersection(&job.bundle.blocks().into())))
    });
    Ok(a?.zip(b?).is_some_and(|(a, b)| a == b))
}

/// Why `job` may not replace what is held, if that was made from blocks which its input lacks.
///
/// The check at submit cannot see a bundle that an earlier run has yet to commit.
pub(crate) fn shortfall(
    txn: &Txn,
    bundles: &BundleSet,
    job: &JobId,
    held: Option<&Held>,
) -> Result<Option<String>> {
    if held.is_none() || !ends(bundles).contains(job.bundle) {
        return Ok(None);
    }
    let missing = txn.find(&keys::run_holes(&job.run))?.unwrap_or_default().missing;
    if !missing.overlaps(job.bundle.blocks()) {
        return Ok(None);
    }
    let lost = of_bundles(txn, held)?.known.intersection(&missing);
    let shown = list_ranges(lost.ranges());
    Ok((!lost.is_empty()).then(|| format!("the input lacks blocks {shown}, which the table has")))
}

//! Releases before 0.3.0 took a file to hold every row from its lowest block to its highest.
//!
//! So the files of a version that one of them imported are surveyed once, before it is next used.
//! The holes that this finds are unsure from then on, and never replace a target's rows.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockSet, RunId, RunSeq, TableId};

use crate::records::{Run, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::{Records, Result, coverage, keys, read};

/// Whether this is a source whose current version has yet to be surveyed.
pub fn are_unknown(records: &dyn Records, table: &Table) -> Result<bool> {
    Ok(matches!(table.kind, TableKind::Imported(_))
        && table.retains(table.version)
        && records.find(&keys::imported_doubts(table.id, table.version))?.is_none())
}

/// Each source as it is, and as it was in the versions that unclosed runs read.
pub fn versions_in_use(records: &dyn Records) -> Result<Vec<Table>> {
    let mut found = Vec::new();
    for table in read::every_table(records)? {
        let Some(table) = coverage::whole_import(records, table.id)? else { continue };
        let pins = records.all(keys::uses(table.id))?.into_iter().filter_map(|it| it.pins);
        let versions: BTreeSet<_> = pins.chain([table.version]).collect();
        found.extend(versions.into_iter().map(|version| Table { version, ..table.clone() }));
    }
    Ok(found)
}

/// The sources that earlier releases made a target from, through any others. It shares their doubts.
pub fn behind(records: &dyn Records, target: TableId) -> Result<Vec<Table>> {
    let (mut pending, mut seen, mut found) = (vec![target], BTreeSet::from([target]), Vec::new());
    while let Some(id) = pending.pop() {
        found.extend(coverage::whole_import(records, id)?.filter(|_| id != target));
        for writer in records.all(keys::writers_after(id, RunSeq(0)))? {
            if writer.recipe().is_some_and(|it| !it.tells_origin) {
                let sources = read::run(records, &writer.run)?.sources;
                pending.extend(sources.into_iter().filter(|it| seen.insert(*it)));
            }
        }
    }
    Ok(found)
}

/// Whether an earlier release opened this run on a version that has yet to be surveyed.
pub(crate) fn are_awaited(txn: &Txn, id: &RunId, run: &Run) -> Result<bool> {
    if txn.find(&keys::run_holes(id))?.is_some_and(|it| it.is_of_every_bundle) {
        return Ok(false);
    }
    for &source in &run.sources {
        if let Some(table) = coverage::whole_import(txn, source)?
            && let Some(version) = txn.find(&keys::table_use(source, id))?.and_then(|it| it.pins)
            && are_unknown(txn, &Table { version, ..table })?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn record(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    doubts: &BlockSet,
) -> Result<()> {
    let key = keys::imported_doubts(id, version);
    if txn.find(&keys::table(id))?.is_some_and(|it| it.retains(version))
        && txn.find(&key)?.is_none()
    {
        let (_, holes) = coverage::of_import(txn, id, version)?;
        txn.put(key, &holes.unsure.union(doubts));
    }
    Ok(())
}

/// Gives a version's files the checksums of these, which have the same keys.
pub(crate) fn add_checksums(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    files: &[SourceFile],
) -> Result<()> {
    if !txn.find(&keys::table(id))?.is_some_and(|it| it.retains(version)) {
        return Ok(());
    }
    let read: BTreeMap<_, _> = files.iter().map(|it| ((&it.bucket, &it.key), it)).collect();
    for (number, mut page) in txn.all(keys::imported_pages(id, version))?.into_iter().enumerate() {
        let mut has_changed = false;
        for file in page.iter_mut().filter(|file| file.origin.chunk_crcs.is_empty()) {
            let Some(&read) = read.get(&(&file.bucket, &file.key)) else { continue };
            let (footer_crc, chunk_crcs) = (read.footer_crc, read.origin.chunk_crcs.clone());
            (file.footer_crc, file.origin.chunk_crcs, has_changed) = (footer_crc, chunk_crcs, true);
        }
        if has_changed {
            txn.put(keys::imported_page(id, version, number), &page);
        }
    }
    Ok(())
}

/// For a `table` that has just been given the files of its version `before` again.
pub(crate) fn inherit(txn: &mut Txn, table: &Table, before: TableVersion) -> Result<()> {
    if txn.find(&keys::imported_doubts(table.id, before))?.is_none() {
        txn.delete(keys::imported_doubts(table.id, table.version));
    }
    Ok(())
}

/// What surveys have found in the versions that an unclosed run reads.
pub(crate) fn of_inputs(txn: &Txn, id: &RunId, run: &Run) -> Result<BlockSet> {
    let mut all = BlockSet::default();
    for &source in &run.sources {
        if let Some(version) = txn.find(&keys::table_use(source, id))?.and_then(|it| it.pins) {
            all =
                all.union(&txn.find(&keys::imported_doubts(source, version))?.unwrap_or_default());
        }
    }
    Ok(all)
}

//! A state that was restored from a backup must not take what it has forgotten for its own.
//!
//! Each restore begins an era, whose revisions, upload serials and runs' numbers lie above all earlier
//! ones. So a request from before it is refused, and no key or number is given out twice. The files
//! of forgotten work are kept for the retention time, in case the newer state turns up, and then
//! collected.
//!
//! A table's versions do go back, so each target notes where the era began.

use std::collections::BTreeSet;

use rebundle_model::api::revisions::ERA;
use rebundle_model::layout::Place;
use rebundle_model::state::Change;
use rebundle_model::{RunSeq, TableId, UnixMillis, layout};

use crate::state::records::{TableEra, TableEras};
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// What to write before serving a state that has been restored this many times.
pub fn begin_era(records: &dyn Records, restores: u16, now: UnixMillis) -> Result<Vec<Change>> {
    let (first, mut changes) = (u64::from(restores) * ERA, mark_tables(records, restores)?);
    if load::revision(records)? < first {
        let numbers = [keys::last_revision(), keys::last_upload()];
        changes.extend(numbers.map(|key| Change::put(key.into(), &first)));
        changes.extend([Change::put(keys::last_seq().into(), &RunSeq(first)), note(Some(now))]);
    }
    Ok(changes)
}

/// At any start, since an earlier release may have begun the era. No version that exists changes its era.
fn mark_tables(records: &dyn Records, restores: u16) -> Result<Vec<Change>> {
    if restores == 0 {
        return Ok(Vec::new());
    }
    let mut targets = load::every_table(records)?;
    targets.retain(|table| !table.is_import());
    let known = records.find_many(targets.iter().map(|table| keys::table_eras(table.id)))?;
    let marks = targets.iter().zip(known).filter_map(|(table, eras)| {
        let mut eras = eras.unwrap_or_default();
        eras.0.last().is_none_or(|it| it.restores < restores).then(|| {
            eras.0.push(TableEra { after: table.version, restores });
            Change::put(keys::table_eras(table.id).into(), &eras)
        })
    });
    Ok(marks.collect())
}

pub fn of_table(records: &dyn Records, table: TableId) -> Result<TableEras> {
    Ok(records.find(&keys::table_eras(table))?.unwrap_or_default())
}

/// When the state was restored, if the files that it forgot have yet to be collected.
pub fn pending(records: &dyn Records) -> Result<Option<UnixMillis>> {
    records.find(&keys::restored_at())
}

/// Sets what [`pending`] gives.
pub fn note(pending: Option<UnixMillis>) -> Change {
    let key = keys::restored_at().into();
    match pending {
        Some(at) => Change::put(key, &at),
        None => Change { key, value: None },
    }
}

/// Whether each key is a file of a table or a run that the state does not know.
///
/// Both are recorded before their first file is written. So this holds for good, provided that
/// `records` were the cluster's newest at some moment after the keys were listed.
pub fn forgotten(records: &dyn Records, object_keys: &[&str]) -> Result<Vec<bool>> {
    let places: Vec<_> = object_keys.iter().map(|key| layout::place(key)).collect();
    let ids: BTreeSet<_> = places.iter().flatten().map(|(id, _)| *id).collect();
    let tables = records.find_many(ids.iter().map(|id| keys::table(*id)))?;
    let known: BTreeSet<_> = tables.iter().flatten().map(|table| table.id).collect();
    let jobs = places.iter().flatten().filter_map(|(_, place)| match place {
        Place::Job(job) => Some(&job.run),
        Place::Listing(_) | Place::Other => None,
    });
    let runs = load::runs(records, jobs)?;
    let judged = places.iter().map(|place| match place {
        None => false,
        Some((table, Place::Job(job))) => {
            runs.get(&job.run).is_none_or(|(run, _)| run.opened.table != *table)
        }
        Some((table, Place::Listing(_) | Place::Other)) => !known.contains(table),
    });
    Ok(judged.collect())
}

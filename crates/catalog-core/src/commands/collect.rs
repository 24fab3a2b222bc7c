//! Decides which objects may be deleted, and where to look for them.
//!
//! An object is garbage only for a reason that cannot be undone: its job has an outcome that does
//! not include it, its last reference has expired, or its table is purged. So a judgement from any
//! durable snapshot holds for good, however late the delete arrives.
//!
//! One pass of the collector:
//! 1. [`crate::Command::Expire`] each of [`expiring_tables`], until there is no more;
//! 2. [`crate::Command::WithdrawOffers`] for the [`lapsed_offers`], and
//!    [`crate::Command::AbandonCensus`] for each of the [`lapsed_censuses`], until there is no more;
//! 3. list the areas of the [`due_sweeps`], delete what [`garbage`] names, and report
//!    [`crate::Command::Swept`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rebundle_model::layout::Place;
use rebundle_model::table::TableVersion;
use rebundle_model::{TableId, UnixMillis, layout};

use crate::commands::uploads;
use crate::state::records::{Area, Standing, Sweep};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Records, Result, Sabotaged};

pub use crate::commands::pending_censuses::lapsed_censuses;
pub use crate::commands::uploads::{OFFER_LIFE, lapsed_offers};

/// A paused worker may upload long after its job ended, so an area is looked at again after this
/// time, then after twice that, and so on.
const FIRST_WAIT: Duration = Duration::from_secs(300);
/// The last look is about two months after the first.
const ROUNDS: u32 = 15;

/// The tables that hold something past the retention time.
pub fn expiring_tables(
    records: &dyn Records,
    now: UnixMillis,
    retention: Duration,
) -> Result<Vec<TableId>> {
    let mut tables = records.all(keys::tables())?;
    tables.retain(|table| table.oldest != table.version || table.retired.is_some());
    let next = tables.iter().map(|table| keys::step(table.id, TableVersion(table.oldest.0 + 1)));
    let steps = records.find_many(next)?;
    let expiring = tables.iter().zip(steps).filter(|(table, step)| {
        let times = table.retired.iter().map(|it| it.at).chain(step.iter().map(|step| step.at));
        times.min().is_some_and(|at| at + retention <= now)
    });
    Ok(expiring.map(|(table, _)| table.id).collect())
}

pub fn due_sweeps(records: &dyn Records, now: UnixMillis) -> Result<Vec<Sweep>> {
    let mut sweeps = records.all(keys::sweeps())?;
    sweeps.retain(|sweep| sweep.due <= now);
    Ok(sweeps)
}

/// Whether each key of the data bucket may be deleted, or its unfinished upload aborted.
///
/// `records` must be one durable snapshot. Whatever it does not know about is kept.
pub fn garbage(
    records: &dyn Records,
    sabotaged: Sabotaged,
    object_keys: &[&str],
) -> Result<Vec<bool>> {
    let places: Vec<_> = object_keys.iter().map(|key| layout::place(key)).collect();
    let tables: BTreeSet<_> = places.iter().flatten().map(|(id, _)| *id).collect();
    let purges = records.find_many(tables.iter().map(|id| keys::purged(*id)))?;
    let purged: BTreeSet<_> =
        tables.iter().zip(purges).filter_map(|(id, at)| at.and(Some(id))).collect();
    let tables = records.find_many(tables.iter().map(|id| keys::table(*id)))?;
    let oldest: BTreeMap<_, _> = tables.iter().flatten().map(|it| (it.id, it.oldest)).collect();
    // A purged table's files all go, so their jobs are not worth a read each.
    let judged_by_job = places.iter().flatten().filter(|(table, _)| !purged.contains(table));
    let jobs = judged_by_job.filter_map(|(_, place)| match place {
        Place::Job(job) => Some(job),
        Place::Listing(_) | Place::Other => None,
    });
    let jobs: BTreeSet<_> = jobs.collect();
    let runs = load::runs(records, jobs.iter().map(|job| &job.run))?;
    let recorded = records.find_many(jobs.iter().map(|job| keys::jobs(&job.run, job.bundle)))?;
    let recorded: BTreeMap<_, _> = jobs.into_iter().zip(recorded).collect();

    let is_garbage = |key: &str, table: &TableId, place: &Place| match place {
        _ if purged.contains(table) => true,
        Place::Other => false,
        Place::Listing(version) => oldest.get(table).is_some_and(|oldest| version < oldest),
        Place::Job(job) => {
            let run = runs.get(&job.run).filter(|(run, _)| run.opened.table == *table);
            let Some((run, progress)) = run else { return false };
            let jobs = recorded[job].as_ref();
            match run.standing(progress, jobs, job) {
                Standing::Open => sabotaged.by(Sabotage::CollectOpenJobs),
                Standing::Abandoned => true,
                // It may yet be opened, until its run is closed.
                Standing::Unknown(_) => progress.closed,
                Standing::Recorded(recorded) => {
                    let is_listed = recorded.manifest.files().iter().any(|file| file.key == key);
                    let is_referenced = jobs.is_some_and(|jobs| {
                        jobs.references > 0
                            && !jobs.is_released
                            && usize::from(job.generation) + 1 == jobs.generations.len()
                    });
                    !(is_listed && is_referenced)
                }
            }
        }
    };
    let unheld_uploads = uploads::garbage(records, object_keys)?;
    let judged = object_keys.iter().zip(&places).map(|(key, place)| {
        unheld_uploads.contains(key)
            || place.as_ref().is_some_and(|(table, place)| is_garbage(key, table, place))
    });
    Ok(judged.collect())
}

/// When each of these `tables` last got another function, while its older memos are still looked for.
pub fn changes_of_function(
    records: &dyn Records,
    tables: &[TableId],
) -> Result<BTreeMap<TableId, UnixMillis>> {
    let areas = tables.iter().map(|id| keys::sweep(&Area::Memos(*id, UnixMillis::default())));
    let change = |sweep: Sweep| match sweep.area {
        Area::Memos(table, at) => Some((table, at)),
        _ => None,
    };
    Ok(records.find_many(areas)?.into_iter().flatten().filter_map(change).collect())
}

/// Has the next pass look at `area`.
pub(crate) fn schedule(txn: &mut Txn, area: Area) {
    txn.put(keys::sweep(&area), &Sweep { area, due: txn.now, round: 0 });
}

pub(crate) fn swept(txn: &mut Txn, sweeps: Vec<Sweep>) -> Result<()> {
    let stored = txn.find_many(sweeps.iter().map(|sweep| keys::sweep(&sweep.area)))?;
    for (sweep, stored) in sweeps.into_iter().zip(stored) {
        if stored.as_ref() != Some(&sweep) {
            // It was scheduled anew during the sweep, for garbage that the sweep may have missed.
            continue;
        }
        let (key, round) = (keys::sweep(&sweep.area), sweep.round + 1);
        if round < ROUNDS {
            let due = txn.now + FIRST_WAIT * (1 << sweep.round);
            txn.put(key, &Sweep { due, round, ..sweep });
        } else {
            txn.delete(key);
        }
    }
    Ok(())
}

//! Refuses a user's edit that something later has overtaken.
//!
//! One counter orders all that happens to tables' names, and each name keeps the count at which
//! something last did: an edit was tried, or a run that writes it opened or finished. That record
//! outlives the table, so it tells apart every table that has had the name, and every time that none
//! had. Commits do not count. A publish alone passes over the changes of refreshes.

use rebundle_model::TableName;
use rebundle_model::api::revisions::ERA;

use crate::state::keys::{self, Key};
use crate::state::load;
use crate::state::records::RefreshedRevisions;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// Makes every edit of `subject` that is already on its way too late.
pub fn raise(txn: &mut Txn, subject: Key<u64>) -> Result<()> {
    let revision = load::revision(txn)? + 1;
    txn.put(keys::last_revision(), &revision);
    txn.put(subject, &revision);
    Ok(())
}

/// For a run on the table of this `name` that opens or finishes, or a removal from it.
pub fn raise_name(txn: &mut Txn, name: &TableName, is_by_a_refresh: bool) -> Result<()> {
    let after = is_by_a_refresh.then(|| last_by_a_user(txn, name)).transpose()?;
    raise(txn, keys::name_revision(name))?;
    if let Some(after) = after {
        let until = load::revision(txn)?;
        txn.put(keys::refreshed_revisions(name), &RefreshedRevisions { after, until });
    }
    Ok(())
}

fn last_by_a_user(records: &dyn Records, name: &TableName) -> Result<u64> {
    let last = records.find(&keys::name_revision(name))?.unwrap_or_default();
    let refreshed = records.find(&keys::refreshed_revisions(name))?;
    Ok(refreshed.filter(|it| it.until == last).map_or(last, |it| it.after))
}

/// The revision that now stands for `seen`, if only refreshes have changed these `names` since.
pub fn past_refreshes(
    records: &dyn Records,
    names: &[TableName],
    seen: u64,
) -> Result<Option<u64>> {
    let (now, mut latest) = (load::revision(records)?, seen);
    for name in names {
        if !is_current(seen, last_by_a_user(records, name)?, now) {
            return Ok(None);
        }
        latest = latest.max(records.find(&keys::name_revision(name))?.unwrap_or_default());
    }
    Ok(Some(latest))
}

/// Whether the subjects are as they were at revision `seen`. If so they are raised, even for an edit
/// that goes on to be refused or to change nothing: its answer must settle an earlier try too.
pub fn claim(txn: &mut Txn, subjects: &[Key<u64>], seen: u64) -> Result<bool> {
    let changed = txn.find_many(subjects.iter().cloned())?.into_iter().flatten().max();
    let is_current = is_current(seen, changed.unwrap_or_default(), load::revision(txn)?);
    if is_current {
        subjects.iter().try_for_each(|subject| raise(txn, subject.clone()))?;
    }
    Ok(is_current)
}

fn is_current(seen: u64, changed: u64, now: u64) -> bool {
    (changed.max(era_of(now))..=now).contains(&seen)
}

/// The lowest revision of the era that `revision` is in.
fn era_of(revision: u64) -> u64 {
    revision / ERA * ERA
}

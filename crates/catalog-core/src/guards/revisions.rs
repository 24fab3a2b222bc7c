//! Refuses a user's edit that something later has overtaken.
//!
//! One counter orders all that happens to tables' names, and each name keeps the count at which
//! something last did: an edit was tried, or a run that writes it opened or finished. That record
//! outlives the table, so it tells apart every table that has had the name, and every time that none
//! had. Commits do not count.

use rebundle_model::api::revisions::ERA;

use crate::Result;
use crate::state::keys::{self, Key};
use crate::state::load;
use crate::state::store::Typed;
use crate::state::txn::Txn;

/// Makes every edit of `subject` that is already on its way too late.
pub fn raise(txn: &mut Txn, subject: Key<u64>) -> Result<()> {
    let revision = load::revision(txn)? + 1;
    txn.put(keys::last_revision(), &revision);
    txn.put(subject, &revision);
    Ok(())
}

/// Whether the subjects are as they were at revision `seen`. If so they are raised, even for an edit
/// that goes on to be refused or to change nothing: its answer must settle an earlier try too.
pub fn claim(txn: &mut Txn, subjects: &[Key<u64>], seen: u64) -> Result<bool> {
    let changed = txn.find_many(subjects.iter().cloned())?.into_iter().flatten().max();
    let now = load::revision(txn)?;
    let is_current = (changed.unwrap_or_default().max(era_of(now))..=now).contains(&seen);
    if is_current {
        subjects.iter().try_for_each(|subject| raise(txn, subject.clone()))?;
    }
    Ok(is_current)
}

/// The lowest revision of the era that `revision` is in.
fn era_of(revision: u64) -> u64 {
    revision / ERA * ERA
}

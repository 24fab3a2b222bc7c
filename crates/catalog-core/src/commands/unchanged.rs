//! Bundles whose rows a run has made again, and not changed.
//!
//! Such a commit is a swap like any other, of the bundle's files for themselves. It is decided on
//! what the bundle holds at that moment, so it needs no pin and no lock: if other rows got there
//! first, or a file is bad, the job fails and its next generation uploads.

use std::iter::successors;

use rebundle_model::catalog_link::{DigestPage, HeldRows};
use rebundle_model::digest::DigestKey;
use rebundle_model::job::Manifest;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, JobId, RunId};

use crate::guards::erasure::Swaps;
use crate::guards::overwrites::BUNDLES_PER_SCAN;
use crate::state::long_reads::long_read;
use crate::state::records::{Content, Job};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Result, Sabotaged};

const SPARSE_BUNDLES_PER_PAGE: u64 = 16 * BUNDLES_PER_SCAN;

pub const GONE: &str = "the bundle no longer has the rows that this job would have kept";

/// One key serves every table, so that two tables can be compared.
pub fn key(txn: &mut Txn, fresh: Option<DigestKey>) -> Result<Option<DigestKey>> {
    let stored = txn.find(&keys::digest_key())?;
    if let (None, Some(fresh)) = (stored, &fresh) {
        txn.put(keys::digest_key(), fresh);
    }
    Ok(stored.or(fresh))
}

pub fn page(txn: &Txn, id: &RunId, from: BundleId) -> Result<DigestPage> {
    let (run, _) = load::run_and_progress(txn, id)?;
    // No commit will check a diff's answer, so it gets only the rows of the version that it pinned.
    let compared = run.diff.and_then(|it| it.compared);
    let (table, newest) = compared.unwrap_or((run.opened.table, TableVersion(u64::MAX)));
    let table = txn.find(&keys::table(table))?;
    let Some(table) = table.filter(|table| table.totals.bundles > 0) else {
        return Ok(DigestPage::default());
    };
    let onwards = |from: BundleId| {
        let blocks = BlockRange { start: from.first_block(), end: u64::MAX };
        run.bundles.intersection(&BundleSet::covering([blocks]))
    };
    let Some(first) = onwards(from).iter().next() else { return Ok(DigestPage::default()) };
    // Empty bundles take no room in a page.
    let is_sparse = table.totals.files <= lowered(BUNDLES_PER_SCAN);
    let span = lowered(if is_sparse { SPARSE_BUNDLES_PER_PAGE } else { BUNDLES_PER_SCAN });
    let rest = onwards(BundleId(first.0 + span));
    let wanted = onwards(first).difference(&rest);
    let end = BundleId(wanted.iter().next_back().unwrap_or(first).0 + 1);
    let (size, table) = (table.totals.bundles.min(end.0 - first.0), table.id);
    // A page is only advice, so nothing outdates it.
    let (bundles, empty) = long_read(txn, size, ("digests", id, first), move |records| {
        let (mut bundles, mut empty) = (Vec::new(), Vec::new());
        keys::partitions(table, first..end).for_each(records, |held| {
            let bundle = held.job.bundle;
            let content =
                held.content.filter(|_| held.version <= newest && wanted.contains(bundle));
            match content.and_then(|it| Some(HeldRows { digest: it.digest()?, bytes: it.bytes() }))
            {
                Some(HeldRows::NONE) => empty.push(bundle),
                rows => bundles.extend(rows.map(|it| (bundle, it))),
            }
        })?;
        Ok((bundles, BundleSet::from_iter(empty)))
    })?;
    let next = |start: &BundleId| onwards(BundleId(start.0 + span)).iter().next();
    Ok(DigestPage { bundles, empty, later: successors(rest.iter().next(), next).collect() })
}

/// What a function's job would put in a bundle that holds `now`. None if it would keep rows that are
/// not there.
pub fn content(
    txn: &Txn,
    swaps: &Swaps,
    sabotaged: Sabotaged,
    job: &JobId,
    manifest: &Manifest,
    now: Option<&Content>,
) -> Result<Option<Content>> {
    let digest = manifest.digest();
    let same =
        now.filter(|now| now.digest().zip(digest).is_some_and(|(its, own)| its.is_identical(own)));
    // With more blocks behind them, the same rows say more, and a table made from them is stale.
    let since = match same {
        Some(same) if swaps.have_same_blocks(txn, [same.made_by(), job])? => Some(same),
        _ => None,
    };
    let staged = Content {
        same_since: since.map(|it| it.changed_by().clone()),
        same_since_remake: since.and_then(Content::changed_by_remake),
        ..Content::staged(job.clone(), manifest.files().to_vec(), digest)
    };
    if !matches!(manifest, Manifest::Unchanged(_)) {
        return Ok(Some(staged));
    }
    let kept = if sabotaged.by(Sabotage::KeepAnyRows) { now } else { same };
    Ok(kept.cloned().map(|Content { staged_by, files, .. }| Content {
        staged_by,
        files,
        kept_by: Some(job.clone()),
        ..staged
    }))
}

/// What a function's committed job put in its bundle, from its record.
pub fn committed_by(id: JobId, job: Job) -> Content {
    let Job { manifest, restored, kept_from, same_since, same_since_remake, remade, .. } = job;
    let (staged_by, files, kept_by) = match kept_from {
        Some(origin) => (origin, restored, Some(id)),
        None => (id, manifest.files().to_vec(), None),
    };
    Content {
        staged_by,
        files,
        kept_by,
        digest: manifest.digest(),
        same_since,
        same_since_remake,
        remade,
    }
}

//! Bundles whose rows a run has made again, and not changed.
//!
//! Such a commit is a swap like any other, of the bundle's files for themselves. It is decided on
//! what the bundle holds at that moment, so it needs no pin and no lock: if other rows got there
//! first, or a file is bad, the job fails and its next generation uploads.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::catalog_link::{DigestPage, HeldRows};
use rebundle_model::digest::{DigestKey, RowDigest};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::{BlockRange, BundleId, BundleSet, JobId, RunId, RunSeq};

use crate::commands::runs;
use crate::guards::overwrites::BUNDLES_PER_SCAN;
use crate::lineage::writers::Writer;
use crate::lineage::{coverage, inputs};
use crate::state::keys;
use crate::state::long_reads::long_read;
use crate::state::probes::Sabotage;
use crate::state::records::{Content, Job, Jobs};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::views::read;
use crate::{Records, Result, Sabotaged};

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
    let (run, _) = runs::load(txn, id)?;
    let table = txn.find(&keys::table(run.opened.table))?;
    let Some(table) = table.filter(|table| table.totals.bundles > 0) else {
        return Ok(DigestPage::default());
    };
    let onwards = |from: BundleId| {
        let blocks = BlockRange { start: from.first_block(), end: u64::MAX };
        run.bundles.intersection(&BundleSet::covering([blocks]))
    };
    let Some(first) = onwards(from).iter().next() else { return Ok(DigestPage::default()) };
    let rest = onwards(BundleId(first.0 + BUNDLES_PER_SCAN));
    let wanted = onwards(first).difference(&rest);
    let end = BundleId(wanted.iter().next_back().unwrap_or(first).0 + 1);
    let (size, table) = (table.totals.bundles.min(end.0 - first.0), table.id);
    // A page is only advice, so nothing outdates it.
    let bundles = long_read(txn, size, ("digests", id, first), move |records| {
        let held = records.all(keys::partitions(table, first..end))?.into_iter();
        let digests = held.filter(|it| wanted.contains(it.job.bundle)).filter_map(|held| {
            let content = held.content?;
            Some((held.job.bundle, HeldRows { digest: content.digest()?, bytes: content.bytes() }))
        });
        Ok(digests.collect())
    })?;
    Ok(DigestPage { bundles, next: rest.iter().next() })
}

/// What a function's job would put in a bundle that holds `now`. None if it would keep rows that are
/// not there.
pub fn content(
    txn: &Txn,
    sabotaged: Sabotaged,
    job: &JobId,
    manifest: &Manifest,
    now: Option<&Content>,
) -> Result<Option<Content>> {
    let digest = manifest.digest();
    let same =
        now.filter(|now| now.digest().zip(digest).is_some_and(|(its, own)| its.is_identical(own)));
    // With more blocks behind them, the same rows say more, and a table made from them is stale.
    let same_since = match same {
        Some(same) if coverage::same_blocks(txn, [same.made_by(), job])? => {
            Some(same.changed_by().clone())
        }
        _ => None,
    };
    let files = manifest.files().to_vec();
    let staged = Content { staged_by: job.clone(), files, kept_by: None, digest, same_since };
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
    let Job { manifest, restored, kept_from, same_since, .. } = job;
    let (staged_by, files, kept_by) = match kept_from {
        Some(origin) => (origin, restored, Some(id)),
        None => (id, manifest.files().to_vec(), None),
    };
    Content { staged_by, files, kept_by, digest: manifest.digest(), same_since }
}

/// Those of `bundles` in which a function run is known to have made just the rows of its only source.
pub fn copied(records: &dyn Records, writer: &Writer, bundles: &BundleSet) -> Result<BundleSet> {
    let (subject, owned) = (("copied", &writer.run, bundles), (writer.clone(), bundles.clone()));
    long_read(records, 2 * bundles.len(), subject, move |it| compare(it, &owned.0, &owned.1))
}

fn compare(records: &dyn Records, writer: &Writer, bundles: &BundleSet) -> Result<BundleSet> {
    let (inputs, run) = (writer.inputs(), read::run(records, &writer.run)?);
    let ([input], [_]) = (inputs, &run.sources[..]) else { return Ok(BundleSet::default()) };
    let (marks, mut read) = (input.marks.map(), BTreeMap::new());
    for mark in marks.iter().map(|(_, mark)| RunSeq(*mark)).collect::<BTreeSet<_>>() {
        if let Some(maker) = records.find(&keys::writer(input.id, mark))? {
            read.extend(digests(records, &maker.run, &inputs::with_mark(&marks, mark, bundles))?);
        }
    }
    let made = digests(records, &writer.run, &read.keys().copied().collect())?;
    let is_same = |(bundle, its): &(_, Vec<RowDigest>)| {
        itertools::iproduct!(its, &read[bundle]).any(|(made, read)| made.has_same_rows(*read))
    };
    Ok(made.into_iter().filter(is_same).map(|it| it.0).collect())
}

/// Each that is known of what a run has committed in `bundles`.
fn digests(
    records: &dyn Records,
    run: &RunId,
    bundles: &BundleSet,
) -> Result<Vec<(BundleId, Vec<RowDigest>)>> {
    let digests = |jobs: Jobs| {
        let is_empty =
            jobs.generations.iter().any(|it| it.outcome == Outcome::Committed { rows: 0 });
        (jobs.bundle, jobs.digests().chain(is_empty.then_some(RowDigest::EMPTY)).collect())
    };
    let jobs = records.find_many(bundles.iter().map(|it| keys::jobs(run, it)))?;
    Ok(jobs.into_iter().flatten().map(digests).collect())
}

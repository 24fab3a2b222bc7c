//! Repairs: runs that change files, and never rows or history.
//!
//! A repair's job makes again the rows that another run committed in its bundle. If their digests
//! are equal, its files replace those that were staged for the rows, both in the bundle and for any
//! undo. The bundle keeps its holder, so a repair crosses no other run, in any order.
//!
//! It does make a new version of the table, since runs record positions in a version's files.

use itertools::Itertools;
use rebundle_model::catalog_link::{Open, Opened};
use rebundle_model::digest::RowDigest;
use rebundle_model::flow::Drift;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet, JobId, Problem, RunId, RunSeq, TableName};

use crate::commands::{collect, reservations, runs, unchanged};
use crate::guards::staged;
use crate::lineage::applied;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::state::records::{
    Area, Content, Held, Jobs, Replacement, Run, StepKind, Table, TableKind,
};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Recipe;
use crate::state::{keys, load, marks};
use crate::{Config, Records, Result, Sabotaged};

/// The run whose rows are to be repaired, and its table, which must be called `name`.
pub(crate) fn subject(records: &dyn Records, id: &RunId, name: &TableName) -> Result<(Run, Table)> {
    let (run, _) = load::run_and_progress(records, id)?;
    let again = format!("nothing was started; `rebundle verify {name}` says what to repair");
    if run.rolls_back.is_some() || run.repairs.is_some() {
        return Err(Problem::invalid(format!("run `{id}` made no rows of its own")).hint(again));
    } else if records.find(&keys::name(name))? != Some(run.opened.table) {
        let message = format!("`{name}` is not the table that run `{id}` wrote");
        return Err(Problem::conflict(message).hint(again));
    }
    let table = records.require(&keys::table(run.opened.table))?;
    Ok((run, table))
}

pub(crate) fn open(
    txn: &mut Txn,
    request: &Open,
    of: &RunId,
    sources: &[TablePin],
    config: Config,
) -> Result<Opened> {
    let (subject, table) = subject(txn, of, &request.target)?;
    sources.iter().try_for_each(|pin| runs::check_pin(txn, pin, true))?;
    let place = reservations::check(txn, request, Some(&table), None, config.sabotaged)?;
    let opened = Opened {
        seq: reservations::take(txn, request, table.id, place)?,
        rows_before: None,
        spot_check: None,
        orphaned: None,
        digest_key: unchanged::key(txn, config.fresh_key)?,
        ..subject.opened
    };
    let earlier = txn.find(&keys::repaired(table.id))?.unwrap_or_default();
    txn.put(keys::repaired(table.id), &earlier.union(&request.bundles));
    let pins = sources.iter().map(|it| (it.id, it.version)).into_grouping_map().min();
    runs::record(txn, request, &opened, &pins.into_iter().collect(), None, None);
    Ok(opened)
}

/// What is known of the rows that a run committed in a bundle.
pub(crate) enum Rows {
    NeverMade,
    Expired,
    /// With each digest that they have, and the job that staged them.
    Retained(Vec<RowDigest>, JobId),
}

pub(crate) fn rows(records: &dyn Records, run: &RunId, bundle: BundleId) -> Result<Rows> {
    let Some(jobs) = records.find(&keys::jobs(run, bundle))? else { return Ok(Rows::NeverMade) };
    let (generation, job) = (0..).zip(&jobs.generations).last().expect("a record has a job");
    if !matches!(job.outcome, Outcome::Committed { .. }) {
        return Ok(Rows::NeverMade);
    }
    let own = JobId { run: run.clone(), bundle, generation };
    let staged_by = job.kept_from.clone().unwrap_or(own);
    let origin = records.require(&keys::jobs(&staged_by.run, bundle))?;
    Ok(match origin.references {
        0 => Rows::Expired,
        _ => Rows::Retained(jobs.digests().chain(origin.digests()).collect(), staged_by),
    })
}

pub(crate) const NO_DIGEST: &str =
    "the rows have no digest, so nothing could show that new files have the same ones";
const OTHER_ROWS: &str = "the functions now give other rows, as when what they read has changed \
    and expired, so the bundle was left alone";
const OLDER_MEANING: &str = "the functions now give other rows than under the earlier release that \
    accepted them, so the bundle was left alone";

/// For rows that cannot be repaired. `blocks` are a command's options.
pub(crate) fn way_on(
    records: &dyn Records,
    history: &History,
    run: RunSeq,
    bundle: BundleId,
    blocks: &str,
) -> Result<String> {
    let bases = history.bases_of(marks::marked(&BundleSet::from_iter([bundle]), run));
    let steps = match records.find(&keys::remake(history.table, run))? {
        Some(remake) => remake.steps.into_iter().map(|(run, _)| run).collect_vec(),
        None => bases.of(bundle).iter().rev().copied().collect(),
    };
    let runs = || steps.iter().map(|it| &history.get(*it).run);
    let table = records.require(&keys::table(history.table))?;
    let moves_rows = |it: &Recipe| can_move_rows(it) && it.drift != Drift::Fixed;
    let is_one_piece = table.block_column == NO_BLOCK_COLUMN
        || steps.iter().any(|it| moves_rows(history.recipe(*it)));
    let blocks = if is_one_piece { String::new() } else { format!(" {blocks}") };
    let TableKind::Target(target) = table.kind else { panic!("a run wrote to a source") };
    let has_every_column = |(run, _): &(Run, _)| {
        target.columns().iter().all(|column| run.opened.columns.iter().any(|it| it.id == column.id))
    };
    let redos = match load::runs(records, runs())?.values().all(has_every_column) {
        true => {
            runs().map(|run| format!("`rebundle redo {run}{blocks}`")).join(", then ") + ", or "
        }
        false => String::new(),
    };
    Ok(format!("make new rows from the sources as they are now with {redos}`rebundle run`"))
}

/// The files that a job of a repair `of` some run offers, or what it comes to without a swap.
pub(crate) fn rule(
    records: &dyn Records,
    sabotaged: Sabotaged,
    history: &History,
    of: &RunId,
    (job, manifest): (&JobId, &Manifest),
    held: Option<&Held>,
) -> Result<std::result::Result<Content, Outcome>> {
    if let Some(reason) = staged::flaw(history.table, job, manifest) {
        return Ok(Err(Outcome::Failed { reason }));
    }
    let Manifest::Digested { files, digest, .. } = manifest else {
        let reason = "a repair needs new files, and their digest".into();
        return Ok(Err(Outcome::Failed { reason }));
    };
    let seq = || Result::Ok(records.require(&keys::run(of))?.opened.seq);
    let cause = match rows(records, of, job.bundle)? {
        Rows::Retained(known, _)
            if known.iter().any(|it| it.has_same_rows(*digest))
                || sabotaged.by(Sabotage::RepairWithAnyRows) =>
        {
            return Ok(Ok(Content::staged(job.clone(), files.clone(), Some(*digest))));
        }
        Rows::Retained(known, _) if known.is_empty() => NO_DIGEST,
        Rows::Retained(..) => {
            let applied = applied::by(records, history.table, seq()?)?;
            let is_present = applied.iter().all(|it| it.recipe.has_present_meaning());
            if is_present { OTHER_ROWS } else { OLDER_MEANING }
        }
        Rows::Expired => {
            let by = held.expect("only replaced rows expire").job.run.clone();
            return Ok(Err(Outcome::Superseded { by }));
        }
        Rows::NeverMade => {
            let reason = format!("run `{of}` has committed no rows here");
            return Ok(Err(Outcome::Conflicted { reason }));
        }
    };
    // It names no blocks, so that a run's failures are listed together.
    let reason =
        format!("{cause}; {}", way_on(records, history, seq()?, job.bundle, "--blocks A:B")?);
    Ok(Err(Outcome::Conflicted { reason }))
}

/// Puts files that [`rule`] has passed in the place of the old ones. The caller stores the table.
pub(crate) fn swap(
    txn: &mut Txn,
    table: &mut Table,
    of: &RunId,
    held: Option<Held>,
    offered: Content,
) -> Result<()> {
    let (bundle, digest) = (offered.staged_by.bundle, offered.digest.expect("it was compared"));
    let Rows::Retained(_, staged_by) = rows(txn, of, bundle)? else {
        panic!("{} repairs rows that are gone", offered.staged_by)
    };
    let new = Replacement { job: offered.staged_by, files: offered.files, digest };
    let replaced =
        held.filter(|it| it.content.as_ref().is_some_and(|it| it.staged_by == staged_by));
    if let Some(held @ Held { content: Some(old), .. }) = &replaced {
        let (content, totals) = (new.apply_to(old.clone()), &mut table.totals);
        totals.files = totals.files - old.files.len() as u64 + content.files.len() as u64;
        totals.bytes = totals.bytes - old.bytes() + content.bytes();
        let repaired = Held { content: Some(content), ..held.clone() };
        txn.set(keys::partition(table.id, bundle), repaired)?;
    }
    let key = keys::jobs(&staged_by.run, bundle);
    let mut origin = txn.require(&key)?;
    let files_of = origin.replacement.replace(new).map_or(staged_by, |earlier| earlier.job);
    txn.set(key, origin)?;
    txn.advance(table, StepKind::Repair { files_of, replaced })
}

/// No version lists the files that `job` staged any more, and no undo would put them back.
pub(crate) fn release_files(txn: &mut Txn, table: &Table, job: &JobId) -> Result<()> {
    let key = keys::jobs(&job.run, job.bundle);
    let jobs = Jobs { is_released: true, ..txn.require(&key)? };
    txn.set(key, jobs)?;
    collect::schedule(txn, Area::Run(table.id, job.run.clone()));
    Ok(())
}

/// Records what the files that these jobs staged were found to hold. That is true for good, so it
/// may come however late.
pub(crate) fn add_digests(txn: &mut Txn, digests: Vec<(JobId, RowDigest)>) -> Result<()> {
    txn.open(digests.iter().map(|(job, _)| keys::jobs(&job.run, job.bundle)))?;
    for (job, digest) in digests {
        let key = keys::jobs(&job.run, job.bundle);
        let jobs = Jobs { read_digest: Some(digest), ..txn.require(&key)? };
        txn.set(key, jobs)?;
    }
    Ok(())
}

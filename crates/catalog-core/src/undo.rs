//! Rollbacks, and restores to a run.
//!
//! Both only change which runs count as rolled back. Each of their jobs then gives its bundle the
//! rows of the newest run that does not, so they stack in any order. Where those rows cannot be
//! had, the job is conflicted and the bundle stays as it is.

use rebundle_model::api::undo::Undone;
use rebundle_model::catalog_link::Undoing;
use rebundle_model::job::Outcome;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, BundleSet, JobId, Problem, RunId, RunSeq, TableName};

use crate::records::{Content, Held, Jobs, Progress, Run, Table};
use crate::store::Typed;
use crate::writers::{Act, Writer, Writers};
use crate::{Records, Result, keys, read, runs, unchanged};

const RERUN: &str = "run the function that you want over those blocks instead";

/// A rollback or a restore that may open.
pub(crate) struct Plan {
    pub table: Table,
    /// The run that the user named.
    pub subject: (RunId, RunSeq),
    pub act: Act,
    pub undoing: Undoing,
}

pub(crate) fn plan_rollback(records: &dyn Records, id: &RunId, name: &TableName) -> Result<Plan> {
    let refuse = |why: &str| Problem::conflict(format!("run `{id}` cannot be rolled back: {why}"));
    let (run, progress) = runs::load(records, id)?;
    let table = table_of(records, &run, name)?.ok_or_else(|| {
        refuse(&format!("`{name}` has since been dropped or published"))
            .hint(format!("`rebundle restore {name}` undoes that"))
    })?;
    let bundles = reach(records, id, &run, &progress)?;
    if bundles.is_empty() {
        return Err(
            refuse("it has committed nothing").hint("if it is still going, `rebundle cancel` it")
        );
    }
    if has_expired(&table, &progress) {
        return Err(refuse("the versions that it replaced have expired").hint(RERUN));
    }
    let writers = Writers::load(records, table.id)?;
    if let Some((function, Writer { run: doer, .. })) = writers.overruled_by_undoing(run.opened.seq)
    {
        let deed = if writers.undoer(function.seq).is_some() { "undid" } else { "brought back" };
        return Err(refuse(&format!("it was `{doer}` that {deed} run `{}`", function.run))
            .hint(format!("`rebundle rollback {doer}` reverses that")));
    }
    let (seq, undoing) = (run.opened.seq, Undoing { bundles, runs: vec![id.clone()] });
    Ok(Plan { table, subject: (id.clone(), seq), act: Act::Rollback(seq), undoing })
}

/// `own` is the restore's place in the order of runs. It spares those that were sent after it.
pub(crate) fn plan_restore(
    records: &dyn Records,
    to: &RunId,
    name: &TableName,
    own: RunSeq,
) -> Result<Plan> {
    let refuse = |why: &str| {
        Problem::conflict(format!("`{name}` cannot be put back as run `{to}` left it: {why}"))
    };
    let (run, _) = runs::load(records, to)?;
    let table = table_of(records, &run, name)?.ok_or_else(|| {
        refuse("that run wrote another table").hint(format!(
            "if that one had this name, `rebundle restore {name}` brings it back first"
        ))
    })?;
    let seq = run.opened.seq;
    let mut later = records.all(keys::writers_after(table.id, seq))?;
    later.retain(|writer| writer.seq < own);
    let later = runs::load_many(records, later.iter().map(|writer| &writer.run))?;
    let mut ranges = Vec::new();
    for (id, (run, progress)) in &later {
        if has_expired(&table, progress) {
            let why = format!("the versions that run `{id}` replaced have expired");
            return Err(refuse(&why).hint(RERUN));
        }
        ranges.extend_from_slice(reach(records, id, run, progress)?.ranges());
    }
    if ranges.is_empty() {
        return Err(refuse("no later run has changed it").hint("there is nothing to undo"));
    }
    let undoing =
        Undoing { bundles: BundleSet::covering(ranges), runs: later.into_keys().collect() };
    Ok(Plan { table, subject: (to.clone(), seq), act: Act::Restore(seq), undoing })
}

/// A function run that opens only after a restore which was sent later has undone it.
pub(crate) fn refuse_if_undone(records: &dyn Records, table: &Table, own: RunSeq) -> Result<()> {
    let later = records.all(keys::writers_after(table.id, own))?;
    match later.iter().find(|writer| matches!(writer.act, Act::Restore(to) if to < own)) {
        None => Ok(()),
        Some(Writer { run, .. }) => Err(Problem::conflict(format!(
            "run `{run}` has restored `{}` since this one was sent",
            table.name
        ))
        .hint("if you still want it, submit it again under another ID")),
    }
}

/// The run's target, if it has this name. The caller's right to write was checked against that.
fn table_of(records: &dyn Records, run: &Run, name: &TableName) -> Result<Option<Table>> {
    Ok(read::find_table(records, name)?.filter(|table| table.id == run.opened.table))
}

fn has_expired(table: &Table, progress: &Progress) -> bool {
    progress.first_swap.is_some_and(|first| !table.retains(TableVersion(first.0 - 1)))
}

/// The bundles in which undoing a run may matter. Where it was superseded, it may be what keeps
/// another rollback from going further back.
fn reach(records: &dyn Records, id: &RunId, run: &Run, progress: &Progress) -> Result<BundleSet> {
    if run.rolls_back.is_some() || progress.settled == run.bundles.len() {
        return Ok(run.bundles.clone());
    }
    let jobs = records.all(keys::jobs_of(id))?;
    Ok(jobs.iter().filter(|jobs| is_settled(jobs)).map(|jobs| jobs.bundle).collect())
}

fn is_settled(jobs: &Jobs) -> bool {
    let last = jobs.generations.last().map(|job| &job.outcome);
    matches!(last, Some(Outcome::Committed { .. } | Outcome::Superseded { .. }))
}

/// What a bundle should hold, or why it cannot be given that.
pub(crate) fn due(
    records: &dyn Records,
    writers: &Writers,
    bundle: BundleId,
) -> Result<std::result::Result<Option<Content>, String>> {
    let mut newest = None;
    // An update that has been passed, and the run whose rows it read.
    let mut update: Option<(&RunId, Option<RunSeq>)> = None;
    for (Writer { run, seq, .. }, recipe) in writers.standing_in(bundle) {
        let Some(jobs) = records.find(&keys::jobs(run, bundle))?.filter(is_settled) else {
            continue;
        };
        if let Some((update, _)) = update.filter(|(_, read)| *read != Some(*seq)) {
            return Ok(Err(rests_on_other_rows(update)));
        }
        if newest.is_none() {
            newest = match content_of(records, run, jobs)? {
                Ok(content) => Some(content),
                Err(why) => return Ok(Err(why)),
            };
        }
        let own_rows = recipe.inputs.iter().find(|input| input.id == writers.table);
        update = own_rows.map(|input| (run, input.mark_of(bundle).map(RunSeq)));
        if update.is_none() {
            break;
        }
    }
    Ok(match update {
        Some((update, Some(_))) => Err(rests_on_other_rows(update)),
        Some((_, None)) | None => Ok(newest),
    })
}

fn rests_on_other_rows(update: &RunId) -> String {
    format!(
        "run `{update}` made its rows here from the table's own, which this would change; \
         undo that run too, with `rebundle rollback {update}`"
    )
}

fn content_of(
    records: &dyn Records,
    run: &RunId,
    jobs: Jobs,
) -> Result<std::result::Result<Content, String>> {
    let Jobs { bundle, generations, references } = jobs;
    let (generation, job) = (0..).zip(generations).last().expect("the job is settled");
    let references = match &job.kept_from {
        Some(origin) => records.require(&keys::jobs(&origin.run, bundle))?.references,
        None => references,
    };
    let fate = match job.outcome {
        Outcome::Committed { .. } if references > 0 => {
            let id = JobId { run: run.clone(), bundle, generation };
            return Ok(Ok(unchanged::committed_by(id, job)));
        }
        Outcome::Committed { .. } => "they have expired",
        _ => "it was superseded before it made them",
    };
    Ok(Err(format!(
        "the rows of run `{run}` are due here, but {fate}; make them with \
         `rebundle redo {run} --blocks A:B`, or roll that run back too"
    )))
}

/// What a function run comes to in a bundle that a rollback or an update has taken.
///
/// It is superseded only if a newer run has replaced the rows whole. Otherwise the bundle rests on
/// rows older than its own, and to call it done would hide that its work is lost.
pub(crate) fn outcome_under(
    records: &dyn Records,
    writers: &Writers,
    own: RunSeq,
    held: &Held,
) -> Result<Outcome> {
    let (by, bundle) = (held.job.run.clone(), held.job.bundle);
    let holder = writers.get(held.seq).recipe();
    // Even if it is being rolled back. That rollback will then find this run due, and say so.
    if holder.is_some_and(|recipe| !recipe.is_update) {
        return Ok(Outcome::Superseded { by });
    }
    for (writer, recipe) in writers.standing_in(bundle).take_while(|(it, _)| it.seq > own) {
        let jobs = || records.find(&keys::jobs(&writer.run, bundle));
        if !recipe.is_update && jobs()?.is_some_and(|jobs| is_settled(&jobs)) {
            return Ok(Outcome::Superseded { by });
        }
    }
    let deed = if holder.is_some() { "updated" } else { "put back" };
    let reason = format!(
        "the newer run `{by}` has {deed} rows here that lack this run's change; \
         run the function again on these `--blocks`"
    );
    Ok(Outcome::Conflicted { reason })
}

/// What a rollback comes to in a bundle that a newer run has taken, and so it must leave alone.
pub(crate) fn outcome_of_late_rollback(
    records: &dyn Records,
    writers: &Writers,
    held: &Held,
) -> Result<Outcome> {
    let (by, bundle) = (held.job.run.clone(), held.job.bundle);
    let later = writers.iter().rev().take_while(|writer| writer.seq > held.seq);
    let mut is_in_hand = false;
    for undoer in later.filter(|it| it.recipe().is_none() && it.bundles.contains(bundle)) {
        is_in_hand |= is_yet_to_decide(records, &undoer.run, bundle)?;
    }
    Ok(match due(records, writers, bundle)? {
        Ok(content) if content == held.content || is_in_hand => Outcome::Superseded { by },
        Ok(_) => Outcome::Conflicted {
            reason: format!(
                "other rows are due here, but the newer run `{by}` got there first; \
                 repeat the command under a new ID"
            ),
        },
        Err(reason) => Outcome::Conflicted { reason },
    })
}

/// One that has had its say in the bundle may have had it before an older rollback opened.
fn is_yet_to_decide(records: &dyn Records, run: &RunId, bundle: BundleId) -> Result<bool> {
    let last = records.find(&keys::jobs(run, bundle))?.and_then(|mut it| it.generations.pop());
    Ok(!records.require(&keys::progress(run))?.closed
        && last.is_none_or(|job| matches!(job.outcome, Outcome::Failed { .. })))
}

/// Whether a run has been rolled back, or its table has lost its name.
pub fn undone(records: &dyn Records, id: &RunId) -> Result<Option<Undone>> {
    let run = read::run(records, id)?;
    let reason = match read::table_with_id(records, run.opened.table)? {
        None => Some("its table has been dropped or replaced".to_owned()),
        Some(Table { name, retired: Some(retired), .. }) => Some(match retired.successor {
            Some(_) => format!("another table has been published as `{name}`"),
            None => format!("`{name}` has been dropped"),
        }),
        Some(table) => (Writers::load(records, table.id)?.reverser(run.opened.seq))
            .map(|by| format!("run `{}` has rolled it back", by.run)),
    };
    Ok(reason.map(|reason| Undone { reason }))
}

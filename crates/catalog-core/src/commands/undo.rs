//! Rollbacks, and restores to a run.
//!
//! Both only change which runs stand. Each of their jobs then gives its bundle the rows of the
//! newest run that does, so they stack in any order. One that could not do so in every bundle is
//! refused. Where that changes after its open, the job is conflicted and the bundle stays as it is.

use std::collections::VecDeque;

use itertools::Itertools;
use rebundle_model::api::runs::Submit;
use rebundle_model::catalog_link::Undoing;
use rebundle_model::checks::Checks;
use rebundle_model::job::{APPLIED_BY_A_TWIN, DataFile, Outcome};
use rebundle_model::table::TableVersion;
use rebundle_model::{
    BundleId, BundleSet, JobId, Problem, RunId, RunSeq, TableName, UnixMillis, list_ranges,
};

use crate::commands::evolution::Makers;
use crate::commands::{remake, removal, restore, unchanged};
use crate::guards::overwrites::BUNDLES_PER_SCAN;
use crate::guards::{checks, frozen};
use crate::lineage::ends::pruned::{self, Frozen};
use crate::lineage::half_rewritten;
use crate::lineage::history::History;
use crate::lineage::pinned::Pinned;
use crate::lineage::reach;
use crate::lineage::rows::Rows;
use crate::state::long_reads::long_read;
use crate::state::records::{Content, Held, Jobs, Progress, Run, Table};
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Writer};
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// Of a bundle's standing runs, the newest few are all that an undo mostly has to look at.
const RUNS_READ_AHEAD: usize = 3;
const OF_A_REFRESH: &str =
    "it is part of a refresh, whose rows belong to the runs that it replayed";
const NAME_A_RUN: &str = "name one of the runs that `rebundle table` lists";
const RERUN: &str = "run the function that you want over those blocks instead";

/// A rollback or a restore that may open.
#[derive(Clone)]
pub(crate) struct Plan {
    pub table: Table,
    /// The run that the user named.
    pub subject: (RunId, RunSeq),
    pub act: Act,
    pub undoing: Undoing,
    /// Its own bundles, and those where a redo may have finished the run that it undoes.
    concerns: BundleSet,
    /// How a refusal begins.
    cannot: String,
}

/// Why a bundle cannot be given the rows that are due.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// This update stands, and what it read would not.
    Update(RunId),
    /// This redo stands, and its origin would not.
    Redo(RunId),
    /// This run's rows are due, and are not there. A redo makes them, unless it would read the rows to
    /// undo or be undone with them.
    Unmade { run: RunId, fate: &'static str, is_redoable: bool },
    /// The table has gained a column that cannot stand beside one of this run's.
    Columns(RunId),
}

impl Obstacle {
    /// The cause and the way on. `blocks` are a command's options.
    fn explain(&self, blocks: &str) -> (String, String) {
        let too = |run| format!("undo that run too, with `rebundle rollback {run}`");
        let due = |run, fate| format!("the rows of run `{run}` are due here, but {fate}");
        match self {
            Self::Update(run) => (
                format!(
                    "run `{run}` made its rows here from the table's own, which this would change"
                ),
                too(run),
            ),
            Self::Redo(run) => (
                format!("run `{run}` has made the rows to undo again here"),
                format!("{}, or {RERUN}", too(run)),
            ),
            Self::Unmade { run, fate, is_redoable: true } => (
                due(run, *fate),
                format!("make them with `rebundle redo {run} {blocks}`, or roll that run back too"),
            ),
            Self::Unmade { run, fate, is_redoable: false } => (
                due(run, *fate),
                format!("{}, then roll back each run to undo, and then `redo` that one", too(run)),
            ),
            Self::Columns(run) => (
                due(run, "a column of theirs has since been added with another type"),
                "roll back the runs that have written that column".into(),
            ),
        }
    }

    /// It names no blocks, so that a run's failures are listed together.
    pub fn outcome(&self) -> Outcome {
        let (cause, way_on) = self.explain("--blocks A:B");
        Outcome::Conflicted { reason: format!("{cause}; {way_on}") }
    }
}

impl Plan {
    /// Adds the bundles that a refresh has made with the function of a run to undo.
    fn with_remakes(mut self, records: &dyn Records, seq: RunSeq) -> Result<Self> {
        let (run, bundles, act) = (self.subject.0.clone(), BundleSet::default(), self.act.clone());
        let history =
            History::load(records, self.table.id)?.with(Writer { run, seq, bundles, act });
        let remade = remake::undone(records, &self.table, &history)?;
        self.undoing.bundles = self.undoing.bundles.union(&remade);
        Ok(Self { concerns: self.concerns.union(&remade), ..self })
    }

    /// Refuses an undo that would leave some bundle with the wrong rows.
    pub fn check(&self, txn: &Txn, run: &RunId, seq: RunSeq) -> Result<()> {
        let (bundles, act) = (self.undoing.bundles.clone(), self.act.clone());
        let own = Writer { run: run.clone(), seq, bundles, act };
        // What these go on to commit could as well have come just after the open.
        let mut rivals = txn.all(keys::writers_after(self.table.id, RunSeq(0)))?;
        let read = rivals.iter().flat_map(Writer::inputs).map(|it| it.id).unique();
        let pruned: Vec<_> = read.map(|it| pruned::kept_from(txn, it)).try_collect()?;
        let is_pruned = pruned.iter().any(|it| *it > 0);
        rivals.retain(|it| it.bundles.intersects(&self.concerns));
        let (subject, plan) = (("undo", own.clone(), rivals.len(), pruned), self.clone());
        long_read(txn, self.concerns.len(), subject, move |records| {
            plan.check_each(records, &own, is_pruned)
        })
    }

    fn check_each(&self, records: &dyn Records, own: &Writer, is_pruned: bool) -> Result<()> {
        let history = History::load(records, self.table.id)?.with(own.clone());
        let (mut first, mut stuck, in_flight) = (None, Vec::new(), VecDeque::new());
        let makers = Makers::default();
        let present = Pinned::now(records, &self.table).rows(&self.concerns)?;
        let (frozen, mut held) = (Frozen::among(&present)?, Vec::new());
        for bundles in &self.concerns.iter().chunks(lowered(BUNDLES_PER_SCAN) as usize) {
            // What it reads goes with it, so that memory does not grow with the run.
            let mut reads = Txn::new(UnixMillis::default(), records, &in_flight);
            let bundles = bundles.collect_vec();
            preload(&mut reads, bundles.iter().map(|bundle| (&history, *bundle)))?;
            for bundle in bundles {
                let due = due(&reads, &history, bundle)?;
                if let Ok(content) = &due
                    && frozen.iter().any(|it| it.bundles.contains(bundle))
                {
                    let job = JobId { run: own.run.clone(), bundle, generation: 0 };
                    let (seq, version, content) = (own.seq, self.table.version, content.clone());
                    held.push(Extent::of(&Held { job, seq, version, content }));
                }
                let obstacle = match due {
                    Ok(Some(rows)) => (makers.clash(&reads, &self.table, &rows)?)
                        .map(|_| Obstacle::Columns(rows.made_by().run.clone())),
                    other => other.err(),
                };
                if let Some(obstacle) = obstacle
                    && *first.get_or_insert_with(|| obstacle.clone()) == obstacle
                {
                    stuck.push(bundle);
                }
            }
        }
        let Some(mut first) = first else {
            let (table, bases) = (self.table.clone(), history.bases(&held));
            let due = Rows { table, bases, history, held, ..present };
            frozen::refuse_undo(&frozen, &due, &self.cannot)?;
            if is_pruned {
                let left = present.others(&summaries::every_bundle().difference(&self.concerns))?;
                frozen::refuse_claim(&left, (&due.history, &left.bases), &self.cannot)?;
                frozen::refuse_claim(&present, (&due.history, &due.bases), &self.cannot)?;
            }
            return Ok(());
        };
        if let Obstacle::Unmade { is_redoable, .. } = &mut first {
            *is_redoable &= !matches!(self.act, Act::Restore(_));
        }
        let bundles = BundleSet::from_iter(stuck);
        // An update that is no newer than the subject read none of the rows to undo. It is in the way
        // because a repair in the history has gone beneath it.
        if let Obstacle::Update(update) = &first
            && history.age(load::run(records, update)?.opened.seq) <= history.age(self.subject.1)
        {
            let rows = Pinned::now(records, &self.table).rows(&bundles)?;
            half_rewritten::refuse_while_half_repaired(&rows, |_| false)?;
        }
        let (cause, way_on) = first.explain(&bundles.as_options());
        let (cannot, blocks) = (&self.cannot, list_ranges(bundles.ranges()));
        Err(Problem::conflict(format!("{cannot} in blocks {blocks}: {cause}"))
            .hint(format!("nothing was changed; first {way_on}")))
    }
}

/// Rows that have to pass some checks before they are a table's.
pub struct Unchecked {
    pub table: Table,
    pub checks: Checks,
    /// A key must be unique within each.
    pub groups: Vec<Vec<DataFile>>,
}

/// What an undo would bring back from before a publish that handed checks on. None also for one that
/// its open will refuse.
pub fn unchecked(
    records: &dyn Records,
    undo: &Submit,
    seq: Option<RunSeq>,
) -> Result<Option<Unchecked>> {
    let (Submit::Rollback(subject) | Submit::Restore { to: subject, .. }) = undo else {
        return Ok(None);
    };
    let Some(run) = records.find(&keys::run(subject))? else { return Ok(None) };
    let Some(table) = load::table_with_id(records, run.opened.table)? else { return Ok(None) };
    let (is_rollback, seq) = (matches!(undo, Submit::Rollback(_)), seq.unwrap_or(RunSeq(u64::MAX)));
    let first_undone = RunSeq(run.opened.seq.0 + u64::from(!is_rollback));
    if checks::inherited_since(&table, first_undone).is_empty() {
        return Ok(None);
    }
    let plan = match is_rollback {
        true => plan_rollback(records, subject, &table.name),
        false => plan_restore(records, subject, &table.name, seq),
    };
    let Ok(Plan { act, undoing: Undoing { bundles, .. }, .. }) = crate::unless_unreadable(plan)?
    else {
        return Ok(None);
    };
    let own = Writer { run: subject.clone(), seq, bundles: bundles.clone(), act };
    let history = History::load(records, table.id)?.with(own);
    let checks =
        checks::inherited_since(&table, first_undone.max(checks::dropped_by(records, &history)?));
    let mut groups = Vec::new();
    for bundle in bundles.iter().filter(|_| !checks.is_empty()) {
        let Ok(rows) = due(records, &history, bundle)? else { return Ok(None) };
        groups.extend(rows.map(|it| it.files));
    }
    if checks.hash_keys(&table.block_column).next().is_some() && !groups.is_empty() {
        let held =
            BundleSet::covering(summaries::current(records, &table)?.iter().map(|it| it.blocks));
        let left = held.difference(&bundles);
        let left = records.find_many(left.iter().map(|it| keys::partition(table.id, it)))?;
        groups.extend(left.into_iter().filter_map(|it| Some(it?.content?.files)));
        groups = vec![groups.concat()];
    }
    Ok((!groups.is_empty()).then_some(Unchecked { table, checks, groups }))
}

/// Reads together most of the jobs that [`due`] will want.
pub(crate) fn preload<'h>(
    txn: &mut Txn,
    bundles: impl Iterator<Item = (&'h History, BundleId)>,
) -> Result<()> {
    let bundles = bundles.collect_vec();
    txn.open(bundles.iter().map(|(history, it)| keys::last_remakes(history.table, *it)))?;
    let due = bundles.into_iter().flat_map(|(history, bundle)| {
        let standing = history.standing_in(bundle).take(RUNS_READ_AHEAD);
        standing.map(move |(writer, _)| keys::jobs(&writer.run, bundle))
    });
    let due = txn.find_many(due)?.into_iter().flatten();
    let origins = due.filter_map(|mut jobs| jobs.generations.pop()?.kept_from);
    txn.open(origins.map(|job| keys::jobs(&job.run, job.bundle)))
}

pub(crate) fn plan_rollback(records: &dyn Records, id: &RunId, name: &TableName) -> Result<Plan> {
    let cannot = format!("run `{id}` cannot be rolled back");
    let refuse = |why: &str| Problem::conflict(format!("{cannot}: {why}"));
    let (run, progress) = load::run_and_progress(records, id)?;
    if let Some(of) = &run.repairs {
        return Err(refuse("it is a repair, and changed no rows")
            .hint(format!("`rebundle rollback {of}` undoes the run that made them")));
    } else if run.remakes.is_some() {
        return Err(refuse(OF_A_REFRESH).hint(NAME_A_RUN));
    }
    let Some(table) = table_of(records, &run, name)? else {
        let why = format!("`{name}` has since been dropped or published");
        return Err(refuse(&why).hint(way_back(records, &run, name)?));
    };
    let bundles = reach::of(records, id, &run, &progress)?;
    if bundles.is_empty() {
        return Err(
            refuse("it has committed nothing").hint("if it is still going, `rebundle cancel` it")
        );
    }
    if has_expired(&table, &progress) {
        return Err(refuse("the versions that it replaced have expired").hint(RERUN));
    }
    let removed = removal::removed_by(records, &run, &table)?;
    let (bundles, concerns) = (bundles.union(&removed), run.bundles.union(&removed));
    let (seq, undoing) = (run.opened.seq, Undoing { bundles, runs: vec![id.clone()] });
    let (subject, act) = ((id.clone(), seq), Act::Rollback(seq));
    let plan = Plan { table, subject, act, undoing, concerns, cannot };
    plan.with_remakes(records, RunSeq(u64::MAX))
}

/// `own` is the restore's place in the order of runs. It spares those that were sent after it.
pub(crate) fn plan_restore(
    records: &dyn Records,
    to: &RunId,
    name: &TableName,
    own: RunSeq,
) -> Result<Plan> {
    let cannot = format!("`{name}` cannot be put back as run `{to}` left it");
    let refuse = |why: &str| Problem::conflict(format!("{cannot}: {why}"));
    let (run, _) = load::run_and_progress(records, to)?;
    if let Some(of) = &run.repairs {
        return Err(refuse("it is a repair, and changed no rows")
            .hint(format!("name the run whose rows you want, such as `{of}`")));
    } else if run.remakes.is_some() {
        return Err(refuse(OF_A_REFRESH).hint(NAME_A_RUN));
    }
    let Some(table) = table_of(records, &run, name)? else {
        return Err(refuse("that run wrote another table").hint(way_back(records, &run, name)?));
    };
    let seq = run.opened.seq;
    let mut later = records.all(keys::writers_after(table.id, seq))?;
    let (history, mut ranges) = (History::load(records, table.id)?, Vec::new());
    later.retain(|writer| writer.seq < own && history.age(writer.seq) > seq);
    let later = load::runs(records, later.iter().map(|writer| &writer.run))?;
    for (id, (run, progress)) in &later {
        if has_expired(&table, progress) {
            let why = format!("the versions that run `{id}` replaced have expired");
            return Err(refuse(&why).hint(RERUN));
        }
        ranges.extend_from_slice(reach::of(records, id, run, progress)?.ranges());
        ranges.extend_from_slice(removal::removed_by(records, run, &table)?.ranges());
    }
    if ranges.is_empty() {
        return Err(refuse("no later run has changed it").hint("there is nothing to undo"));
    }
    let concerns = BundleSet::covering(ranges);
    let undoing = Undoing { bundles: concerns.clone(), runs: later.into_keys().collect() };
    let (subject, act) = ((to.clone(), seq), Act::Restore(seq));
    Plan { table, subject, act, undoing, concerns, cannot }.with_remakes(records, own)
}

/// For a run whose table no longer has this name.
fn way_back(records: &dyn Records, run: &Run, name: &TableName) -> Result<String> {
    Ok(match restore::way_back(records, run.opened.table, name)? {
        Some(other) => format!("`rebundle restore {other}` gives its table that name back"),
        None => RERUN.into(),
    })
}

/// The run's target, if it has this name. The caller's right to write was checked against that.
fn table_of(records: &dyn Records, run: &Run, name: &TableName) -> Result<Option<Table>> {
    Ok(load::find_table(records, name)?.filter(|table| table.id == run.opened.table))
}

fn has_expired(table: &Table, progress: &Progress) -> bool {
    progress.first_swap.is_some_and(|first| !table.retains(TableVersion(first.0 - 1)))
}

/// What a bundle should hold, or why it cannot be given that.
pub(crate) fn due(
    records: &dyn Records,
    history: &History,
    bundle: BundleId,
) -> Result<std::result::Result<Option<Content>, Obstacle>> {
    let remade = last_remade(records, history, bundle)?;
    let (mut newest, mut passed) = (None, None);
    // An update that has been passed, and the run whose rows it read.
    let mut update: Option<(&RunId, Option<RunSeq>)> = None;
    for (Writer { run, seq, .. }, recipe) in history.standing_in(bundle) {
        let Some(jobs) = records.find(&keys::jobs(run, bundle))?.filter(Jobs::is_settled) else {
            continue;
        };
        // A repair has stood in for it, or has made the rows beneath it anew for a later update.
        let (age, read) = (history.age(*seq), update.and_then(|(_, read)| read));
        let is_outdone = read.is_some_and(|it| it > *seq && history.age(it) < age);
        if passed.replace(age) == Some(age) || (recipe.is_update && is_outdone) {
            continue;
        }
        if let Some((update, _)) = update.filter(|(_, read)| *read != Some(*seq)) {
            return Ok(Err(Obstacle::Update(update.clone())));
        }
        if history.undone_origins(*seq).any(|origin| origin.bundles.contains(bundle)) {
            return Ok(Err(Obstacle::Redo(run.clone())));
        }
        if newest.is_none() {
            if let Some((_, content)) = remade.as_ref().filter(|(of, _)| *of >= age) {
                return Ok(Ok(content.clone()));
            }
            newest = match content_of(records, run, jobs)? {
                Ok(content) => Some(content),
                Err(fate) => {
                    let (run, is_redoable) = (run.clone(), !recipe.is_update);
                    return Ok(Err(Obstacle::Unmade { run, fate, is_redoable }));
                }
            };
        }
        update = recipe.is_update.then(|| (run, history.beneath(*seq, bundle)));
        if update.is_none() {
            break;
        }
        if let Some(recipe) = update.and_then(|(_, read)| history.recipe_of_remake(read?)) {
            let stands = remake::stands(records, history, recipe, age, bundle)?;
            return Ok(if stands { Ok(newest) } else { Err(Obstacle::Update(run.clone())) });
        }
    }
    Ok(match update {
        Some((update, Some(_))) => Err(Obstacle::Update(update.clone())),
        Some((_, None)) | None => Ok(newest.or(remade.and_then(|(_, content)| content))),
    })
}

/// The retained rows that a refresh last made with the newest recipe that stands, and its newest run.
/// There are none if it has removed them.
fn last_remade(
    records: &dyn Records,
    history: &History,
    bundle: BundleId,
) -> Result<Option<(RunSeq, Option<Content>)>> {
    for (of, run) in remake::standing(records, history, bundle)?.into_iter().rev() {
        let Some(run) = run else { return Ok(Some((of, None))) };
        let jobs = records.require(&keys::jobs(&run, bundle))?;
        if let Ok(content) = content_of(records, &run, jobs)? {
            return Ok(Some((of, Some(content))));
        }
    }
    Ok(None)
}

fn content_of(
    records: &dyn Records,
    run: &RunId,
    jobs: Jobs,
) -> Result<std::result::Result<Content, &'static str>> {
    let Jobs { bundle, generations, references, replacement, .. } = jobs;
    let (generation, job) = (0..).zip(generations).last().expect("the job is settled");
    let (references, replacement) = match &job.kept_from {
        Some(origin) => {
            let origin = records.require(&keys::jobs(&origin.run, bundle))?;
            (origin.references, origin.replacement)
        }
        None => (references, replacement),
    };
    Ok(match job.outcome {
        Outcome::Committed { .. } if references > 0 => {
            let made = unchanged::committed_by(JobId { run: run.clone(), bundle, generation }, job);
            Ok(replacement.iter().fold(made, |made, it| it.apply_to(made)))
        }
        Outcome::Committed { .. } => Err("they have expired"),
        _ => Err("it was superseded before it made them"),
    })
}

/// What a function run comes to in a bundle that a rollback or an update has taken.
///
/// It is superseded only if a newer run has replaced the rows whole. Otherwise the bundle rests on
/// rows older than its own, and to call it done would hide that its work is lost.
pub(crate) fn outcome_under(
    records: &dyn Records,
    history: &History,
    own: RunSeq,
    held: &Held,
) -> Result<Outcome> {
    let (by, bundle) = (held.job.run.clone(), held.job.bundle);
    let holder = history.get(held.seq).recipe();
    let replaces = |run| !history.recipe(run).is_update && history.age(run) >= history.age(own);
    // Even if it is being rolled back. That rollback will then find this run due, and say so.
    if holder.is_some() && replaces(held.seq) {
        return Ok(Outcome::Superseded { by });
    }
    for (writer, _) in history.standing_in(bundle).filter(|(it, _)| it.seq > own) {
        let jobs = || records.find(&keys::jobs(&writer.run, bundle));
        if replaces(writer.seq) && jobs()?.is_some_and(|jobs| jobs.is_settled()) {
            return Ok(Outcome::Superseded { by });
        }
    }
    let deed = if holder.is_some_and(|it| it.is_update) { "updated" } else { "put back" };
    let reason = format!(
        "the newer run `{by}` has {deed} rows here that lack this run's change; \
         run the function again on these `--blocks`"
    );
    Ok(outcome_under_twin(history, own, held).unwrap_or(Outcome::Conflicted { reason }))
}

/// For an update that another run of its function has crossed, so that its change is there.
pub(crate) fn outcome_under_twin(history: &History, own: RunSeq, held: &Held) -> Option<Outcome> {
    let bases = history.bases(&[Extent::of(held)]);
    let bundle = held.job.bundle;
    let twin = history.twin(own, history.beneath(own, bundle)?, bases.of(bundle))?;
    let reason = format!("run `{}` {APPLIED_BY_A_TWIN}", twin.run);
    Some(Outcome::Conflicted { reason })
}

/// What a rollback comes to in a bundle that a newer run has taken, and so it must leave alone.
pub(crate) fn outcome_of_late_rollback(
    records: &dyn Records,
    history: &History,
    held: &Held,
) -> Result<Outcome> {
    let (by, bundle) = (held.job.run.clone(), held.job.bundle);
    // The holder's own undo has yet to come here, and will count this one. A repair may have
    // none but this, its origin's.
    let is_in_hand = history.get(held.seq).recipe().is_some_and(|it| !it.is_update)
        && history.undoer(held.seq).is_some_and(|by| by.seq > held.seq);
    Ok(match due(records, history, bundle)? {
        Ok(content) if content == held.content || is_in_hand => Outcome::Superseded { by },
        Ok(_) => Outcome::Conflicted {
            reason: format!(
                "other rows are due here, but the newer run `{by}` got there first; \
                 repeat the command under a new ID"
            ),
        },
        Err(obstacle) => obstacle.outcome(),
    })
}

//! One refresh, as a state machine of its own.
//!
//! It keeps no list of work. Each step takes the catalog's latest plan, and starts the passes of every
//! table whose inputs are fresh and at rest. It is done once one plan finds nothing stale, so that is
//! true of all its tables together. Whatever a user did meanwhile is just part of the next plan.
//! Beside other runs it makes the new blocks at once, and stays to do the rest once those have ended.
//! Only a table that it has made from one input after another is left as it is, or it might never end.
//!
//! The whole machine is one record. A run's ID follows from its pass, and is recorded before the run is
//! submitted. So a takeover neither loses a run nor starts one twice.

mod apply_status;
mod captured_names;
mod flow;
pub mod freshness;
mod handover;
mod origins;
pub mod outcomes;
mod pass;
pub mod project;
mod rebinding;
mod recipe;
pub mod stage;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::refresh::{RefreshStatus, Refreshed, TableRefresh, TableState};
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::project::Seating;
use rebundle_model::refresh::{
    Amendment, Deferral, Pass, PlanQuestion, RefreshPlan, TablePlan, Work,
};
use rebundle_model::stages::NOT_SPARED;
use rebundle_model::state::{Change, Record};
use rebundle_model::table::TableVersion;
use rebundle_model::{
    Problem, ProblemKind, RunId, TableId, TableName, UnixMillis, UserName, list_ranges,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

pub use self::handover::continued;
pub use self::origins::column_origins;
pub use self::pass::PreparedPass;
use self::project::Project;
pub use self::recipe::Recipe;
use crate::Order;
use crate::stored::{self, Corrupt};

/// Holds those that have not ended, which a takeover reads.
pub const UNFINISHED: &str = "refreshing/";

/// How often a table is made from other input, before later changes are left to the next refresh.
const MAX_ROUNDS: usize = 3;

/// How many runs a table gets beside others, before it waits for those. Their commits make each try a new one.
const MAX_RUNS_BESIDE: usize = 8;

/// The keys at which a refresh may be, in the order in which it moves through them.
pub fn keys(id: &RunId) -> [String; 2] {
    [format!("{UNFINISHED}{id}"), format!("refreshed/{id}")]
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refresh {
    question: PlanQuestion,
    status: RefreshStatus,
    is_cancelled: bool,
    has_pinned_again: bool,
    runs: Vec<Begun>,
    /// For an apply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    project: Option<Project>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    deferred: BTreeSet<TableId>,
    #[serde(default)]
    handovers: u64,
    /// The later refreshes that have handed over to it, and are not cancelled.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    continues: BTreeSet<RunId>,
    /// Its last status, if it was cancelled while others still wanted its work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    withdrawn: Option<Box<RefreshStatus>>,
}

/// What to do next.
#[derive(Default)]
pub struct Steps {
    pub runs: Vec<(RunId, Pass)>,
    /// These need no record, since the catalog carries each out at once or not at all.
    pub amendments: Vec<Amendment>,
    pub models: Vec<Seating>,
}

/// A run that has been submitted, or is about to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Begun {
    run: RunId,
    table: TableName,
    /// Stands for its functions and their input, whatever its bundles.
    subject: String,
    committed: u64,
    unchanged: u64,
    spared: u64,
    end: Option<PassEnd>,
    /// None once it has ended without being done.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    round: Option<Round>,
    /// It is being cancelled for a user's submit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    gives_way: bool,
    /// It is a model's own, and so its user's: it has a place in the order, and gives way to no plan.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_model: bool,
    /// It makes only the new blocks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_beside: bool,
}

/// The passes that one plan has for a table. Once they are all done, it has been fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Round {
    table: TableId,
    version: TableVersion,
    passes: usize,
}

/// Each says why its table is blocked, should a plan ask for the same again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PassEnd {
    /// Other bundles may fare better, and so may these once more of the table is fresh.
    Pass(Problem),
    /// Its functions are not to be tried on that input again.
    Subject(Problem),
    /// Its plan was outdated, which blocks nothing. Or a later run has some bundles of a model's table.
    GaveWay,
    /// A model's run is done, and its table is yet to be reviewed.
    Ran,
    /// That table is what the model's file says.
    Made,
    /// A later command has decided on a model's table.
    Passed { has_table: bool },
}

impl Refresh {
    pub fn new(run: RunId, user: UserName, question: PlanQuestion) -> Self {
        let (ended_at, error, is_apply, continued_by, progress) = Default::default();
        let (state, submitted_at) = (RunState::Running, question.at);
        let status = RefreshStatus {
            run,
            state,
            user,
            submitted_at,
            ended_at,
            error,
            is_apply,
            continued_by,
            progress,
        };
        let (is_cancelled, has_pinned_again, runs, project, deferred, handovers) =
            Default::default();
        Self {
            question,
            status,
            is_cancelled,
            has_pinned_again,
            runs,
            project,
            deferred,
            handovers,
            continues: BTreeSet::new(),
            withdrawn: None,
        }
    }

    pub fn decode((key, value): &Record) -> Result<Self, Corrupt> {
        stored::decode(key, value)
    }

    /// These must be durable before a run is started, or the status is shown.
    pub fn save(&self) -> Vec<Change> {
        let [unfinished, ended] = keys(&self.status.run);
        match self.is_over() {
            true => self
                .forget_functions()
                // A stage takes production for fresh, whatever it is.
                .chain(outcomes::save(self).filter(|_| self.stage().is_none()))
                .chain([Change::delete(unfinished), stored::put(ended, self)])
                .collect(),
            false => vec![stored::put(unfinished, self)],
        }
    }

    pub fn status(&self) -> &RefreshStatus {
        &self.status
    }

    pub fn question(&self) -> &PlanQuestion {
        &self.question
    }

    /// It has ended, or handed over.
    pub fn is_over(&self) -> bool {
        self.status.state.has_ended() || self.status.continued_by.is_some()
    }

    /// What to ask for a plan, while these `writers` are at work. An apply goes beside none.
    pub fn question_beside<'a>(&self, writers: impl Iterator<Item = &'a RunId>) -> PlanQuestion {
        let own = BTreeSet::from_iter(self.runs.iter().map(|it| &it.run));
        let at_work = writers.filter(|it| self.project.is_none() && !own.contains(it));
        PlanQuestion { at_work: at_work.cloned().collect(), ..self.next_question() }
    }

    pub fn cancel(&mut self) {
        self.is_cancelled |= !self.is_over();
    }

    /// It starts nothing more, and needs no plan.
    pub fn is_stopping(&self) -> bool {
        (self.is_cancelled || self.status.error.is_some())
            && self.switching().is_none_or(|it| !it.is_asked)
    }

    /// The runs that [`Self::observe`] has yet to see the end of.
    pub fn awaited(&self) -> Vec<RunId> {
        self.runs.iter().filter(|it| it.end.is_none()).map(|it| it.run.clone()).collect()
    }

    /// Takes a run's status, if it has one, and whether the scheduler still `keeps` it. No submit of it
    /// may be under way. Returns the order to give it.
    #[must_use]
    pub fn observe(
        &mut self,
        run: &RunId,
        status: Option<&RunStatus>,
        is_kept: bool,
    ) -> Option<Order> {
        let Some(status) = status else {
            self.runs.retain(|it| it.run != *run || is_kept);
            return None;
        };
        let begun = self.runs.iter_mut().find(|it| it.run == *run).expect("it is awaited");
        (begun.committed, begun.unchanged) = (status.counts.committed, status.unchanged);
        begun.spared = status.work.spared.min(begun.unchanged).min(begun.committed);
        let is_over = status.state == RunState::Done || (status.state.has_ended() && !is_kept);
        let gave_way = begun.gives_way && status.state == RunState::Cancelled;
        let judge = if begun.is_model { PassEnd::of_model } else { PassEnd::of };
        begun.end = is_over.then(|| if gave_way { PassEnd::GaveWay } else { judge(status) });
        if is_over && (status.state != RunState::Done || status.counts.superseded > 0) {
            begun.round = None;
        }
        let (gives_way, is_model) = (begun.gives_way, begun.is_model);
        if is_over && is_model {
            self.note_end_of_model(status);
        }
        self.status.progress.tables.iter_mut().for_each(|it| count(it, &self.runs));
        if is_over {
            self.question.served = self.served();
            return None;
        } else if status.state.has_ended() {
            // Until then it holds its tables.
            return Some(Order::Close);
        }
        // Once one commit has found the plan outdated, most others will.
        let is_pointless =
            self.is_stopping() || status.counts.superseded > 0 && !is_model || gives_way;
        (is_pointless && !status.stopping).then_some(Order::Cancel)
    }

    /// Stops its runs on these tables, whose commits keep a user's submit from being accepted.
    pub fn give_way(&mut self, tables: &BTreeSet<TableName>) {
        for begun in self.runs.iter_mut().filter(|it| it.end.is_none() && !it.is_model) {
            begun.gives_way |= tables.contains(&begun.table);
        }
    }

    fn served(&self) -> Vec<TableId> {
        let done =
            self.runs.iter().filter(|it| it.end.is_some() && it.round.is_some()).collect_vec();
        let rounds = done.chunk_by(|a, b| a.round == b.round).filter_map(|all| {
            Some((all[0].round.filter(|it| it.passes == all.len())?.table, &all[0].subject))
        });
        let tables = BTreeSet::from_iter(rounds).into_iter().map(|it| it.0).dedup_with_count();
        tables.filter(|it| it.0 >= MAX_ROUNDS).map(|it| it.1).collect()
    }

    /// Takes the refusal of a submit. Unless that is for good, the next plan will ask again.
    pub fn refuse(&mut self, run: &RunId, problem: Problem) {
        if let Some(begun) = self.runs.iter_mut().find(|it| it.run == *run && lasts(&problem)) {
            (begun.end, begun.round) = (Some(PassEnd::Pass(problem)), None);
        }
    }

    /// Ends a refresh that is stopping, once its runs have ended.
    pub fn wind_up(&mut self, now: UnixMillis) {
        for table in &mut self.status.progress.tables {
            count(table, &self.runs);
        }
        if self.awaited().is_empty() {
            let tables = self.status.progress.tables.iter_mut();
            tables
                .filter(|it| it.state == TableState::Running)
                .for_each(|it| it.state = TableState::Waiting);
            self.end(if self.is_cancelled { RunState::Cancelled } else { RunState::Failed }, now);
        }
    }

    /// `busy` has each table that a run was writing just before the last
    /// [`Self::observe`], or just after the plan was made, unless the plan [goes beside](RefreshPlan::busy) that run.
    pub fn advance(
        &mut self,
        now: UnixMillis,
        plan: Result<RefreshPlan, Problem>,
        busy: &BTreeSet<TableName>,
    ) -> Steps {
        let RefreshPlan { mut imports, is_behind, tables, left_out, .. } = match plan {
            _ if self.is_stopping() => return Steps::default(),
            Ok(plan) => plan,
            Err(problem) => {
                self.status.error = Some(problem).filter(lasts);
                return Steps::default();
            }
        };
        let (mut starts, mut busy) = (Steps::default(), busy.clone());
        let tables = self.with_models(tables, &mut busy);
        let ids = Vec::from_iter(tables.iter().map(|it| (it.id, it.deferral.is_some())));
        let mut tables = judge(tables, |table, deferral, work| {
            if self.runs.iter().any(|it| it.table == *table && it.end.is_none()) {
                return Ok(TableState::Running);
            }
            match deferral {
                _ if busy.contains(table) => Ok(TableState::Waiting),
                Some(Deferral::All(_)) => Ok(TableState::Waiting),
                Some(Deferral::AllButNew(_)) => Ok(self.extend(table, work, &mut starts)),
                None => self.start(work?, false, &mut starts),
            }
        });
        starts.models = self.start_models(&mut tables);
        tables.iter_mut().for_each(|it| count(it, &self.runs));
        let unsettled = ids.into_iter().zip(&tables);
        let unsettled =
            unsettled.filter(|it| !matches!(it.1.state, TableState::Fresh | TableState::Blocked));
        let deferred = unsettled.filter(|((id, is_new), _)| *is_new || self.deferred.contains(id));
        self.deferred = deferred.map(|it| it.0.0).collect();
        let any = |state| tables.iter().any(|it| it.state == state);
        if !any(TableState::Waiting) && !any(TableState::Extended) && self.awaited().is_empty() {
            if !any(TableState::Blocked) {
                if !self.ask_to_switch() {
                    self.end(RunState::Done, now);
                }
            } else if is_behind && !std::mem::replace(&mut self.has_pinned_again, true) {
                // A guard may object only to what an import has gained since it was pinned.
                imports.clear();
                self.retry_refused_models();
            } else {
                self.end(RunState::Failed, now);
            }
        }
        (self.question.imports, self.status.progress) = (imports, Refreshed { tables, left_out });
        starts
    }

    /// Nothing blocks a table beside other runs, since they may mend it.
    fn extend(
        &mut self,
        table: &TableName,
        work: Result<Vec<Work>, Problem>,
        starts: &mut Steps,
    ) -> TableState {
        let is_try = |it: &&Begun| it.is_beside && it.end != Some(PassEnd::GaveWay);
        let tries = self.runs.iter().filter(|it| it.table == *table).filter(is_try).count();
        match work {
            Ok(work) if work.is_empty() => TableState::Extended,
            Ok(work) if tries < MAX_RUNS_BESIDE => {
                self.start(work, true, starts).unwrap_or(TableState::Waiting)
            }
            Ok(_) | Err(_) => TableState::Waiting,
        }
    }

    /// A table is blocked only once each of its passes has got as far as it can.
    fn start(
        &mut self,
        work: Vec<Work>,
        is_beside: bool,
        starts: &mut Steps,
    ) -> Result<TableState, Problem> {
        let (mut stuck, before, passes) = (None, starts.runs.len(), work.len());
        for work in work {
            let mut pass = match work {
                Work::Pass(pass) => *pass,
                Work::Amendment(amendment) => {
                    starts.amendments.push(amendment);
                    return Ok(TableState::Waiting);
                }
            };
            let (own, premise) = (&self.status.run, pass.remaking.premise);
            let subject = subject_of(&pass);
            let gave_way = |it: &&Begun| it.subject == subject && it.end == Some(PassEnd::GaveWay);
            let tries = self.runs.iter().filter(gave_way).count();
            if tries > 0 {
                // The last try may have found that some rows cannot be kept.
                pass.same_until = 0;
            }
            let detail = hash(&(own, &subject, &pass.bundles, premise.rows, tries));
            let run: RunId =
                format!("{:.100}-{detail}", own.as_str()).parse().expect("it is short");
            let earlier = self.runs.iter().find_map(|it| match it.end.as_ref()? {
                PassEnd::Pass(problem) => (it.run == run).then_some(problem),
                PassEnd::Subject(problem) => (it.subject == subject).then_some(problem),
                PassEnd::GaveWay | PassEnd::Ran | PassEnd::Made | PassEnd::Passed { .. } => None,
            });
            if let Some(problem) = earlier {
                stuck.get_or_insert(problem.clone());
                continue;
            }
            let (table, (committed, unchanged, spared, end)) =
                (pass.target.name.clone(), Default::default());
            self.runs.push(Begun {
                run: run.clone(),
                table,
                subject,
                committed,
                unchanged,
                spared,
                end,
                round: Some(Round { table: pass.target.id, version: premise.version, passes })
                    .filter(|_| !is_beside),
                gives_way: false,
                is_model: false,
                is_beside,
            });
            starts.runs.push((run, pass));
        }
        match starts.runs.len() > before {
            true => Ok(TableState::Running),
            false => stuck.map_or(Ok(TableState::Fresh), Err),
        }
    }

    fn end(&mut self, state: RunState, now: UnixMillis) {
        (self.status.state, self.status.ended_at) = (state, Some(now));
    }
}

/// What a refresh with this first plan might compute, and which tables it would find blocked at once.
pub fn dry_run(RefreshPlan { tables, left_out, .. }: RefreshPlan) -> Refreshed {
    let stale = Vec::from_iter(tables.iter().map(|it| it.stale));
    let mut tables = judge(tables, |_, deferral, passes| {
        Ok(if deferral.is_none() && passes?.is_empty() {
            TableState::Fresh
        } else {
            TableState::Waiting
        })
    });
    for (table, stale) in tables.iter_mut().zip(stale).filter(|it| it.0.blocked_by.is_none()) {
        table.bundles = stale;
    }
    Refreshed { tables, left_out }
}

/// `own` decides for each table whose inputs all have the new blocks.
fn judge(
    plans: Vec<TablePlan>,
    mut own: impl FnMut(
        &TableName,
        Option<&Deferral>,
        Result<Vec<Work>, Problem>,
    ) -> Result<TableState, Problem>,
) -> Vec<TableRefresh> {
    let mut states = BTreeMap::new();
    let each = plans.into_iter().map(
        |TablePlan { name: table, inputs, later, deferral, work, .. }| {
            let is_ready = |it| matches!(states[it], TableState::Fresh | TableState::Extended);
            let verdict = match inputs.iter().find(|it| states[*it] == TableState::Blocked) {
                Some(input) => Err(blocked_source(input)),
                None if !inputs.iter().all(is_ready) => Ok(TableState::Waiting),
                None => own(&table, deferral.as_ref(), work),
            };
            let state = *verdict.as_ref().unwrap_or(&TableState::Blocked);
            states.insert(table.clone(), state);
            TableRefresh {
                state,
                later,
                waits_for: deferral.filter(|_| verdict.is_ok()).map(|it| it.cause().into()),
                blocked_by: verdict.err(),
                ..TableRefresh::waiting(table)
            }
        },
    );
    each.collect()
}

fn blocked_source(input: &TableName) -> Problem {
    Problem::conflict(format!("its source `{input}` is blocked"))
}

/// Stands for its functions and their input, whatever its bundles.
fn subject_of(pass: &Pass) -> String {
    let read = pass.steps.iter().flat_map(|it| &it.tables).filter(|it| it.id != pass.target.id);
    let read = Vec::from_iter(read.map(|it| (it.id, it.version)));
    let recipe = Vec::from_iter(pass.steps.iter().map(|it| &it.run));
    hash(&(recipe, read, pass.remaking.premise.turn))
}

fn count(table: &mut TableRefresh, runs: &[Begun]) {
    let own = runs.iter().filter(|it| it.table == table.table);
    table.bundles = own.clone().map(|it| it.committed - it.spared).sum();
    table.unchanged = own.clone().map(|it| it.unchanged - it.spared).sum();
    table.spared = own.clone().map(|it| it.spared).sum();
    let exists = |it: &&Begun| {
        it.committed > 0 || !matches!(it.end, Some(PassEnd::Pass(_) | PassEnd::Passed { .. }))
    };
    table.runs = own.filter(exists).map(|it| it.run.clone()).collect();
}

/// Whether asking again would get the same answer.
pub fn lasts(problem: &Problem) -> bool {
    use ProblemKind::{Outdated, Overloaded, Unavailable};
    !matches!(problem.kind, Outdated | Overloaded | Unavailable)
}

fn hash(value: &impl Serialize) -> String {
    const_hex::encode(&Sha256::digest(serde_json::to_vec(value).expect("it has no map"))[..6])
}

impl PassEnd {
    fn of(status: &RunStatus) -> Self {
        let RunStatus { run, table, .. } = status;
        if let Some((before, after)) = status.rows_before.zip(status.rows_refused) {
            let message =
                format!("the refresh would leave {after} of the {before} rows of `{table}`");
            let hint = "check what became of its sources; if that is meant, pass `--allow-shrink`";
            return Self::Pass(Problem::conflict(message).hint(hint));
        }
        let problem = |what: String| {
            let problem = Problem::conflict(format!("run `{run}` {what}"));
            problem.hint(format!("`rebundle status {run}` says more; the next refresh tries again"))
        };
        match status.errors.first() {
            _ if status.counts.superseded > 0 => Self::GaveWay,
            _ if status.errors.iter().any(|it| it.failure.cause == NOT_SPARED) => Self::GaveWay,
            _ if status.state == RunState::Done => {
                Self::Pass(problem("has left its bundles stale".into()))
            }
            Some(first) => {
                let (blocks, cause) = (list_ranges(first.bundles.ranges()), &first.failure.cause);
                Self::Subject(problem(format!("failed in blocks {blocks}: {cause}")))
            }
            None => Self::Subject(problem("was cancelled".into())),
        }
    }
}

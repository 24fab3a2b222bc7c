//! Drives each unfinished [`Refresh`]: it fetches plans, submits runs and watches them.
//!
//! A task of this term does that, so neither a client nor an earlier term is needed. Every change to a
//! machine is durable before anything acts on it or shows it.

mod applies;
mod freshness;
mod handover;
mod switches;
mod verdicts;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::api::refresh::{RefreshStatus, Refreshed};
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::refresh::{Pass, PlanQuestion};
use rebundle_model::schema::Columns;
use rebundle_model::state::Change;
use rebundle_model::{Problem, ProblemKind, RunId, StageName, TableName, UserName};
use rebundle_node::{Caller, FairSemaphore, Node, Rounds, RoundsBy, State, Turns, now};
use rebundle_scheduler_core::refresh::{self, Refresh, Steps};
use rebundle_scheduler_core::{Command, Submission, Submitted};
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::freshness::Survey;
use self::verdicts::{Listener, Verdicts};
use crate::driver::Core;
use crate::runs::Runs;
use crate::submit::Submitter;

/// How often progress is noted, and whatever was put off is tried again.
const ROUND: Duration = Duration::from_secs(1);
/// Runs that end together then share one plan.
const GATHER: Duration = Duration::from_millis(20);
/// Enough for the tables of one level to arrive together, and share their scans.
const SUBMITS_AT_ONCE: usize = 64;
const MAX_MISSES: u32 = 5;
const MAX_AT_WORK_PER_USER: usize = 100;
/// With those that only wait for others' runs to end, of which there is one for each request.
const MAX_UNFINISHED_PER_USER: usize = 2000;
/// Dry runs and looks at one table's state that are with the catalog, and one user's share.
const PREVIEWS_AT_ONCE: (u32, u32) = (8, 4);
/// Holds the ID of each refresh that has ended, the latest end first.
const HISTORY: Range<&str> = "refresh-history/".."refresh-history0";
const ENDED_LISTED: usize = 20;

pub struct Refreshes {
    node: Node,
    core: Core,
    state: State,
    runs: Runs,
    submitter: Arc<Submitter>,
    /// From the look at a reservation until its refresh is recorded.
    accepting: Turns<RunId>,
    /// From the look at a stage until its publish or restore is recorded.
    switching: Turns<StageName>,
    /// A cancel must find the machine that works for its refresh. Only its holder edits two at once.
    handing_over: Mutex<()>,
    verdicts: Verdicts,
    surveys: Arc<Rounds<Result<Arc<Survey>, Problem>>>,
    lists: RoundsBy<(), Result<Vec<RefreshStatus>, Problem>>,
    previews: FairSemaphore,
    unfinished: parking_lot::Mutex<BTreeMap<RunId, Arc<Machine>>>,
}

struct Machine {
    durable: watch::Sender<Refresh>,
    changing: Mutex<()>,
    /// How often each run's check has found its input gone.
    misses: parking_lot::Mutex<BTreeMap<RunId, u32>>,
    /// The last one of each model's run.
    refusals: parking_lot::Mutex<BTreeMap<RunId, Problem>>,
    /// Those that its acceptance has left, until their models are run.
    rehearsals: parking_lot::Mutex<applies::Rehearsals>,
    listener: Listener,
}

/// A machine's next state. Nothing else changes the machine while this lasts.
struct Edit<'a> {
    machine: &'a Machine,
    next: Refresh,
    _turn: MutexGuard<'a, ()>,
}

impl Machine {
    async fn edit(&self) -> Edit<'_> {
        let _turn = self.changing.lock().await;
        Edit { machine: self, next: self.durable.borrow().clone(), _turn }
    }

    /// A run's ID stands for the versions that it reads. If plan after plan asks for the same ones,
    /// they were not collected, and what is missing of them is lost.
    fn judge_refusal(&self, run: &RunId, problem: Problem) -> Problem {
        if problem.kind != ProblemKind::Outdated {
            return name_the_command(problem);
        }
        let misses = *self.misses.lock().entry(run.clone()).and_modify(|it| *it += 1).or_insert(1);
        if misses < MAX_MISSES {
            problem
        } else {
            Problem { kind: ProblemKind::Conflict, ..problem }
        }
    }
}

/// With the rights of this `caller`, as of now.
pub fn question_of(caller: Caller) -> PlanQuestion {
    let writable = match caller {
        Caller::Operator => None,
        Caller::Analyst { writable, .. } => Some(writable),
        Caller::Worker | Caller::Scheduler => Some(Vec::new()),
    };
    PlanQuestion { writable, at: now().wall, ..PlanQuestion::default() }
}

/// A run's refusal may advise an option that a refresh does not have.
fn name_the_command(mut problem: Problem) -> Problem {
    let is_of_a_run = |hint: &str| {
        let mut options = ["add `--", "pass `--"].into_iter().flat_map(|it| hint.split(it).skip(1));
        options.any(|it| !["allow-shrink", "using"].iter().any(|own| it.starts_with(own)))
    };
    if let Some(hint) = problem.hint.as_mut().filter(|it| is_of_a_run(it)) {
        *hint += ". That is an option of `rebundle run`, so run the table's function again with it";
    }
    problem
}

impl Refreshes {
    /// Goes on with those that earlier terms have left.
    pub async fn recover(
        node: Node,
        core: Core,
        state: State,
        runs: Runs,
        submitter: Arc<Submitter>,
    ) -> anyhow::Result<Arc<Self>> {
        let records = state.scan(refresh::UNFINISHED).await?;
        let unfinished = Default::default();
        let all = Arc::new(Self {
            node,
            core,
            state,
            runs,
            submitter,
            accepting: Turns::default(),
            switching: Turns::default(),
            handing_over: Mutex::new(()),
            verdicts: Verdicts::default(),
            surveys: Rounds::new(),
            lists: RoundsBy::default(),
            previews: FairSemaphore::new("plans", PREVIEWS_AT_ONCE.0, PREVIEWS_AT_ONCE.1),
            unfinished,
        });
        for record in &records {
            all.drive(Refresh::decode(record)?);
        }
        Ok(all)
    }

    pub async fn dry_run(
        &self,
        user: &UserName,
        question: &PlanQuestion,
    ) -> Result<Refreshed, Problem> {
        let _turn = self.previews.acquire(user, 1).await?;
        let at_work = self.core.query(|core, _| core.writers_by_run()).await?.into_keys().collect();
        let question = PlanQuestion { at_work, ..question.clone() };
        Ok(refresh::dry_run(self.submitter.plan_refresh(&question).await?))
    }

    /// Not to be dropped half way, or a recorded refresh would wait for the next term.
    pub async fn begin(
        self: Arc<Self>,
        id: RunId,
        user: UserName,
        mut question: PlanQuestion,
    ) -> Result<RefreshStatus, Problem> {
        let submitter = self.submitter.clone();
        let _turn = submitter.turns().take(&id).await;
        let is_same = |known: &Refresh| {
            known.question().request == question.request
                && known.question().writable == question.writable
        };
        if let Some(known) = self.known(&id, &user, is_same).await? {
            return Ok(known);
        }
        let _accepting = self.accepting.take(&id).await;
        let at_work = self.core.query(|core, _| core.writers_by_run()).await?.into_keys().collect();
        let first = PlanQuestion { at_work, ..question.clone() };
        question.accept(self.submitter.plan_refresh(&first).await?);
        let refresh = Refresh::new(id, user, question);
        self.state.commit(refresh.save()).await?;
        let status = refresh.status().clone();
        tracing::info!(run = %status.run, user = %status.user, "accepted a refresh");
        self.drive(refresh);
        Ok(status)
    }

    /// The `user`'s earlier one with this ID, if it `is_same`. None if a new one may have the ID.
    async fn known(
        &self,
        id: &RunId,
        user: &UserName,
        is_same: impl FnOnce(&Refresh) -> bool,
    ) -> Result<Option<RefreshStatus>, Problem> {
        let taken = || {
            Problem::conflict(format!(
                "`{id}` exists, as a run, as another user's or with other arguments"
            ))
            .hint("choose another `--id`, or leave it out")
        };
        if let Some(known) = self.find(id).await? {
            let is_same = known.status().user == *user && is_same(&known);
            return if is_same {
                self.status(id, Duration::ZERO).await.map(Some)
            } else {
                Err(taken())
            };
        } else if unless_unknown(self.runs.status(id).await)?.is_some() {
            return Err(taken());
        }
        self.require_room(user).map(|()| None)
    }

    fn require_room(&self, user: &UserName) -> Result<(), Problem> {
        let (mut at_work, mut unfinished) = (0, 0);
        for machine in self.unfinished.lock().values() {
            let refresh = machine.durable.borrow();
            if refresh.status().user == *user {
                unfinished += 1;
                at_work += usize::from(!refresh.is_standing_by());
            }
        }
        let full = if at_work >= MAX_AT_WORK_PER_USER {
            format!("{MAX_AT_WORK_PER_USER} refreshes at work")
        } else if unfinished >= MAX_UNFINISHED_PER_USER {
            format!("{MAX_UNFINISHED_PER_USER} unfinished refreshes")
        } else {
            return Ok(());
        };
        let message = format!("`{user}` has {full}, the most that one user may");
        Err(Problem::new(ProblemKind::Overloaded, message)
            .hint("nothing was started; try again when one has ended, or name many tables in one"))
    }

    /// Returns once a refresh that has found its reservation in force is recorded.
    pub async fn until_decided(&self, id: &RunId) {
        drop(self.accepting.take(id).await);
    }

    pub async fn find(&self, id: &RunId) -> Result<Option<Refresh>, Problem> {
        if let Some(machine) = self.machine(id) {
            return Ok(Some(machine.durable.borrow().clone()));
        }
        let [_, key] = refresh::keys(id);
        let record = self.state.get(&key).await?.map(|value| Refresh::decode(&(key, value)));
        record.transpose().map_err(|corrupt| Problem::unavailable(corrupt.to_string()))
    }

    /// Those that are unfinished or have ended lately, newest first.
    pub async fn list(self: &Arc<Self>) -> Result<Vec<RefreshStatus>, Problem> {
        let all = self.clone();
        self.lists.join((), async move { all.read_list().await }).await
    }

    async fn read_list(&self) -> Result<Vec<RefreshStatus>, Problem> {
        // In this order, one that ends in between is not missed.
        let mut ids: BTreeSet<RunId> = self.unfinished.lock().keys().cloned().collect();
        ids.extend(self.keeping_cancelled_ones_at_work());
        let history = HISTORY.start.into()..HISTORY.end.into();
        for (key, value) in self.state.scan_range(history, ENDED_LISTED).await? {
            let id = serde_json::from_slice(&value);
            ids.insert(id.map_err(|error| self.state.undecodable(format!("{key}: {error}")))?);
        }
        let mut all = try_join_all(ids.iter().map(|id| self.status(id, Duration::ZERO))).await?;
        all.sort_by_key(|it| Reverse(it.submitted_at));
        Ok(all)
    }

    /// Once it has ended, or after `patience`.
    pub async fn status(&self, id: &RunId, patience: Duration) -> Result<RefreshStatus, Problem> {
        self.status_once(id, patience, |_| false).await
    }

    /// Likewise.
    pub async fn after(&self, id: &RunId, patience: Duration) -> Result<Option<Refresh>, Problem> {
        if let Some(mut changes) = self.machine(id).map(|it| it.durable.subscribe()) {
            let _ = timeout(patience, changes.wait_for(|it| it.status().state.has_ended())).await;
        }
        self.find(id).await
    }

    /// Likewise, or once it `is_enough`.
    pub async fn status_once(
        &self,
        id: &RunId,
        patience: Duration,
        is_enough: impl Fn(&RefreshStatus) -> bool,
    ) -> Result<RefreshStatus, Problem> {
        let deadline = Instant::now() + patience;
        loop {
            let (status, changes) = self.watch(id).await?;
            let Some(mut changes) =
                changes.filter(|_| !status.state.has_ended() && !is_enough(&status))
            else {
                return Ok(status);
            };
            if timeout_at(deadline, changes.changed()).await.is_err() {
                return Ok(status);
            }
        }
    }

    fn machine(&self, id: &RunId) -> Option<Arc<Machine>> {
        self.unfinished.lock().get(id).cloned()
    }

    fn drive(self: &Arc<Self>, refresh: Refresh) {
        self.drive_with(refresh, Default::default());
    }

    fn drive_with(self: &Arc<Self>, refresh: Refresh, rehearsals: applies::Rehearsals) {
        let (all, id) = (self.clone(), refresh.status().run.clone());
        let held = refresh.switching().map(|it| self.submitter.hold(&it.held));
        let machine = Machine {
            durable: watch::Sender::new(refresh),
            changing: Mutex::new(()),
            misses: Default::default(),
            refusals: Default::default(),
            rehearsals: rehearsals.into(),
            listener: self.verdicts.listen(),
        };
        let machine = Arc::new(machine);
        self.unfinished.lock().insert(id.clone(), machine.clone());
        tokio::spawn(async move {
            while let Err(problem) = all.see_through(&machine).await {
                tracing::warn!(run = %id, %problem, "a refresh has to wait");
                sleep(ROUND).await;
            }
            drop(held);
            all.unfinished.lock().remove(&id);
        });
    }

    async fn change<T>(
        &self,
        machine: &Machine,
        change: impl FnOnce(&mut Refresh) -> T,
    ) -> Result<T, Problem> {
        let mut edit = machine.edit().await;
        let answer = change(&mut edit.next);
        self.commit(vec![edit], Vec::new()).await?;
        Ok(answer)
    }

    /// In one write with these `changes`, so a takeover finds all or none.
    async fn commit(
        &self,
        mut edits: Vec<Edit<'_>>,
        mut changes: Vec<Change>,
    ) -> Result<(), Problem> {
        edits.retain(|it| it.next != *it.machine.durable.borrow());
        for Edit { next, .. } in &edits {
            let RefreshStatus { run, ended_at, .. } = next.status();
            let over_at = ended_at.or(next.is_over().then(|| now().wall));
            let key = over_at.map(|at| format!("{}{:020}/{run}", HISTORY.start, u64::MAX - at.0));
            changes.extend(next.save().into_iter().chain(key.map(|key| Change::put(key, run))));
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.state.commit(changes).await?;
        let is_done = edits.iter().any(|it| it.next.status().state == RunState::Done);
        while is_done && self.state.require_marked().await.is_err() {}
        for Edit { machine, next, _turn } in edits {
            machine.durable.send_replace(next);
        }
        Ok(())
    }

    async fn see_through(&self, machine: &Machine) -> Result<(), Problem> {
        let (mut endings, mut changes) = (self.core.endings(), machine.durable.subscribe());
        // The runs that the last plan waits for. While all are at work, another would say the same.
        let mut waits_for = BTreeSet::new();
        loop {
            if self.carry_out_switch(machine).await?
                && machine.durable.borrow().status().state.has_ended()
            {
                return Ok(());
            }
            self.place(machine).await?;
            endings = endings.resubscribe();
            let planning = self.verdicts.planning().await;
            let mut writers = self.core.query(|core, _| core.writers_by_run()).await?;
            self.observe(machine).await?;
            self.review_models(machine).await?;
            let may_go_on = self.follow_rights(machine).await?;
            let refresh = machine.durable.borrow().clone();
            if refresh.is_stopping() {
                drop(planning);
                self.change(machine, |it| it.wind_up(now().wall)).await?;
            } else if may_go_on
                && (waits_for.is_empty() || waits_for.iter().any(|it| !writers.contains_key(it)))
            {
                let only_new = self.heir(&refresh).map(|it| it.durable.borrow().deferred().clone());
                let only_new = only_new.unwrap_or_default();
                let question = PlanQuestion { only_new, ..refresh.question_beside(writers.keys()) };
                let plan = self.submitter.plan_refresh(&question).await;
                let latest = self.core.query(|core, _| core.writers_by_run()).await?;
                let mut unseen = BTreeSet::from_iter(
                    latest.keys().filter(|it| !writers.contains_key(it)).cloned(),
                );
                unseen.extend(plan.iter().flat_map(|it| it.unopened.clone()));
                writers.extend(latest);
                planning.announce(&machine.listener, plan.as_ref().map_or(&[], |it| &it.tables));
                let covered = plan.iter().flat_map(|it| &it.tables).map(|it| &it.name);
                let covered: BTreeSet<&TableName> = covered.collect();
                writers.retain(|_, table| covered.contains(table));
                let mut busy = plan.as_ref().map(|it| it.busy(&writers)).unwrap_or_default();
                // Two switches that each read what the other holds would wait for ever.
                let mut awaited = self.submitter.awaited_tables();
                awaited.retain(|_| refresh.stage().is_none());
                awaited.extend(plan.iter().flat_map(|it| it.held.clone()));
                // The next plan may go beside what this one could not take into account.
                let mut is_lasting = writers.keys().all(|it| !unseen.contains(it))
                    && awaited.iter().all(|it| !covered.contains(it));
                busy.extend(awaited);
                let advance = |it: &mut Refresh| {
                    let is_current = it.handovers() == refresh.handovers();
                    is_lasting &= is_current;
                    if is_current { it.advance(now().wall, plan, &busy) } else { Steps::default() }
                };
                let Steps { runs: starts, amendments, models } =
                    self.change(machine, advance).await?;
                // The refresh that was to do the rest may have ended.
                is_lasting &=
                    question.only_new.is_empty() || !machine.durable.borrow().awaited().is_empty();
                let all = writers.into_keys().chain(machine.durable.borrow().awaited());
                waits_for = all.filter(|_| is_lasting).collect();
                let (passes, models) =
                    tokio::join!(self.start(machine, starts), self.start_models(machine, models));
                passes.and(models)?;
                for amendment in &amendments {
                    self.submitter.amend(amendment).await?;
                }
                if !amendments.is_empty()
                    || machine.durable.borrow().switching().is_some_and(|it| it.is_asked)
                {
                    waits_for.clear();
                    continue;
                }
                self.hand_over(machine).await?;
            } else {
                drop(planning);
            }
            if machine.durable.borrow().is_over() {
                return Ok(());
            }
            let stopped = async {
                drop(changes.wait_for(|it| it.is_stopping() && !refresh.is_stopping()).await);
            };
            tokio::select! {
                _ = timeout(ROUND, endings.recv()) => sleep(GATHER).await,
                () = stopped => {}
            }
        }
    }

    async fn observe(&self, machine: &Machine) -> Result<(), Problem> {
        let awaited = machine.durable.borrow().awaited();
        // All at once, since each question waits for a turn of a busy core.
        let see = |run: RunId| async move {
            // In this order, a run that has no status and is not kept was never recorded.
            let id = run.clone();
            let is_kept = self.core.query(move |core, _| core.keeps(&id)).await?;
            Ok::<_, Problem>((unless_unknown(self.runs.status(&run).await)?, run, is_kept))
        };
        let seen: Vec<_> =
            stream::iter(awaited).map(see).buffered(SUBMITS_AT_ONCE).try_collect().await?;
        let observe = |refresh: &mut Refresh| {
            refresh.give_way(&self.submitter.awaited_tables());
            let orders = seen.into_iter().filter_map(|(status, run, is_kept)| {
                let order = refresh.observe(&run, status.as_ref(), is_kept)?;
                Some(Command::Order { run, order, revision: status?.revision })
            });
            Vec::from_iter(orders)
        };
        for order in self.change(machine, observe).await? {
            self.core.call_on_run(order).await?;
        }
        Ok(())
    }

    /// Sources that change during each check would keep a refresh from ever starting its run. Second tries
    /// go one at a time, and are no use to a run that reads only imports.
    async fn submit(
        &self,
        machine: &Machine,
        mut submission: Submission,
    ) -> Result<RunStatus, Problem> {
        let submit = |it| self.core.call_on_run(Command::Submit(Box::new(it)));
        let outcome = submit(submission.clone()).await;
        if outcome.as_ref().is_err_and(|it| it.kind == ProblemKind::Outdated)
            && let Submitted::Pass(run, pass) = &mut submission.work
            && let mut read = run.described.sources.iter().chain(&run.described.whole)
            && read.any(|it| matches!(it.columns, Columns::Target(_)))
            && let Some(_pause) = self.verdicts.unless_fresh(&machine.listener, pass.table()).await
        {
            pass.let_trail();
            return submit(submission).await;
        }
        outcome
    }

    async fn start(&self, machine: &Machine, starts: Vec<(RunId, Pass)>) -> Result<(), Problem> {
        let refresh = &machine.durable.borrow().clone();
        let each = stream::iter(starts).map(|(run, pass)| async move {
            let mut changes = machine.durable.subscribe();
            let stopped = async { drop(changes.wait_for(Refresh::is_stopping).await) };
            let checked = tokio::select! {
                checked = self.submitter.check_pass(refresh, &run, pass) => checked,
                () = stopped => return None,
            };
            let submit = async {
                let (submission, _turn) = checked?;
                self.submit(machine, submission).await
            };
            let problem = machine.judge_refusal(&run, submit.await.err()?);
            tracing::info!(%run, problem = problem.message, "did not accept a refresh's run");
            Some((run, problem))
        });
        let refusals: Vec<_> = each.buffer_unordered(SUBMITS_AT_ONCE).collect().await;
        let refusals = refusals.into_iter().flatten();
        self.change(machine, |it| refusals.for_each(|(run, why)| it.refuse(&run, why))).await
    }
}

fn unless_unknown<T>(found: Result<T, Problem>) -> Result<Option<T>, Problem> {
    match found {
        Err(problem) if problem.kind == ProblemKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

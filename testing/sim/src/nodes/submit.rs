//! The scheduler's API: the calls that the server makes to its core for one request of a user.
//!
//! The server confirms its term before it answers, so a deposed one tells users nothing.

use std::collections::VecDeque;
use std::collections::btree_map::Entry;

use rebundle_model::api::runs::{BlockBounds, FunctionRun, Redo, RunStatus, Submit};
use rebundle_model::refresh::Pass;
use rebundle_model::slot_link::Checked;
use rebundle_model::stages::make_whole_table;
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{
    BlockSet, BundleId, BundleSet, Problem, ProblemKind, RunId, TableId, UserName,
};
use rebundle_scheduler_core::bundles::Chosen;
use rebundle_scheduler_core::stored::Staging;
use rebundle_scheduler_core::{
    Answer, CallId, CheckedRun, Command, Described, Event, Order, Submission, Submitted,
};

use super::refreshes::Step;
use super::scheduler::{Input, Server};
use crate::env::Env;
use crate::function::BLOCK_COLUMN;
use crate::oracle::Verdict;
use crate::scenario::{Body, Deed, Request};
use crate::stages;

/// One try of a submit.
#[derive(Debug)]
pub struct Try {
    deed: usize,
    run: RunId,
    user: UserName,
    body: Body,
}

/// A call that the core has yet to answer.
pub enum Call {
    Attach(Try),
    Describe(Try),
    Submit(Try),
    /// With the number of resumes that were asked for before it.
    Cancel(usize, RunId, u64),
    Resume(usize),
    Close(usize),
    /// A refresh, the run that it submits, and those that it has yet to.
    Pass(RunId, RunId, Vec<(RunId, Pass)>),
    /// An order to one of its runs.
    OfRefresh,
}

impl Server {
    pub(super) fn begin(&mut self, env: &mut Env, deed: usize, what: Deed) {
        match what {
            Deed::Submit { run, user, body } => {
                let attempt = Try { deed, run: run.clone(), user, body };
                match self.turns.entry(run) {
                    Entry::Occupied(mut waiting) => waiting.get_mut().push_back(attempt),
                    Entry::Vacant(free) => {
                        free.insert(VecDeque::new());
                        self.attach(env, attempt);
                    }
                }
            }
            Deed::Cancel(run) => {
                let resumes = env.oracle.cancelling(&run);
                let cancel = self.order(env, deed, run.clone(), Order::Cancel);
                self.call(env, cancel, Call::Cancel(deed, run, resumes));
            }
            Deed::Resume(run) => {
                env.oracle.resuming(&run);
                let resume = self.order(env, deed, run, Order::Resume);
                self.call(env, resume, Call::Resume(deed));
            }
            Deed::Close(run) => {
                let close = self.order(env, deed, run, Order::Close);
                self.call(env, close, Call::Close(deed));
            }
            Deed::Refresh(id) => self.begin_refresh(env, deed, id),
            other => unreachable!("{other:?} is for the catalog"),
        }
    }

    /// A user names the revision that they first saw, in every try.
    fn order(&self, env: &mut Env, deed: usize, run: RunId, order: Order) -> Command {
        let status = self.core.status(env.clock(self.pid), &run);
        let seen = status.map_or(0, |status| status.revision);
        let revision = env.users.first_revision(deed, seen);
        Command::Order { run, order, revision }
    }

    pub(super) fn call(&mut self, env: &mut Env, command: Command, purpose: Call) {
        let call = CallId(env.next_serial());
        self.calls.insert(call, purpose);
        self.inbox.push(Event::Call { call, command });
    }

    fn attach(&mut self, env: &mut Env, attempt: Try) {
        let submit = match &attempt.body {
            Body::Function(request) => Submit::Function(as_sent(request)),
            Body::Rollback(undone) => Submit::Rollback(undone.clone()),
            Body::Restore { table, to } => Submit::Restore { table: table.clone(), to: to.clone() },
        };
        self.call(env, Command::Attach { run: attempt.run.clone(), submit }, Call::Attach(attempt));
    }

    pub(super) fn answered(
        &mut self,
        env: &mut Env,
        call: CallId,
        answer: Result<Answer, Problem>,
    ) -> Verdict {
        let call = self.calls.remove(&call).expect("a call is answered once");
        let status = match answer {
            Ok(Answer::Described(described)) => {
                let Call::Describe(attempt) = call else {
                    panic!("nobody asked for {described:?}")
                };
                self.later(env, Input::Checked(Box::new((attempt, described))));
                return Ok(());
            }
            Ok(Answer::Run(status)) => Ok(*status),
            Err(problem) => Err(problem),
        };
        let is_unknown = status.as_ref().is_err_and(|it| it.kind == ProblemKind::NotFound);
        match call {
            Call::OfRefresh => {}
            Call::Pass(id, run, rest) => {
                if let Some(problem) = status.err().filter(|_| env.holds_term(self.pid)) {
                    env.refreshes.get_mut(&id).expect("it is recorded").refuse(&run, problem);
                }
                self.later(env, Input::Refresh(id, Step::Start(rest)));
            }
            Call::Attach(attempt) if is_unknown => match &attempt.body {
                Body::Function(request) => {
                    let FunctionRun { from: sources, into: target, redo, .. } = as_sent(request);
                    self.call(
                        env,
                        Command::Describe { sources, target, redo },
                        Call::Describe(attempt),
                    );
                }
                Body::Rollback(undone) => {
                    let work = Submitted::Rollback(undone.clone());
                    self.submit(env, attempt, work);
                }
                Body::Restore { table, to } => {
                    let work = Submitted::Restore { table: table.clone(), to: to.clone() };
                    self.submit(env, attempt, work);
                }
            },
            Call::Attach(attempt) | Call::Describe(attempt) | Call::Submit(attempt) => {
                self.conclude(env, &attempt, status)?;
            }
            Call::Cancel(..) | Call::Resume(_) | Call::Close(_) if !env.holds_term(self.pid) => {}
            Call::Cancel(deed, run, resumes) => {
                if is_unknown {
                    env.plan(0, Deed::Withdraw(run));
                }
                env.answer(deed, status.as_ref().err());
                status.iter().try_for_each(|status| env.oracle.cancelled(status, resumes))?;
            }
            Call::Resume(deed) => {
                env.answer(deed, status.as_ref().err());
                status.iter().try_for_each(|status| env.oracle.shown(status))?;
            }
            Call::Close(deed) => {
                env.answer(deed, status.as_ref().err());
                status.iter().try_for_each(|status| env.oracle.closed(status))?;
            }
        }
        Ok(())
    }

    pub(super) fn submit_checked(
        &mut self,
        env: &mut Env,
        attempt: Try,
        mut described: Described,
    ) -> Verdict {
        let Body::Function(request) = &attempt.body else { panic!("a rollback has no check") };
        let source = &described.sources[0];
        let Some(listing) = env.get_listing(source.id, source.version)? else {
            return self.conclude(env, &attempt, Err(Problem::unavailable("no listing")));
        };
        let wanted = request.bundles.clone().map(BundleId);
        let mut bundles: BundleSet = wanted.filter(|it| listing.covered.contains(*it)).collect();
        let (stages, mut block_column) = (stages::of(request), BLOCK_COLUMN);
        let is_update = described.target.as_ref().is_some_and(|it| it.id == source.id);
        if env.scenario.has_stages && !is_update && !stages.is_empty() {
            if make_whole_table(&stages) {
                (bundles, block_column) = (Chosen::whole_table().bundles, NO_BLOCK_COLUMN);
            }
            let read = BlockSet::from(&listing.covered).hull();
            described.staging = read.map(|read| Box::new(Staging::new(stages, read)));
        }
        let checked = CheckedRun {
            block_column: block_column.into(),
            ..checked_run(env, request, described, bundles)
        };
        self.submit(env, attempt, Submitted::Function(Box::new(checked)));
        Ok(())
    }

    fn submit(&mut self, env: &mut Env, attempt: Try, work: Submitted) {
        if env.holds_term(self.pid) {
            env.oracle.submitting(&attempt.run, &attempt.body);
        }
        let (run, user) = (attempt.run.clone(), attempt.user.clone());
        let seq = Some(env.users.reserved(attempt.deed));
        let submission =
            Submission { run, seq, user, submitted_at: env.clock(self.pid).wall, work };
        self.call(env, Command::Submit(Box::new(submission)), Call::Submit(attempt));
    }

    fn conclude(
        &mut self,
        env: &mut Env,
        attempt: &Try,
        answer: Result<RunStatus, Problem>,
    ) -> Verdict {
        if env.holds_term(self.pid) {
            env.answer(attempt.deed, answer.as_ref().err());
            env.oracle.submit_answered(&attempt.run, &attempt.body, &answer)?;
        }
        match self.turns.get_mut(&attempt.run).and_then(VecDeque::pop_front) {
            Some(next) => self.attach(env, next),
            None => drop(self.turns.remove(&attempt.run)),
        }
        Ok(())
    }
}

pub(super) fn checked_run(
    env: &mut Env,
    request: &Request,
    described: Described,
    bundles: BundleSet,
) -> CheckedRun {
    CheckedRun {
        unproven: None,
        watched: Default::default(),
        clearance: None,
        ends: Default::default(),
        other_digests: Vec::new(),
        request: as_sent(request),
        digest: request.function.text(),
        skipped: 0,
        checked: Checked {
            columns: request.function.columns(),
            splitting: request.function.splitting,
            lock: None,
            explain: String::new(),
            reads_clock: false,
            stamps: Box::default(),
            hashes: Default::default(),
            read_share: 1.0,
            flow: None,
            columns_read: Default::default(),
            python: Box::new(rebundle_model::slot_link::PythonFacts {
                transforms_table: request.function.transforms_table(),
                ..Default::default()
            }),
            preview: Vec::new(),
        },
        described,
        bundles,
        block_column: BLOCK_COLUMN.into(),
        new_table: TableId(env.dice.uuid()),
    }
}

fn as_sent(request: &Request) -> FunctionRun {
    let bound = |bundle| Some(BundleId(bundle).first_block());
    FunctionRun {
        function: request.function.function(),
        into: request.into.clone(),
        from: vec![request.from.clone()],
        blocks: vec![BlockBounds {
            start: bound(request.bundles.start),
            end: bound(request.bundles.end),
        }],
        skip_gaps: true,
        per_bundle: false,
        allow_shrink: request.function.allows_shrink(),
        allow_other_chain: false,
        rewrite: request.function.fix.is_some_and(|fix| fix.rewrite),
        evolve_schema: request.function.salt.is_multiple_of(2),
        null_if_missing: Vec::new(),
        block_column: None,
        priority: request.priority,
        task_timeout: None,
        unique: Vec::new(),
        check: Vec::new(),
        drop_checks: false,
        diff: false,
        redo: request.redo.clone().map(Redo::of),
    }
}

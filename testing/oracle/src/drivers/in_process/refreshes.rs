//! The rounds in which the scheduler's server drives a refresh.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_catalog_core::refresh as planner;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::refresh::{Pass, PlanQuestion};
use rebundle_model::{BlockRange, Problem, RunId};
use rebundle_scheduler_core::refresh::{PreparedPass, Refresh, Steps};
use rebundle_scheduler_core::{Command, Lookup, Order, Submission, Submitted, stored};

use super::runs::USER;
use super::{InProcess, parsed};
use crate::drivers::Outcome;
use crate::script::{Name, Step};

impl InProcess<'_> {
    pub fn stale(&self, table: Name) -> BTreeSet<usize> {
        let ranges = planner::stale(&self.cluster.records, &parsed(table), self.cluster.now.wall);
        let ranges =
            ranges.unwrap().into_iter().map(|it| BlockRange { start: it.start, end: it.end });
        ranges.flat_map(BlockRange::bundles).map(|it| it.0 as usize).collect()
    }

    pub fn begin_refresh(&mut self, request: RefreshRequest) -> Result<Refresh, Problem> {
        let cluster = &mut self.cluster;
        let mut question = PlanQuestion { request, at: cluster.now.wall, ..Default::default() };
        question.accept(planner::plan(&cluster.records, &question)?);
        Ok(Refresh::new(parsed(format!("f{}", cluster.next_serial())), parsed(USER), question))
    }

    /// The worker does at most so many `tasks`, and keeps the others for whatever comes next. Gives the
    /// steps that were accepted.
    pub fn round(&mut self, refresh: &mut Refresh, tasks: Option<usize>) -> Steps {
        self.round_beside(refresh, tasks, None)
    }

    /// Likewise, where an earlier refresh would be its `heir`.
    pub fn round_beside(
        &mut self,
        refresh: &mut Refresh,
        tasks: Option<usize>,
        heir: Option<&Refresh>,
    ) -> Steps {
        let cluster = &mut self.cluster;
        cluster.worker.tasks_left = tasks;
        let writers = cluster.scheduler.writers_by_run();
        for run in refresh.awaited() {
            let (is_kept, status) = (cluster.scheduler.keeps(&run), cluster.status(&run).ok());
            if let Some(order) = refresh.observe(&run, status.as_ref(), is_kept) {
                cluster.order(&run, order).unwrap();
            }
        }
        if refresh.is_stopping() {
            refresh.wind_up(cluster.now.wall);
        }
        let only_new = heir.map(|it| it.deferred().clone()).unwrap_or_default();
        let question = PlanQuestion { only_new, ..refresh.question_beside(writers.keys()) };
        let plan = planner::plan(&cluster.records, &question);
        let busy = plan.as_ref().map(|it| it.busy(&writers)).unwrap_or_default();
        let Steps { runs: mut starts, amendments, models } =
            refresh.advance(cluster.now.wall, plan, &busy);
        for amendment in &amendments {
            cluster.command(rebundle_catalog_core::Command::Amend(amendment.clone())).unwrap();
        }
        starts.retain(|(run, pass)| {
            let refusal = self.start_pass(refresh, run, pass.clone()).err();
            refusal.map(|problem| refresh.refuse(run, problem)).is_none()
        });
        self.cluster.pause();
        self.cluster.worker.tasks_left = tasks.map(|_| 0);
        Steps { runs: starts, amendments, models }
    }

    /// Submits a run that gets no work done until it is let. Gives its bundles, unless it is refused.
    pub fn begin_held(&mut self, step: &Step) -> Option<BTreeSet<usize>> {
        let Step::Run { id, function, into, options } = step else { panic!("{step} is no run") };
        let (cluster, run) = (&mut self.cluster, parsed::<RunId>(id));
        let work = cluster.run((function, function.sql(self.chain)), into, options).ok()?;
        let Submitted::Function(checked) = &work else { panic!("it is a function") };
        let bundles = checked.bundles.iter().map(|it| it.0 as usize).collect();
        cluster.worker.held = Some((run.clone(), 0));
        cluster.restart();
        let accepted = cluster.detach(&run, work, None);
        cluster.worker.held.take_if(|_| accepted.is_err());
        accepted.ok().map(|()| bundles)
    }

    pub fn let_held_work(&mut self) {
        self.cluster.worker.held.iter_mut().for_each(|it| it.1 = 1);
        self.cluster.pause();
        self.cluster.worker.held.iter_mut().for_each(|it| it.1 = 0);
    }

    pub fn held_has_ended(&self) -> bool {
        let (run, _) = self.cluster.worker.held.as_ref().expect("a run is held");
        self.cluster.status(run).unwrap().state.has_ended()
    }

    pub fn end_held(&mut self, is_cancelled: bool) -> Outcome {
        let (run, _) = self.cluster.worker.held.clone().expect("a run is held");
        if is_cancelled {
            let _it_may_have_ended = self.cluster.order(&run, Order::Cancel);
        }
        self.cluster.worker.held = None;
        let outcome = self.cluster.wait(&run);
        self.cluster.pause();
        outcome
    }

    pub fn pause_worker(&mut self, is_paused: bool) {
        self.cluster.worker.is_paused = is_paused;
    }

    pub fn restart(&mut self) {
        self.cluster.restart();
    }

    fn start_pass(&mut self, refresh: &Refresh, run: &RunId, pass: Pass) -> Result<(), Problem> {
        let (cluster, PlanQuestion { request, at, .. }) = (&mut self.cluster, refresh.question());
        let runs = pass.steps.iter().map(|step| {
            let spec = cluster.look_up(&Lookup::Key(stored::spec_key(&step.run)));
            (cluster.status(&step.run).unwrap(), spec)
        });
        let runs = runs.collect_vec();
        let pass = PreparedPass::new(pass, &runs, request.allow_shrink, *at)?;
        let work = Submitted::Pass(cluster.check(pass.request.clone(), Some(&pass))?, pass.into());
        let (run, user) = (run.clone(), parsed(USER));
        let submission = Submission { run, seq: None, user, submitted_at: *at, work };
        cluster.call(Command::Submit(submission.into())).map(drop)
    }
}

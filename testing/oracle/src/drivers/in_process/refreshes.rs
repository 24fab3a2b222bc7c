//! The rounds in which the scheduler's server drives a refresh.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_catalog_core::refresh as planner;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::refresh::{Pass, PlanQuestion};
use rebundle_model::{BlockRange, Problem, RunId};
use rebundle_scheduler_core::refresh::{PreparedPass, Refresh, Steps};
use rebundle_scheduler_core::{Command, Lookup, Submission, Submitted, stored};

use super::runs::USER;
use super::{InProcess, parsed};
use crate::script::Name;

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
        let cluster = &mut self.cluster;
        cluster.worker.tasks_left = tasks;
        let busy = cluster.scheduler.writers_by_run().into_values().collect();
        for run in refresh.awaited() {
            let (is_kept, status) = (cluster.scheduler.keeps(&run), cluster.status(&run).ok());
            if let Some(order) = refresh.observe(&run, status.as_ref(), is_kept) {
                cluster.order(&run, order).unwrap();
            }
        }
        if refresh.is_stopping() {
            refresh.wind_up(cluster.now.wall);
        }
        let plan = planner::plan(&cluster.records, refresh.question());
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

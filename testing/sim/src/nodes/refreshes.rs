//! The rounds in which the scheduler's server drives each refresh. Anything may happen between two steps.

use std::collections::BTreeMap;

use rebundle_catalog_core::refresh as planner;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::refresh::{Pass, PlanQuestion, RefreshPlan};
use rebundle_model::{Problem, RunId, TableName};
use rebundle_scheduler_core::refresh::{PreparedPass, Refresh};
use rebundle_scheduler_core::{Command, Described, Order, Submission, Submitted, stored};

use super::scheduler::{Input, Server};
use super::submit::{Call, checked_run};
use crate::env::Env;
use crate::env::state::scan;
use crate::function::Behaviour;
use crate::oracle::Verdict;
use crate::scenario::{Body, Request, SOURCE, name};

#[derive(Debug)]
pub enum Step {
    Observe,
    /// These two have the runs that were at work before it observed.
    Plan(BTreeMap<RunId, TableName>),
    Advance(BTreeMap<RunId, TableName>, Box<Result<RefreshPlan, Problem>>),
    Start(Vec<(RunId, Pass)>),
}

impl Server {
    pub(super) fn begin_refresh(&mut self, env: &mut Env, deed: usize, id: RunId) {
        if !env.holds_term(self.pid) {
            return;
        }
        if !env.refreshes.contains_key(&id) {
            let request = RefreshRequest {
                tables: vec![name(SOURCE)],
                downstream: true,
                allow_shrink: true,
                ..RefreshRequest::default()
            };
            let mut question =
                PlanQuestion { request, at: env.clock(self.pid).wall, ..PlanQuestion::default() };
            match planner::plan(&env.catalog_state.records, &question) {
                Ok(plan) => question.accept(plan),
                Err(problem) => return env.answer(deed, Some(&problem)),
            }
            env.refreshes.insert(id.clone(), Refresh::new(id.clone(), name("ada"), question));
            self.later(env, Input::Refresh(id, Step::Observe));
        }
        env.answer(deed, None);
    }

    pub(super) fn refresh(&mut self, env: &mut Env, id: RunId, step: Step) -> Verdict {
        let (mut refresh, now) = (env.refreshes[&id].clone(), env.clock(self.pid).wall);
        // A deposed server can record nothing, but may still submit what it has recorded.
        if refresh.status().state.has_ended()
            || !(env.holds_term(self.pid) || matches!(step, Step::Start(_)))
        {
            return Ok(());
        }
        let mut writing = self.core.writers_by_run();
        let next = match step {
            Step::Observe => {
                refresh.awaited().into_iter().for_each(|run| self.observe(env, &mut refresh, run));
                Step::Plan(writing)
            }
            Step::Plan(earlier) => {
                let question = refresh.question_beside(earlier.keys());
                let plan = planner::plan(&env.catalog_state.records, &question);
                plan.iter()
                    .try_for_each(|it| env.oracle.planned(&refresh.status().run, &question, it))?;
                Step::Advance(earlier, plan.into())
            }
            Step::Advance(earlier, plan) => {
                writing.extend(earlier);
                let busy = plan.iter().flat_map(|it| it.busy(&writing)).collect();
                let steps = refresh.advance(now, *plan, &busy);
                assert!(steps.amendments.is_empty(), "nothing is undone or retracted here");
                Step::Start(steps.runs)
            }
            Step::Start(mut rest) => {
                let Some((run, pass)) = rest.pop() else {
                    env.post(300, self.pid, Input::Refresh(id, Step::Observe));
                    return Ok(());
                };
                let submit = Command::Submit(self.check_pass(env, &refresh, &run, pass).into());
                self.call(env, submit, Call::Pass(id, run, rest));
                return Ok(());
            }
        };
        env.refreshes.insert(id.clone(), refresh);
        self.later(env, Input::Refresh(id, next));
        Ok(())
    }

    fn observe(&mut self, env: &mut Env, refresh: &mut Refresh, run: RunId) {
        let status = self.status(env, &run);
        if let Some((order, status)) =
            refresh.observe(&run, status.as_ref(), self.core.keeps(&run)).zip(status)
        {
            if order == Order::Cancel {
                env.oracle.cancelling(&run);
            }
            self.call(
                env,
                Command::Order { run, order, revision: status.revision },
                Call::OfRefresh,
            );
        }
    }

    fn check_pass(&self, env: &mut Env, refresh: &Refresh, run: &RunId, pass: Pass) -> Submission {
        let (recipe, at) = (&pass.steps[0], refresh.question().at);
        let spec = scan(env.scheduler_state.seen_by(self.pid), &stored::spec_key(&recipe.run));
        let runs = [(self.status(env, &recipe.run).expect("it has committed"), spec)];
        let (sources, target, bundles) =
            (recipe.tables.clone(), Some(pass.target.clone()), pass.bundles.clone());
        let pass = PreparedPass::new(pass, &runs, true, at).expect("it has no stages");
        let request = Request {
            function: Behaviour::parse(&pass.request.function.text),
            from: sources[0].name.clone(),
            into: pass.request.into.clone(),
            bundles: 0..env.scenario.bundles,
            priority: 0,
            redo: None,
        };
        let described = Described {
            sources,
            target,
            whole: Vec::new(),
            staging: None,
            checks: Default::default(),
            asked_at: env.clock(self.pid).tick,
        };
        let mut checked = checked_run(env, &request, described, bundles);
        checked.request = pass.request.clone();
        env.oracle.submitting(run, &Body::Function(request));
        let (user, work) =
            (refresh.status().user.clone(), Submitted::Pass(checked.into(), pass.into()));
        Submission { run: run.clone(), seq: None, user, submitted_at: at, work }
    }
}

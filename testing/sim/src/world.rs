//! One simulation: a storm of faults, then calm, in which everything must settle.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::RunId;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{RunState, RunStatus};

use crate::coverage::Seen;
use crate::env::{Env, Event, Pid, Role};
use crate::nodes::{Input, Node, catalog, scheduler, worker};
use crate::oracle::{Promise, Verdict, Violation, ensure};
use crate::refreshes::LAST_REFRESH;
use crate::scenario::{Deed, Rates, Scenario, name};
use crate::{Outcome, nemesis};

/// How long anything may take once the faults have ended.
const PATIENCE_MS: u64 = 1_800_000;
const LOOK_AGAIN_MS: u64 = 500;
/// More than any setting or jump of a clock, but less than the collector remembers an area for.
const LONG_TIME_MS: u64 = 40 * 86_400_000;

pub struct World<'s> {
    env: Env<'s>,
    nodes: BTreeMap<Pid, Node>,
}

impl<'s> World<'s> {
    pub fn new(scenario: &'s Scenario, traced: bool) -> Self {
        let mut env = Env::new(scenario, traced);
        env.take_over_after(Role::Catalog, 0);
        env.take_over_after(Role::Scheduler, 0);
        (0..scenario.workers).for_each(|_| env.after(0, Event::StartWorker));
        scenario.deeds.iter().for_each(|(at, deed)| env.plan(*at, deed.clone()));
        scenario.faults.iter().for_each(|(at, fault)| env.after(*at, Event::Fault(*fault)));
        env.after(0, Event::Look);
        Self { env, nodes: BTreeMap::new() }
    }

    pub fn play(&mut self) -> Verdict {
        self.pass(self.env.scenario.storm_ms)?;

        self.env.note(format_args!("the faults end"));
        self.env.rates = Rates::default();
        self.env.plan(0, Deed::SetFaults(Faults::NONE));
        self.until("every run to end", Self::is_quiet)?;
        if self.env.scenario.resumes_all {
            self.resume_all()?;
        }
        for deeds in &self.env.scenario.sequels {
            deeds.iter().for_each(|(at, deed)| self.env.plan(*at, deed.clone()));
            self.until("a sequel to end", Self::is_quiet)?;
        }
        let last = self.env.refreshes.get(&name::<RunId>(LAST_REFRESH)).map(|it| it.status());
        ensure!(last.is_none_or(|it| it.state == RunState::Done), Promise::Progress, "{last:?}");

        self.env.note(format_args!("everything expires"));
        self.env.skipped_ms += LONG_TIME_MS;
        self.until("every run to be closed", |world| {
            world.scheduler().is_some_and(|it| it.core.runs(Default::default()).is_empty())
        })?;
        self.look()?;
        for run in self.env.oracle.opened_runs() {
            let status = self.status(&run)?;
            self.env.oracle.shown(&status)?;
        }
        self.collect_everything()?;
        let Env { oracle, catalog_state, scheduler_state, .. } = &mut self.env;
        oracle.audit(&catalog_state.records, &scheduler_state.records)
    }

    pub fn finish(mut self, violation: Option<Violation>) -> Outcome {
        self.env.processes.clear();
        self.bury_the_dead();
        let trace = self.env.trace.unwrap_or_default();
        let inspections = self.env.inspections.into_iter().map(|(_, event)| event).collect();
        let stages = self.env.oracle.stages.seen.into_iter().collect();
        let refreshes = self.env.oracle.refresh_events.into_iter().collect();
        Outcome {
            violation,
            coverage: self.env.oracle.coverage,
            inspections,
            stages,
            refreshes,
            panics: self.env.scenario.panics.len() - self.env.panics.len(),
            trace,
        }
    }

    fn scheduler(&self) -> Option<&scheduler::Server> {
        match self.nodes.get(&self.env.scheduler_state.holder?)? {
            Node::Scheduler(server) => Some(server),
            Node::Catalog(_) | Node::Worker(_) => None,
        }
    }

    fn status(&self, run: &RunId) -> Verdict<RunStatus> {
        let status = self.scheduler().and_then(|scheduler| scheduler.status(&self.env, run));
        let detail = format!("the catalog opened {run}, but the scheduler does not know it");
        status.ok_or(Violation { promise: Promise::P5, detail })
    }

    fn is_quiet(&self) -> bool {
        let is_restless = |(pid, node): (&Pid, &Node)| match node {
            Node::Worker(worker) => worker.is_busy() || self.env.is_paused(*pid),
            Node::Catalog(catalog) if catalog.inspector.is_waiting() => true,
            Node::Catalog(_) | Node::Scheduler(_) => {
                !self.env.holds_term(*pid) || self.env.is_paused(*pid)
            }
        };
        let Env { now, bucket, catalog_state, scheduler_state, .. } = &self.env;
        let outages =
            [bucket.down_until, catalog_state.stalled_until, scheduler_state.stalled_until];
        outages.iter().all(|until| until <= now)
            && !self.env.users.are_waiting()
            && !self.nodes.iter().any(is_restless)
            && self.scheduler().is_some_and(|scheduler| scheduler.is_idle(&self.env))
    }

    /// With no faults, a resumed run does all that its function allows.
    fn resume_all(&mut self) -> Verdict {
        for run in self.env.oracle.opened_runs() {
            let before = self.status(&run)?;
            if before.resumable {
                self.env.plan(0, Deed::Resume(run.clone()));
                self.until("a resumed run to end", Self::is_quiet)?;
                let after = self.status(&run)?;
                ensure!(
                    after.state == RunState::Done
                        || after.ended_at == before.ended_at
                        || self.env.oracle.cannot_finish(&run),
                    Promise::Progress,
                    "{run} was resumed with no faults on, and ended as {after:?}"
                );
            }
        }
        Ok(())
    }

    /// One pass expires versions, and only a later one can delete their files.
    fn collect_everything(&mut self) -> Verdict {
        // Some land after their file was collected and its run closed. Only a later sweep finds those.
        self.until("every late copy to land", |world| world.env.bucket.late_copies == 0)?;
        let pass_ms = self.env.scenario.collect_ms + 2000;
        for _ in 0..4 {
            self.env.skipped_ms += LONG_TIME_MS;
            self.pass(pass_ms)?;
            if self.env.oracle.garbage(&self.env.bucket).is_empty() {
                return Ok(());
            }
        }
        let garbage = self.env.oracle.garbage(&self.env.bucket);
        Err(Violation { promise: Promise::NoGarbage, detail: format!("left: {garbage:?}") })
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) -> Verdict {
        let deadline = self.env.now + PATIENCE_MS;
        loop {
            self.pass(LOOK_AGAIN_MS)?;
            if holds(self) {
                return Ok(());
            }
            ensure!(
                self.env.now < deadline,
                Promise::Progress,
                "waited in vain for {what}. Users wait for {:?}. The runs are {:?}",
                self.env.users.waiting(),
                self.scheduler().map(|it| it.core.runs(Default::default())),
            );
        }
    }

    fn pass(&mut self, ms: u64) -> Verdict {
        let (end, mut events) = (self.env.now + ms, 0);
        while let Some(event) = self.env.next_event(end) {
            events += 1;
            self.carry_out(event)?;
            if self.nodes.len() > self.env.processes.len() {
                self.bury_the_dead();
            }
        }
        self.env.oracle.coverage.add(Seen::Event, events);
        Ok(())
    }

    fn carry_out(&mut self, event: Event) -> Verdict {
        let env = &mut self.env;
        if !matches!(event, Event::For(..) | Event::Flush(_) | Event::Look | Event::Try(_)) {
            env.note(format_args!("{event:?}"));
        }
        match event {
            Event::For(pid, input) => return self.deliver(pid, input),
            Event::Unpause(pid) => {
                let backlog = env.processes.get_mut(&pid).map(|it| std::mem::take(&mut it.backlog));
                for input in backlog.into_iter().flatten() {
                    self.deliver(pid, input)?;
                }
            }
            Event::TakeOver(role, epoch) if env.state(role).epoch != epoch => {}
            Event::TakeOver(Role::Catalog, _) => {
                let (pid, server) = catalog::Server::take_over(env);
                self.nodes.insert(pid, Node::Catalog(Box::new(server)));
            }
            Event::TakeOver(..) => {
                if let Some((pid, server)) = scheduler::Server::take_over(env)? {
                    self.nodes.insert(pid, Node::Scheduler(Box::new(server)));
                }
            }
            Event::StartWorker => {
                let (pid, server) = worker::Server::start(env);
                self.nodes.insert(pid, Node::Worker(Box::new(server)));
            }
            Event::Flush(role) => env.flush(role)?,
            Event::StrayRequest { from, to, request } => {
                if let Some(catalog) = env.any_process(Role::Catalog) {
                    env.oracle.coverage.hit_if(catalog != to, Seen::RequestOutlivedItsCatalog);
                    let is_orphan = !env.holds_term(from);
                    env.oracle.coverage.hit_if(is_orphan, Seen::RequestOutlivedItsScheduler);
                    env.post(0, catalog, catalog::Input::Stray(request));
                }
            }
            Event::StrayReply { to, reply } => {
                if let Some(scheduler) = env.any_process(Role::Scheduler) {
                    env.oracle.coverage.hit_if(scheduler != to, Seen::ReplyOutlivedItsScheduler);
                    env.post(0, scheduler, scheduler::Input::Stray(reply));
                }
            }
            Event::LateCopy(key, rows) => env.land_late_copy(key, *rows),
            Event::Try(deed) => env.try_deed(deed),
            Event::Look => {
                let wait = env.dice.spread(50..=3000) * (1 + env.scenario.bundles / 200);
                env.after(wait, Event::Look);
                self.look()?;
            }
            Event::Fault(fault) => nemesis::strike(env, fault),
        }
        Ok(())
    }

    fn look(&mut self) -> Verdict {
        let env = &mut self.env;
        if let Some(Node::Scheduler(server)) =
            env.scheduler_state.holder.and_then(|pid| self.nodes.get(&pid))
        {
            server.show(env)?;
        }
        env.oracle.read_tables(&env.catalog_state.records, &env.bucket)
    }

    fn deliver(&mut self, pid: Pid, input: Input) -> Verdict {
        let (now, env) = (self.env.now, &mut self.env);
        let Some(process) = env.processes.get_mut(&pid) else { return Ok(()) };
        if process.paused_until > now || !process.backlog.is_empty() {
            process.backlog.push(input);
            return Ok(());
        }
        let is_void = match input {
            Input::Alarm => !env.take_alarm(pid),
            Input::Received(link, _) => env.network.peer(pid, link).is_none(),
            Input::Hangup(link) => !env.close(pid, link),
            _ => false,
        };
        if is_void {
            return Ok(());
        }
        if !matches!(input, Input::Alarm) || pid.role != Role::Worker {
            env.note(format_args!("{pid}: {input:?}"));
        }
        match input {
            Input::Exit => env.exit(pid),
            Input::Deposed => {
                let wait = env.dice.spread(50..=6000);
                env.post(wait, pid, Input::Exit);
            }
            input => self.nodes.get_mut(&pid).expect("it is alive").take(env, input)?,
        }
        Ok(())
    }

    fn bury_the_dead(&mut self) {
        let dead = self.nodes.extract_if(.., |pid, _| !self.env.processes.contains_key(pid));
        for (_, node) in dead.collect_vec() {
            if let Node::Scheduler(server) = node {
                for (path, times) in server.core.rare_paths() {
                    self.env.oracle.coverage.add(*path, *times);
                }
            }
        }
    }
}

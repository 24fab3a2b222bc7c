//! The scheduler's server. Like the real one, it hands the core whatever has queued up, at once.

use std::collections::{BTreeMap, VecDeque};

use rebundle_model::api::runs::RunStatus;
use rebundle_model::catalog_link::Reply;
use rebundle_model::state::Ticket;
use rebundle_model::table::TableVersion;
use rebundle_model::worker_link::{ToScheduler, ToWorker};
use rebundle_model::{JobId, RunId, TableId};
use rebundle_scheduler_core::{
    Action, CallId, Described, Event, LinkId, Lookup, ReadId, Scheduler, stored,
};

use super::refreshes::Step;
use super::submit::{Call, Try};
use crate::coverage::Seen;
use crate::env::network::{Link, Message};
use crate::env::state::scan;
use crate::env::{Env, Pid, Role};
use crate::nodes;
use crate::oracle::{Heard, Oracle, Promise, Verdict, ensure};
use crate::refreshes::RefreshEvent;
use crate::scenario::Deed;

#[derive(Debug)]
pub enum Input {
    Deed(usize, Deed),
    Stray(Reply),
    Read(ReadId, Lookup),
    FetchListing(TableId, TableVersion, u64),
    /// The function of this submit has been tried on a sample.
    Checked(Box<(Try, Described)>),
    Refresh(RunId, Step),
    Core(Event),
}

pub struct Server {
    pub(super) pid: Pid,
    pub core: Scheduler,
    pub(super) inbox: Vec<Event>,
    pub(super) calls: BTreeMap<CallId, Call>,
    /// Tries of one run ID go one at a time. These wait behind the one under way.
    pub(super) turns: BTreeMap<RunId, VecDeque<Try>>,
    catalog: Option<Link>,
    inspections: Option<Link>,
    durable: Ticket,
    heard: Heard,
    /// When it last took a worker's word that a job's files are there, in true time.
    vouched: BTreeMap<JobId, u64>,
}

const INTACT: &str = "the records are intact";

impl Server {
    /// None if its recovery has panicked.
    pub fn take_over(env: &mut Env) -> Verdict<Option<(Pid, Self)>> {
        let pid = env.begin_term(Role::Scheduler);
        let state = &env.scheduler_state;
        let mut records = scan(&state.records, stored::LIVE);
        for prefix in stored::unfinished_prefixes(&records).expect(INTACT) {
            records.extend(scan(&state.records, &prefix));
        }
        let config = env.scenario.scheduler.clone();
        let (epoch, now) = (state.epoch, env.clock(pid));
        let recover = || Scheduler::try_recover(config, epoch, now, records).expect(INTACT);
        let Some(core) = env.unless_it_panics(pid, recover)? else { return Ok(None) };

        env.post(1, pid, nodes::Input::Dial);
        if env.scenario.has_inspections {
            env.post(1, pid, nodes::Input::Dial);
        }
        let heard = Heard::recovered(&env.oracle, &env.scheduler_state.records);
        let (calls, turns, durable, vouched) = Default::default();
        let mut server = Self {
            pid,
            core,
            inbox: Vec::new(),
            calls,
            turns,
            catalog: None,
            inspections: None,
            durable,
            heard,
            vouched,
        };
        for (id, refresh) in env.refreshes.clone() {
            if !refresh.awaited().is_empty() {
                env.oracle.refresh_events.insert(RefreshEvent::TakenOver);
            }
            server.later(env, Input::Refresh(id, Step::Observe));
        }
        server.step(env)?;
        server.show(env)?;
        Ok(Some((pid, server)))
    }

    pub fn take(&mut self, env: &mut Env, input: nodes::Input) -> Verdict {
        match input {
            nodes::Input::Alarm => self.step(env)?,
            nodes::Input::Scheduler(input) => self.take_own(env, input)?,
            nodes::Input::Durable(ticket) => {
                self.durable = self.durable.max(ticket);
                self.inbox.push(Event::Durable(self.durable));
            }
            // One dial is due for each link that is down.
            nodes::Input::Dial if self.catalog.is_some() => {
                self.inspections = env.dial(self.pid, Role::Catalog);
                self.inbox.extend(self.inspections.map(|_| Event::InspectionLinkOpened));
            }
            nodes::Input::Hangup(link) if self.inspections == Some(link) => {
                self.inspections = None;
                self.inbox.push(Event::InspectionLinkClosed);
                env.dial_later(self.pid);
            }
            nodes::Input::Received(_, Message::Inspect(request)) => {
                self.inbox.push(Event::Inspect(request));
            }
            nodes::Input::Dial => {
                self.catalog = env.dial(self.pid, Role::Catalog);
                self.inbox.extend(self.catalog.map(|_| Event::CatalogUp));
            }
            nodes::Input::Hangup(link) if self.catalog == Some(link) => {
                self.catalog = None;
                self.inbox.push(Event::CatalogDown);
                env.dial_later(self.pid);
            }
            nodes::Input::Hangup(Link(link)) => self.inbox.push(Event::LinkClosed(LinkId(link))),
            nodes::Input::Received(_, Message::Reply(reply)) => {
                self.inbox.push(Event::FromCatalog(reply));
            }
            nodes::Input::Received(Link(link), Message::ToScheduler(message)) => {
                self.heard.hear(&message);
                self.inbox.push(Event::FromWorker { link: LinkId(link), message });
            }
            other => unreachable!("a scheduler got {other:?}"),
        }
        if !self.inbox.is_empty() {
            let busy = env.dice.pick(&[0, 0, 1, 10]);
            env.set_alarm(self.pid, busy);
        }
        Ok(())
    }

    fn take_own(&mut self, env: &mut Env, input: Input) -> Verdict {
        match input {
            Input::Deed(index, deed) => self.begin(env, index, deed),
            Input::Checked(checked) => return self.submit_checked(env, checked.0, checked.1),
            Input::Refresh(id, step) => return self.refresh(env, id, step),
            Input::Stray(reply) => self.inbox.push(Event::FromCatalog(reply)),
            Input::Core(event) => self.inbox.push(event),
            Input::Read(read, lookup) => {
                let all = env.scheduler_state.seen_by(self.pid);
                let records = match lookup {
                    Lookup::Prefix(prefix) => scan(all, &prefix),
                    Lookup::Key(key) => Vec::from_iter(all.get(&key).map(|it| (key, it.clone()))),
                };
                self.later(env, Input::Core(Event::Loaded { read, records }));
            }
            Input::FetchListing(table, version, from) => match env.get_listing(table, version)? {
                listing @ Some(_) => {
                    self.inbox.push(Event::Listing { table, version, from, listing })
                }
                None => env.post(500, self.pid, Input::FetchListing(table, version, from)),
            },
        }
        Ok(())
    }

    /// After a trip to the store, or to a slot.
    pub(super) fn later(&self, env: &mut Env, input: Input) {
        let longest = if env.dice.chance(0.1) { 2000 } else { 30 };
        let wait = env.dice.spread(1..=longest);
        env.post(wait, self.pid, input);
    }

    fn step(&mut self, env: &mut Env) -> Verdict {
        let is_news = self.inbox.iter().any(|it| matches!(it, Event::FromCatalog(_)));
        for event in &self.inbox {
            if let Event::FromWorker { message: ToScheduler::LookedUp(found), .. } = event {
                let seen = found.iter().filter(|(_, is_seen)| *is_seen);
                self.vouched.extend(seen.map(|(job, _)| (job.clone(), env.now)));
            }
        }
        let events = self.inbox.drain(..).chain([Event::Tick]);
        let now = env.clock(self.pid);
        let step = || self.core.catching(|core| core.step_all(now, events));
        let Some(actions) = env.unless_it_panics(self.pid, step)? else { return Ok(()) };
        let has_ended = actions.iter().any(|action| matches!(action, Action::Ended(_)));
        for action in actions {
            self.perform(env, action)?;
        }
        env.set_alarm_at(self.pid, self.core.next_wake());
        // What is shown too early is shown now, and only for a moment.
        if has_ended || (is_news && env.scenario.bundles < 100) {
            self.show(env)?;
        }
        Ok(())
    }

    fn perform(&mut self, env: &mut Env, action: Action) -> Verdict {
        if !matches!(action, Action::Write { .. }) {
            env.note(format_args!("    {action:?}"));
        }
        let holds_term = env.holds_term(self.pid);
        match action {
            Action::Write { ticket, changes } => env.write(self.pid, ticket, changes),
            Action::Read { read, lookup } => self.later(env, Input::Read(read, lookup)),
            Action::FetchListing { table, version, from } => {
                self.later(env, Input::FetchListing(table, version, from));
            }
            Action::ToWorker { link: LinkId(link), message } => {
                let durable = holds_term.then_some(&env.scheduler_state.records);
                match &message {
                    ToWorker::Lease(task) => {
                        self.heard.leased(task.id);
                        env.oracle.leased(task, durable)?;
                    }
                    ToWorker::Ack { attempt, start } => env.oracle.acknowledged(
                        attempt,
                        *start,
                        env.scheduler_state.seen_by(self.pid),
                        &self.heard,
                    )?,
                    _ => {}
                }
                env.send(self.pid, Link(link), Message::ToWorker(message));
            }
            Action::CloseLink(LinkId(link)) => {
                if env.close(self.pid, Link(link)) {
                    self.inbox.push(Event::LinkClosed(LinkId(link)));
                }
            }
            Action::ToCatalog(request) => {
                Oracle::check_vouched(&request, |job| Some(env.now - self.vouched.get(job)?))?;
                env.oracle.requested(&request, env.scheduler_state.seen_by(self.pid))?;
                if !holds_term {
                    env.hit(Seen::DeposedSchedulerSent);
                }
                if let Some(link) = self.catalog {
                    env.send(self.pid, link, Message::Request(request));
                }
            }
            Action::Answer { call, answer } => self.answered(env, call, answer)?,
            Action::Inspected(reply) => {
                if let Some(link) = self.inspections {
                    env.send(self.pid, link, Message::Inspected(reply));
                }
            }
            Action::Ended(_) => {}
            Action::Alarm(alarm) => ensure!(false, Promise::Assertion, "an alarm: {alarm}"),
        }
        Ok(())
    }

    /// Whether every request has its answer, and every recorded run has ended.
    pub fn is_idle(&self, env: &Env) -> bool {
        let live = || scan(env.scheduler_state.seen_by(self.pid), stored::LIVE);
        self.calls.is_empty()
            && self.turns.is_empty()
            && env.refreshes.values().all(|it| it.status().state.has_ended())
            && self.core.runs(env.clock(self.pid)).iter().all(|run| run.state.has_ended())
            && stored::unfinished_prefixes(&live()).expect(INTACT).is_empty()
    }

    /// Shows a user every run that is in memory. The server first confirms its term.
    pub fn show(&self, env: &mut Env) -> Verdict {
        if !env.holds_term(self.pid) || !env.processes.contains_key(&self.pid) {
            return Ok(());
        }
        let runs = self.core.runs(env.clock(self.pid));
        env.oracle.listed(&runs)?;
        runs.into_iter().try_for_each(|status| {
            env.oracle.shown(&RunStatus { bundles: self.core.bundles(&status.run), ..status })
        })
    }

    /// One run with its bundles, as the server finds it: in memory, or else in the store.
    pub fn status(&self, env: &Env, run: &RunId) -> Option<RunStatus> {
        let records = env.scheduler_state.seen_by(self.pid);
        let closed = || Some(stored::status(records.get(&stored::closed_key(run))?).expect(INTACT));
        let status = self.core.status(env.clock(self.pid), run).or_else(closed)?;
        let ended =
            || stored::bundles(run, &scan(records, &stored::run_prefix(run))).expect(INTACT);
        Some(RunStatus { bundles: Some(self.core.bundles(run).unwrap_or_else(ended)), ..status })
    }
}

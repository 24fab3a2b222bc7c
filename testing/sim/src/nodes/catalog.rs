//! The catalog's server.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rebundle_catalog_core::{
    self as core, Action, Catalog, CheckId, Command, Event, Lookup, Note, Peer, Records, read,
};
use rebundle_model::catalog_link::{Call, Reply, ReplyBody, Request, RequestBody, RequestId};
use rebundle_model::state::Record;
use rebundle_model::table::{Listing, TableVersion};
use rebundle_model::{Problem, TableId};

use super::collector::{self, Step};
use super::inspector::{self, Inspector};
use crate::coverage::Seen;
use crate::env::bucket::BUCKET;
use crate::env::network::{Link, Message};
use crate::env::{Env, Pid, Role};
use crate::nodes;
use crate::oracle::{Promise, Verdict, ensure};

#[derive(Debug)]
pub enum Input {
    Deed(usize, Command),
    Stray(Request),
    Look(CheckId, Vec<Lookup>),
    LongRead(core::LongRead),
    Core(Event),
    Collector(Step),
    Inspector(inspector::Step),
}

/// For what needs no answer.
const NOBODY: Peer = Peer(0);
/// How the keys begin that only order requests and writes.
const REVISIONS: [&str; 3] = ["last-revision", "name-revision/", "last-write"];

/// Each step has a panic in store, at one of this many first reads.
const PANIC_WITHIN_READS: u64 = 61;

pub struct Server {
    pid: Pid,
    core: Catalog,
    pub inspector: Inspector,
    deeds: BTreeMap<Peer, usize>,
    /// Each edit with the records that it has written, until it is answered.
    edits: BTreeMap<Peer, (Event, Vec<String>)>,
    /// The calls of each control request.
    calls: BTreeMap<RequestId, Vec<Call>>,
    /// The tables that the collector is expiring, each until the core says that there is no more.
    expiring: BTreeMap<Peer, TableId>,
    /// The requests that came while this process held the term.
    heard_in_term: BTreeSet<RequestId>,
    steps: u64,
}

/// The records, of which only so many reads succeed.
struct Flaky<'a> {
    records: &'a dyn Records,
    good_reads: std::cell::Cell<u64>,
    /// Counts down to the one read that panics.
    until_panic: std::cell::Cell<Option<u64>>,
}

impl<'a> Flaky<'a> {
    fn new(env: &'a mut Env, pid: Pid) -> Self {
        let fails = env.dice.chance(env.rates.failed_read);
        let good_reads = if fails { env.dice.spread(1..=32) - 1 } else { u64::MAX }.into();
        Self { records: env.catalog_state.seen_by(pid), good_reads, until_panic: None.into() }
    }

    fn read(&self) -> core::Result<&dyn Records> {
        if self.until_panic.replace(self.until_panic.get().and_then(|it| it.checked_sub(1)))
            == Some(0)
        {
            std::panic::resume_unwind(Box::new("an injected panic"));
        }
        let left = self.good_reads.get().checked_sub(1);
        self.good_reads.set(left.ok_or_else(|| Problem::unavailable("the store is down"))?);
        Ok(self.records)
    }
}

impl Records for Flaky<'_> {
    fn get_many(&self, keys: &[String]) -> core::Result<Vec<Option<Vec<u8>>>> {
        self.read()?.get_many(keys)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> core::Result<Vec<Record>> {
        self.read()?.scan(range, limit)
    }
}

impl Server {
    pub fn take_over(env: &mut Env) -> (Pid, Self) {
        let pid = env.begin_term(Role::Catalog);
        let config = core::Config { catches_panics: true, ..env.scenario.catalog };
        let core = Catalog::recover(config, &env.catalog_state.records);
        let core = core.expect("the records can be read");
        env.post(env.scenario.collect_ms, pid, Input::Collector(Step::Begin));
        if env.scenario.has_inspections {
            env.post(1, pid, Input::Inspector(inspector::Step::Ask));
        }
        (
            pid,
            Self {
                pid,
                core,
                inspector: Inspector::default(),
                deeds: BTreeMap::new(),
                edits: BTreeMap::new(),
                calls: BTreeMap::new(),
                expiring: BTreeMap::new(),
                heard_in_term: BTreeSet::new(),
                steps: 0,
            },
        )
    }

    pub fn take(&mut self, env: &mut Env, input: nodes::Input) -> Verdict {
        let event = match input {
            nodes::Input::Alarm => Event::Wake,
            nodes::Input::Durable(ticket) => Event::Durable(ticket),
            nodes::Input::Hangup(link) => {
                self.inspector.hangup(link);
                return Ok(());
            }
            nodes::Input::Received(link, Message::Inspected(reply)) => {
                return self.inspector.hear(env, self.pid, link, reply);
            }
            nodes::Input::Catalog(Input::Inspector(step)) => {
                self.inspector.take(env, self.pid, step);
                return Ok(());
            }
            nodes::Input::Received(Link(link), Message::Request(request)) => {
                Event::Request(Peer(link), request)
            }
            nodes::Input::Catalog(Input::Stray(request)) => {
                let link = env.dice.any(env.network.links(self.pid));
                Event::Request(link.map_or(NOBODY, |(Link(link), _)| Peer(link)), request)
            }
            nodes::Input::Catalog(Input::Core(event)) => event,
            nodes::Input::Catalog(Input::Deed(index, command)) => {
                let peer = Peer(env.next_serial());
                self.deeds.insert(peer, index);
                Event::Command(peer, command)
            }
            nodes::Input::Catalog(Input::Look(check, lookups)) => {
                let sightings = lookups.iter().map(|lookup| env.head(lookup)).collect();
                let wait = env.dice.spread(1..=100);
                env.post(wait, self.pid, Input::Core(Event::FilesChecked(check, sightings)));
                return Ok(());
            }
            nodes::Input::Catalog(Input::LongRead(read)) => {
                let found = read.run(Ok(&Flaky::new(env, self.pid)));
                let wait = env.dice.spread(1..=2000);
                env.post(wait, self.pid, Input::Core(Event::LongReadEnded(found)));
                return Ok(());
            }
            nodes::Input::Catalog(Input::Collector(step)) => {
                let commands = collector::take(env, self.pid, step)?;
                return commands.into_iter().try_for_each(|command| self.collect(env, command));
            }
            other => unreachable!("a catalog got {other:?}"),
        };
        self.step(env, event)
    }

    fn collect(&mut self, env: &mut Env, command: Command) -> Verdict {
        let peer = Peer(env.next_serial());
        if let Command::Expire(table) = command {
            self.expiring.insert(peer, table);
        }
        self.step(env, Event::Command(peer, command))
    }

    fn step(&mut self, env: &mut Env, event: Event) -> Verdict {
        if let Event::Request(_, request) = &event {
            let control = request.clone().take_rider().unwrap_or_else(|| request.clone());
            if let RequestBody::Control(calls) = control.body {
                self.calls.insert(control.id, calls);
            }
            if env.holds_term(self.pid) {
                self.heard_in_term.extend([request.id, control.id]);
            } else {
                env.hit(Seen::DeposedCatalogAsked);
            }
        }
        let now = env.clock(self.pid);
        let has_faults = env.rates.failed_read > 0.0;
        let records = Flaky::new(env, self.pid);
        let editor = match &event {
            Event::Command(peer, Command::Edit(..)) => Some((*peer, event.clone())),
            _ => None,
        };
        // A command that panics is not tried again by the core, so it is spared once the faults end.
        self.steps += 1;
        let is_spared =
            matches!(event, Event::Command(..)) && !(has_faults && self.steps.is_multiple_of(8));
        records.until_panic.set((!is_spared).then_some(self.steps % PANIC_WITHIN_READS));
        let actions = self.core.step(now, &records, event);
        let injected = usize::from(!is_spared && records.until_panic.get().is_none());
        let is_panic = |it: &&Action| matches!(it, Action::Note(Note::Rare(core::Rare::Panicked)));
        let caught = actions.iter().filter(is_panic).count();
        ensure!(caught == injected, Promise::Assertion, "the catalog has caught {caught} panics");
        if let (Some((peer, edit)), Some(Action::Persist(_, changes))) = (editor, actions.first()) {
            // A refusal too uses up its revision, so that no copy can act later.
            let keys = changes.iter().map(|it| it.key.clone());
            let keys = keys.filter(|key| !REVISIONS.iter().any(|it| key.starts_with(it)));
            self.edits.insert(peer, (edit, keys.collect()));
        }
        for action in actions {
            self.perform(env, action)?;
        }
        if let Some(due) = self.core.next_wake() {
            env.set_alarm_at(self.pid, due);
        }
        Ok(())
    }

    fn note_refused_opens(&self, env: &mut Env, Reply { id, body, .. }: &Reply) {
        let ReplyBody::Control(answers) = body else { return };
        for (call, answer) in self.calls[id].iter().zip(answers) {
            if let (Call::Open(_), Err(problem)) = (call, answer) {
                let copy = Request { id: *id, body: RequestBody::Control(vec![call.clone()]) };
                env.oracle.request_refused(Event::Request(NOBODY, copy), problem);
            }
        }
    }

    fn perform(&mut self, env: &mut Env, action: Action) -> Verdict {
        if !matches!(action, Action::Persist(..)) {
            env.note(format_args!("    {action:?}"));
        }
        match action {
            Action::Persist(ticket, changes) => env.write(self.pid, ticket, changes),
            Action::CheckFiles(check, lookups) => {
                let wait = env.dice.spread(1..=100);
                env.post(wait, self.pid, Input::Look(check, lookups));
            }
            Action::LongRead(read) => {
                let wait = env.dice.spread(1..=100);
                env.post(wait, self.pid, Input::LongRead(read));
            }
            Action::Reply(Peer(link), reply) => {
                ensure!(
                    reply.body == ReplyBody::Overloaded || self.heard_in_term.contains(&reply.id),
                    Promise::Rule9,
                    "{} answered a request that came after its term",
                    self.pid
                );
                env.oracle.catalog_replied(&reply)?;
                self.note_refused_opens(env, &reply);
                env.send(self.pid, Link(link), Message::Reply(reply));
            }
            Action::Answer(peer, answer) => {
                if let (Some((edit, written)), Err(problem)) = (self.edits.remove(&peer), &answer) {
                    env.hit(Seen::EditRefused);
                    ensure!(written.is_empty(), Promise::Refusals, "{problem}, yet {written:?}");
                    env.oracle.request_refused(edit, problem);
                }
                if let Some(index) = self.deeds.remove(&peer) {
                    if matches!(answer, Ok(core::Answer::Withdrawal(it)) if it.withdrawn) {
                        env.oracle.withdrawn(index);
                    }
                    match answer {
                        Ok(core::Answer::Reserved(seq)) => env.reserved(index, seq),
                        answer => env.answer(index, answer.as_ref().err()),
                    }
                } else if let Some(table) = self.expiring.remove(&peer)
                    && matches!(answer, Ok(core::Answer::Expired { more: true, .. }))
                {
                    env.post(1, self.pid, Input::Collector(Step::ExpireMore(table)));
                }
            }
            Action::Note(Note::Rare(path)) => env.hit(path),
            Action::Note(_) => {}
        }
        Ok(())
    }
}

impl Env<'_> {
    /// A version's files, from the active catalog. Its API may be out of reach.
    pub fn get_listing(
        &mut self,
        table: TableId,
        version: TableVersion,
    ) -> Verdict<Option<Arc<Listing>>> {
        let serves = |pid| self.processes.contains_key(&pid) && !self.is_paused(pid);
        if !self.catalog_state.holder.is_some_and(serves)
            || self.dice.chance(self.rates.lost_message)
        {
            return Ok(None);
        }
        let listing = read::listing(&self.catalog_state.records, table, version, BUCKET).ok();
        self.oracle.files_listed(table, version, listing.as_ref())?;
        Ok(listing.map(Arc::new))
    }
}

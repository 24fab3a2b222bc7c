//! Every decision of the scheduler: events and time in, actions out.
//!
//! There is no I/O, clock or randomness here, so a server and a simulator drive the same code.
//! Whatever must survive a takeover leaves as an [`Action::Write`], and whatever rests on it waits
//! for the matching [`Event::Durable`].
//!
//! - `runs`: a run's life, from submit to close.
//! - `work`: which worker computes what, until a job's results tile its input.
//! - `commits`: from a sealed manifest to its outcome, at a pace that the catalog can bear.

pub mod advice;
pub mod bundles;
mod commits;
mod config;
pub mod ends;
mod interface;
mod job;
mod jobs;
mod meter;
mod outbox;
mod panics;
mod rare;
mod recover;
pub mod refresh;
mod repair;
mod run;
mod runs;
mod status;
pub mod stored;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rebundle_model::state::Ticket;
use rebundle_model::time::Now;
use rebundle_model::{Epoch, RunId, Tick};

pub use config::Config;
#[cfg(feature = "sabotage")]
pub use config::Sabotage;
pub use interface::{
    Action, Answer, CallId, CheckedRun, Command, Described, Event, LinkId, Lookup, Order, ReadId,
    Submission, Submitted,
};
pub use panics::Panicked;
pub use rare::Rare;
pub use repair::CheckedRepair;

use commits::CatalogLink;
use outbox::{Outbox, Then};
use panics::Panics;
use run::Run;
use runs::{Calls, RecentWrites};
use stored::Header;
use work::{Arrivals, Fleet, Heat, Inspections, Scans, Sources};

/// For what each job looks up many times. Its order does not follow its hashes, so a seed replays.
type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::FixedState>;
type IndexSet<T> = indexmap::IndexSet<T, foldhash::fast::FixedState>;

/// With this many pages of jobs to write, the next steps will probably change the same ones again.
const PAGES_WORTH_GATHERING: usize = 32;
/// The longest that a running scheduler goes without an event.
const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// A longer gap between events means that this process was paused, and heard no heartbeats.
const LONGEST_GAP: Duration = Duration::from_millis(500);

/// One term of the active scheduler. Made by [`Scheduler::recover`].
pub struct Scheduler {
    config: Config,
    epoch: Epoch,
    /// Numbers this term's submits, requests, reads and tasks.
    serial: u64,
    now: Now,
    /// A clock that stands still while this process does. Leases expire by it.
    awake: Tick,
    wake: Tick,
    next_sweep: Tick,
    out: Outbox,
    panics: Panics,

    /// Runs that are opening, queued or running, in the order of their IDs.
    runs: IndexMap<RunId, Run>,
    /// Those that may be given work: they hold one of the `max_active` places, or borrow idle slots.
    active: BTreeSet<RunId>,
    queue_changed: bool,
    /// Ended runs for which a place in the queue is kept, and until when by `awake`.
    resuming: BTreeMap<RunId, Tick>,
    /// Runs that have ended but are not closed yet. They keep nothing for each bundle.
    ended: BTreeMap<RunId, Header>,
    recent_writes: RecentWrites,
    calls: Calls,

    sources: Sources,
    heat: Heat,
    scans: Scans,
    arrivals: Arrivals,
    fleet: Fleet,
    inspections: Inspections,
    catalog: CatalogLink,
}

impl Scheduler {
    pub fn step(&mut self, now: Now, event: Event) -> Vec<Action> {
        self.step_all(now, [event])
    }

    /// Takes several events at once, so that they share one write and one round of leases.
    pub fn step_all(&mut self, now: Now, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        self.awake = self.awake + (now.tick - self.now.tick).min(LONGEST_GAP);
        self.now = Now { tick: now.tick.max(self.now.tick), wall: now.wall };
        let mut must_write = false;
        for event in events {
            must_write |= matches!(event, Event::Flush);
            self.handle(event);
        }
        loop {
            self.advance();
            if !must_write && self.gathers_changes() {
                self.out.count(Rare::ChangesGathered);
                return self.out.take_actions();
            }
            for run in self.runs.values_mut() {
                run.jobs.save_pages(&run.header.run, &mut self.out);
            }
            let ready = self.out.flush();
            if ready.is_empty() {
                return self.out.take_actions();
            }
            ready.into_iter().for_each(|then| self.proceed(then));
        }
    }

    /// The store takes one group of writes at a time. So changes lose nothing by waiting here for the
    /// last, and each page is then encoded once for all of them.
    fn gathers_changes(&self) -> bool {
        let pages = || self.runs.values().map(|run| run.jobs.unsaved_pages()).sum::<usize>();
        self.out.may_gather()
            && pages() >= self.config.pages_worth_gathering.unwrap_or(PAGES_WORTH_GATHERING)
    }

    /// When to send [`Event::Tick`], if no other event comes first.
    pub fn next_wake(&self) -> Tick {
        self.wake
    }

    /// How often this term has taken each rare path.
    pub fn rare_paths(&self) -> &BTreeMap<Rare, u64> {
        self.out.rare_paths()
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Tick | Event::Flush => {}
            Event::Call { call, command } => self.on_call(call, command),
            Event::Durable(ticket) => self.on_durable(ticket),
            Event::Loaded { read, records } => self.on_loaded(read, records),
            Event::Listing { table, version, from, listing } => {
                self.on_listing(((table, version), from), listing)
            }
            Event::FromWorker { link, message } => self.on_worker_message(link, message),
            Event::LinkClosed(link) => self.on_link_closed(link),
            Event::CatalogUp => self.on_catalog_up(),
            Event::CatalogDown => self.on_catalog_down(),
            Event::FromCatalog(reply) => self.on_reply(reply),
            Event::InspectionLinkOpened => self.report_inspectors(),
            Event::Inspect(request) => self.on_inspect_request(request),
            Event::InspectionLinkClosed => self.on_inspection_link_closed(),
        }
    }

    fn on_durable(&mut self, ticket: Ticket) {
        for then in self.out.durable(ticket) {
            self.proceed(then);
        }
    }

    fn proceed(&mut self, then: Then) {
        self.for_run(then.run().clone(), |it| it.carry_out(then));
    }

    fn carry_out(&mut self, then: Then) {
        match then {
            Then::Open(run) => self.on_recorded(&run),
            Then::Accept(run) => self.accept(&run),
            Then::Refuse(run, problem) => self.refuse(&run, problem),
            Then::Answer(call, run) => self.answer_with_status(call, &run),
            Then::Acknowledge(worker, attempt, start) => self.acknowledge(worker, attempt, start),
            Then::Commit(job) => self.on_sealed(job),
            Then::Lease(job) => self.on_generation_recorded(&job),
            Then::OpenStage(run, stage) => self.open_stage(&run, stage),
            Then::ShowVerdict(job) => self.show_verdict(&job),
            Then::ShowEnd(run) => self.show_end(&run),
            Then::Close(run) => self.catalog.control.close(run),
            Then::Forget(run) => self.forget(&run),
        }
    }

    /// Does whatever the events, or the time, have made possible.
    fn advance(&mut self) {
        if self.now.tick >= self.next_sweep {
            self.next_sweep = self.now.tick + SWEEP_EVERY;
            self.sweep_workers();
            self.sweep_inspections();
            self.sweep_looks();
            self.sweep_kept_files();
            self.expire_ended_runs();
            self.expire_describes();
            self.expire_panics();
            self.resuming.retain(|_, until| self.awake < *until);
            self.save_costs();
        }
        self.wake = self.next_sweep;
        self.file_more();
        self.review_queue();
        self.regroup();
        self.dispatch();
        self.dispatch_inspections();
        self.rebalance();
        self.talk_to_catalog();
    }

    fn wake_at(&mut self, tick: Tick) {
        self.wake = self.wake.min(tick);
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

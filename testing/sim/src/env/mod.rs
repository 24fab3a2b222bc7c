//! All that a process finds around it: time, other processes, the network and the stores.
//!
//! Everything that happens is an [`Event`] on one agenda, ordered by time and then by when it was
//! planned. Nothing else is concurrent, so a seed replays exactly.

pub mod bucket;
pub mod network;
pub mod state;

use std::collections::BTreeMap;
use std::fmt;

use derive_more::Display;
use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::inspection_link::InspectionId;
use rebundle_model::time::Now;
use rebundle_model::{Epoch, RunId, Tick, UnixMillis};
use rebundle_scheduler_core::refresh::Refresh;

use crate::coverage::{Path, Seen};
use crate::dice::Dice;
use crate::nemesis::Fault;
use crate::nodes::Input;
use crate::nodes::inspector::InspectionEvent;
use crate::oracle::Oracle;
use crate::scenario::{Rates, Scenario};
use crate::users::Users;
use bucket::{Bucket, Rows};
use network::Network;
use state::StateStore;

/// Far enough from 1970 that a clock can jump back.
const FIRST_WALL_MS: u64 = 1_800_000_000_000;
const LONGEST_LINE: usize = 1200;

/// One life of one process.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
#[display("{role:?}{serial}")]
pub struct Pid {
    pub role: Role,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Catalog,
    Scheduler,
    Worker,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "few are held at once")]
pub enum Event {
    /// Waits while the process is paused, and is lost if it has ended.
    For(Pid, Input),
    Unpause(Pid),
    /// A standby takes over, unless another has ended this term first.
    TakeOver(Role, Epoch),
    StartWorker,
    /// The writes in flight reach the state store.
    Flush(Role),
    /// A copy that was held up on its way, and reaches whichever process now has that role.
    StrayRequest {
        from: Pid,
        to: Pid,
        request: Request,
    },
    StrayReply {
        to: Pid,
        reply: Reply,
    },
    /// The second copy of a hedged upload reaches the bucket.
    LateCopy(String, Box<Rows>),
    /// A user tries this deed, unless it has been answered.
    Try(usize),
    /// A user looks at the runs and the tables.
    Look,
    Fault(Fault),
}

#[derive(Default)]
pub struct Process {
    pub paused_until: u64,
    /// What came during the pause, in order.
    pub backlog: Vec<Input>,
    /// How far each clock is from true time.
    pub tick_skew: i64,
    pub wall_skew: i64,
    /// The latest scheduler that this worker has heard from.
    pub newest_scheduler: Option<Pid>,
    alarm: Option<u64>,
}

pub struct Env<'s> {
    pub scenario: &'s Scenario,
    /// True time, in milliseconds.
    pub now: u64,
    /// Time that passed on all wall clocks at once, so that days cost nothing.
    pub skipped_ms: u64,
    /// What is left of the scenario's.
    pub panics: Vec<u64>,
    pub dice: Dice,
    pub rates: Rates,
    pub processes: BTreeMap<Pid, Process>,
    pub network: Network,
    pub bucket: Bucket,
    pub catalog_state: StateStore,
    pub scheduler_state: StateStore,
    pub users: Users,
    /// Their records. Only the scheduler that holds the term changes one, and that is durable at once.
    pub refreshes: BTreeMap<RunId, Refresh>,
    pub oracle: Oracle,
    pub inspections: Vec<(InspectionId, InspectionEvent)>,
    pub trace: Option<Vec<String>>,
    agenda: BTreeMap<(u64, u64), Event>,
    serial: u64,
}

impl<'s> Env<'s> {
    pub fn new(scenario: &'s Scenario, traced: bool) -> Self {
        Self {
            scenario,
            now: 0,
            skipped_ms: 0,
            panics: scenario.panics.clone(),
            dice: Dice::new(scenario.seed, 1),
            rates: scenario.rates,
            processes: BTreeMap::new(),
            network: Network::default(),
            bucket: Bucket::default(),
            catalog_state: StateStore::default(),
            scheduler_state: StateStore::default(),
            users: Users::default(),
            refreshes: BTreeMap::new(),
            oracle: Oracle::new(scenario),
            inspections: Vec::new(),
            trace: traced.then(Vec::new),
            agenda: BTreeMap::new(),
            serial: 0,
        }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn after(&mut self, ms: u64, event: Event) {
        let serial = self.next_serial();
        self.agenda.insert((self.now + ms, serial), event);
    }

    pub fn post(&mut self, ms: u64, pid: Pid, input: impl Into<Input>) {
        self.after(ms, Event::For(pid, input.into()));
    }

    /// Moves time on to the next event, or to `end` if none comes before.
    pub fn next_event(&mut self, end: u64) -> Option<Event> {
        let next = self.agenda.first_entry().filter(|entry| entry.key().0 <= end);
        self.now = next.as_ref().map_or(end, |entry| entry.key().0);
        next.map(|entry| entry.remove())
    }

    pub fn is_stormy(&self) -> bool {
        self.now < self.scenario.storm_ms
    }

    pub fn true_wall(&self) -> UnixMillis {
        UnixMillis(FIRST_WALL_MS + self.now + self.skipped_ms)
    }

    pub fn clock(&self, pid: Pid) -> Now {
        let Process { tick_skew, wall_skew, .. } = self.processes[&pid];
        Now {
            tick: Tick(self.now.saturating_add_signed(tick_skew)),
            wall: UnixMillis(self.true_wall().0.saturating_add_signed(wall_skew)),
        }
    }

    /// Sends [`Input::Alarm`] in `ms`, unless one comes sooner.
    pub fn set_alarm(&mut self, pid: Pid, ms: u64) {
        let (due, process) = (self.now + ms, self.process(pid));
        if process.alarm.is_none_or(|alarm| due < alarm) {
            process.alarm = Some(due);
            self.post(ms, pid, Input::Alarm);
        }
    }

    pub fn set_alarm_at(&mut self, pid: Pid, tick: Tick) {
        self.set_alarm(pid, tick.0.saturating_sub(self.clock(pid).tick.0).max(1));
    }

    /// False for an alarm that a sooner one has replaced.
    pub fn take_alarm(&mut self, pid: Pid) -> bool {
        let now = self.now;
        self.process(pid).alarm.take_if(|due| *due <= now).is_some()
    }

    pub fn process(&mut self, pid: Pid) -> &mut Process {
        self.processes.get_mut(&pid).expect("the process is alive")
    }

    pub fn spawn(&mut self, role: Role) -> Pid {
        let pid = Pid { role, serial: self.next_serial() };
        // Monotonic clocks start at zero with their process.
        let tick_skew = -self.now.cast_signed();
        self.processes.insert(pid, Process { tick_skew, ..Process::default() });
        pid
    }

    /// Ends a process. Another takes its place.
    pub fn exit(&mut self, pid: Pid) {
        self.note(format_args!("{pid} exits"));
        self.processes.remove(&pid);
        self.close_links(pid);
        let wait = self.dice.spread(20..=3000);
        match pid.role {
            Role::Worker => self.after(wait, Event::StartWorker),
            Role::Catalog | Role::Scheduler => self.end_term(pid, wait),
        }
    }

    pub fn any_process(&mut self, role: Role) -> Option<Pid> {
        self.dice.any(self.processes.keys().copied().filter(|pid| pid.role == role))
    }

    pub fn is_paused(&self, pid: Pid) -> bool {
        self.processes[&pid].paused_until > self.now
    }

    pub fn hit(&mut self, path: impl Into<Path>) {
        self.oracle.coverage.hit(path);
    }

    /// Rolls for a small fault, and counts it.
    pub fn befalls(&mut self, rate: f64, fault: Seen) -> bool {
        let befalls = self.dice.chance(rate);
        if befalls {
            self.hit(fault);
        }
        befalls
    }

    pub fn note(&mut self, what: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            let mut line = format!("{:>7} {what}", self.now);
            line.truncate(line.floor_char_boundary(LONGEST_LINE));
            trace.push(line);
        }
    }
}

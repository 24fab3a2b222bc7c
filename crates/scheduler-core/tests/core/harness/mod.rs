//! A scheduler, the real catalog's decisions and model workers, in virtual time.
//!
//! Whatever a test does, every commit is checked as it leaves: its manifest is durable, and its
//! files hold each row of the bundle exactly once.

mod client;
pub mod main_job;
mod readers;
pub mod reruns;
pub mod scenes;
mod tail;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;

use rebundle_catalog_core::{self as catalog, Catalog, Peer, Sighting};
use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::{Commit, Request, RequestBody};
use rebundle_model::digest::DigestKey;
use rebundle_model::inspection_link::{Encoded, InspectReply, InspectRequest, Inspected};
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::layout::Digest;
use rebundle_model::state::{Change, Record, Ticket};
use rebundle_model::time::Now;
use rebundle_model::worker_link::{Report, Task, ToScheduler, ToWorker};
use rebundle_model::{BlockRange, Epoch, JobId, Problem, Tick, UnixMillis, WorkerId, size};
use rebundle_scheduler_core::{
    Action, Answer, CallId, Config, Event, LinkId, Lookup, Panicked, Rare, Scheduler, stored,
};
use uuid::Uuid;

pub use client::{Ask, id};
pub use readers::Readers;
use tail::Groups;
pub use tail::Tail;
pub use worker::failure;
use worker::{Functions, ROW_MS, Worker};

pub const ROW_BYTES: u64 = 1000;
const HOP_MS: u64 = 1;
const WRITE_MS: u64 = 12;
/// Virtual time after which a wait is taken to be endless.
const PATIENCE_MS: u64 = 3_600_000;
/// Sends the catalog the commands that need not succeed.
const MAY_BE_REFUSED: Peer = Peer(u64::MAX);

type Wrapper = dyn FnMut(&mut dyn FnMut());
type Listener<T> = dyn FnMut(u64, &T);
type Store = BTreeMap<String, Vec<u8>>;

enum Due {
    /// For the scheduler of this term, like the next.
    Scheduler(Epoch, Event),
    Write(Epoch, Ticket, Vec<Change>),
    Catalog(catalog::Event),
    /// With how long it has waited for the catalog's loop.
    Request(Peer, Request, u64),
    CatalogWrite(Ticket, Vec<Change>),
    ToWorker(LinkId, ToWorker),
    WakeWorker(usize),
    Connect(usize),
}

pub struct World {
    pub now: u64,
    pub config: Config,
    pub scheduler: Scheduler,
    pub store: Store,
    pub catalog_store: Store,
    pub workers: Vec<Worker>,
    pub functions: Functions,
    /// How long the scheduler's writes take.
    pub write_ms: u64,
    pub catalog_write_ms: u64,
    /// Between the results of one task's jobs, whose uploads end one by one.
    pub result_gap_ms: u64,
    /// Decides whether a request is lost on its way, and whether a reply is.
    pub lose_request: Box<dyn FnMut(&Request) -> bool>,
    pub lose_replies: u32,
    /// The catalog's loop takes this long over each request, and the others wait.
    pub catalog_loop_ms: u64,
    /// How long the catalog's replies travel.
    pub reply_ms: u64,
    /// In bytes, of all between the scheduler and the catalog.
    pub largest_message: usize,
    /// How long the catalog takes to look up some files, given the time and their number.
    pub lookup_ms: Box<dyn FnMut(u64, u64) -> u64>,
    /// And how long a worker takes.
    pub look_up_ms: u64,
    /// If set, it times all lookups, and adds to each write.
    pub tail: Option<Tail>,
    pub long_read_ms: u64,
    /// How long it takes to have the files read that commits will keep.
    pub prepare_ms: u64,
    /// If set, that is only the time of a renewal.
    pub readers: Option<Readers>,
    /// Hears of that, with the time.
    pub on_prepare: Box<Listener<[JobId]>>,
    /// Likewise of the jobs whose files a worker is to look up.
    pub on_look_up: Box<Listener<[JobId]>>,
    /// And of each request.
    pub on_request: Box<Listener<Request>>,
    /// The records that the scheduler has written, each as often as it has.
    pub records_written: usize,
    pub is_missing: Box<dyn Fn(&str) -> bool>,
    pub lookups_fail: bool,
    pub listing_is_gone: bool,
    pub leases: Vec<(u64, Task)>,
    pub alarms: Vec<String>,
    /// How many more panics of the scheduler are followed by a takeover, and do not fail the test.
    pub panics_left: u32,
    /// Wraps each step of the scheduler, so that a benchmark can time it.
    pub around_step: Box<Wrapper>,
    /// The rows in each bundle of `logs`.
    rows: Vec<u64>,
    /// The bundles whose files have been imported again.
    rewritten: Vec<u64>,
    /// The blocks of each file, for the bundles that have several.
    parts: BTreeMap<u64, Vec<BlockRange>>,
    /// The bundle whose file is not sorted by block.
    shuffled: Option<u64>,
    catalog: Catalog,
    catalog_free_at: u64,
    /// How long the latest request has waited for that.
    catalog_busy_ms: u64,
    epoch: Epoch,
    serial: u64,
    last_write: u64,
    groups: Groups,
    catalog_groups: Groups,
    agenda: BTreeMap<(u64, u64), Due>,
    links: BTreeMap<LinkId, usize>,
    answers: BTreeMap<CallId, Result<Answer, Problem>>,
}

impl World {
    /// A cluster with these workers, and a source `logs` with these rows in its bundles.
    pub fn new(config: Config, workers: usize, slots: usize, rows: Vec<u64>) -> Self {
        let fresh_key = Some(DigestKey(Digest(1)));
        let catalog_config =
            catalog::Config { testing: true, fresh_key, ..catalog::Config::default() };
        let mut world = Self {
            now: 0,
            scheduler: Scheduler::recover(config.clone(), Epoch(1), Now::default(), vec![])
                .unwrap(),
            config,
            store: Store::new(),
            catalog_store: Store::new(),
            workers: Vec::new(),
            functions: Functions::default(),
            write_ms: WRITE_MS,
            catalog_write_ms: WRITE_MS,
            result_gap_ms: 0,
            lose_request: Box::new(|_| false),
            lose_replies: 0,
            catalog_loop_ms: 0,
            reply_ms: HOP_MS,
            largest_message: 0,
            lookup_ms: Box::new(|_, files| 2 + files / 8),
            look_up_ms: 0,
            tail: None,
            long_read_ms: 100,
            prepare_ms: 100,
            readers: None,
            on_prepare: Box::new(|_, _| {}),
            on_look_up: Box::new(|_, _| {}),
            on_request: Box::new(|_, _| {}),
            records_written: 0,
            is_missing: Box::new(|_| false),
            lookups_fail: false,
            listing_is_gone: false,
            leases: Vec::new(),
            alarms: Vec::new(),
            panics_left: 0,
            around_step: Box::new(|step| step()),
            rows,
            rewritten: Vec::new(),
            parts: BTreeMap::new(),
            shuffled: None,
            catalog: Catalog::recover(catalog_config, &Store::new()).unwrap(),
            catalog_free_at: 0,
            catalog_busy_ms: 0,
            epoch: Epoch(1),
            serial: 0,
            last_write: 0,
            groups: Groups::default(),
            catalog_groups: Groups::default(),
            agenda: BTreeMap::new(),
            links: BTreeMap::new(),
            answers: BTreeMap::new(),
        };
        world.step(Event::CatalogUp);
        world.import();
        (0..workers).for_each(|_| world.add_worker(slots));
        world.pass(100);
        world
    }

    pub fn clock(&self) -> Now {
        Now { tick: Tick(self.now), wall: UnixMillis(self.now) }
    }

    pub fn count(&self, path: Rare) -> u64 {
        self.scheduler.rare_paths().get(&path).copied().unwrap_or(0)
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.edit(Peer(0), catalog::Edit::SetFaults(faults));
    }

    /// No write of the catalog becomes durable for so long, as behind one slow mark.
    pub fn hold_up_catalog_writes(&mut self, ms: u64) {
        self.catalog_groups.hold_up(self.now, ms);
    }

    fn edit(&mut self, peer: Peer, edit: catalog::Edit) {
        let seen = catalog::read::revision(&self.catalog_store).unwrap();
        self.step_catalog(catalog::Event::Command(peer, catalog::Command::Edit(edit, seen)));
    }

    pub fn add_worker(&mut self, slots: usize) {
        let index = self.workers.len();
        self.workers.push(Worker::new(WorkerId(Uuid::from_u128(index as u128)), slots, self.now));
        self.after(0, Due::Connect(index));
    }

    /// As SIGSTOP and SIGCONT do: its connection stays open.
    pub fn pause_worker(&mut self, index: usize, paused: bool) {
        self.run_worker(index, None);
        self.workers[index].paused = paused;
        self.after(0, Due::Connect(index));
        self.run_worker(index, None);
    }

    pub fn kill_worker(&mut self, index: usize) {
        self.pause_worker(index, true);
        let link = self.workers[index].link.take().expect("it is connected");
        self.links.remove(&link);
        self.step(Event::LinkClosed(link));
    }

    /// The scheduler dies with its unfinished writes. Workers find the next within `spread_ms`.
    pub fn take_over(&mut self, spread_ms: u64) {
        self.epoch.0 += 1;
        let mut records = self.records(stored::LIVE);
        for prefix in stored::unfinished_prefixes(&records).unwrap() {
            records.extend(self.records(&prefix));
        }
        match Scheduler::try_recover(self.config.clone(), self.epoch, self.clock(), records)
            .unwrap()
        {
            Ok(scheduler) => self.scheduler = scheduler,
            Err(panicked) => return self.outlive(panicked),
        }
        self.step(Event::CatalogUp);
        self.links.clear();
        for index in 0..self.workers.len() {
            self.workers[index].link = None;
            let delay = spread_ms * (index as u64 + 1) / self.workers.len() as u64;
            self.after(delay, Due::Connect(index));
        }
    }

    pub fn records(&self, prefix: &str) -> Vec<Record> {
        let under =
            self.store.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        under.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    pub fn pass(&mut self, ms: u64) {
        let end = self.now + ms;
        while self.advance(end) {}
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(&mut self, mut holds: impl FnMut(&Self) -> bool) -> u64 {
        let start = self.now;
        while !holds(self) {
            assert!(self.advance(start + PATIENCE_MS), "{:#?}", self.scheduler.runs(self.clock()));
        }
        self.now - start
    }

    /// Does the next thing that is due by `end`, if there is one.
    fn advance(&mut self, end: u64) -> bool {
        let planned = self.agenda.first_key_value().map_or(u64::MAX, |((at, _), _)| *at);
        let scheduler = self.scheduler.next_wake().0;
        let catalog = self.catalog.next_wake().map_or(u64::MAX, |tick| tick.0);
        let next = planned.min(scheduler).min(catalog);
        self.now = self.now.max(next.min(end));
        if next > end {
            return false;
        } else if next == planned {
            let (_, due) = self.agenda.pop_first().unwrap();
            self.carry_out(due);
        } else if next == scheduler {
            self.step(Event::Tick);
        } else {
            self.step_catalog(catalog::Event::Wake);
        }
        true
    }

    fn after(&mut self, ms: u64, due: Due) {
        self.serial += 1;
        self.agenda.insert((self.now + ms, self.serial), due);
    }

    fn send(&mut self, event: Event) {
        self.after(HOP_MS, Due::Scheduler(self.epoch, event));
    }

    fn carry_out(&mut self, due: Due) {
        match due {
            Due::Scheduler(epoch, _) | Due::Write(epoch, ..) if epoch != self.epoch => {}
            Due::Scheduler(_, event) => self.step(event),
            Due::Write(_, ticket, changes) => {
                apply(&mut self.store, changes);
                self.step(Event::Durable(ticket));
            }
            Due::Catalog(event) => self.step_catalog(event),
            Due::Request(peer, request, waited) => {
                self.catalog_busy_ms = waited;
                self.step_catalog(catalog::Event::Request(peer, request));
            }
            Due::CatalogWrite(ticket, changes) => {
                apply(&mut self.catalog_store, changes);
                self.step_catalog(catalog::Event::Durable(ticket));
            }
            Due::ToWorker(link, message) => {
                if let Some(index) = self.links.get(&link) {
                    self.run_worker(*index, Some(message));
                }
            }
            Due::WakeWorker(index) if self.workers[index].wake <= self.now => {
                self.run_worker(index, None);
            }
            Due::Connect(index)
                if self.workers[index].link.is_none() && !self.workers[index].paused =>
            {
                self.serial += 1;
                self.links.insert(LinkId(self.serial), index);
                let worker = &mut self.workers[index];
                worker.link = Some(LinkId(self.serial));
                worker.outbox = vec![worker.hello()];
                self.run_worker(index, None);
            }
            Due::WakeWorker(_) | Due::Connect(_) => {}
        }
    }

    fn run_worker(&mut self, index: usize, message: Option<ToWorker>) {
        let worker = &mut self.workers[index];
        let mut wake = worker.work(self.now, &self.functions);
        if worker.paused {
            return;
        }
        if let Some(message) = message {
            worker.receive(message);
            wake = worker.work(self.now, &self.functions);
        }
        let (link, messages) = (worker.link, std::mem::take(&mut worker.outbox));
        if std::mem::replace(&mut worker.wake, wake) != wake {
            self.after(wake - self.now, Due::WakeWorker(index));
        }
        let mut ms = HOP_MS;
        for (link, message) in link.into_iter().cycle().zip(messages) {
            if matches!(message, ToScheduler::Report(Report::Result(_))) {
                ms += self.result_gap_ms;
            }
            self.after(ms, Due::Scheduler(self.epoch, Event::FromWorker { link, message }));
        }
    }

    pub fn step(&mut self, event: Event) {
        let (now, mut event, mut actions) = (self.clock(), Some(event), Ok(Vec::new()));
        (self.around_step)(&mut || {
            actions = self.scheduler.catching(|it| it.step_all(now, event.take()))
        });
        match actions {
            Ok(actions) => actions.into_iter().for_each(|action| self.act(action)),
            Err(panicked) => self.outlive(panicked),
        }
    }

    fn outlive(&mut self, Panicked(changes): Panicked) {
        self.panics_left = self.panics_left.checked_sub(1).expect("the scheduler does not panic");
        apply(&mut self.store, changes);
        self.take_over(100);
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Write { ticket, changes } => {
                self.records_written += changes.len();
                let durable = self.tail.as_mut().map_or(self.now + self.write_ms, |tail| {
                    self.groups.durable_at(self.now, || self.write_ms + tail.request_ms())
                });
                self.last_write = self.last_write.max(durable);
                self.after(self.last_write - self.now, Due::Write(self.epoch, ticket, changes));
            }
            Action::Read { read, lookup } => {
                let records = match lookup {
                    Lookup::Prefix(prefix) => self.records(&prefix),
                    Lookup::Key(key) => {
                        Vec::from_iter(self.store.get(&key).map(|it| (key, it.clone())))
                    }
                };
                self.send(Event::Loaded { read, records });
            }
            Action::FetchListing { table, version, from } => {
                let listing = (!self.listing_is_gone).then(|| Arc::new(self.listing()));
                self.after(
                    WRITE_MS,
                    Due::Scheduler(self.epoch, Event::Listing { table, version, from, listing }),
                );
            }
            Action::ToWorker { link, message } => {
                if let ToWorker::Lease(task) = &message {
                    self.leases.push((self.now, task.clone()));
                }
                if let ToWorker::Inspect(task, job) = &message
                    && let Some(ms) = self.readers.as_ref().and_then(|it| it.takes_ms(job.id))
                {
                    let facts = Inspected::Answered(Ok(Encoded::new(&())));
                    let message = ToScheduler::Inspected(*task, facts);
                    let answer = Event::FromWorker { link, message };
                    return self.after(ms, Due::Scheduler(self.epoch, answer));
                }
                let mut ms = HOP_MS;
                if let ToWorker::LookUp(jobs) = &message {
                    ms += self.look_up_ms;
                    (self.on_look_up)(
                        self.now,
                        &Vec::from_iter(jobs.iter().map(|it| it.job.clone())),
                    );
                    if let Some(tail) = &mut self.tail {
                        let looks = Vec::from_iter(jobs.iter().map(|it| (tail.request_ms(), it)));
                        for (ms, staged) in looks {
                            let found = ToScheduler::LookedUp(vec![(staged.job.clone(), true)]);
                            let event = Event::FromWorker { link, message: found };
                            self.after(ms, Due::Scheduler(self.epoch, event));
                        }
                        return;
                    }
                }
                self.after(ms, Due::ToWorker(link, message));
            }
            Action::CloseLink(link) => {
                if let Some(index) = self.links.remove(&link) {
                    self.workers[index].link = None;
                    self.after(100, Due::Connect(index));
                }
            }
            Action::ToCatalog(request) => {
                self.largest_message = self.largest_message.max(size::bytes(&request));
                if let RequestBody::Jobs { commits, .. } = &request.body {
                    commits.iter().for_each(|commit| self.check(commit));
                    if let Some(readers) = &mut self.readers {
                        commits.iter().for_each(|it| readers.note_sent(self.now, &it.job));
                    }
                }
                (self.on_request)(self.now, &request);
                if !(self.lose_request)(&request) {
                    let waits = self.catalog_free_at.saturating_sub(self.now);
                    let ms = waits + self.catalog_loop_ms;
                    self.catalog_free_at = self.now + ms;
                    self.after(HOP_MS + ms, Due::Request(Peer(self.epoch.0), request, waits));
                }
            }
            Action::Answer { call, answer } => assert!(self.answers.insert(call, answer).is_none()),
            Action::Ended(_) => {}
            Action::Inspected(InspectReply::HasWorkers(_)) => {}
            Action::Inspected(InspectReply::Prepare(commits)) => {
                let jobs = Vec::from_iter(commits.into_iter().map(|it| it.job));
                (self.on_prepare)(self.now, &jobs);
                if let Some(ask) = self.readers.as_mut().and_then(|it| it.prepare(self.now, &jobs))
                {
                    return self.send(Event::Inspect(ask));
                }
                let prepared = Event::Inspect(InspectRequest::Prepared(jobs));
                self.after(self.prepare_ms, Due::Scheduler(self.epoch, prepared));
            }
            Action::Inspected(InspectReply::Facts(id, _)) => {
                let readers = self.readers.as_mut().expect("nobody else asks");
                let prepared = readers.answered(self.now, id);
                self.send(Event::Inspect(prepared));
            }
            Action::Alarm(alarm) => self.alarms.push(alarm),
        }
    }

    fn check(&self, Commit { job, manifest }: &Commit) {
        let record = |key: String| self.store.get(&key).map(|value| (key, value.clone()));
        let keys = stored::bundle_keys(&job.run, job.bundle);
        let records = Vec::from_iter(keys.into_iter().skip(1).filter_map(record));
        let sealed = stored::sealed(&job.run, job.bundle, &records).unwrap();
        assert_eq!(sealed.as_ref(), Some(manifest), "{job} was sent before it was durable");
        let Manifest::Files(files) = manifest else { return };
        let tiled = files.iter().try_fold(0, |row, file| {
            file.key
                .ends_with(&format!("/{row}-{}.parquet", row + file.rows))
                .then_some(row + file.rows)
        });
        assert_eq!(
            tiled,
            Some(self.rows[job.bundle.0 as usize] * u64::from((self.functions.gives_rows)(job))),
            "{job} has the wrong rows: {files:?}"
        );
    }

    pub fn step_catalog(&mut self, event: catalog::Event) {
        for action in self.catalog.step(self.clock(), &self.catalog_store, event) {
            match action {
                catalog::Action::Persist(ticket, changes) => {
                    let ms = self.catalog_write_ms;
                    let durable = self.tail.as_mut().map_or(self.now + ms, |tail| {
                        self.catalog_groups.durable_at(self.now, || ms + tail.request_ms())
                    });
                    let durable = durable.max(self.catalog_groups.last_ends);
                    self.after(durable - self.now, Due::CatalogWrite(ticket, changes));
                }
                catalog::Action::CheckFiles(check, lookups) => {
                    let files: Vec<_> = lookups.into_iter().map(|it| it.file).collect();
                    let sight = |DataFile { key, bytes, .. }: &DataFile| {
                        if self.lookups_fail {
                            Sighting::StoreError
                        } else if (self.is_missing)(key) {
                            Sighting::NotFound
                        } else {
                            Sighting::Found { bytes: *bytes, etag: "etag".into() }
                        }
                    };
                    let (ms, have_ended) = match &mut self.tail {
                        Some(tail) => tail.until_lull(files.len()),
                        None => (
                            (self.lookup_ms)(self.now, files.len() as u64),
                            vec![true; files.len()],
                        ),
                    };
                    let sightings = files.iter().zip(have_ended).map(|(file, has_ended)| {
                        if has_ended { sight(file) } else { Sighting::Pending }
                    });
                    let checked = catalog::Event::FilesChecked(check, sightings.collect());
                    self.after(ms, Due::Catalog(checked));
                }
                catalog::Action::LongRead(read) => {
                    let ended = catalog::Event::LongReadEnded(read.run(Ok(&self.catalog_store)));
                    self.after(self.long_read_ms, Due::Catalog(ended));
                }
                catalog::Action::Reply(..) if self.lose_replies > 0 => self.lose_replies -= 1,
                catalog::Action::Reply(Peer(epoch), mut reply) => {
                    reply.busy_ms = self.catalog_busy_ms;
                    self.largest_message = self.largest_message.max(size::bytes(&reply));
                    self.after(
                        self.reply_ms,
                        Due::Scheduler(Epoch(epoch), Event::FromCatalog(reply)),
                    );
                }
                catalog::Action::Answer(MAY_BE_REFUSED, _) => {}
                catalog::Action::Answer(_, answer) => drop(answer.unwrap()),
                catalog::Action::Note(_) => {}
            }
        }
    }
}

fn apply(store: &mut Store, changes: Vec<Change>) {
    for Change { key, value } in changes {
        match value {
            Some(value) => store.insert(key, value),
            None => store.remove(&key),
        };
    }
}

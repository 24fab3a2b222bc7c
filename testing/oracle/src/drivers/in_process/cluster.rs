//! Joins the catalog's and the scheduler's state machines, in virtual time and without faults.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rebundle_catalog_core::{self as catalog, Catalog, Peer, Sabotaged, read};
use rebundle_model::digest::DigestKey;
use rebundle_model::layout::Digest;
use rebundle_model::state::{Change, Record};
use rebundle_model::time::Now;
use rebundle_model::worker_link::ToScheduler;
use rebundle_model::{Epoch, Problem, TableId};
use rebundle_scheduler_core::{self as scheduler, CallId, LinkId, Lookup, Scheduler};
use uuid::Uuid;

use super::bucket::{Bucket, DATA_BUCKET};
use super::worker::Worker;

/// Longer than any history, and far shorter than the time in which a run can be resumed.
pub const RETENTION: Duration = Duration::from_hours(4);
/// What takes longer is stuck.
const PATIENCE: Duration = Duration::from_mins(10);
const LEASE: Duration = Duration::from_hours(1000);

type Records = BTreeMap<String, Vec<u8>>;

enum Event {
    Catalog(Box<catalog::Event>),
    Scheduler(Box<scheduler::Event>),
}

pub struct Cluster {
    pub now: Now,
    pub config: catalog::Config,
    catalog: Catalog,
    /// The catalog's.
    pub records: Records,
    pub scheduler: Scheduler,
    scheduler_records: Records,
    pub worker: Worker,
    pub bucket: Bucket,
    events: VecDeque<Event>,
    command_answer: Option<Result<catalog::Answer, Problem>>,
    call_answer: Option<Result<scheduler::Answer, Problem>>,
    serial: u64,
}

fn store(records: &mut Records, changes: Vec<Change>) {
    for Change { key, value } in changes {
        match value {
            Some(value) => records.insert(key, value),
            None => records.remove(&key),
        };
    }
}

fn scheduler_config() -> scheduler::Config {
    let bundles_per_step = catalog::thresholds::are_low().then_some(1);
    scheduler::Config { lease: LEASE, bundles_per_step, ..Default::default() }
}

impl Cluster {
    pub fn start(sabotaged: Sabotaged) -> Self {
        let (now, records, fresh_key) =
            (Now::default(), Records::new(), Some(DigestKey(Digest(1))));
        let config = catalog::Config {
            catches_panics: false,
            spares_any_commit: false,
            records_per_turn: None,
            retention: RETENTION,
            fresh_key,
            sabotaged,
            testing: false,
        };
        let settings = scheduler_config();
        let mut cluster = Self {
            now,
            config,
            catalog: Catalog::recover(config, &records).unwrap(),
            records,
            scheduler: Scheduler::recover(settings, Epoch(1), now, Vec::new()).unwrap(),
            scheduler_records: Records::new(),
            worker: Worker::default(),
            bucket: Bucket::default(),
            events: VecDeque::new(),
            command_answer: None,
            call_answer: None,
            serial: 0,
        };
        cluster.tell_scheduler(scheduler::Event::CatalogUp);
        cluster.hear_worker([cluster.worker.hello()]);
        cluster
    }

    /// Kills the scheduler, the catalog and the worker, and starts others on what they had stored.
    pub fn restart(&mut self) {
        let mut records = self.look_up(&Lookup::Prefix(scheduler::stored::LIVE.into()));
        for prefix in scheduler::stored::unfinished_prefixes(&records).unwrap() {
            records.extend(self.look_up(&Lookup::Prefix(prefix)));
        }
        let (settings, epoch) = (scheduler_config(), Epoch(1 + self.next_serial()));
        self.scheduler = Scheduler::recover(settings, epoch, self.now, records).unwrap();
        self.catalog = Catalog::recover(self.config, &self.records).unwrap();
        self.worker.forget_tasks();
        self.events.clear();
        self.tell_scheduler(scheduler::Event::CatalogUp);
        self.hear_worker([self.worker.hello()]);
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn new_table(&mut self) -> TableId {
        TableId(Uuid::from_u128(self.next_serial().reverse_bits().into()))
    }

    pub fn command(&mut self, command: catalog::Command) -> Result<catalog::Answer, Problem> {
        self.tell_catalog(catalog::Event::Command(Peer(0), command));
        self.until(|it| it.command_answer.take())
    }

    pub fn edit(&mut self, edit: catalog::Edit) -> Result<catalog::Answer, Problem> {
        self.command(catalog::Command::Edit(edit, read::revision(&self.records)?))
    }

    pub fn call(&mut self, command: scheduler::Command) -> Result<scheduler::Answer, Problem> {
        let call = CallId(self.next_serial());
        self.tell_scheduler(scheduler::Event::Call { call, command });
        self.until(|it| it.call_answer.take())
    }

    /// The scheduler's records.
    pub fn look_up(&self, lookup: &Lookup) -> Vec<Record> {
        let (Lookup::Key(start) | Lookup::Prefix(start)) = lookup;
        let is_prefix = matches!(lookup, Lookup::Prefix(_));
        (self.scheduler_records.range(start.clone()..))
            .take_while(|(key, _)| *key == start || is_prefix && key.starts_with(start))
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect()
    }

    /// Time passes only while no message is on its way.
    pub fn until<T>(&mut self, mut reached: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = self.now.tick + PATIENCE;
        loop {
            let reports = self.worker.work(&mut self.bucket);
            self.hear_worker(reports);
            match self.events.pop_front() {
                Some(Event::Catalog(event)) => self.step_catalog(*event),
                Some(Event::Scheduler(event)) => self.step_scheduler(*event),
                None => {
                    if let Some(found) = reached(self) {
                        return found;
                    }
                    assert!(self.now.tick < deadline, "the cluster is stuck");
                    let wake = self.catalog.next_wake().unwrap_or(deadline);
                    let wait = wake.min(self.scheduler.next_wake()) - self.now.tick;
                    self.skip(wait.max(Duration::from_millis(1)));
                }
            }
        }
    }

    pub fn skip(&mut self, time: Duration) {
        self.now = Now { tick: self.now.tick + time, wall: self.now.wall + time };
        self.tell_catalog(catalog::Event::Wake);
        self.hear_worker(self.worker.heartbeat());
        self.tell_scheduler(scheduler::Event::Tick);
    }

    /// As between two commands of a user.
    pub fn pause(&mut self) {
        let end = self.now.tick + Duration::from_secs(1);
        self.until(|it| (it.now.tick >= end).then_some(()));
    }

    fn tell_catalog(&mut self, event: catalog::Event) {
        self.events.push_back(Event::Catalog(event.into()));
    }

    fn tell_scheduler(&mut self, event: scheduler::Event) {
        self.events.push_back(Event::Scheduler(event.into()));
    }

    fn hear_worker(&mut self, messages: impl IntoIterator<Item = ToScheduler>) {
        for message in messages {
            self.tell_scheduler(scheduler::Event::FromWorker { link: LinkId(1), message });
        }
    }

    fn step_catalog(&mut self, event: catalog::Event) {
        use catalog::{Action, Event};
        for action in self.catalog.step(self.now, &self.records, event) {
            match action {
                Action::LongRead(read) => {
                    self.tell_catalog(Event::LongReadEnded(read.run(Ok(&self.records))))
                }
                Action::Persist(ticket, changes) => {
                    store(&mut self.records, changes);
                    self.tell_catalog(Event::Durable(ticket));
                }
                Action::CheckFiles(check, lookups) => {
                    let sightings = lookups.into_iter().map(|it| self.bucket.sight(it)).collect();
                    self.tell_catalog(Event::FilesChecked(check, sightings));
                }
                Action::Reply(_, reply) => {
                    self.tell_scheduler(scheduler::Event::FromCatalog(reply))
                }
                Action::Answer(_, answer) => self.command_answer = Some(answer),
                Action::Note(_) => {}
            }
        }
    }

    fn step_scheduler(&mut self, event: scheduler::Event) {
        use scheduler::{Action, Event};
        for action in self.scheduler.step(self.now, event) {
            match action {
                Action::Write { ticket, changes } => {
                    store(&mut self.scheduler_records, changes);
                    self.tell_scheduler(Event::Durable(ticket));
                }
                Action::Read { read, lookup } => {
                    self.tell_scheduler(Event::Loaded { read, records: self.look_up(&lookup) });
                }
                Action::FetchListing { table, version, from } => {
                    let listing = read::listing(&self.records, table, version, DATA_BUCKET);
                    let listing = listing.ok().map(Into::into);
                    self.tell_scheduler(Event::Listing { table, version, from, listing });
                }
                Action::ToWorker { message, .. } => {
                    let answer = self.worker.receive(message);
                    self.hear_worker(answer);
                }
                Action::ToCatalog(request) => {
                    self.tell_catalog(catalog::Event::Request(Peer(1), request));
                }
                Action::Answer { answer, .. } => self.call_answer = Some(answer),
                Action::Ended(_) => {}
                other => panic!("without faults, the scheduler has no cause for {other:?}"),
            }
        }
    }
}

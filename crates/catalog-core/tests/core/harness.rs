//! Drives a catalog with an in-memory state and bucket.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use rebundle_catalog_core::records::{Offer, Table};
use rebundle_catalog_core::{
    Action, Answer, Catalog, CheckId, Command, Config, Decode, Decoded, Edit, Event, LongRead,
    Lookup, Note, PagedImport, Peer, Records, Result, Sighting, collect, decoded, read,
};
use rebundle_model::api::tables::{Import, TableContent};
use rebundle_model::catalog_link::{
    Call, CallAnswer, Commit, JobAnswer, Open, OpenKind, Opened, ReplyBody, Request, RequestBody,
    RequestId,
};
use rebundle_model::census::{BlockCounts, RowCounts};
use rebundle_model::inspection::{Difference, Sides};
use rebundle_model::job::{DataFile, Manifest, Outcome};
use rebundle_model::plan::Dialect;
use rebundle_model::schema::{Column, ColumnType, SourceColumn};
use rebundle_model::state::{Change, Record, Ticket};
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::time::Now;
use rebundle_model::{BundleId, BundleSet, Epoch, JobId, Problem, TableId, layout};
use uuid::Uuid;

pub const DATA_BUCKET: &str = "data";
pub const RETENTION: Duration = Duration::from_secs(3600);

pub fn id<T: FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().unwrap()
}

pub fn column(name: &str, ty: ColumnType) -> Column {
    Column::new(name, ty)
}

pub fn columns() -> Vec<Column> {
    vec![column("block_number", ColumnType::Long), column("amount", ColumnType::String)]
}

pub fn committed(rows: u64) -> JobAnswer {
    JobAnswer::Recorded(Outcome::Committed { rows })
}

pub fn superseded(by: &str) -> JobAnswer {
    JobAnswer::Recorded(Outcome::Superseded { by: id(by) })
}

#[derive(Default)]
pub struct State {
    pub records: BTreeMap<String, Vec<u8>>,
    pub unreadable: bool,
    pub records_read: Cell<usize>,
    /// Those that were read in a way that lets a server keep them.
    pub shared_read: Cell<usize>,
    pub bytes_written: usize,
    /// The keys that were deleted, which a real store's scans still have to step over.
    pub tombstones: BTreeSet<String>,
    pub tombstones_passed: Cell<usize>,
}

impl State {
    fn count<T>(&self, read: Vec<T>) -> Result<Vec<T>> {
        self.records_read.set(self.records_read.get() + read.len());
        if self.unreadable { Err(Problem::unavailable("the store is down")) } else { Ok(read) }
    }
}

impl Records for State {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.count(self.records.get_many(keys)?)
    }

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        self.shared_read.set(self.shared_read.get() + keys.len());
        decoded(keys, &self.get_many(keys)?, decode)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        let found = self.records.scan(range.clone(), limit)?;
        let end = found.last().filter(|_| found.len() == limit).map_or(&range.end, |(key, _)| key);
        let passed = self.tombstones.range(range.start..end.clone()).count();
        self.tombstones_passed.set(self.tombstones_passed.get() + passed);
        self.count(found)
    }
}

pub struct Harness {
    core: Catalog,
    config: Config,
    now: Now,
    serial: u64,
    pub state: State,
    pub bucket: BTreeMap<String, Sighting>,
    /// Of the files that a test has given real rows.
    pub counts: BTreeMap<String, BlockCounts>,
    /// The files that have the values of the rows that they would replace.
    pub with_held_values: BTreeSet<String>,
    pub comparisons: usize,
    /// While set, nothing becomes durable.
    pub hold_writes: bool,
    /// While set, no file check ends.
    pub hold_checks: bool,
    /// While set, long reads gather in `long_reads`. Otherwise a call waits for its own.
    pub hold_long_reads: bool,
    pub long_reads: Vec<LongRead>,
    /// Of the functions that are redone.
    pub other_digests: Vec<String>,
    pub replies: Vec<ReplyBody>,
    pub notes: Vec<Note>,
    answers: Vec<Result<Answer>>,
    writes: VecDeque<(Ticket, Vec<Change>)>,
    checks: VecDeque<(CheckId, Vec<Lookup>)>,
}

impl Harness {
    pub fn new() -> Self {
        Self::with(Config { retention: RETENTION, testing: true, ..Config::default() })
    }

    pub fn with(config: Config) -> Self {
        let state = State::default();
        Self {
            core: Catalog::recover(config, &state).unwrap(),
            config,
            now: Now::default(),
            serial: 0,
            state,
            bucket: BTreeMap::new(),
            counts: BTreeMap::new(),
            with_held_values: BTreeSet::new(),
            comparisons: 0,
            hold_writes: false,
            hold_checks: false,
            hold_long_reads: false,
            long_reads: Vec::new(),
            other_digests: Vec::new(),
            replies: Vec::new(),
            notes: Vec::new(),
            answers: Vec::new(),
            writes: VecDeque::new(),
            checks: VecDeque::new(),
        }
    }

    /// Loses all that is not durable.
    pub fn restart(&mut self) {
        self.writes.clear();
        self.checks.clear();
        (self.hold_writes, self.hold_checks) = (false, false);
        self.core = Catalog::recover(self.config, &self.state).unwrap();
    }

    pub fn wait(&mut self, time: Duration) {
        self.now = Now { tick: self.now.tick + time, wall: self.now.wall + time };
        if self.core.next_wake().is_some_and(|due| due <= self.now.tick) {
            self.step(Event::Wake);
        }
    }

    /// Lets held writes and checks finish.
    pub fn release(&mut self) {
        (self.hold_writes, self.hold_checks) = (false, false);
        self.step(Event::Wake);
    }

    pub fn step(&mut self, event: Event) {
        let mut next = Some(event);
        while let Some(event) = next {
            for action in self.core.step(self.now, &self.state, event) {
                match action {
                    Action::Persist(ticket, changes) => self.writes.push_back((ticket, changes)),
                    Action::CheckFiles(check, lookups) => self.checks.push_back((check, lookups)),
                    Action::LongRead(read) => self.long_reads.push(read),
                    Action::Reply(_, reply) => self.replies.push(reply.body),
                    Action::Answer(_, answer) => self.answers.push(answer),
                    Action::Note(note) => self.notes.push(note),
                }
            }
            next = self.finish_check().or_else(|| self.finish_write());
        }
    }

    fn finish_check(&mut self) -> Option<Event> {
        let (check, lookups) = self.checks.pop_front_if(|_| !self.hold_checks)?;
        self.comparisons += lookups.iter().filter(|it| it.sides.is_some()).count();
        let sight = |Lookup { file, sides, .. }| match sides {
            Some(sides) => Some(Sighting::Compared(self.compare(&sides))),
            None => self.bucket.get(&file.key).cloned(),
        };
        let sightings = lookups.into_iter().map(|it| sight(it).unwrap_or(Sighting::NotFound));
        Some(Event::FilesChecked(check, sightings.collect()))
    }

    /// Files have no values here. They count as other ones, unless a test has said otherwise.
    pub fn compare(&self, sides: &Sides) -> Difference {
        if let Some(lost) = sides.files().find(|it| !self.counts.contains_key(&it.key)) {
            return Difference::Unreadable(lost.key.clone());
        }
        let [held, new] = [&sides.held, &sides.new].map(|side| {
            let blocks = |it: &DataFile| (it.blocks.start..).zip(self.counts[&it.key].unpack());
            RowCounts::of(side.files.iter().flat_map(blocks))
        });
        let has_values = sides.new.files.iter().all(|it| self.with_held_values.contains(&it.key));
        let lost = if has_values { new } else { RowCounts::default() }.fewer_than(&held);
        Difference::Found { lost: lost.difference(&sides.kept.except).hull().map(|it| it.start) }
    }

    fn finish_write(&mut self) -> Option<Event> {
        let (ticket, changes) = self.writes.pop_front_if(|_| !self.hold_writes)?;
        for Change { key, value } in changes {
            self.state.bytes_written += key.len() + value.as_ref().map_or(0, Vec::len);
            match value {
                Some(value) => self.state.records.insert(key, value),
                None => self
                    .state
                    .records
                    .remove(&key)
                    .inspect(|_| _ = self.state.tombstones.insert(key)),
            };
        }
        Some(Event::Durable(ticket))
    }

    pub fn fresh(&mut self) -> (RequestId, TableId) {
        self.serial += 1;
        let table = TableId(Uuid::from_u128(self.serial.into()));
        (RequestId { epoch: Epoch(1), serial: self.serial }, table)
    }

    pub fn send(&mut self, body: RequestBody) {
        let (id, _) = self.fresh();
        self.step(Event::Request(Peer(0), Request { id, body }));
    }

    pub fn send_jobs(&mut self, commits: &[Commit], asks: &[&str]) {
        let asks = asks.iter().map(|job| id(job)).collect();
        self.send(RequestBody::jobs(commits.to_vec(), asks));
    }

    /// Takes every answer about a job that has come so far.
    pub fn job_answers(&mut self) -> Vec<JobAnswer> {
        let answers = self.replies.drain(..).flat_map(|reply| match reply {
            ReplyBody::Jobs(answers) => answers,
            other => panic!("expected answers about jobs, got {other:?}"),
        });
        answers.map(|(_, answer)| answer).collect()
    }

    pub fn commit(&mut self, commit: &Commit) -> JobAnswer {
        self.send_jobs(std::slice::from_ref(commit), &[]);
        self.job_answers().pop().expect("an answer")
    }

    pub fn ask(&mut self, job: &str) -> JobAnswer {
        self.send_jobs(&[], &[job]);
        self.job_answers().pop().expect("an answer")
    }

    pub fn call(&mut self, call: Call) -> Result<CallAnswer> {
        self.send(RequestBody::Control(vec![call.clone()]));
        while let Some(read) = self.long_reads.pop_if(|_| !self.hold_long_reads) {
            self.replies.pop();
            self.step(Event::LongReadEnded(read.run(Ok(&self.state.records))));
            self.send(RequestBody::Control(vec![call.clone()]));
        }
        match self.replies.pop() {
            Some(ReplyBody::Control(mut answers)) => answers.remove(0),
            other => panic!("expected an answer to a call, got {other:?}"),
        }
    }

    pub fn command(&mut self, command: Command) -> Result<Answer> {
        self.step(Event::Command(Peer(1), command));
        self.answers.pop().expect("an answer")
    }

    pub fn revision(&self) -> u64 {
        read::revision(&self.state).unwrap()
    }

    pub fn edit(&mut self, edit: Edit) -> Result<Answer> {
        self.command(Command::Edit(edit, self.revision()))
    }

    /// A new submit of a function with `output`, which reads `sources` as they are now.
    pub fn submit(
        &mut self,
        run: &str,
        target: &str,
        bundles: Range<u64>,
        output: Vec<Column>,
        sources: &[&str],
    ) -> Open {
        let (submit, new_table) = self.fresh();
        Open {
            guarded: false,
            run: id(run),
            submit,
            seq: None,
            user: id("ada"),
            digest: format!("digest of {run}"),
            target: id(target),
            bundles: bundles.map(BundleId).collect(),
            kind: OpenKind::Function {
                mandate: None,
                clearance: None,
                ends: Default::default(),
                flow: None,
                sources: sources.iter().map(|source| self.table(source).pin()).collect(),
                whole: Vec::new(),
                columns: output,
                block_column: "block_number".into(),
                evolve_schema: false,
                stamps: Vec::new(),
                left_null: Vec::new(),
                redo: None,
                other_digests: self.other_digests.clone(),
                per_bundle: false,
                dialect: Dialect::Default,
                meaning: Dialect::Default.meaning(),
                new_table,
            },
        }
    }

    pub fn try_open(&mut self, open: &Open) -> Result<Opened> {
        match self.call(Call::Open(Box::new(open.clone())))? {
            CallAnswer::Opened(opened) => Ok(opened),
            other => panic!("expected an opened run, got {other:?}"),
        }
    }

    pub fn open(&mut self, run: &str, target: &str, bundles: Range<u64>) -> Opened {
        let open = self.submit(run, target, bundles, columns(), &[]);
        self.try_open(&open).unwrap()
    }

    pub fn close(&mut self, run: &str) {
        assert_eq!(self.call(Call::Close(id(run))), Ok(CallAnswer::Closed));
    }

    /// Uploads one file as attempt `attempt` of `job`.
    pub fn upload(&mut self, job: &str, attempt: u32, rows: u64) -> DataFile {
        let job: JobId = id(job);
        let table = read::run(&self.state, &job.run).unwrap().opened.table;
        let key = format!("{}/1-{attempt}/0.parquet", layout::job(table, &job));
        let (bytes, etag) = (rows * 10, format!("etag-{attempt}"));
        self.bucket.insert(key.clone(), Sighting::Found { bytes, etag: etag.clone() });
        DataFile {
            key,
            bytes,
            rows,
            checksum: "0".repeat(16),
            footer_crc: None,
            times: Vec::new(),
            etag,
            blocks: job.bundle.blocks(),
        }
    }

    pub fn stage(&mut self, job: &str, rows: u64) -> Commit {
        Commit { job: id(job), manifest: Manifest::Files(vec![self.upload(job, 1, rows)]) }
    }

    /// Opens a run, commits `rows` rows to each of its bundles, and closes it.
    pub fn write(&mut self, run: &str, target: &str, bundles: Range<u64>, rows: u64) {
        self.open(run, target, bundles.clone());
        for bundle in bundles {
            let commit = self.stage(&format!("{run}.{}.0", bundle * 1000), rows);
            assert_eq!(self.commit(&commit), committed(rows));
        }
        self.close(run);
    }

    /// Imports one file for each of `bundles`.
    pub fn import(&mut self, name: &str, bundles: &[u64]) -> Result<Answer> {
        let file = |bundle: &u64| SourceFile {
            bucket: "chain".into(),
            key: format!("logs/{bundle}.parquet"),
            bytes: 100,
            rows: 10,
            footer_crc: None,
            origin: Default::default(),
            etag: "etag".into(),
            blocks: BundleId(*bundle).blocks(),
        };
        self.import_files(name, bundles.iter().map(file).collect())
    }

    pub fn import_files(&mut self, name: &str, files: Vec<SourceFile>) -> Result<Answer> {
        let import = Import {
            columns: vec![SourceColumn::new("block_number", "UInt32")],
            block_column: "block_number".into(),
            listing: Listing::whole(BundleSet::covering(files.iter().map(|it| it.blocks)), files),
        };
        let (_, new_table) = self.fresh();
        self.edit(Edit::Import {
            name: id(name),
            import: PagedImport::new(import)?.into(),
            stamps: Default::default(),
            new_table,
            data_bucket: DATA_BUCKET.into(),
        })
    }

    pub fn table(&self, name: &str) -> Table {
        read::table(&self.state, &id(name)).unwrap()
    }

    /// Each bundle of a target with its rows, having checked that its files are all there.
    pub fn rows(&self, name: &str) -> Vec<(u64, u64)> {
        let TableContent::Target(partitions) = read::files(&self.state, &id(name)).unwrap().content
        else {
            panic!("{name} is not a target")
        };
        let files = || partitions.iter().flat_map(|partition| &partition.files);
        assert!(files().all(|file| self.bucket.contains_key(&file.key)), "{name} has lost a file");
        assert_eq!(self.table(name).totals.rows, files().map(|file| file.rows).sum::<u64>());
        let rows = |files: &[DataFile]| files.iter().map(|file| file.rows).sum();
        partitions.iter().map(|it| (it.job.bundle.0, rows(&it.files))).collect()
    }

    pub fn expire(&mut self) {
        let retention = self.config.retention;
        for table in collect::expiring_tables(&self.state, self.now.wall, retention).unwrap() {
            while let Ok(Answer::Expired { more: true, .. }) = self.command(Command::Expire(table))
            {
            }
        }
    }

    pub fn lapsed_offers(&self) -> Vec<Offer> {
        collect::lapsed_offers(&self.state, self.now.wall).unwrap()
    }

    /// One background pass. Returns how many objects it looked at.
    pub fn collect(&mut self) -> usize {
        self.expire();
        let lapsed = self.lapsed_offers();
        self.command(Command::WithdrawOffers(lapsed)).unwrap();
        for id in collect::lapsed_censuses(&self.state, self.now.wall).unwrap() {
            while let Answer::Expired { more: true, .. } =
                self.command(Command::AbandonCensus(id)).unwrap()
            {}
        }
        let mut looked_at = 0;
        for sweep in collect::due_sweeps(&self.state, self.now.wall).unwrap() {
            let prefixes = sweep.area.prefixes();
            let all = self.bucket.keys().cloned().collect::<Vec<_>>();
            let keys: Vec<_> = all
                .iter()
                .map(String::as_str)
                .filter(|key| prefixes.iter().any(|it| key.starts_with(it)))
                .collect();
            looked_at += keys.len();
            let verdicts = collect::garbage(&self.state, self.config.sabotaged, &keys).unwrap();
            for (key, _) in keys.iter().zip(verdicts).filter(|(_, garbage)| *garbage) {
                self.bucket.remove(*key);
            }
            self.command(Command::Swept(vec![sweep])).unwrap();
        }
        looked_at
    }
}

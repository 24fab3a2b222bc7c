//! What users, and the server on their behalf, do to a [`World`].

use std::ops::Range;
use std::str::FromStr;

use rebundle_catalog_core::{self as catalog, Peer, read};
use rebundle_model::api::runs::{BlockBounds, BundleStatus, FunctionRun, RunState, RunStatus};
use rebundle_model::api::tables::{Import, Partition, TableContent};
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::schema::{Column, ColumnType, SourceColumn};
use rebundle_model::slot_link::{Checked, PythonFacts};
use rebundle_model::table::{Listing, Origin, SourceFile};
use rebundle_model::{BlockRange, BundleId, Problem, TableId, UnixMillis};
use rebundle_scheduler_core::{
    Answer, CallId, CheckedRun, Command, Event, Order, Submission, Submitted, stored,
};
use uuid::Uuid;

use super::{MAY_BE_REFUSED, ROW_BYTES, World};

pub fn id<T: FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().unwrap()
}

/// A run to submit. By default `ada` copies all of `logs` into a table named after the run.
#[derive(Clone)]
pub struct Ask {
    pub run: String,
    pub user: String,
    /// With spaces between them.
    pub from: String,
    pub into: String,
    pub bundles: Option<Range<u64>>,
    pub splitting: Splitting,
    /// A Python function's `SOURCE`.
    pub query: Option<String>,
    pub transforms_table: bool,
    pub priority: i8,
    pub allow_shrink: bool,
    pub rewrite: bool,
    /// The bundles that only their output can clear.
    pub watched: std::ops::Range<u64>,
    pub column: ColumnType,
}

impl Ask {
    pub fn new(run: &str) -> Self {
        Self {
            run: run.into(),
            user: "ada".into(),
            from: "logs".into(),
            into: run.into(),
            bundles: None,
            splitting: Splitting::Rows,
            query: None,
            transforms_table: false,
            priority: 0,
            allow_shrink: false,
            rewrite: false,
            watched: 0..0,
            column: ColumnType::String,
        }
    }

    pub fn by(self, user: &str) -> Self {
        Self { user: user.into(), ..self }
    }

    pub fn table(self, table: &str) -> Self {
        Self { into: table.into(), ..self }
    }

    pub fn reading(self, tables: &str) -> Self {
        Self { from: tables.into(), ..self }
    }

    pub fn only(self, bundles: Range<u64>) -> Self {
        Self { bundles: Some(bundles), ..self }
    }

    pub fn split(self, splitting: Splitting) -> Self {
        Self { splitting, ..self }
    }
}

impl World {
    pub fn listing(&self) -> Listing {
        let file = |(bundle, rows): (u64, &u64)| SourceFile {
            bucket: "chain".into(),
            key: format!("logs/{bundle}.parquet"),
            bytes: rows * ROW_BYTES,
            rows: *rows,
            footer_crc: None,
            origin: Origin { is_shuffled: self.shuffled == Some(bundle), ..Default::default() },
            etag: if self.rewritten.contains(&bundle) { "new" } else { "etag" }.into(),
            blocks: BundleId(bundle).blocks(),
        };
        let in_parts = |whole: SourceFile| {
            let Some(parts) = self.parts.get(&BundleId::of_block(whole.blocks.start).0) else {
                return vec![whole];
            };
            let part = |(number, blocks): (usize, &BlockRange)| SourceFile {
                key: format!("{}.{number}", whole.key),
                bytes: whole.bytes / parts.len() as u64,
                rows: whole.rows / parts.len() as u64,
                blocks: *blocks,
                ..whole.clone()
            };
            parts.iter().enumerate().map(part).collect()
        };
        Listing {
            covered: (0..self.rows.len() as u64).map(BundleId).collect(),
            files: (0..).zip(&self.rows).map(file).flat_map(in_parts).collect(),
            ..Listing::default()
        }
    }

    pub(super) fn import(&mut self) {
        self.import_as("logs", 0);
    }

    /// Another source like `logs`. Each needs a number of its own.
    pub fn import_as(&mut self, name: &str, number: u128) {
        let import = Import {
            columns: vec![SourceColumn::new("block_number", "UInt32")],
            block_column: "block_number".into(),
            listing: self.listing(),
        };
        let new_table = TableId(Uuid::from_u128(u128::MAX - number));
        let edit = catalog::Edit::Import {
            name: id(name),
            import: catalog::PagedImport::new(import).unwrap().into(),
            stamps: Default::default(),
            new_table,
            data_bucket: "data".into(),
        };
        self.edit(Peer(0), edit);
    }

    /// Makes a new version of `logs`, in which this bundle has another file.
    pub fn import_again(&mut self, bundle: u64) {
        self.rewritten.push(bundle);
        self.import();
        self.pass(100);
    }

    /// Likewise, but the bundle's rows are then in equal files of these blocks.
    pub fn import_in_files(&mut self, bundle: u64, blocks: &[BlockRange]) {
        self.parts.insert(bundle, blocks.to_vec());
        self.import_again(bundle);
    }

    /// Likewise, in one file that is not sorted by block.
    pub fn import_shuffled(&mut self, bundle: u64) {
        self.shuffled = Some(bundle);
        self.import_again(bundle);
    }

    pub fn call(&mut self, command: Command) -> CallId {
        self.serial += 1;
        let call = CallId(self.serial);
        self.step(Event::Call { call, command });
        call
    }

    pub fn is_answered(&self, call: CallId) -> bool {
        self.answers.contains_key(&call)
    }

    fn answer(&mut self, call: CallId) -> Result<Answer, Problem> {
        self.until(|world| world.is_answered(call));
        self.answers.remove(&call).unwrap()
    }

    pub fn status_answer(&mut self, call: CallId) -> Result<RunStatus, Problem> {
        match self.answer(call)? {
            Answer::Run(status) => Ok(*status),
            other @ Answer::Described(_) => panic!("expected a status, got {other:?}"),
        }
    }

    pub fn command(&mut self, command: Command) -> Result<RunStatus, Problem> {
        let call = self.call(command);
        self.status_answer(call)
    }

    pub fn order(&mut self, run: &str, order: Order, revision: u64) -> Result<RunStatus, Problem> {
        self.command(Command::Order { run: id(run), order, revision })
    }

    pub fn cancel(&mut self, run: &str) -> Result<RunStatus, Problem> {
        self.order(run, Order::Cancel, self.status(run).revision)
    }

    pub fn resume(&mut self, run: &str) -> Result<RunStatus, Problem> {
        self.order(run, Order::Resume, self.status(run).revision)
    }

    pub fn close(&mut self, run: &str) -> Result<RunStatus, Problem> {
        self.order(run, Order::Close, self.status(run).revision)
    }

    /// Asks the catalog to drop the table, and returns whether it did.
    pub fn drops(&mut self, table: &str) -> bool {
        self.edit(MAY_BE_REFUSED, catalog::Edit::Drop(id(table)));
        self.pass(100);
        read::table(&self.catalog_store, &id(table)).is_err()
    }

    pub fn describe(&mut self, ask: &Ask) -> CallId {
        self.call(Command::Describe {
            sources: ask.from.split(' ').map(id).collect(),
            target: id(&ask.into),
            redo: None,
        })
    }

    /// Describes the run's tables, and gives the submit that a passed check would.
    pub fn prepare(&mut self, ask: &Ask) -> Command {
        let call = self.describe(ask);
        self.checked(ask, call)
    }

    pub fn checked(&mut self, ask: &Ask, call: CallId) -> Command {
        let Ok(Answer::Described(described)) = self.answer(call) else { panic!("no such source") };
        let bundles = ask.bundles.clone().unwrap_or(0..self.rows.len() as u64);
        let column = |name: &str, ty| Column::new(name, ty);
        let request = FunctionRun {
            rewrite: ask.rewrite,
            function: Function::new(Language::Sql, "copy"),
            into: id(&ask.into),
            from: Vec::new(),
            blocks: vec![BlockBounds {
                start: Some(bundles.start * 1000),
                end: Some(bundles.end * 1000),
            }],
            skip_gaps: false,
            allow_other_chain: false,
            per_bundle: false,
            allow_shrink: ask.allow_shrink,
            evolve_schema: false,
            null_if_missing: Vec::new(),
            redo: None,
            block_column: None,
            priority: ask.priority,
            task_timeout: None,
            unique: Vec::new(),
            check: Vec::new(),
            drop_checks: false,
            diff: false,
        };
        let checked = Checked {
            columns: vec![
                column("block_number", ColumnType::Long),
                column("x", ask.column.clone()),
            ],
            splitting: ask.splitting,
            lock: None,
            explain: String::new(),
            reads_clock: false,
            stamps: Box::default(),
            hashes: Default::default(),
            read_share: 1.0,
            flow: None,
            columns_read: Default::default(),
            python: Box::new(PythonFacts {
                query: ask.query.clone(),
                transforms_table: ask.transforms_table,
                ..Default::default()
            }),
            preview: Vec::new(),
        };
        let checked = CheckedRun {
            clearance: None,
            ends: Default::default(),
            other_digests: Vec::new(),
            request,
            digest: "digest".into(),
            checked,
            described,
            bundles: bundles.map(BundleId).collect(),
            skipped: 0,
            unproven: None,
            watched: ask.watched.clone().map(BundleId).collect(),
            block_column: "block_number".into(),
            new_table: TableId(Uuid::from_u128(call.0.into())),
        };
        self.submission(&ask.run, &ask.user, Submitted::Function(Box::new(checked)))
    }

    fn submission(&self, run: &str, user: &str, work: Submitted) -> Command {
        let submitted_at = UnixMillis(self.now);
        Command::Submit(Box::new(Submission {
            run: id(run),
            seq: None,
            user: id(user),
            submitted_at,
            work,
        }))
    }

    pub fn try_submit(&mut self, ask: &Ask) -> Result<RunStatus, Problem> {
        let submit = self.prepare(ask);
        self.command(submit)
    }

    pub fn submit(&mut self, ask: Ask) -> RunStatus {
        self.try_submit(&ask).unwrap()
    }

    pub fn roll_back(&mut self, run: &str, undone: &str) -> Result<RunStatus, Problem> {
        let call = self.send_rollback(run, undone);
        self.status_answer(call)
    }

    pub fn send_rollback(&mut self, run: &str, undone: &str) -> CallId {
        self.call(self.submission(run, "ada", Submitted::Rollback(id(undone))))
    }

    pub fn find(&self, run: &str) -> Option<RunStatus> {
        let closed =
            || Some(stored::status(self.store.get(&stored::closed_key(&id(run)))?).unwrap());
        self.scheduler.status(self.clock(), &id(run)).or_else(closed)
    }

    pub fn status(&self, run: &str) -> RunStatus {
        let status = self.find(run).unwrap();
        let it = status.counts;
        let settled = it.committed + it.superseded + it.failed;
        assert_eq!(it.total, it.pending + it.running + it.committing + it.unresolved + settled);
        status
    }

    pub fn bundles(&self, run: &str) -> Vec<BundleStatus> {
        let records = || self.records(&stored::run_prefix(&id(run)));
        let stored = || stored::bundles(&id(run), &records()).unwrap();
        self.scheduler.bundles(&id(run)).unwrap_or_else(stored)
    }

    #[track_caller]
    pub fn wait(&mut self, run: &str) -> RunStatus {
        let start = self.now;
        while !self.status(run).state.has_ended() {
            assert!(self.now < start + super::PATIENCE_MS, "{:#?}", self.status(run));
            self.pass(5);
        }
        self.status(run)
    }

    /// Waits until the run is done. Returns how long it took from its submit.
    #[track_caller]
    pub fn finish(&mut self, run: &str) -> u64 {
        let status = self.wait(run);
        assert_eq!((status.state, &self.alarms[..]), (RunState::Done, &[][..]), "{status:#?}");
        self.now - status.submitted_at.0
    }

    pub fn partitions(&self, table: &str) -> Vec<Partition> {
        match read::files(&self.catalog_store, &id(table)).unwrap().content {
            TableContent::Target(partitions) => partitions,
            TableContent::Imported(_) => panic!("{table} is not a target"),
        }
    }

    /// The run that holds each bundle of a table.
    pub fn holders(&self, table: &str) -> Vec<String> {
        self.partitions(table).iter().map(|partition| partition.job.run.to_string()).collect()
    }

    pub fn bytes_read(&self) -> u64 {
        self.workers.iter().map(|worker| worker.bytes_read).sum()
    }
}

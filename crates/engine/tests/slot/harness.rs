//! A store, and a slot on a thread, with the worker's side of the link.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use itertools::Itertools;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::properties::WriterProperties;
use rebundle_columnar::Footer;
use rebundle_model::connection::StoreAccess;
use rebundle_model::hash_keys::HashQuestion;
use rebundle_model::plan::{Function, Language, RunPlan, Splitting};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::slot_link::{Check, Checked, FromSlot, PythonSetup, SlotSetup, ToSlot};
use rebundle_model::stages::{Stage, make_whole_table};
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::worker_link::{Ending, Report, SpanResult, Task};
use rebundle_model::*;
use rebundle_store::{Config, Server};
use rebundle_testkit::{Condition, Gate, Proxy};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use uuid::Uuid;

pub const BUNDLE: BundleId = BundleId(1);
pub const SUBMITTED_AT: UnixMillis = UnixMillis(1_700_000_000_000);
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Table {
    pub pin: TablePin,
    pub files: Vec<SourceFile>,
}

pub struct World {
    server: Server,
    pub store: Arc<dyn ObjectStore>,
    pub runtime: Runtime,
    /// The prepared Python of its slots.
    pub interpreter: Option<PathBuf>,
    dir: TempDir,
}

impl World {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.unwrap();
        let config = Config::generate(dir.path().join("store"));
        let server = runtime.block_on(Server::start(config)).unwrap();
        let store = Arc::new(rebundle_s3::connect(&server.access()).unwrap());
        let interpreter = std::env::var_os("REBUNDLE_TEST_PYTHON").map(Into::into);
        Self { server, store, runtime, interpreter, dir }
    }

    /// One file for each batch.
    pub fn table(&self, name: &str, files: &[RecordBatch], row_group_rows: usize) -> Table {
        let encode = |batch: &RecordBatch| {
            let options =
                WriterProperties::builder().set_max_row_group_row_count(Some(row_group_rows));
            let mut writer =
                ArrowWriter::try_new(Vec::new(), batch.schema(), Some(options.build())).unwrap();
            writer.write(batch).unwrap();
            writer.into_inner().unwrap()
        };
        self.import(name, files.iter().map(encode))
    }

    pub fn import(&self, name: &str, files: impl IntoIterator<Item = Vec<u8>>) -> Table {
        let mut columns = Vec::new();
        let upload = |bytes: Vec<u8>| {
            let (key, size) = (format!("uploads/{}", Uuid::new_v4()), bytes.len() as u64);
            let footer = Footer::parse(&key, &bytes, size).unwrap();
            columns = rebundle_columnar::unify([(name, footer.schema().as_ref())]).unwrap();
            let put = self.runtime.block_on(self.store.put(&key.as_str().into(), bytes.into()));
            SourceFile {
                bucket: self.server.access().bucket,
                key,
                bytes: size,
                rows: footer.rows(),
                footer_crc: None,
                origin: Default::default(),
                etag: put.unwrap().e_tag.unwrap(),
                blocks: footer.block_bounds("block_number").unwrap_or(BUNDLE.blocks()),
            }
        };
        let files = files.into_iter().map(upload).collect();
        let pin = TablePin {
            name: name.parse().unwrap(),
            id: TableId(Uuid::new_v4()),
            version: TableVersion(1),
            columns: Columns::Imported(columns),
            block_column: "block_number".into(),
        };
        Table { pin, files }
    }

    pub fn access(&self) -> StoreAccess {
        self.server.access()
    }

    /// Access over a link that is in this condition, until its proxy is set to another.
    pub fn access_over(&self, condition: Condition) -> (StoreAccess, Proxy) {
        let store = self.access().endpoint.trim_start_matches("http://").parse().unwrap();
        let proxy = self.runtime.block_on(Proxy::start(store));
        proxy.set(condition);
        (StoreAccess { endpoint: proxy.url(), ..self.access() }, proxy)
    }

    pub fn gate(&self) -> Gate {
        Gate::under(self.dir.path())
    }

    pub fn slot(&self) -> Slot {
        self.slot_with(self.access(), 512 << 20, Duration::from_secs(3600))
    }

    pub fn slot_with(&self, store: StoreAccess, memory: u64, checkpoints: Duration) -> Slot {
        self.guarded_slot(store, memory, checkpoints, |_, _| Ok(()))
    }

    pub fn slot_that_is_short_of_memory(&self) -> Slot {
        self.guarded_slot(self.access(), 512 << 20, Duration::from_secs(3600), |_, pool| {
            pool.set_short_of_memory(true);
            Ok(())
        })
    }

    fn guarded_slot(
        &self,
        store: StoreAccess,
        memory: u64,
        checkpoints: Duration,
        guard: fn(u64, rebundle_columnar::Io) -> std::io::Result<()>,
    ) -> Slot {
        let (slot_input, input) = std::io::pipe().unwrap();
        let (output, slot_output) = std::io::pipe().unwrap();
        let serve = move || {
            let input = BufReader::new(slot_input);
            rebundle_engine::serve_guarded(input, slot_output, checkpoints, guard).unwrap();
        };
        let thread = thread::Builder::new().stack_size(32 << 20).spawn(serve).unwrap();
        Slot { thread: Some(thread), ..self.link(input, output, store, memory) }
    }

    /// Sets up the slot at the far end of two pipes.
    pub fn link(
        &self,
        mut input: impl Write + Send + 'static,
        output: impl Read + Send + 'static,
        store: StoreAccess,
        memory: u64,
    ) -> Slot {
        let scratch = self.dir.path().join(Uuid::new_v4().to_string());
        let interpreter = self.interpreter.clone();
        let python = PythonSetup { interpreter, ..PythonSetup::default() };
        let setup = SlotSetup { store, authority: None, cache: None, memory, scratch, python };
        writeln!(input, "{}", serde_json::to_string(&setup).unwrap()).unwrap();
        let (sender, messages) = mpsc::channel();
        thread::spawn(move || {
            for line in BufReader::new(output).lines() {
                let _ = sender.send(serde_json::from_str(&line.unwrap()).unwrap());
            }
        });
        Slot {
            input: Box::new(input),
            messages,
            thread: None,
            per_bundle: true,
            stages: Vec::new(),
            sample_time: PATIENCE / 2,
            serial: 0,
        }
    }

    /// Every row of the results as text, in the order of their spans and files.
    pub fn rows(&self, results: &[SpanResult]) -> Vec<String> {
        let mut rows = Vec::new();
        for file in results.iter().flat_map(|result| &result.files) {
            let get = async { self.store.get(&file.key.as_str().into()).await?.bytes().await };
            let bytes = self.runtime.block_on(get).unwrap();
            let before = rows.len();
            for batch in ParquetRecordBatchReaderBuilder::try_new(bytes).unwrap().build().unwrap() {
                rows.extend(text_rows(&batch.unwrap()));
            }
            assert_eq!((rows.len() - before) as u64, file.rows);
        }
        rows
    }
}

pub fn text_rows(batch: &RecordBatch) -> Vec<String> {
    let options = FormatOptions::new().with_null("null");
    let columns: Vec<_> =
        batch.columns().iter().map(|c| ArrayFormatter::try_new(c, &options).unwrap()).collect();
    let row = |at| columns.iter().map(|c| c.value(at).to_string()).collect::<Vec<_>>().join("|");
    (0..batch.num_rows()).map(row).collect()
}

pub fn sql(text: &str) -> Function {
    Function::new(Language::Sql, text)
}

pub struct Slot {
    input: Box<dyn Write + Send>,
    messages: mpsc::Receiver<FromSlot>,
    pub thread: Option<JoinHandle<()>>,
    /// What its checks say. Most tests are of one bundle by itself.
    pub per_bundle: bool,
    pub stages: Vec<Stage>,
    /// By default so long that only its rows end a sample.
    pub sample_time: Duration,
    serial: u64,
}

/// All that one attempt reported.
#[derive(Debug)]
pub struct Attempt {
    pub results: Vec<SpanResult>,
    pub ending: Ending,
}

impl Attempt {
    /// The end of its results, which must follow one another from `start`.
    pub fn tiles_from(&self, start: u64) -> u64 {
        self.results.iter().fold(start, |position, result| {
            assert!(result.span.start == position && !result.span.is_empty(), "{self:?}");
            result.span.end
        })
    }

    pub fn row_count(&self) -> u64 {
        self.results.iter().flat_map(|result| &result.files).map(|file| file.rows).sum()
    }
}

impl Slot {
    pub fn send(&mut self, message: ToSlot) {
        writeln!(self.input, "{}", serde_json::to_string(&message).unwrap()).unwrap();
    }

    pub fn next(&self) -> FromSlot {
        self.messages.recv_timeout(PATIENCE).expect("the slot is silent")
    }

    pub fn sources(&mut self, text: &str) -> Result<Vec<TableName>, Problem> {
        self.send(ToSlot::Sources(sql(text)));
        match self.next() {
            FromSlot::Sources(answer) => answer,
            other => panic!("{other:?}"),
        }
    }

    /// Checks `text` over those of `tables` that it names, as a scheduler does.
    pub fn check(
        &mut self,
        text: &str,
        tables: &[&Table],
        target: Option<Vec<Column>>,
        preview_rows: usize,
    ) -> Result<(Checked, Vec<Table>), Problem> {
        let names = self.sources(text)?;
        let used = tables.iter().filter(|table| names.contains(&table.pin.name));
        let used: Vec<Table> = used.map(|table| (*table).clone()).collect();
        self.check_function(sql(text), &used, target, preview_rows).map(|checked| (checked, used))
    }

    pub fn check_function(
        &mut self,
        function: Function,
        used: &[Table],
        target: Option<Vec<Column>>,
        preview_rows: usize,
    ) -> Result<Checked, Problem> {
        let check = Check {
            stages: self.stages.clone(),
            function,
            sources: used.iter().map(|table| table.pin.clone()).collect(),
            whole: Vec::new(),
            target,
            block_column: self.block_column(),
            submitted_at: SUBMITTED_AT,
            per_bundle: self.per_bundle,
            checks: Default::default(),
            samples: vec![(BUNDLE, used.iter().map(|table| table.files.clone()).collect())],
            earlier_lock: None,
            preview_rows,
            sample_time: self.sample_time,
        };
        self.send(ToSlot::Check(Box::new(check.clone())));
        let FromSlot::Checked(checked) = self.next() else { panic!("the slot gave no check") };
        let mut checked = checked?;
        if let Some(function) = check.hashes(&checked) {
            self.send(ToSlot::Hashes(Box::new(function.clone())));
            let FromSlot::Hashes(uses) = self.next() else { panic!("the slot named no hashes") };
            let question =
                HashQuestion { user: "ann".parse()?, function: function.into(), uses: uses? };
            let files = used.iter().map(|it| it.files.clone()).collect();
            let inspect = |question| {
                self.send(ToSlot::Inspect(question));
                loop {
                    if let FromSlot::Inspected(facts) = self.next() {
                        return facts;
                    }
                }
            };
            if rebundle_hashes::check_alone(&question, files, inspect)? {
                checked.splitting = question.uses.splitting;
            }
        }
        Ok(checked)
    }

    /// Checks `text` and makes a run of it.
    pub fn submit(&mut self, text: &str, tables: &[&Table]) -> Run {
        let checked = self.check(text, tables, None, 0);
        let (checked, used) = checked.unwrap_or_else(|problem| panic!("{text}: {problem:?}"));
        self.run_of(sql(text), checked, used)
    }

    pub fn submit_function(&mut self, function: Function, used: &[Table]) -> Run {
        let checked = self.check_function(function.clone(), used, None, 0);
        let checked = checked.unwrap_or_else(|problem| panic!("{}: {problem:?}", function.text));
        self.run_of(function, checked, used.to_vec())
    }

    fn block_column(&self) -> String {
        if make_whole_table(&self.stages) { String::new() } else { "block_number".into() }
    }

    fn run_of(&self, function: Function, mut checked: Checked, used: Vec<Table>) -> Run {
        (1..).zip(&mut checked.columns).for_each(|(id, column)| column.id = id);
        let plan = RunPlan {
            run: Uuid::new_v4().to_string().parse().unwrap(),
            function,
            lock: checked.lock,
            splitting: checked.splitting,
            sources: used.iter().map(|table| table.pin.clone()).collect(),
            whole: Vec::new(),
            target: TableId(Uuid::new_v4()),
            columns: checked.columns,
            block_column: self.block_column(),
            submitted_at: SUBMITTED_AT,
            task_timeout: PATIENCE,
            replay: Vec::new(),
            checks: None,
            is_diff: false,
            stages: self.stages.clone(),
        };
        Run { plan, inputs: used.into_iter().map(|table| table.files).collect() }
    }

    /// It is cut by blocks if any of the runs must be.
    pub fn start(&mut self, runs: &[&Run], span: Span) -> Task {
        self.start_as(runs, span, runs.iter().any(|run| run.plan.splitting == Splitting::Blocks))
    }

    pub fn start_as(&mut self, runs: &[&Run], span: Span, by_blocks: bool) -> Task {
        let sources = runs.iter().flat_map(|run| run.plan.sources.iter().zip(&run.inputs));
        let sources = sources.map(|(pin, files)| (pin.id, files.clone()));
        let (tables, inputs) = sources.unique_by(|(table, _)| *table).unzip();
        runs.iter().for_each(|run| self.send(ToSlot::Plan(Arc::new(run.plan.clone()))));
        self.serial += 1;
        let job = |run: &&Run| JobId { run: run.plan.run.clone(), bundle: BUNDLE, generation: 0 };
        let task = Task {
            id: TaskId { epoch: Epoch(1), serial: self.serial },
            by_blocks,
            tables,
            digests: None,
            staged: None,
            bundle: BUNDLE,
            span,
            jobs: runs.iter().map(job).collect(),
            inputs,
        };
        self.send(ToSlot::Run(task.clone()));
        task
    }

    /// Each job's attempt, once all have ended. `watch` sees every message on the way.
    pub fn follow(
        &mut self,
        task: &Task,
        mut watch: impl FnMut(&mut Self, &FromSlot),
    ) -> Vec<Attempt> {
        let mut results = vec![Vec::new(); task.jobs.len()];
        let mut endings = vec![None; task.jobs.len()];
        let place = |attempt: &AttemptId| {
            task.jobs.iter().position(|job| attempt.task == task.id && *job == attempt.job)
        };
        while endings.iter().any(Option::is_none) {
            let message = self.next();
            watch(self, &message);
            match message {
                FromSlot::Report(Report::Result(result))
                    if let Some(at) = place(&result.attempt) =>
                {
                    assert_eq!(endings[at], None, "a result after the end");
                    results[at].push(result);
                }
                FromSlot::Report(Report::Ended { attempt, ending })
                    if let Some(at) = place(&attempt) =>
                {
                    assert_eq!(endings[at].replace(ending), None, "a second end");
                }
                _ => {}
            }
        }
        let attempt =
            |(results, ending): (_, Option<_>)| Attempt { results, ending: ending.unwrap() };
        results.into_iter().zip(endings).map(attempt).collect()
    }

    pub fn attempt(&mut self, run: &Run, span: Span) -> Attempt {
        let task = self.start(&[run], span);
        self.follow(&task, |_, _| {}).remove(0)
    }

    /// Runs a span that must finish, in results that tile it.
    pub fn complete(&mut self, run: &Run, span: Span) -> Attempt {
        let attempt = self.attempt(run, span);
        assert_eq!(attempt.ending, Ending::Finished, "{}", run.plan.function.text);
        assert_eq!(attempt.tiles_from(span.start), span.end);
        attempt
    }
}

#[derive(Clone)]
pub struct Run {
    pub plan: RunPlan,
    pub inputs: Vec<Vec<SourceFile>>,
}

impl Run {
    pub fn all(&self) -> Span {
        Span { start: 0, end: self.plan.splitting.extent(&self.inputs[0]) }
    }
}

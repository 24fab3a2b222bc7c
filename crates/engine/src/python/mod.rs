//! Python functions, as the task runner sees them.
//!
//! A function has at most one process in a slot. A call takes it, and gives it back only if it
//! ends cleanly, so that a call that fails or is abandoned leaves nothing for the next one.
//! All calls of a task go to one process, with an empty folder. That process is new, unless the function is
//! stateless and an earlier task of its run has left one.

mod check;
mod costs;
mod cuts;
mod digest;
mod sources;
mod trials;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::slot_link::ColumnsRead;
use rebundle_model::table::TablePin;
use rebundle_model::{BUNDLE_BLOCKS, Problem, ProblemKind};
use rebundle_python::{
    Description, Entry, Event, Failure, Hold, Host, Packages, Parked, Session, Starter, Terms,
    Versions,
};
use serde::{Deserialize, Serialize};

pub use self::check::{check, query_of};
use crate::function::Batching;
use crate::query::Query;
use crate::sql::{SqlFunction, Ties};
use crate::task::light_slices;
use crate::{Batches, Call, Fault, Function, Input, Printer, Route};

/// A call costs about a millisecond in the interpreter, whatever its size.
const BATCH_ROWS: usize = 16384;

/// What the check fixes for every worker, so that none needs a process to plan its reads.
#[derive(Clone, Serialize, Deserialize)]
struct Lock {
    /// Set for a `transform` that gets whole blocks. One in a run of stored format 1 gets any rows.
    batch_rows: Option<u64>,
    /// It is called for each block, so that no bounds of ours can show in its rows. A file turns
    /// this off with `BATCH_ROWS`, to spare a fixed cost for each call: see journal/python-cuts.md.
    #[serde(default)]
    by_block: bool,
    /// Its file says so. Only then may a new process take over inside a bundle.
    #[serde(default)]
    is_stateless: bool,
    /// Its sample gave little output for each row, so it needs no small first call.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_light: bool,
    /// Its sections are as large as its batches may be. A span owns whole sections, so a run keeps those
    /// that it began with.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_full_sections: bool,
    /// Its `SOURCE`, which every worker gets from here, whatever the file computes there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    query: Option<String>,
    /// That query is right only while certain hashes lie in one bundle.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    ties_by_hash: bool,
    /// What the scheduler's prepared interpreter had of the function's dependencies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    prepared: Option<Versions>,
    /// For each source.
    reads: Vec<Vec<String>>,
    packages: Option<Packages>,
}

impl Lock {
    fn parse(text: &str) -> Result<Self, Problem> {
        toml::from_str(text)
            .map_err(|error| Problem::invalid(format!("cannot read the run's lock: {error}")))
    }

    fn batching(&self) -> Option<Batching> {
        let Self { by_block, is_stateless, is_light, has_full_sections, .. } = *self;
        self.batch_rows.map(|rows| Batching {
            rows,
            by_block,
            is_stateless,
            is_light,
            has_full_sections,
        })
    }

    /// For processes with just these packages.
    async fn starter(&self, host: &Host, function: &str) -> Result<Starter, Problem> {
        let starter = host.starter(function, self.packages.as_ref()).await?;
        if let Some(pinned) = &self.prepared {
            let own = starter.versions()?;
            if let Some((name, version)) = pinned.iter().find(|it| own.get(it.0) != Some(it.1)) {
                return Err(Problem::invalid(format!(
                    "the prepared interpreter lacks {name} {version}, which the run began with"
                )));
            }
        }
        Ok(starter)
    }
}

pub struct PythonFunction {
    program: Program,
    entry: Entry,
    batching: Option<Batching>,
    query: Option<Query>,
    /// What the process gets: the columns of each source, or of the query.
    reads: Vec<SchemaRef>,
    routes: Vec<Route>,
    idle: Mutex<Option<Session>>,
    /// It leaves its process to its next task.
    may_park: bool,
    parked: Mutex<Option<Parked>>,
    /// Between two of its turns in one task, with the state of that task's calls.
    paused: Mutex<Option<Parked>>,
    /// There has been a call since [`Function::forget`].
    is_under_way: AtomicBool,
}

/// All that a new process needs.
struct Program {
    starter: Starter,
    terms: Terms,
}

impl Program {
    async fn start(&self, print: &Printer) -> Result<(Session, Description), Failure> {
        self.starter.trim_slot(|| mimalloc::collect(true));
        self.starter.start(&self.terms, &**print).await
    }
}

impl PythonFunction {
    /// `plan_sql` plans a query over the run's tables.
    pub async fn load(
        host: &Host,
        plan: &RunPlan,
        plan_sql: impl AsyncFnOnce(&str, Ties) -> Result<SqlFunction, Problem>,
    ) -> Result<Self, Problem> {
        let lock = Lock::parse(plan.lock.as_deref().unwrap_or_default())?;
        // The same packages served at submit, so whatever is amiss now lies with this node.
        let starter = lock.starter(host, &plan.function.text).await;
        let starter = starter.map_err(|it| Problem { kind: ProblemKind::Unavailable, ..it })?;
        let keywords = sources::keywords(&plan.sources)?;
        let program =
            Program { starter, terms: Terms { keywords, may_query: lock.query.is_some() } };
        let query = match &lock.query {
            Some(text) => {
                let ties = if lock.ties_by_hash { Ties::of(plan) } else { Ties::PerBundle };
                let sql = plan_sql(text, ties).await?;
                Some(Query::new(sql, &plan.block_column)?)
            }
            None => None,
        };
        let reads = sources::schemas(&plan.sources, &lock.reads)?;
        let is_transform = lock.batch_rows.is_some() || plan.splitting == Splitting::Rows;
        let entry = if is_transform { Entry::Transform } else { Entry::TransformBundle };
        let function = Self::new(program, entry, lock.batching(), query, reads);
        Ok(Self { may_park: lock.is_stateless, ..function })
    }

    fn new(
        program: Program,
        entry: Entry,
        batching: Option<Batching>,
        query: Option<Query>,
        reads: Vec<SchemaRef>,
    ) -> Self {
        let (reads, routes) = match &query {
            Some(query) => (vec![Arc::clone(&query.schema)], query.sql.routes().to_vec()),
            None => {
                let routes = Route::each(&reads.iter().map(sources::dense).collect::<Vec<_>>());
                (reads, routes)
            }
        };
        let (idle, may_park, parked, paused, is_under_way) = Default::default();
        Self {
            program,
            entry,
            batching,
            query,
            reads,
            routes,
            idle,
            may_park,
            parked,
            paused,
            is_under_way,
        }
    }

    /// Those that are read of each source.
    fn source_columns(&self) -> &[SchemaRef] {
        self.query.as_ref().map_or(&self.reads, |query| query.sql.reads())
    }

    fn columns_read(&self, sources: &[TablePin]) -> ColumnsRead {
        match &self.query {
            Some(query) => query.sql.columns_read(sources),
            None => crate::check::columns_read(sources, &self.reads),
        }
    }

    async fn take_session(&self, print: &Printer) -> Result<Session, Fault> {
        if self.is_under_way.swap(true, Relaxed) {
            if let Some(paused) = self.paused.lock().take() {
                return paused
                    .wake()
                    .ok_or_else(|| Fault::Memory("its process was evicted".into()));
            }
            let idle = self.idle.lock().take().filter(Session::resume);
            // A new process would go on without what the earlier calls have left.
            return idle.ok_or_else(|| Fault::failed("the function's process ended between calls"));
        }
        let parked = self.parked.lock().take();
        match parked.and_then(Parked::wake) {
            Some(session) => Ok(session),
            None => Ok(self.program.start(print).await?.0),
        }
    }

    fn give_back(&self, mut session: Session) {
        session.suspend();
        *self.idle.lock() = Some(session);
        self.is_under_way.store(true, Relaxed);
    }

    /// One call's output, with the batches that have types but no rows. One without columns either is
    /// only a sign of progress.
    fn output(self: Arc<Self>, argument: Argument, print: Printer) -> Batches {
        let start = async move {
            let mut session = self.take_session(&print).await?;
            let inputs = match argument {
                Argument::Batches(batches) => {
                    session.give(batches, &*print).await?;
                    Vec::new()
                }
                Argument::Bundle(inputs) => {
                    session.open(&self.reads, &*print).await?;
                    inputs.iter().map(|input| in_slices(input).fuse().boxed()).collect()
                }
            };
            let running = Running { function: self, session, inputs, print };
            Ok::<_, Fault>(stream::try_unfold(running, Running::next))
        };
        stream::once(start).try_flatten().boxed()
    }
}

enum Argument {
    /// At least one. `transform` is called on each.
    Batches(Vec<RecordBatch>),
    Bundle(Vec<Input>),
}

struct Running {
    function: Arc<PythonFunction>,
    session: Session,
    inputs: Vec<Batches>,
    print: Printer,
}

impl Running {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>, Fault> {
        loop {
            match self.session.next(&*self.print).await? {
                Event::Output(batch) => return Ok(Some((batch, self))),
                Event::Pulse => {
                    return Ok(Some((RecordBatch::new_empty(Arc::new(Schema::empty())), self)));
                }
                Event::Need(source) => {
                    let input = self.inputs.get_mut(source);
                    let input =
                        input.ok_or_else(|| Fault::failed("the function has no such input"));
                    let batch = input?.try_next().await?;
                    self.session.give(Vec::from_iter(batch), &*self.print).await?;
                }
                Event::Done => {
                    self.function.give_back(self.session);
                    return Ok(None);
                }
            }
        }
    }
}

impl Function for PythonFunction {
    fn routes(&self) -> &[Route] {
        &self.routes
    }

    fn call(self: Arc<Self>, Call { inputs, print, .. }: Call) -> Batches {
        let output = match self.entry {
            // The blocks of a call cross together.
            Entry::Transform if self.batching.is_some() => inputs[0]
                .open()
                .try_chunks(BUNDLE_BLOCKS as usize)
                .map_err(|error| error.1)
                .map_ok(move |some| self.clone().output(Argument::Batches(some), print.clone()))
                .try_flatten()
                .boxed(),
            Entry::Transform => in_slices(&inputs[0])
                .map_ok(move |one| self.clone().output(Argument::Batches(vec![one]), print.clone()))
                .try_flatten()
                .boxed(),
            Entry::TransformBundle => self.output(Argument::Bundle(inputs), print),
        };
        output.try_filter(|batch| future::ready(batch.num_rows() > 0 || is_pulse(batch))).boxed()
    }

    fn query(&self) -> Option<&Query> {
        self.query.as_ref()
    }

    fn hold(&self) -> Option<Hold> {
        Some(self.program.starter.hold())
    }

    fn whole_blocks(&self) -> Option<Batching> {
        self.batching
    }

    fn pause(&self) -> bool {
        if self.may_park {
            self.forget();
        }
        let Some(session) = self.idle.lock().take() else { return true };
        let mut paused = self.paused.lock();
        *paused = session.pause();
        paused.is_some()
    }

    fn forget(&self) {
        self.paused.lock().take();
        if let Some(session) = self.idle.lock().take().filter(|_| self.may_park) {
            *self.parked.lock() = session.park();
        }
        self.is_under_way.store(false, Relaxed);
    }

    fn batch_rows(&self) -> usize {
        BATCH_ROWS
    }
}

/// A scan's views may repeat a wide value, of which the function gets a copy for each row.
fn in_slices(input: &Input) -> Batches {
    input.open().map_ok(|batch| stream::iter(light_slices(batch)).map(Ok)).try_flatten().boxed()
}

fn is_pulse(batch: &RecordBatch) -> bool {
    batch.num_rows() == 0 && batch.num_columns() == 0
}

impl From<Failure> for Fault {
    fn from(Failure { summary, detail, hint, crashed, is_nodes, .. }: Failure) -> Self {
        let hint = hint.map(|hint| format!("\nhint: {hint}")).unwrap_or_default();
        let detail = format!("{}{hint}", detail.as_ref().unwrap_or(&summary));
        if is_nodes {
            return Self::node(&summary, &detail);
        }
        // An exception's values differ from bundle to bundle. An exit code is the cause itself.
        let cause = if crashed { summary } else { Self::without_values(&summary) };
        Self::with_cause(&cause, &detail)
    }
}

//! Python functions, as the task runner sees them.
//!
//! A function has at most one process in a slot. A call takes it, and gives it back only if it
//! ends cleanly, so that a call that fails or is abandoned leaves nothing for the next one.
//! A task's first call finds the function as it was loaded, and its later calls get that process.

mod check;
mod cuts;
mod digest;
mod lookups;
mod recut;
mod sources;
mod trials;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::{BUNDLE_BLOCKS, Problem};
use rebundle_python::{Description, Entry, Event, Failure, Hold, Host, Packages, Session, Starter};
use serde::{Deserialize, Serialize};

pub use self::check::check;
use self::lookups::Tables;
use crate::function::Batching;
use crate::lookup::Lookups;
use crate::{Batches, Call, Fault, Function, Input, Printer};

/// A call costs about a millisecond in the interpreter, whatever its size.
const BATCH_ROWS: usize = 16384;

/// What the check fixes for every worker, so that none needs a process to plan its reads.
#[derive(Serialize, Deserialize)]
struct Lock {
    /// Set for a `transform` that gets whole blocks. One in a run of stored format 1 gets any rows.
    batch_rows: Option<u64>,
    /// It is called for each block, so that no bounds of ours can show in its rows. A file turns
    /// this off with `BATCH_ROWS`, to spare a fixed cost for each call: see journal/python-cuts.md.
    #[serde(default)]
    by_block: bool,
    /// For each source, and then each lookup.
    reads: Vec<Vec<String>>,
    packages: Option<Packages>,
}

impl Lock {
    fn parse(text: &str) -> Result<Self, Problem> {
        toml::from_str(text)
            .map_err(|error| Problem::invalid(format!("cannot read the run's lock: {error}")))
    }
}

pub struct PythonFunction {
    program: Program,
    entry: Entry,
    batching: Option<Batching>,
    reads: Vec<SchemaRef>,
    idle: Mutex<Option<Session>>,
    /// There has been a call since [`Function::forget`].
    is_under_way: AtomicBool,
}

/// All that a new process needs.
struct Program {
    starter: Starter,
    text: String,
    /// Of the sources, and then of the lookups.
    keywords: Vec<String>,
    sources: usize,
    tables: Tables,
}

impl Program {
    async fn start(&self, print: &Printer) -> Result<(Session, Description), Failure> {
        let (files, (sources, lookups)) =
            (self.tables.files(), self.keywords.split_at(self.sources));
        let mut session = self.starter.start(&files)?;
        let description = session.load(&self.text, sources, lookups, &files, &**print).await?;
        Ok((session, description))
    }
}

impl PythonFunction {
    pub async fn load(host: &Host, plan: &RunPlan, lookups: Lookups<'_>) -> Result<Self, Fault> {
        let lock = Lock::parse(plan.lock.as_deref().unwrap_or_default())?;
        let tables = [&plan.sources[..], &plan.lookups].concat();
        let mut reads = sources::schemas(&tables, &lock.reads)?;
        let program = Program {
            starter: host.starter(lock.packages.as_ref()).await?,
            text: plan.function.text.clone(),
            keywords: sources::keywords(&tables)?,
            sources: plan.sources.len(),
            tables: Tables::load(lookups, &reads.split_off(plan.sources.len())).await?,
        };
        let is_transform = lock.batch_rows.is_some() || plan.splitting == Splitting::Rows;
        let entry = if is_transform { Entry::Transform } else { Entry::TransformBundle };
        let batching = lock.batch_rows.map(|rows| Batching { rows, by_block: lock.by_block });
        Ok(Self::new(program, entry, batching, reads))
    }

    fn new(
        program: Program,
        entry: Entry,
        batching: Option<Batching>,
        reads: Vec<SchemaRef>,
    ) -> Self {
        let (idle, is_under_way) = Default::default();
        Self { program, entry, batching, reads, idle, is_under_way }
    }

    async fn take_session(&self, print: &Printer) -> Result<Session, Fault> {
        let idle = self.idle.lock().take().filter(Session::resume);
        if self.is_under_way.swap(true, Relaxed) {
            // A new process would go on without what the earlier calls have left.
            return idle.ok_or_else(|| Fault::failed("the function's process ended between calls"));
        }
        if let Some(mut session) = idle
            && session.reset(&**print).await.unwrap_or(false)
        {
            return Ok(session);
        }
        Ok(self.program.start(print).await?.0)
    }

    fn give_back(&self, mut session: Session) {
        session.suspend();
        *self.idle.lock() = Some(session);
    }

    /// One call's output, with the batches that have types but no rows.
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
                    inputs.iter().map(|input| with_rows(input.open()).fuse().boxed()).collect()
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
                Event::Need(source) => {
                    let input = self.inputs.get_mut(source);
                    let input =
                        input.ok_or_else(|| Fault::failed("the function has no such input"));
                    let batch = input?.try_next().await?;
                    self.session.give(Vec::from_iter(batch), &*self.print).await?;
                }
                Event::Find(lookup, keys) => {
                    let rows = self.function.program.tables.find(lookup, keys).await?;
                    self.session.give(vec![rows], &*self.print).await?;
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
    fn reads(&self) -> &[SchemaRef] {
        &self.reads
    }

    fn call(self: Arc<Self>, Call { inputs, print, .. }: Call) -> Batches {
        with_rows(match self.entry {
            Entry::Transform => with_rows(inputs[0].open())
                // The blocks of a call cross together. Other batches may not fit in memory so.
                .try_chunks(if self.batching.is_some() { BUNDLE_BLOCKS as usize } else { 1 })
                .map_err(|error| error.1)
                .map_ok(move |some| self.clone().output(Argument::Batches(some), print.clone()))
                .try_flatten()
                .boxed(),
            Entry::TransformBundle => self.output(Argument::Bundle(inputs), print),
        })
    }

    fn hold(&self) -> Option<Hold> {
        Some(self.program.starter.hold())
    }

    fn whole_blocks(&self) -> Option<Batching> {
        self.batching
    }

    fn forget(&self) {
        self.is_under_way.store(false, Relaxed);
    }

    fn kept<'a>(&'a self, print: &'a Printer) -> BoxFuture<'a, Result<Option<String>, Fault>> {
        Box::pin(async move {
            if !self.is_under_way.load(Relaxed) {
                return Ok(None);
            }
            let mut session = self.take_session(print).await?;
            let kept = session.kept(&**print).await?;
            self.give_back(session);
            Ok(kept)
        })
    }

    fn batch_rows(&self) -> usize {
        BATCH_ROWS
    }
}

fn with_rows(batches: Batches) -> Batches {
    batches.try_filter(|batch| future::ready(batch.num_rows() > 0)).boxed()
}

impl From<Failure> for Fault {
    fn from(Failure { summary, detail, hint, crashed, .. }: Failure) -> Self {
        let hint = hint.map(|hint| format!("\nhint: {hint}")).unwrap_or_default();
        let detail = format!("{}{hint}", detail.as_ref().unwrap_or(&summary));
        // An exception's values differ from bundle to bundle. An exit code is the cause itself.
        let cause = if crashed { summary } else { Self::without_values(&summary) };
        Self::with_cause(&cause, &detail)
    }
}

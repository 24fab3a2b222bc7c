//! One job's part in a task: its function, and the files that it is writing.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use futures::future::{BoxFuture, OptionFuture, Shared, join};
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_columnar::{MinEntries, conform_keeping_layouts, scan_schema, target_schema};
use rebundle_digest::Digester;
use rebundle_model::Problem;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::worker_link::{Ending, Failure};
use tokio_util::task::TaskTracker;

use super::held::{Held, Rows};
use super::lease::{Checkpoint, LeasedTask};
use super::memo::{self, Memos};
use super::output::{Files, Output};
use super::pace::Pace;
use crate::batches::visible_bytes;
use crate::function::Batching;
use crate::row_checks::{KeyProof, RowChecks};
use crate::{Call, Fault, Function, Input, Printer, Route, StepCache, blocking};

/// A run's function, and what this slot has learnt about it.
pub struct Loaded {
    pub plan: Arc<RunPlan>,
    pub function: Arc<dyn Function>,
    /// All columns of each source.
    pub schemas: Vec<SchemaRef>,
    /// In its routes' rows, for a call of a row-wise function.
    pub calls: Mutex<Pace>,
    /// In the rows of the largest source, for a step of whole blocks.
    pub steps: Mutex<Pace>,
    /// As in [`memo::recipe`].
    pub recipe: u128,
    /// Its last task read its input, and had no rows to call it on.
    pub was_idle: AtomicBool,
    pub min_entries: MinEntries,
    orders_rows: bool,
    checks: Option<Arc<RowChecks>>,
}

impl Loaded {
    pub fn new(plan: &Arc<RunPlan>, function: Arc<dyn Function>) -> Result<Self, Problem> {
        let schemas = plan.sources.iter().map(|pin| scan_schema(&pin.columns));
        let schemas = schemas.collect::<Result<_, _>>()?;
        let orders_rows = function.orders_rows();
        let checks = plan.checks.as_ref().map(RowChecks::new).transpose()?.map(Arc::new);
        let (calls, steps) = Default::default();
        Ok(Self {
            plan: Arc::clone(plan),
            function,
            schemas,
            calls,
            steps,
            recipe: memo::recipe(plan),
            was_idle: AtomicBool::new(false),
            min_entries: MinEntries::default(),
            orders_rows,
            checks,
        })
    }

    pub fn is_row_wise(&self) -> bool {
        self.function.query().map_or(self.plan.splitting, |it| it.sql.splitting) == Splitting::Rows
    }

    fn digester(&self, lease: &LeasedTask) -> Option<Box<Digester>> {
        let ordered_by = self.orders_rows.then_some(self.plan.block_column.as_str());
        Some(Digester::new(lease.task.digests.as_ref()?.key, &self.plan.columns, ordered_by).into())
    }

    /// Set if it is a `transform` that gets a table's rows, in the sections of [`super::batches`].
    pub fn sections(&self) -> Option<Batching> {
        self.function.whole_blocks().filter(|_| self.function.query().is_none())
    }

    /// Those that it reads, and the block column.
    pub fn columns_of_sections(&self) -> SchemaRef {
        let block = self.schemas[0].fields().find(&self.plan.sources[0].block_column);
        let own = self.function.routes()[0].schema.fields().iter();
        Arc::new(Schema::new(own.chain(block.map(|it| it.1)).unique().cloned().collect_vec()))
    }
}

pub struct Consumer {
    /// The job's place in the task.
    pub at: usize,
    pub run: Arc<Loaded>,
    /// For each of its function's inputs, which of the task's routes that is.
    pub inputs: Vec<usize>,
    /// The rows in the files of each of its run's sources.
    source_rows: Vec<u64>,
    /// The slot's time that it has used, in all and when it last reported.
    pub spent: Duration,
    pub charged: Duration,
    /// Set until its last turn, if it is Python in a task of steps. Until then, its query is what is called.
    pub held: Option<Held>,
    lease: Arc<LeasedTask>,
    print: Printer,
    pub files: Files,
    /// Has the rows since the last result. Its keys cost more than an empty job, so the first row makes it.
    digester: Option<Box<Digester>>,
    /// Has their keys.
    keys: Option<KeyProof>,
    memos: Option<Memos>,
    /// Ready once every result so far has been reported, or never will be.
    reported: Shared<BoxFuture<'static, ()>>,
}

/// The terms of one call.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The position at which the consumer's next result starts. It names the file.
    pub since: u64,
    pub frugal: bool,
    /// After this long, the function had better be leased again, alone.
    pub time: Option<Duration>,
    /// In a shared scan, the most bytes in a batch of output.
    pub batch_bytes: Option<usize>,
}

/// What one call took in the function itself, and gave.
#[derive(Default)]
pub struct Usage {
    pub time: Duration,
    pub output_bytes: usize,
}

impl Consumer {
    pub fn new(
        lease: &Arc<LeasedTask>,
        at: usize,
        run: Arc<Loaded>,
        inputs: Vec<usize>,
        output: Output,
    ) -> Self {
        let printing = Arc::downgrade(lease);
        let print = Arc::new(move |text| {
            if let Some(lease) = printing.upgrade() {
                lease.print(at, text);
            }
        });
        let (spent, charged) = (Duration::ZERO, Duration::ZERO);
        let rows = |at: usize| lease.task.inputs[at].iter().map(|file| file.rows).sum();
        let source_rows = lease.task.inputs_of(&run.plan).into_iter().map(rows).collect();
        let keys = run.checks.as_ref().and_then(|it| KeyProof::new(it, output.share));
        Self {
            memos: Memos::of(lease, &run, &output.store),
            files: Files::new(lease, at, &run, output),
            at,
            run,
            inputs,
            source_rows,
            spent,
            charged,
            held: None,
            lease: Arc::clone(lease),
            print,
            digester: None,
            keys,
            reported: async {}.boxed().shared(),
        }
    }

    /// Where it stands in the backlog, if it reads that.
    pub fn next_block(&self) -> Option<u64> {
        match self.held.as_ref()?.rows {
            Rows::Table { next } => Some(next),
            Rows::Query(_) => None,
        }
    }

    /// Its own columns of its own routes.
    pub fn select(&self, routes: &[Input]) -> Vec<Input> {
        let (function, is_row_wise) = (&self.run.function, self.run.is_row_wise());
        let input = |(at, route): (&usize, &Route)| match routes[*at].select(&route.schema) {
            input if is_row_wise => input.in_slices(function.batch_rows()),
            input => input,
        };
        self.inputs.iter().zip(function.routes()).map(input).collect()
    }

    /// Calls the function and writes its output. After a fault the open file is worthless.
    pub async fn feed(
        &mut self,
        inputs: Vec<Input>,
        cache: StepCache,
        terms: Terms,
    ) -> Result<Usage, Fault> {
        let (rows, print) = (self.source_rows.clone(), Arc::clone(&self.print));
        let call = Call { inputs, rows, frugal: terms.frugal, print, cache };
        let waits = |it: &Self| it.lease.store_wait() + blocking::waited();
        let (started, waited) = (Instant::now(), waits(self));
        let outcome = AssertUnwindSafe(self.call(call, terms)).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|panic| Err(Fault::panicked(&*panic)));
        let time = started.elapsed().saturating_sub(waits(self) - waited);
        self.spent += time;
        outcome.map(|output_bytes| Usage { time, output_bytes })
    }

    async fn call(&mut self, call: Call, terms: Terms) -> Result<usize, Fault> {
        self.digester.iter_mut().for_each(|it| it.begin_call());
        let mut output = match self.run.function.query().filter(|_| self.held.is_some()) {
            Some(query) => query.rows(call, self.lease.task.bundle.blocks()),
            None => Arc::clone(&self.run.function).call(call),
        };
        let mut time_left = terms.time;
        let mut output_bytes = 0;
        loop {
            let (asked, waited) = (Instant::now(), blocking::waited());
            let next = match time_left {
                Some(Duration::ZERO) => return Err(Fault::Slow),
                Some(left) => {
                    tokio::time::timeout(left, output.try_next()).await.map_err(|_| Fault::Slow)?
                }
                None => output.try_next().await,
            };
            self.lease.beat();
            let Some(batch) = next? else { return Ok(output_bytes) };
            time_left = time_left
                .map(|left| (left + blocking::waited() - waited).saturating_sub(asked.elapsed()));
            let bytes = visible_bytes(&batch);
            if terms.batch_bytes.is_some_and(|most| bytes > most) {
                return Err(Fault::Memory(format!("one batch of output took {bytes} bytes")));
            }
            output_bytes += bytes;
            if let Some(Held { rows: Rows::Query(rows), .. }) = &mut self.held {
                rows.push(batch)?;
            } else if batch.num_rows() > 0 {
                self.write(batch, terms.since).await?;
            }
        }
    }

    pub async fn write(&mut self, mut batch: RecordBatch, since: u64) -> Result<(), Fault> {
        self.digester = self.digester.take().or_else(|| self.run.digester(&self.lease));
        if let Some(digester) = &mut self.digester {
            batch = digester.add(&batch)?;
        } else if self.run.checks.is_some() {
            batch = conform_keeping_layouts(&batch, &target_schema(&self.run.plan.columns))?;
        }
        if let Some(checks) = &self.run.checks {
            checks.test(&batch).await?.map_or(Ok(()), |it| Err(Fault::Failed(it)))?;
            self.keys.iter_mut().try_for_each(|it| it.add(&batch))?;
        }
        if self.digester.is_some() && self.lease.only_digests(self.at) {
            self.files.discard();
            return Ok(());
        }
        self.lease.with_store(self.files.write(&batch, since)).await
    }

    pub fn discard(&mut self) {
        self.files.discard();
        if let Some(Held { rows: Rows::Query(rows), .. }) = &mut self.held {
            **rows = rows.sibling();
        }
        self.digester.as_deref_mut().map(Digester::take);
        self.keys.as_mut().map(KeyProof::take);
        self.memos.iter().for_each(Memos::discard);
    }

    /// Closes its files. Once they are stored and all earlier ones are reported, they are reported as
    /// the output of `piece`. If one cannot be stored, the attempt ends.
    pub fn report(&mut self, piece: Checkpoint, uploads: &TaskTracker) {
        let (lease, at, earlier) = (Arc::clone(&self.lease), self.at, self.reported());
        let digest = self.digester.as_deref_mut().map(Digester::take).or(lease.digest_of_no_rows());
        let keys_differ = self.keys.as_mut().is_some_and(KeyProof::take);
        if self.files.is_empty() && self.memos.is_none() && self.reported().now_or_never().is_some()
        {
            return lease.result(at, piece, [], digest, keys_differ);
        }
        let memo = OptionFuture::from(
            self.memos.as_ref().map(|it| it.write(piece.span, digest, keys_differ)),
        );
        let closed = self.files.close();
        let report = async move {
            let stored = async {
                earlier.await;
                closed.await
            };
            match lease.ended(at).run_until_cancelled(join(stored, memo).map(|it| it.0)).await {
                Some(Ok(files)) => lease.result(at, piece, files, digest, keys_differ),
                Some(Err(fault)) => lease.end(at, ending(fault, false)),
                None => {}
            }
        };
        let task = self.files.output.io.spawn(uploads.track_future(report));
        self.reported = task.map(|done| done.expect("a report does not panic")).boxed().shared();
    }

    /// An attempt's last word must wait for this, or its results would be lost.
    pub fn reported(&self) -> impl Future<Output = ()> + Send + use<> {
        self.reported.clone()
    }
}

/// How a fault ends an attempt, which may be one of several in its task.
pub fn ending(fault: Fault, shared: bool) -> Ending {
    match fault {
        Fault::Store(reason) => {
            eprintln!("slot: the store failed, so an attempt is released: {reason}");
            Ending::Released
        }
        Fault::Node(failure) => Ending::Unfit(failure),
        Fault::Slow => Ending::Unshared,
        Fault::Memory(_) if shared => Ending::Unshared,
        Fault::Memory(detail) => Ending::Failed(Failure {
            cause: "the function needs more memory than a slot has".into(),
            detail: Some(format!(
                "{detail}\nhint: key joins, windows and aggregates by the block column, \
                 or raise `--slot-memory`"
            )),
        }),
        Fault::Failed(failure) => Ending::Failed(failure),
    }
}

//! Runs tasks: one scan of each source, fed step by step to every job's function, and on to the store.
//!
//! [`routes`] says what is read, [`steps`] cuts it, and [`shared_scan`] calls the functions. A Python
//! `transform` has [`batches`], which in company come from a [`backlog`]. For a `SOURCE`, see [`held`].

mod absent;
mod backlog;
mod batches;
pub mod by_block;
mod calls;
mod consumer;
mod gather;
mod held;
mod lease;
mod memo;
mod output;
mod pace;
mod ranges;
mod replay;
mod routes;
mod shared_scan;
mod shelves;
mod sieve;
mod source;
mod spool;
mod stage;
mod stage_inputs;
mod steps;
#[cfg(test)]
mod tests;

use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use itertools::Itertools;
use rebundle_columnar::{Io, Limits};
use rebundle_model::plan::{Language, Splitting};
use rebundle_model::slot_link::SlotSetup;
use rebundle_model::worker_link::Ending;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::TaskTracker;

use self::absent::TableFilters;
pub use self::calls::light_slices;
use self::consumer::Consumer;
pub use self::consumer::{Loaded, ending};
pub use self::held::for_bundle;
pub use self::lease::LeasedTask;
use self::memo::Memos;
use self::output::Output;
pub use self::pace::{Pace, Pieces};
use self::routes::Reads;
pub use self::shared_scan::OUTPUT_BYTES;
use self::shared_scan::{Again, SharedScan};
pub use self::source::{Source, Stores};
pub use self::spool::Spool;
pub use self::stage::LoadedStage;
use crate::Fault;
use crate::budget::Budget;

/// Even an empty read holds a connection and its buffers.
const MIN_CREDIT: usize = 1 << 20;

pub struct Runner {
    stores: Stores,
    budget: Budget,
    scratch: PathBuf,
    checkpoint_interval: Duration,
    prefetch_credits: Credits,
    uploads: TaskTracker,
}

/// A task whose first bytes are on their way.
pub struct Prepared {
    lease: Arc<LeasedTask>,
    consumers: Vec<Consumer>,
    reads: Reads,
    scans: FirstScans,
    limits: Limits,
    /// What its writers may hold together, if they could each take more than their part.
    writers: Option<usize>,
    credit: Option<OwnedSemaphorePermit>,
    /// It keeps its credit while it runs, so that no other task fetches beside it.
    fills_slot: bool,
}

/// What has been started for each source.
enum FirstScans {
    Steps(steps::Start),
    Batches(batches::Start),
}

/// Why feeding stopped before the end of the input.
enum Halt {
    Again,
    /// The input failed.
    Fault(Fault),
}

impl From<Again> for Halt {
    fn from(_: Again) -> Self {
        Self::Again
    }
}

impl From<Fault> for Halt {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl Runner {
    pub fn new(setup: SlotSetup, checkpoint_interval: Duration, io: Io) -> Self {
        let budget = Budget::new(setup.memory);
        Self {
            stores: Stores::new(setup.store, io),
            budget,
            scratch: setup.scratch,
            checkpoint_interval,
            prefetch_credits: Credits::new(budget.scan()),
            uploads: TaskTracker::new(),
        }
    }

    pub fn stores(&self) -> &Stores {
        &self.stores
    }

    /// Waits until there is memory to fetch ahead, and starts to. `None` if the task has ended.
    pub async fn prepare(
        &self,
        lease: Arc<LeasedTask>,
        mut runs: Vec<(usize, Arc<Loaded>)>,
    ) -> Option<Prepared> {
        routes::dismiss_other_readings(&lease, &mut runs);
        join_all(runs.iter().map(|(at, run)| self.spare(&lease, *at, run))).await;
        let filters = self.end_by_filters(&lease, &runs).await;
        if lease.stop.is_cancelled() {
            return None;
        }
        let credit = self.prefetch_credits.take(input_bytes(&lease)).await;
        lease.stop.run_until_cancelled(self.end_by_tests(&lease, &runs, &filters)).await;
        self.begin(lease, runs, &filters, Some(credit))
    }

    /// Ends the job if its [`memo`]s tell its rows.
    async fn spare(&self, lease: &Arc<LeasedTask>, at: usize, run: &Arc<Loaded>) -> Option<()> {
        let (task, started) = (&lease.task, Instant::now());
        task.digests.as_ref().filter(|it| it.may_spare.contains(&task.jobs[at]))?;
        let memos = Memos::of(lease, run, &self.stores.data().ok()?)?;
        let rows = self.stores.io.spawn(async move { memos.recall().await }).await.ok()??;
        lease.spare(at, rows, started.elapsed());
        Some(())
    }

    fn begin(
        &self,
        lease: Arc<LeasedTask>,
        mut runs: Vec<(usize, Arc<Loaded>)>,
        filters: &TableFilters,
        credit: Option<OwnedSemaphorePermit>,
    ) -> Option<Prepared> {
        runs.retain(|(at, _)| !lease.ended(*at).is_cancelled());
        batches::dismiss_misplaced(&lease, &mut runs);
        let unit = runs.first()?.1.plan.splitting.unit(lease.task.by_blocks);
        let row_wise = unit == Splitting::Rows;
        for (at, _) in runs.split_off(runs.len().min(self.budget.consumers(row_wise))) {
            lease.end(at, Ending::Unshared);
        }
        if runs.iter().all(|(_, run)| run.function.query().is_some()) {
            lease.keep_whole();
        }
        let loaded = runs.iter().map(|(_, run)| &**run).collect_vec();
        let by_block = unit == Splitting::Blocks || loaded[0].sections().is_some();
        let reads = Reads::plan(&self.stores, &lease.task, &loaded, by_block, self.budget.scan());
        let (mut reads, store) = match reads.and_then(|reads| Ok((reads, self.stores.data()?))) {
            Ok(opened) => opened,
            Err(problem) => {
                let ending = ending(problem.into(), false);
                runs.iter().for_each(|(at, _)| lease.end(*at, ending.clone()));
                return None;
            }
        };
        let memory = self.budget.writer(row_wise, runs.len());
        let writers = self.budget.writers(row_wise).min(memory * runs.len());
        let is_sql = runs.iter().all(|(_, run)| run.plan.function.language == Language::Sql);
        let mut limits = self.budget.pool(row_wise && is_sql, writers);
        let mut fills_slot = false;
        if is_sql && !row_wise && (runs.len() > 1 || unit == Splitting::Blocks) {
            let extra = self.budget.extra_fetch(runs.len());
            reads.add_fetch_memory(extra);
            limits.total += extra;
            fills_slot = self.budget.is_filled(input_bytes(&lease), runs.len());
        }
        reads.skip_by(filters);
        reads.sources.iter_mut().for_each(|it| it.options.read_ahead = limits.read_ahead);
        let (io, share) = (self.stores.io.clone(), writers / runs.len());
        let (output, writers) =
            (Output { store, io, memory, share }, (share < memory).then_some(writers));
        let consumer = |((at, run), inputs)| Consumer::new(&lease, at, run, inputs, output.clone());
        let consumers = runs.into_iter().zip(reads.inputs.clone()).map(consumer).collect_vec();
        let runs = consumers.iter().map(|consumer| Arc::clone(&consumer.run)).collect_vec();
        let scans = self.first_scans(&runs, &reads, &lease);
        Some(Prepared { lease, consumers, reads, scans, limits, writers, credit, fills_slot })
    }

    fn first_scans(&self, runs: &[Arc<Loaded>], reads: &Reads, lease: &LeasedTask) -> FirstScans {
        let unit = runs[0].plan.splitting.unit(lease.task.by_blocks);
        if let [run] = runs
            && let Some(batching) = run.sections()
        {
            let source = &reads.sources[0];
            return FirstScans::Batches(batches::Start::new(source, lease, unit, batching));
        }
        let pace = runs.iter().map(|run| run.steps.lock().first_rows()).min().unwrap_or(1);
        FirstScans::Steps(steps::Start::new(reads, lease, unit, pace, self.budget.spool()))
    }

    /// Has the memory for one step's rows.
    fn spool(&self) -> Spool {
        Spool::new(&self.scratch, self.budget.spool())
    }

    pub async fn run(&self, task: Prepared) {
        let Prepared { lease, consumers, reads, mut scans, limits, writers, credit, fills_slot } =
            task;
        let _credit = credit.filter(|_| fills_slot);
        lease.start();
        self.stores.io.set_limits(limits);
        // The last task's output may still hold memory that this one's function needs.
        lease.stop.run_until_cancelled(lease.with_store(self.stores.io.room())).await;
        let runs = consumers.iter().map(|consumer| Arc::clone(&consumer.run)).collect_vec();
        let _holds = runs.iter().map(|run| run.function.hold()).collect_vec();
        let forget = || runs.iter().for_each(|run| run.function.forget());
        let mut shared_scan = SharedScan::new(self, &lease, consumers, writers);
        let fault = loop {
            forget();
            let feed = async {
                match scans {
                    FirstScans::Steps(it) => {
                        steps::feed(&mut shared_scan, &reads.sources, it).await?;
                        Ok(shared_scan.call_on_held().await?)
                    }
                    FirstScans::Batches(it) => {
                        batches::feed(&mut shared_scan, &reads.sources[0], it).await
                    }
                }
            };
            match AssertUnwindSafe(feed).catch_unwind().await {
                Ok(Ok(())) => break None,
                Ok(Err(Halt::Again)) => scans = self.first_scans(&runs, &reads, &lease),
                Ok(Err(Halt::Fault(fault))) => break Some(fault),
                Err(panic) => break Some(Fault::panicked(&*panic)),
            }
        };
        forget();
        shared_scan.finish(fault);
    }

    /// Waits for the last uploads.
    pub async fn finish(&self) {
        self.uploads.close();
        self.uploads.wait().await;
    }
}

fn input_bytes(lease: &LeasedTask) -> usize {
    let bytes: u64 = lease.task.inputs.iter().flatten().map(|file| file.bytes).sum();
    bytes.try_into().unwrap_or(usize::MAX)
}

/// Bytes that may be held. A request for more than there is waits for all of it.
struct Credits {
    kibibytes: Arc<Semaphore>,
    total: usize,
}

impl Credits {
    fn new(total: usize) -> Self {
        Self { kibibytes: Arc::new(Semaphore::new(total >> 10)), total }
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let wanted = bytes.max(MIN_CREDIT).min(self.total) >> 10;
        let permit = Arc::clone(&self.kibibytes).acquire_many_owned(wanted as u32);
        permit.await.expect("the semaphore is never closed")
    }
}

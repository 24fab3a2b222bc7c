//! Runs tasks: one scan, fed piece by piece to every job's function, and on to the store.
//!
//! What a piece is depends on the run's splitting: see [`rows`], [`blocks`] and [`whole`]. A
//! Python `transform` has [`batches`].

mod batches;
mod blocks;
pub mod by_block;
mod consumer;
mod lease;
mod pace;
mod replay;
mod routes;
mod rows;
mod shared_scan;
mod shelves;
mod source;
mod spool;
#[cfg(test)]
mod tests;
mod whole;

use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{FieldRef, Fields, Schema};
use futures::FutureExt;
use rebundle_columnar::{Io, Limits, Prune, Route, Scan, ScanOptions, little_endian_columns};
use rebundle_model::Problem;
use rebundle_model::plan::{Language, Splitting};
use rebundle_model::slot_link::SlotSetup;
use rebundle_model::worker_link::Ending;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::TaskTracker;

pub use self::batches::light_slices;
use self::consumer::{Consumer, Output};
pub use self::consumer::{Loaded, ending};
pub use self::lease::LeasedTask;
pub use self::pace::Pace;
use self::routes::Routes;
use self::shared_scan::{Again, SharedScan};
pub use self::source::{Source, Stores};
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
    /// The first consumer's. The others are cut alike.
    run: Arc<Loaded>,
    sources: Vec<Source>,
    scans: FirstScans,
    limits: Limits,
    credit: Option<OwnedSemaphorePermit>,
}

/// What has been started for each source.
enum FirstScans {
    Rows(Scan),
    Blocks(Vec<shelves::Scans>),
    Whole(Vec<Scan>),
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
        runs: Vec<(usize, Arc<Loaded>)>,
    ) -> Option<Prepared> {
        let bytes: u64 = lease.task.inputs.iter().flatten().map(|file| file.bytes).sum();
        let credit = self.prefetch_credits.take(bytes.try_into().unwrap_or(usize::MAX)).await;
        self.begin(lease, runs, Some(credit))
    }

    fn begin(
        &self,
        lease: Arc<LeasedTask>,
        mut runs: Vec<(usize, Arc<Loaded>)>,
        credit: Option<OwnedSemaphorePermit>,
    ) -> Option<Prepared> {
        runs.retain(|(at, _)| !lease.ended(*at).is_cancelled());
        let run = Arc::clone(&runs.first()?.1);
        let row_wise = run.plan.splitting == Splitting::Rows;
        for (at, _) in runs.split_off(runs.len().min(self.budget.consumers(row_wise))) {
            lease.end(at, Ending::Unshared);
        }
        let opened = self.sources(&lease, &runs).and_then(|s| Ok((s, self.stores.data()?)));
        let (mut sources, store) = match opened {
            Ok(opened) => opened,
            Err(problem) => {
                let ending = ending(problem.into(), false);
                runs.iter().for_each(|(at, _)| lease.end(*at, ending.clone()));
                return None;
            }
        };
        let memory = self.budget.writer(row_wise, runs.len());
        let is_sql = runs.iter().all(|(_, run)| run.plan.function.language == Language::Sql);
        let limits = self.budget.pool(row_wise && is_sql, memory * runs.len());
        sources.iter_mut().for_each(|source| source.options.read_ahead = limits.read_ahead);
        let output = Output { store, io: self.stores.io.clone(), memory };
        let consumer = |(at, run)| Consumer::new(&lease, at, run, output.clone());
        let mut consumers: Vec<_> = runs.into_iter().map(consumer).collect();
        if row_wise && run.function.whole_blocks().is_none() {
            let mut routes = Routes::default();
            consumers
                .iter_mut()
                .for_each(|consumer| consumer.inputs = routes.add(&*consumer.run.function));
            sources[0].options.routes = routes.finish();
        } else if let [consumer] = &mut consumers[..]
            && run.plan.splitting == Splitting::Never
            && run.function.whole_blocks().is_none()
        {
            let routes = run.function.routes();
            sources = routes.iter().map(|route| sources[route.source].only(route)).collect();
            consumer.inputs = (0..routes.len()).collect();
        } else if let [consumer] = &consumers[..]
            && let [route] = consumer.run.function.routes()
        {
            let (options, predicates) =
                (&mut sources[0].options, route.pushdown.predicates.clone());
            options.routes = vec![Route { schema: Arc::clone(&options.schema), predicates }];
        }
        let scans = first_scans(&run, &sources, &lease);
        Some(Prepared { lease, consumers, run, sources, scans, limits, credit })
    }

    /// Each source, read for all of `runs` at once.
    fn sources(
        &self,
        lease: &LeasedTask,
        runs: &[(usize, Arc<Loaded>)],
    ) -> Result<Vec<Source>, Problem> {
        let plan = &runs[0].1.plan;
        let functions = || runs.iter().map(|(_, run)| &run.function);
        let inputs = || functions().flat_map(|function| function.routes());
        let skips: Option<Vec<Prune>> = inputs().map(|it| it.pushdown.prune.clone()).collect();
        let prune = skips.map(|all| -> Prune { Arc::new(move |g| all.iter().all(|skip| skip(g))) });
        let by_block = plan.splitting == Splitting::Blocks
            || functions().any(|function| function.whole_blocks().is_some());
        let source = |index: usize| {
            let (all, block_column) =
                (&runs[0].1.schemas[index], &plan.sources[index].block_column);
            let wanted = |field: &&FieldRef| {
                (by_block && field.name() == block_column)
                    || inputs().any(|it| {
                        it.source == index && it.schema.fields().find(field.name()).is_some()
                    })
            };
            let columns: Fields = all.fields().iter().filter(wanted).cloned().collect();
            let mut options = ScanOptions::new(Arc::new(Schema::new(columns)));
            options.little_endian = little_endian_columns(&plan.sources[index].columns);
            options.memory = self.budget.scan() / plan.sources.len();
            options.batch_rows = functions().map(|f| f.batch_rows()).min().unwrap_or(1);
            options.prune = prune.clone();
            Source::new(&self.stores, &lease.task.inputs[index], block_column, options)
        };
        (0..plan.sources.len()).map(source).collect()
    }

    pub async fn run(&self, task: Prepared) {
        let Prepared { lease, consumers, run, sources, mut scans, limits, credit } = task;
        drop(credit);
        lease.start();
        self.stores.io.set_limits(limits);
        // The last task's output may still hold memory that this one's function needs.
        lease.stop.run_until_cancelled(lease.with_store(self.stores.io.room())).await;
        let _holds: Vec<_> =
            consumers.iter().map(|consumer| consumer.run.function.hold()).collect();
        let mut shared_scan = SharedScan::new(self, &lease, consumers);
        let fault = loop {
            run.function.forget();
            let feed = async {
                match scans {
                    FirstScans::Rows(scan) => rows::feed(&mut shared_scan, &sources[0], scan).await,
                    FirstScans::Blocks(scans) => {
                        blocks::feed(&mut shared_scan, &sources, scans).await
                    }
                    FirstScans::Whole(scans) => {
                        whole::feed(&mut shared_scan, &sources, scans).await
                    }
                    FirstScans::Batches(it) => {
                        batches::feed(&mut shared_scan, &sources[0], it).await
                    }
                }
            };
            match AssertUnwindSafe(feed).catch_unwind().await {
                Ok(Ok(())) => break None,
                Ok(Err(Halt::Again)) => scans = first_scans(&run, &sources, &lease),
                Ok(Err(Halt::Fault(fault))) => break Some(fault),
                Err(panic) => break Some(Fault::panicked(&*panic)),
            }
        };
        run.function.forget();
        shared_scan.finish(fault);
    }

    /// Waits for the last uploads.
    pub async fn finish(&self) {
        self.uploads.close();
        self.uploads.wait().await;
    }
}

fn first_scans(run: &Loaded, sources: &[Source], lease: &LeasedTask) -> FirstScans {
    let (splitting, each) = (run.plan.splitting, sources.iter());
    if let Some(batching) = run.function.whole_blocks() {
        return FirstScans::Batches(batches::Start::new(&sources[0], lease, splitting, batching));
    }
    match splitting {
        Splitting::Rows => FirstScans::Rows(rows::scan(&sources[0], lease)),
        Splitting::Blocks => FirstScans::Blocks(each.map(|it| blocks::scan(it, lease)).collect()),
        Splitting::Never => FirstScans::Whole(each.map(|it| whole::scan(it, lease)).collect()),
    }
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

//! Reads what a task of a stage takes, from partials and from its sources, and cuts that into calls.

mod pieces;

use std::sync::{Arc, OnceLock};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::{Error, Io, read_partials};
use rebundle_model::job::DataFile;
use rebundle_model::plan::Splitting;
use rebundle_model::stages::StageTask;
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::Task;
use rebundle_model::{BlockRange, BundleId};

use self::pieces::{Piece, Pieces};
use super::by_block::leading;
use super::gather::{Gather, Size, Step};
use super::routes::Reads;
use super::shelves::{Scans, Shelves};
use super::source::Reader;
use super::stage::{LoadedStage, Pass};
use super::steps::from_store;
use super::{LeasedTask, Runner};
use crate::{Fault, Function, Input};

/// The rows of a source in one call. More of them leave fewer partial groups, until they leave the cache.
const STEP_ROWS: u64 = 1 << 17;
const FIRST_STEP_ROWS: u64 = 1 << 13;
/// Each row may give a large value, or many rows.
const FRUGAL_STEP_ROWS: u64 = 1 << 9;
/// The rows of a small partial keep all of its file in memory.
const PINNED_BYTES: usize = 64 << 10;
/// Where a broadcast's rows are.
const BUCKET_ZERO: BlockRange = BlockRange { start: 0, end: 1 };

pub struct StageInputs<'a> {
    runner: &'a Runner,
    pub lease: &'a Arc<LeasedTask>,
    pub stage: &'a LoadedStage,
    pub task: &'a StageTask,
    lost: Arc<OnceLock<String>>,
}

impl<'a> StageInputs<'a> {
    pub fn new(runner: &'a Runner, lease: &'a Arc<LeasedTask>, stage: &'a LoadedStage) -> Self {
        let task = lease.task.staged.as_ref().expect("it is a task of a stage");
        Self { runner, lease, stage, task, lost: Arc::default() }
    }

    /// The key of a partial that was found missing or damaged.
    pub fn lost(&self) -> Option<String> {
        self.lost.get().cloned()
    }

    pub fn io(&self) -> Io {
        self.runner.stores.io.clone()
    }

    /// Of the rows of one [range](super::ranges).
    pub fn held_bytes(&self) -> usize {
        self.runner.budget.operators() / if self.summarises() { 8 } else { 16 }
    }

    /// As in [`Stage::summarises`](rebundle_model::stages::Stage::summarises).
    pub fn summarises(&self) -> bool {
        self.stage.run.plan.stages[self.task.stage].summarises
    }

    /// The task's places, and for each part whether all its rows must be sent as they are.
    pub fn parts(&self) -> Vec<(BlockRange, bool)> {
        let all = self.task.places;
        if !self.summarises() {
            return vec![(all, true)];
        }
        let wanted = self.task.wanted_blocks();
        let [start, end] = [wanted.start, wanted.end].map(|it| it.clamp(all.start, all.end));
        let parts = [(all.start, start, false), (end, all.end, false), (start, end, true)];
        let parts = parts.into_iter().filter(|it| it.0 < it.1);
        parts.map(|(start, end, is_wanted)| (BlockRange { start, end }, is_wanted)).collect()
    }

    /// Only a stage that reads sources can be given less than all of the task's `places`.
    pub async fn feed(&self, places: BlockRange, pass: &mut Pass<'_>) -> Result<(), Fault> {
        if self.stage.run.plan.stages[self.task.stage].tables.is_empty() {
            return self.by_places(pass).await;
        }
        match self.stage.function.splitting {
            Splitting::Rows => self.by_rows(places, pass).await,
            Splitting::Blocks => self.by_blocks(places, pass).await,
            Splitting::Never => {
                for bundle in self.bundles(places) {
                    self.all_at_once(bundle.blocks(), pass).await?;
                }
                Ok(())
            }
        }
    }

    async fn by_places(&self, pass: &mut Pass<'_>) -> Result<(), Fault> {
        let Some(pieces) = self.pieces(pass.frugal).await? else {
            return self.all_at_once(self.task.places, pass).await;
        };
        for piece in pieces {
            let rows: Vec<u64> =
                piece.iter().map(|it| it.iter().map(|it| it.num_rows() as u64).sum()).collect();
            let inputs = piece.into_iter().map(Input::of).collect();
            self.lease.beat();
            pass.call(inputs, rows).await?;
        }
        Ok(())
    }

    /// None if the partials do not fit in the memory of a scan, if each call has a fixed cost, or if
    /// one call must sort them all.
    async fn pieces(&self, frugal: bool) -> Result<Option<Vec<Piece>>, Fault> {
        let (function, places, inputs) =
            (&self.stage.function, self.task.places, self.task.partials.len());
        let files = (0..inputs).flat_map(|at| self.partials(at, places).1).collect_vec();
        let room = self.runner.budget.scan().saturating_sub(files.len() * PINNED_BYTES);
        if frugal
            || function.is_single
            || function.orders_rows()
            || function.binds_each_call()
            || (0..inputs).any(|at| self.is_broadcast(at))
            || files.iter().map(|it| share(it.bytes, it, places)).sum::<u64>() > room as u64
        {
            return Ok(None);
        }
        let mut pieces = Pieces::new();
        for input in 0..inputs {
            let mut batches = self.partial(input, places)?.open();
            while let Some(batch) = batches.try_next().await? {
                let places = function.received_places(input, &batch)?;
                pieces.add(input, batch, &places);
                if pieces.bytes() > room {
                    return Ok(None);
                }
            }
        }
        Ok(Some(pieces.finish(inputs)))
    }

    async fn by_rows(&self, places: BlockRange, pass: &mut Pass<'_>) -> Result<(), Fault> {
        let reads = self.reads(places, false)?;
        let (mut most, counts) = (FIRST_STEP_ROWS, self.rows(places));
        for source in &reads.sources {
            let mut reader = Reader::new(source.scan_in_steps(places, None), self.lease);
            loop {
                let (start, mut gather) =
                    (reader.position, Gather::new(source, &self.runner.spool()));
                gather.read(&mut reader, start + step_rows(most, pass)).await?;
                if reader.position == start {
                    break;
                }
                let step = gather.finish()?;
                most = self.next_step_rows(&step, reader.position - start);
                call_on(&step, &reads, &counts, pass).await?;
            }
        }
        Ok(())
    }

    async fn by_blocks(&self, places: BlockRange, pass: &mut Pass<'_>) -> Result<(), Fault> {
        let start = |bundle: BundleId| {
            let reads = self.reads(bundle.blocks(), true)?;
            let scans =
                reads.sources.iter().map(|it| Scans::start(it, bundle.blocks())).collect_vec();
            Ok::<_, Fault>((bundle, reads, scans))
        };
        let (mut started, mut most) = (self.bundles(places).map(start).peekable(), FIRST_STEP_ROWS);
        while let Some((bundle, reads, scans)) = started.next().transpose()? {
            // The next bundle's first bytes are fetched meanwhile.
            started.peek();
            let (mut left, counts) = (bundle.blocks(), self.rows(bundle.blocks()));
            let (mut shelves, dealt) = (Vec::new(), self.runner.spool().part(scans.len().max(1)));
            for (source, scans) in reads.sources.iter().zip(scans) {
                shelves.push(Shelves::open(source, scans, left, self.lease, &dealt).await?);
            }
            while left.start < left.end {
                let rows_in = |block| shelves.iter().map(|it| it.histogram().rows_in(block)).sum();
                let blocks = leading(left, step_rows(most, pass), rows_in);
                let rows = (blocks.start..blocks.end).map(rows_in).sum();
                let (mut step, spool) = (Step::default(), self.runner.spool());
                for source in &mut shelves {
                    step.extend(source.take(blocks, &spool).await?);
                }
                (most, left.start) = (self.next_step_rows(&step, rows), blocks.end);
                call_on(&step, &reads, &counts, pass).await?;
            }
        }
        Ok(())
    }

    /// Operators hold several copies of their input.
    fn next_step_rows(&self, step: &Step, rows: u64) -> u64 {
        let bytes = step.sizes.iter().copied().sum::<Size>().bytes;
        rows.max(1) * (self.runner.budget.operators() / 8) as u64 / bytes.max(1) as u64
    }

    async fn all_at_once(&self, places: BlockRange, pass: &mut Pass<'_>) -> Result<(), Fault> {
        let reads = self.reads(places, false)?;
        let routes = reads.sources.iter().flat_map(|source| {
            let each = 0..source.options.routes.len();
            each.map(|at| from_store(source.nth_route(at), places, None, self.lease))
        });
        let (routes, partials) = (routes.collect_vec(), 0..self.task.partials.len());
        let partials: Vec<_> = partials.map(|at| self.partial(at, places)).try_collect()?;
        let inputs = [partials, routed(&routes, &reads, &*self.stage.function)].concat();
        pass.call(inputs, self.rows(places)).await
    }

    /// Those of these `places` that may have rows.
    fn bundles(&self, places: BlockRange) -> impl Iterator<Item = BundleId> + use<> {
        let placed = (0..self.task.partials.len()).filter(|at| !self.is_broadcast(*at));
        let partials = placed.flat_map(|at| &self.task.partials[at]).map(|it| it.blocks);
        let all = self.lease.task.inputs.iter().flatten().map(|it| it.blocks).chain(partials);
        let each = all.filter(|it| it.overlaps(places)).map(|it| {
            let [first, last] = [it.start.max(places.start), it.end.min(places.end) - 1];
            BundleId::of_block(first).0..=BundleId::of_block(last).0
        });
        each.collect_vec().into_iter().kmerge().dedup().map(BundleId)
    }

    pub fn files(&self, blocks: BlockRange) -> Vec<Vec<SourceFile>> {
        let inside = |files: &Vec<SourceFile>| {
            files.iter().filter(|it| it.blocks.overlaps(blocks)).cloned().collect()
        };
        self.lease.task.inputs.iter().map(inside).collect()
    }

    fn reads(&self, blocks: BlockRange, by_block: bool) -> Result<Reads, Fault> {
        let Task { jobs, tables, .. } = &self.lease.task;
        let (inputs, jobs, tables) = (self.files(blocks), jobs.clone(), tables.clone());
        let task = Task { inputs, jobs, tables, staged: None, digests: None, ..self.lease.task };
        let Runner { stores, budget, .. } = self.runner;
        Ok(Reads::plan(stores, &task, &[&self.stage.run], by_block, budget.scan())?)
    }

    /// In the files that have any of these `places`: of each stage that it reads, and then each source.
    pub fn rows(&self, places: BlockRange) -> Vec<u64> {
        let partials = (0..self.task.partials.len()).map(|at| self.partials(at, places).1);
        let (files, sources) =
            (self.files(places), self.lease.task.inputs_of(&self.stage.run.plan));
        let sources = sources.into_iter().map(|at| files[at].iter().map(|it| it.rows).sum());
        partials
            .map(|files| files.iter().map(|it| share(it.rows, it, places)).sum())
            .chain(sources)
            .collect()
    }

    fn is_broadcast(&self, input: usize) -> bool {
        let stages = &self.stage.run.plan.stages;
        stages[stages[self.task.stage].inputs[input]].broadcasts
    }

    /// The places that an input gives to a call for these, and the files that have any.
    fn partials(&self, input: usize, places: BlockRange) -> (BlockRange, Vec<DataFile>) {
        let places = if self.is_broadcast(input) { BUCKET_ZERO } else { places };
        let files = self.task.partials[input].iter().filter(|it| it.blocks.overlaps(places));
        (places, files.cloned().collect())
    }

    fn partial(&self, input: usize, places: BlockRange) -> Result<Input, Fault> {
        let (places, files) = self.partials(input, places);
        let (store, io) = (self.runner.stores.data()?, self.runner.stores.io.clone());
        let (lease, lost) = (Arc::clone(self.lease), Arc::clone(&self.lost));
        let rows = Input::new(move || {
            let counted = Arc::clone(&lease);
            let count = move |bytes| counted.count_read(bytes);
            let rows = read_partials(Arc::clone(&store), files.clone(), places, io.clone(), count);
            let lost = Arc::clone(&lost);
            let rows = rows.inspect_err(move |error| {
                if let Error::Changed { key, .. }
                | Error::Denied { key }
                | Error::Corrupt { key, .. } = error
                {
                    lost.get_or_init(|| key.clone());
                }
            });
            let start = (rows.boxed(), Arc::clone(&lease));
            let rows = stream::unfold(start, |(mut rows, lease)| async move {
                let next = lease.with_store(rows.next()).await?;
                Some((next, (rows, lease)))
            });
            rows.err_into().boxed()
        });
        let function = Arc::clone(&self.stage.function);
        Ok(rows.map(move |batch| function.receive(input, &batch)))
    }
}

/// At most the part of a `file`'s rows or bytes that lies in these `places`, if `all` are spread evenly.
fn share(all: u64, file: &DataFile, places: BlockRange) -> u64 {
    let width = |range: BlockRange| (range.end - range.start) as f64;
    (all as f64 * (width(places) / width(file.blocks)).min(1.0)) as u64
}

fn step_rows(most: u64, pass: &Pass) -> u64 {
    most.clamp(1, if pass.frugal { FRUGAL_STEP_ROWS } else { STEP_ROWS })
}

/// A function's own columns of its own routes.
fn routed(routes: &[Input], reads: &Reads, function: &dyn Function) -> Vec<Input> {
    let inputs = reads.inputs[0].iter().zip(function.routes());
    inputs.map(|(at, route)| routes[*at].select(&route.schema)).collect()
}

async fn call_on(
    step: &Step,
    reads: &Reads,
    rows: &[u64],
    pass: &mut Pass<'_>,
) -> Result<(), Fault> {
    if step.sizes.iter().all(|it| it.rows == 0) {
        return Ok(());
    }
    pass.call(routed(&step.inputs, reads, &*pass.inputs.stage.function), rows.to_vec()).await
}

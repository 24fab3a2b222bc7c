//! A worker with one slot. It applies what a function means to the files that its lease names.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::digest::RowDigest;
use rebundle_model::job::DataFile;
use rebundle_model::layout::{self, Digest};
use rebundle_model::plan::{self, RunPlan};
use rebundle_model::replay::{ReplayStep, StepInput};
use rebundle_model::table::{SourceFile, TablePin, WholeInput};
use rebundle_model::worker_link::{
    Ending, Failure, Hello, Progress, Report, SpanResult, Task, ToScheduler, ToWorker,
};
use rebundle_model::{AttemptId, BundleId, RunId, WorkerId};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use super::bucket::{Bucket, DATA_BUCKET};
use super::parsed;
use crate::script::chain::Row;
use crate::script::function::{Function, Shape};

/// The tables that are read by the bundle, and those that are read whole.
type Inputs<'a> = (&'a [(TablePin, Vec<SourceFile>)], &'a [WholeInput]);

#[derive(Default)]
pub struct Worker {
    /// By their SQL.
    pub functions: BTreeMap<String, Function>,
    /// After so many more tasks it stands still.
    pub tasks_left: Option<usize>,
    pub is_paused: bool,
    /// A run of which it does only so many more tasks. It then has slots enough for all others.
    pub held: Option<(RunId, usize)>,
    plans: BTreeMap<RunId, Arc<RunPlan>>,
    attempts: VecDeque<(AttemptId, Task)>,
}

impl Worker {
    pub fn hello(&self) -> ToScheduler {
        let slots = if self.held.is_some() { 16 } else { 1 };
        let (worker, (host, pid, holding, results)) = (WorkerId(Uuid::max()), Default::default());
        ToScheduler::Hello(Hello { worker, host, pid, slots, holding, results })
    }

    /// Without one it would get no more tasks while it holds some.
    pub fn heartbeat(&self) -> Option<ToScheduler> {
        self.held.as_ref()?;
        let tasks = self.attempts.iter().map(|it| &it.1).unique_by(|it| it.id);
        let progress = |it: &Task| Progress {
            task: it.id,
            position: it.span.start,
            running_ms: 0,
            store_wait_ms: 0,
        };
        Some(ToScheduler::Heartbeat(tasks.map(progress).collect()))
    }

    pub fn receive(&mut self, message: ToWorker) -> Option<ToScheduler> {
        match message {
            ToWorker::Plan(plan) => drop(self.plans.insert(plan.run.clone(), plan)),
            ToWorker::Lease(task) => {
                let attempt = |job| (AttemptId { task: task.id, job }, task.clone());
                self.attempts.extend(task.jobs.iter().cloned().map(attempt));
            }
            ToWorker::Revoke(attempt) => {
                self.attempts.remove(self.attempts.iter().position(|it| it.0 == attempt)?);
                let ended = Report::Ended { attempt, ending: Ending::Released };
                return Some(ToScheduler::Report(ended));
            }
            _ => {}
        }
        None
    }

    pub fn forget_tasks(&mut self) {
        (self.plans, self.attempts) = Default::default();
    }

    /// Does the next task, if it may.
    pub fn work(&mut self, bucket: &mut Bucket) -> Vec<ToScheduler> {
        let is_held = |it: &AttemptId| self.held.as_ref() == Some(&(it.job.run.clone(), 0));
        let is_let = |it: &AttemptId| {
            self.held.as_ref().is_some_and(|held| held.0 == it.job.run && held.1 > 0)
        };
        let may_work = self.tasks_left != Some(0) && !self.is_paused;
        let next = self.attempts.iter().position(|it| is_let(&it.0) || may_work && !is_held(&it.0));
        let Some((attempt, task)) = next.and_then(|it| self.attempts.remove(it)) else {
            return Vec::new();
        };
        match self.held.as_mut().filter(|it| it.0 == attempt.job.run) {
            Some((_, left)) => *left -= 1,
            None => self.tasks_left = self.tasks_left.map(|left| left - 1),
        }
        let plan = &self.plans[&attempt.job.run];
        let files = task.inputs_of(plan).into_iter().map(|at| task.inputs[at].clone());
        let inputs = plan.sources.iter().cloned().zip(files).collect_vec();
        let folder = layout::attempt(plan.target, &attempt);
        let rows = match &plan.replay[..] {
            [] => self.apply(bucket, &plan.function, (&inputs, &plan.whole), task.bundle),
            steps => self.replay((bucket, &folder), steps, (&inputs, &plan.whole), task.bundle),
        };
        let Some(rows) = rows else {
            let ending = Ending::Failed(Failure { cause: "a file is gone".into(), detail: None });
            return vec![ToScheduler::Report(Report::Ended { attempt, ending })];
        };
        let digest = task.digests.as_ref().map(|_| rows.iter().map(digest).sum());
        let key = format!("{folder}/0.parquet");
        let rows = if task.only_digests(&attempt.job) { Vec::new() } else { rows };
        let (files, span) = (Vec::from_iter(bucket.write(key, rows)), task.span);
        let ended = Report::Ended { attempt: attempt.clone(), ending: Ending::Finished };
        let result = SpanResult {
            is_spared: false,
            attempt,
            span,
            by_blocks: task.by_blocks,
            files,
            digest,
            cost_ms: 1,
            keys_differ: false,
            bytes_read: 0,
        };
        [Report::Result(result), ended].map(ToScheduler::Report).into()
    }

    /// The last step's rows: from what is retained, or else from those of the steps before it.
    fn replay(
        &self,
        (bucket, folder): (&mut Bucket, &str),
        steps: &[ReplayStep],
        (listed, whole): Inputs,
        bundle: BundleId,
    ) -> Option<Vec<Row>> {
        let last = steps.iter().rposition(|step| step.bundles.contains(bundle))?;
        let input = |StepInput { pin, files }: StepInput| {
            let written = files.map(|it| it.iter().map(|it| it.as_source(DATA_BUCKET)).collect());
            let listed = listed.iter().find(|(it, _)| (it.id, it.version) == (pin.id, pin.version));
            (pin.clone(), written.unwrap_or_else(|| listed.expect("it is pinned").1.clone()))
        };
        let run = |bucket: &Bucket, previous: Option<&[DataFile]>| {
            steps[last].readings(bundle, previous).into_iter().find_map(|reading| {
                let mut inputs = reading.into_iter().map(input).collect_vec();
                let until = steps[last].until.filter(|it| *it > bundle.first_block());
                for ((_, files), source) in inputs.iter_mut().zip(&steps[last].sources) {
                    if let Some(end) = source.readable.until.or(until) {
                        *files = Vec::from_iter(files.iter().filter_map(|it| it.until(end)));
                    }
                }
                self.apply(bucket, &steps[last].function, (&inputs, whole), bundle)
            })
        };
        run(bucket, None).or_else(|| {
            let rows = self.replay((bucket, folder), &steps[..last], (listed, whole), bundle)?;
            let file = bucket.write(format!("{folder}/{last}.parquet"), rows);
            run(bucket, Some(file.as_slice()))
        })
    }

    /// Nothing if a file is gone.
    fn apply(
        &self,
        bucket: &Bucket,
        function: &plan::Function,
        (inputs, whole): Inputs,
        bundle: BundleId,
    ) -> Option<Vec<Row>> {
        let function = &self.functions[&function.text];
        let read = function.sources.iter().enumerate().map(|(at, name)| {
            if (function.shape, at) == (Shape::Ahead, 1) {
                return bucket.read_whole(
                    &whole.iter().find(|it| it.pin.name == parsed(name)).unwrap().files,
                );
            }
            let input = inputs.iter().find(|(pin, _)| pin.name == parsed(name));
            bucket.read(&input.expect("a plan has each table that its SQL names").1, bundle)
        });
        let read: Vec<_> = read.collect::<Option<_>>()?;
        Some(function.apply(&read.iter().map(Vec::as_slice).collect_vec()))
    }
}

fn digest(&Row { block, index, value }: &Row) -> RowDigest {
    let packed = u128::from(block) << 96 | u128::from(index) << 64 | u128::from(value as u64);
    RowDigest::of_unordered(1, Digest(xxh3_128(&packed.to_le_bytes())))
}

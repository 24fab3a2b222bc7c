//! Runs a [replay](rebundle_model::replay) as one task.
//!
//! Each step is an ordinary task inside it, so it is fed, cut and held to its memory just as its
//! run was. It leaves its output in the store, where the next step reads it. No manifest lists any
//! files but the last step's, so the others are collected.

use std::sync::Arc;
use std::time::Instant;

use rebundle_model::Problem;
use rebundle_model::Span;
use rebundle_model::job::DataFile;
use rebundle_model::plan::RunPlan;
use rebundle_model::replay::{ReplayStep, StepInput};
use rebundle_model::table::{SourceFile, TablePin, WholeInput};
use rebundle_model::worker_link::{Ending, Report, SpanResult, Task};
use tokio::sync::mpsc;

use super::lease::Checkpoint;
use super::{LeasedTask, Loaded, Runner, ending};

struct Replay<'a, L> {
    runner: &'a Runner,
    lease: &'a LeasedTask,
    plan: &'a RunPlan,
    load: L,
    /// How many tasks it has begun.
    tasks: u32,
}

impl Runner {
    pub async fn replay(
        &self,
        lease: &LeasedTask,
        plan: &RunPlan,
        load: impl AsyncFn(&Arc<RunPlan>) -> Result<Loaded, Problem>,
    ) {
        lease.start();
        let started = Instant::now();
        match (Replay { runner: self, lease, plan, load, tasks: 0 }).all_steps().await {
            Ok(results) => {
                let (cost, bytes_read) = (started.elapsed(), lease.take_bytes_read());
                let whole = Checkpoint { span: lease.task.span, cost, bytes_read };
                let digest = results.iter().map(|it| it.digest).sum();
                let keys_differ = matches!(&results[..], [only] if only.keys_differ);
                lease.result(0, whole, files(results), digest, keys_differ);
                lease.end(0, Ending::Finished);
            }
            Err(ending) => lease.end(0, ending),
        }
    }
}

impl<L: AsyncFn(&Arc<RunPlan>) -> Result<Loaded, Problem>> Replay<'_, L> {
    /// Starts at the newest step whose input is retained, and can be read.
    async fn all_steps(&mut self) -> Result<Vec<SpanResult>, Ending> {
        let bundle = self.lease.task.bundle;
        let steps: Vec<_> =
            self.plan.replay.iter().filter(|it| it.bundles.contains(bundle)).collect();
        let mut first = steps.len() - 1;
        let mut results = loop {
            let can_begin = |step: &&ReplayStep| !step.readings(bundle, None).is_empty();
            first = steps[..=first].iter().rposition(can_begin).expect("a replay can begin");
            match self.step(steps[first], None).await {
                Err(Ending::Failed(_)) if steps[..first].iter().any(can_begin) => first -= 1,
                outcome => break outcome?,
            }
        };
        for step in &steps[first + 1..] {
            results = self.step(step, Some(&files(results))).await?;
        }
        Ok(results)
    }

    async fn step(
        &mut self,
        step: &ReplayStep,
        previous: Option<&[DataFile]>,
    ) -> Result<Vec<SpanResult>, Ending> {
        let mut first_failure = None;
        for reading in step.readings(self.lease.task.bundle, previous) {
            match self.task(step, reading).await {
                Err(Ending::Failed(failure)) => first_failure = first_failure.or(Some(failure)),
                outcome => return outcome,
            }
        }
        Err(Ending::Failed(first_failure.expect("a step has something to read")))
    }

    async fn task(
        &mut self,
        step: &ReplayStep,
        reading: Vec<StepInput<'_>>,
    ) -> Result<Vec<SpanResult>, Ending> {
        let (runner, outer) = (self.runner, self.lease);
        let (sources, mut inputs): (_, Vec<Vec<_>>) =
            reading.into_iter().map(|it| self.input(it)).unzip();
        let until = step.until.filter(|it| *it > outer.task.bundle.first_block());
        for (files, source) in inputs.iter_mut().zip(&step.sources) {
            if source.readable.from >= Some(outer.task.bundle.blocks().end) {
                files.clear();
            } else if let Some(end) = source.readable.until.or(until) {
                *files = files.iter().filter_map(|it| it.until(end)).collect();
            }
        }
        let plan = Arc::new(self.plan_of(step, sources));
        let loaded = outer.stop.run_until_cancelled((self.load)(&plan)).await;
        let loaded = loaded.ok_or(Ending::Released)?.map_err(|it| ending(it.into(), false))?;

        let span = Span { start: 0, end: step.splitting.extent(inputs.iter().flatten()) };
        let (reports, mut heard) = mpsc::unbounded_channel();
        self.tasks += 1;
        let mut task = Task { span, inputs, by_blocks: false, ..outer.task.clone() };
        // The next step reads this one's files.
        task.digests.iter_mut().for_each(|it| it.only.clear());
        let inner = Arc::new(outer.inner(task, self.tasks, reports));
        let work = async {
            // Tasks that wait behind this one may hold all the credit.
            if let Some(task) = runner.begin(
                Arc::clone(&inner),
                vec![(0, loaded.into())],
                &Default::default(),
                None,
            ) {
                runner.run(task).await;
            }
        };
        let listen = async {
            let mut results = Vec::new();
            while let Some(Some(report)) = outer.stop.run_until_cancelled(heard.recv()).await {
                match report {
                    Report::Result(result) => {
                        outer.count_read(result.bytes_read);
                        results.push(result);
                    }
                    Report::Output { text, .. } => outer.print(0, text),
                    Report::Ended { ending: Ending::Finished, .. } => return Ok(results),
                    Report::Ended { ending, .. } => return Err(ending),
                    Report::Shrunk { .. }
                    | Report::Uploading { .. }
                    | Report::Throttled { .. }
                    | Report::Transferred { .. } => {}
                }
            }
            inner.release();
            Err(Ending::Released)
        };
        tokio::join!(work, listen).1
    }

    fn input(&self, StepInput { pin, files }: StepInput) -> (TablePin, Vec<SourceFile>) {
        let Some(files) = files else {
            let is_it = |it: &TablePin| (it.id, it.version) == (pin.id, pin.version);
            let at = self.plan.sources.iter().position(is_it).expect("a replay pins what it reads");
            return (pin.clone(), self.lease.task.inputs[at].clone());
        };
        let bucket = self.runner.stores.data_bucket();
        let mut files: Vec<_> = files.iter().map(|file| file.as_source(bucket)).collect();
        files.sort_by_key(|file| file.blocks.start);
        (pin.clone(), files)
    }

    fn plan_of(&self, step: &ReplayStep, sources: Vec<TablePin>) -> RunPlan {
        let whole = |pin: &TablePin| {
            let is_it = |it: &&WholeInput| (it.pin.id, it.pin.version) == (pin.id, pin.version);
            let listed = self.plan.whole.iter().find(is_it).expect("a replay pins what it reads");
            WholeInput { pin: pin.clone(), files: listed.files.clone() }
        };
        let last = self.plan.replay.iter().rfind(|it| it.bundles.contains(self.lease.task.bundle));
        let is_last = last.is_some_and(|it| std::ptr::eq(it, step));
        RunPlan {
            run: step.run.clone(),
            function: step.function.clone(),
            lock: step.lock.clone(),
            splitting: step.splitting,
            sources,
            whole: step.whole.iter().map(whole).collect(),
            target: self.plan.target,
            columns: step.columns.clone(),
            block_column: step.block_column.clone(),
            submitted_at: step.submitted_at,
            task_timeout: step.task_timeout,
            replay: Vec::new(),
            checks: self.plan.checks.clone().filter(|_| is_last),
            stages: Vec::new(),
            is_diff: self.plan.is_diff,
        }
    }
}

fn files(results: Vec<SpanResult>) -> Vec<DataFile> {
    results.into_iter().flat_map(|result| result.files).collect()
}

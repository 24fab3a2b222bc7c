//! A task of a stage gets all of its input, once, and all readers of a partial get the same rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::job::DataFile;
use rebundle_model::stages::{BUCKETS, StageTask};
use rebundle_model::table::TablePin;
use rebundle_model::worker_link::Task;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, JobId, RunId, layout};

use super::messages::stored_results;
use super::{Oracle, Promise, Verdict, ensure};
use crate::env::state::Records;
use crate::stages::StageEvent;

#[derive(Default)]
pub struct Stages {
    pub seen: BTreeSet<StageEvent>,
    places: BTreeMap<JobId, BlockRange>,
    /// What each job's first reader was given.
    read: BTreeMap<JobId, DataFile>,
    pub(super) lost: BTreeSet<JobId>,
    /// The runs with a partial that cannot be made, or not again.
    pub(super) doomed: BTreeSet<RunId>,
}

impl Oracle {
    fn bundles_at(&self, pin: &TablePin) -> BundleSet {
        if let Some(listing) = self.imports.get(&(pin.id, pin.version)) {
            return listing.covered.clone();
        }
        let swapped = self.swaps.range((pin.id, BundleId(0))..(pin.id, BundleId(u64::MAX)));
        let bundles = swapped.map(|((_, bundle), _)| *bundle);
        bundles.filter(|it| self.content_at(pin.id, *it, pin.version).is_some()).collect()
    }

    pub fn blocks_read(&self, run: &RunId) -> BlockRange {
        let bundles = self.bundles_at(self.runs[run].source());
        BlockSet::from(&bundles).hull().expect("a run has a bundle")
    }

    pub fn partial_lost(&mut self, job: &JobId) {
        self.stages.seen.insert(StageEvent::PartialLost);
        self.stages.lost.insert(job.clone());
        self.excuse(job);
        if self.runs[&job.run].function.is_some_and(|it| it.has_varying_partials()) {
            self.stages.doomed.insert(job.run.clone());
        }
    }

    /// Whether or not its scheduler is deposed, since the result may reach the successor.
    pub(super) fn check_stage(&mut self, task: &Task, durable: Option<&Records>) -> Verdict {
        let Some(StageTask { stage, places, partials, .. }) = &task.staged else { return Ok(()) };
        let (job, run) = (&task.jobs[0], &self.runs[&task.jobs[0].run]);
        ensure!(task.jobs.len() == 1, Promise::Stages, "{job} shares a task");
        if job.bundle.as_partial().is_some() {
            let first = *self.stages.places.entry(job.clone()).or_insert(*places);
            ensure!(first == *places, Promise::Stages, "{job} had {first}, and has {places}");
            if run.function.is_some_and(|it| it.fails_on(job.bundle)) {
                self.stages.doomed.insert(job.run.clone());
            }
        }
        if *stage == 0 {
            let due = places.bundles().flat_map(|it| self.input(run.source(), it));
            let due = due.map(|it| it.key).sorted().dedup();
            let given = task.inputs[0].iter().map(|it| it.key.clone()).sorted();
            ensure!(given.eq(due), Promise::Stages, "{job} does not read its pin's {places}");
            return Ok(());
        }

        let maker = |file: &DataFile| layout::job_of(&file.key).expect("a job wrote it");
        let makers = partials[0].iter().map(maker).collect_vec();
        let (due, event) = match makers.first().and_then(|it| it.bundle.as_partial()) {
            Some((0, _)) if places.start > 0 && job.bundle.as_partial().is_none() => {
                (self.blocks_read(&job.run), StageEvent::WholeTableInParts)
            }
            Some((0, _)) => (self.blocks_read(&job.run), StageEvent::Merged),
            Some((1, _)) => (BlockRange { start: 0, end: BUCKETS }, StageEvent::LeftUngathered),
            _ => (*places, StageEvent::Gathered),
        };
        self.stages.seen.extend((*stage != 2).then_some(event));
        let parts = makers.iter().map(|it| self.stages.places[it]).collect_vec();
        ensure!(
            parts.iter().tuple_windows().all(|(a, b)| a.end == b.start)
                && BlockSet::from(due).difference(&parts.clone().into()).is_empty(),
            Promise::Stages,
            "{job} needs what was made of {due}, and gets {parts:?}"
        );
        for (maker, file) in makers.into_iter().zip(&partials[0]) {
            let kept = durable.and_then(|it| stored_results(it, &maker));
            ensure!(
                kept.is_none_or(|it| !it.is_empty()),
                Promise::Stages,
                "{maker} is read, and not stored"
            );
            let mut attempts = self.results[&maker].keys();
            if attempts.all(|(attempt, _)| attempt.epoch < task.id.epoch) {
                self.stages.seen.insert(StageEvent::ReadUnderAnotherScheduler);
            }
            let first = self.stages.read.entry(maker).or_insert_with(|| file.clone());
            ensure!(
                first.checksum == file.checksum,
                Promise::Stages,
                "{first:?} and {file:?} are both read"
            );
            self.stages
                .seen
                .extend((first.key != file.key).then_some(StageEvent::PartialMadeAgain));
        }
        Ok(())
    }
}

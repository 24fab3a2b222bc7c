//! Takes a run through its [stages](rebundle_model::stages), one after another.
//!
//! A job of a stage before the last is leased and judged like any other, but is never sealed: its
//! one result is its partial. No job is leased until the partials that it reads, and the places that
//! it stands for, are durable. So all attempts of it, under any scheduler, have the same input.

use itertools::Itertools;
use rebundle_model::api::runs::StageProgress;
use rebundle_model::job::DataFile;
use rebundle_model::stages::{BUCKETS, Cut, StageTask};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, RunId, Span};

use super::stage_cuts::{Load, aligned};
use crate::Scheduler;
use crate::config::sabotaged;
use crate::job::{Accepted, Job};
use crate::outbox::Then;
use crate::run::Run;
use crate::stored::{self, Purpose, Staging};

/// Up to this many reads of partials by a run's bundles cost less than a stage that gathers them.
const UNGATHERED_READS: u64 = 1024;

impl Run {
    pub fn staging(&self) -> Option<&Staging> {
        self.function()?.staging.as_ref()
    }

    /// Whether it is the turn of this job's stage.
    pub fn is_due(&self, job: BundleId) -> bool {
        self.staging().is_none_or(|it| self.open_stage == Some(it.stage_of(job)))
            && !self.to_spare.contains(job)
    }

    /// The jobs of the stage whose turn it is.
    pub(super) fn due_jobs(&self) -> BundleSet {
        match (self.staging(), self.open_stage) {
            (Some(_), None) => BundleSet::default(),
            (Some(it), Some(stage)) if stage < it.last() => it.jobs(stage).collect(),
            (Some(_) | None, _) => self.spec.bundles.difference(&self.to_spare),
        }
    }

    /// A lost one stands until it has been made again, so that no task can go without its rows.
    fn partial(&self, job: BundleId) -> Option<&Accepted> {
        let job = self.jobs.get(&job)?.working()?;
        job.accepted.first().or(job.lost.as_ref())
    }

    fn is_made(&self, job: BundleId) -> bool {
        self.jobs.get(&job).and_then(Job::working).is_some_and(|it| !it.accepted.is_empty())
    }

    fn unfinished_stage(&self, staging: &Staging) -> usize {
        let begun = staging.cuts.len().min(staging.last());
        (0..begun).find(|it| !staging.jobs(*it).all(|job| self.is_made(job))).unwrap_or(begun)
    }

    /// Of a finished stage.
    fn output<'a>(
        &'a self,
        staging: &Staging,
        mut stage: usize,
    ) -> impl Iterator<Item = &'a DataFile> + use<'a> {
        while staging.cuts[stage].is_empty() {
            stage = staging.stages[stage].inputs[0];
        }
        staging.jobs(stage).flat_map(|job| &self.partial(job).expect("its stage has ended").files)
    }

    pub(super) fn stage_task(&self, job: BundleId, span: Span) -> Option<StageTask> {
        let staging = self.staging()?;
        let stage = staging.stage_of(job);
        let places = match job.as_partial() {
            Some((_, job)) => staging.cuts[stage][job],
            None if staging.makes_whole_table() => BlockRange { start: span.start, end: span.end },
            None => job.blocks(),
        };
        let files = |input: &usize| {
            let (all, files) = (staging.stages[*input].broadcasts, self.output(staging, *input));
            files.filter(|it| all || it.blocks.overlaps(places)).cloned().collect()
        };
        let partials = staging.stages[stage].inputs.iter().map(files).collect();
        let wanted = self.wanted_by(staging, stage, places);
        let stamp = staging.stamped.iter().find(|it| it.bundles.contains(job));
        Some(StageTask { stage, places, partials, wanted, now: stamp.map(|it| it.now) })
    }

    /// Where the tasks of a whole table's one job end.
    pub(super) fn task_ends(&self, job: BundleId) -> impl Iterator<Item = u64> {
        let staging = self.staging().filter(|_| job.as_partial().is_none());
        staging.and_then(|it| it.cuts.get(it.last())).into_iter().flatten().map(|it| it.end)
    }

    /// The places of each task of the first stage that has not begun.
    fn next_cut(&self, staging: &Staging, slots: u64) -> Result<Vec<BlockRange>, Failure> {
        let (number, read) = (staging.cuts.len(), staging.read);
        let stage = &staging.stages[number];
        let placed = stage.inputs.iter().filter(|it| !staging.stages[**it].broadcasts);
        let partials = placed.flat_map(|it| self.output(staging, *it)).collect_vec();
        let mut load = match stage.cut {
            Cut::Keys => Load::new(BlockRange { start: 0, end: BUCKETS }, 1),
            Cut::Blocks => {
                let mut ends = partials.iter().flat_map(|it| [it.blocks.start, it.blocks.end - 1]);
                if let Some(block) = ends.find(|it| !(read.start..read.end).contains(it)) {
                    let cause = format!(
                        "the function gave a row in block {block}, outside the blocks {read} that it read"
                    );
                    return Err(Failure { cause, detail: None });
                }
                let reads =
                    partials.len() as u64 * (self.counts.total - self.spared(staging).len());
                if number == staging.last() || stage.gathers && reads <= UNGATHERED_READS {
                    return Ok(Vec::new());
                }
                Load::new(read, BUNDLE_BLOCKS)
            }
        };
        partials.iter().for_each(|it| load.add_partial(it.blocks, it.bytes));
        let inputs = self.inputs.as_ref().expect("its run has started");
        inputs.scanned(number, read).flatten().for_each(|it| load.add_source(it.blocks, it.bytes));
        let cut = load.cut(slots);
        Ok(if stage.cut == Cut::Blocks && stage.inputs.is_empty() { aligned(cut) } else { cut })
    }

    /// None once only its bundles are left.
    pub fn stage_progress(&self) -> Option<StageProgress> {
        let staging = self.staging()?;
        let stage = self.unfinished_stage(staging);
        let tasks = staging.cuts.get(stage).map(Vec::len).filter(|tasks| *tasks > 0)?;
        let done = match self.spec.bundles.iter().next().and_then(|it| self.jobs.get(&it)) {
            _ if stage < staging.last() => {
                staging.jobs(stage).filter(|it| self.is_made(*it)).count()
            }
            Some(job) => job.working()?.accepted.len(),
            None => 0,
        };
        Some(StageProgress { number: stage + 1, stages: staging.stages.len(), tasks, done })
    }
}

impl Scheduler {
    /// Must follow whatever may have finished a stage, or left an earlier one unfinished.
    pub(crate) fn review_stages(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run has stages");
        while let Some(staging) = run.staging() {
            let stage = run.unfinished_stage(staging);
            if run.open_stage == Some(stage) {
                return;
            } else if stage < staging.cuts.len() {
                run.open_stage = None;
                if sabotaged!(self.config, StageBeforeDurable) {
                    return self.open_stage(id, stage);
                }
                self.out.when_durable(Then::OpenStage(id.clone(), stage));
                return self.change_scan(id);
            }
            let cut = match run.next_cut(staging, self.fleet.slots) {
                Ok(cut) => cut,
                Err(failure) => return self.fail_stages(id, failure),
            };
            if let Purpose::Function(function) = &mut run.spec.purpose {
                function.staging.as_mut().expect("it was just there").cuts.push(cut);
            }
            self.out.write(stored::put(stored::spec_key(id), &run.spec));
        }
    }

    pub(crate) fn open_stage(&mut self, id: &RunId, stage: usize) {
        let Some(run) = self.runs.get_mut(id).filter(|run| run.open_stage.is_none()) else {
            return;
        };
        if run.staging().is_some_and(|it| run.unfinished_stage(it) == stage) {
            run.open_stage = Some(stage);
            run.begin_sparing(stage);
            run.record.forget_costs();
            self.change_scan(id);
        }
    }

    /// Other tasks may have read a lost partial, so its successor must have the same rows.
    pub(super) fn on_partial(&mut self, id: &RunId, job: BundleId) {
        let run = self.runs.get_mut(id).expect("it has just had a result");
        let working = run.job_mut(job).working_mut().expect("a partial is never sealed");
        let unmatched = working.lost.take().filter(|it| !have_same_rows(it, &working.accepted[0]));
        if let Some(lost) = unmatched {
            working.accepted = vec![lost];
            let cause = format!(
                "the store has lost a partial result, and the function gave other rows when it was \
                 made again; `rebundle redo {id}` starts over"
            );
            self.review_stages(id);
            return self.fail_stages(id, Failure { cause, detail: None });
        }
        run.save_job(job, &mut self.out);
        self.refresh(id, job);
        self.review_stages(id);
    }

    pub(super) fn on_partial_lost(&mut self, id: &RunId, key: &str) {
        let run = self.runs.get_mut(id).expect("it held a lease");
        let Some(maker) = rebundle_model::layout::job_of(key) else { return };
        let Some(job) = run.needs(&maker) else { return };
        let Some(lost) = job.accepted.pop_if(|it| it.files.iter().any(|file| file.key == key))
        else {
            return;
        };
        (job.lost, job.failures) = (Some(lost), job.failures + 1);
        let is_hopeless = job.failures > self.config.max_failures;
        self.review_stages(id);
        if is_hopeless {
            let cause = "the store keeps losing or damaging a partial result".into();
            self.fail_stages(id, Failure { cause, detail: Some(key.into()) });
        } else {
            self.refresh(id, maker.bundle);
        }
    }

    /// No bundle can be made without every partial. A resumed run keeps those that it has.
    pub(super) fn fail_stages(&mut self, id: &RunId, failure: Failure) {
        self.give_up_rest(id, failure);
        self.end_if_finished(id);
    }
}

fn have_same_rows(a: &Accepted, b: &Accepted) -> bool {
    let [ours, theirs] = [a, b].map(|it| it.files.iter().map(|file| &file.checksum));
    ours.eq(theirs) || a.digest.zip(b.digest).is_some_and(|(a, b)| a.has_same_rows(b))
}

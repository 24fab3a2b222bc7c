//! A run that is opening, queued or running, with the counts that keep its status cheap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rangemap::RangeSet;
use rebundle_model::api::runs::{BundleState, Counts, ErrorGroup};
use rebundle_model::inspection_link::InspectionId;
use rebundle_model::plan::RunPlan;
use rebundle_model::worker_link::{Failure, SpanResult};
use rebundle_model::{
    BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, JobId, RunId, TableId, Tick, WorkerId,
};

use crate::job::{Job, Stage, Verdict, Working};
use crate::jobs::Jobs;
use crate::meter::Meter;
use crate::outbox::Outbox;
use crate::runs::{Comparison, HeldBack, Recheck, Trial};
use crate::stored::{FunctionSpec, Header, Purpose, Spec};
use crate::work::{Inputs, Seat, TrackRecord};
use crate::{CallId, LinkId};

/// A run of at most this many bundles is one that somebody is sitting and waiting for.
const SMALL_RUN_BUNDLES: u64 = 64;
/// Causes beyond this many are grouped together.
const MAX_ERROR_GROUPS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Its record is not durable yet, so it may not be opened.
    Recording,
    Opening,
    /// The catalog has answered the open, and that answer is not durable yet.
    Answered,
    Accepted,
    /// Its summary is not durable yet.
    Ending,
}

pub(crate) struct Run {
    pub header: Header,
    pub spec: Spec,
    pub phase: Phase,
    /// The call that waits to hear whether the run was accepted.
    pub submitter: Option<CallId>,
    pub queue_position: Option<u64>,
    /// It is queued, and works only on slots that no run with a place can use.
    pub borrows_slots: bool,
    /// While it is active, it takes no place, since it shares the scan of a run that has one.
    pub rides: bool,
    /// False only if it has started, and no older run on its table was there then or has started since.
    pub has_older_runs: bool,
    pub cost_changed: bool,
    pub cost_saved_at: Tick,

    pub jobs: Jobs,
    /// Known once it has `inputs`.
    pub held_back: HeldBack,
    pub trial: Trial,
    pub comparison: Comparison,
    /// While it is set, only committed jobs are computed.
    pub recheck: Option<Recheck>,
    /// The jobs whose files a worker is reading.
    pub reviews: BTreeMap<InspectionId, BundleId>,
    /// The stage whose jobs may be leased.
    pub open_stage: Option<usize>,
    /// For an undo that has started, the bundles that it has yet to come to.
    pub to_restore: Option<BundleSet>,
    /// Those of the bundles that its last stage spares which have no result yet.
    pub to_spare: BundleSet,
    /// Jobs by their stage, which is ahead of what `counts` shows.
    pub sealed: u64,
    pub settled: u64,
    /// The staged files that it has committed in this term, since one was last missed.
    pub sound_files: u64,
    pub counts: Counts,
    pub unchanged: u64,
    pub rows: u64,
    errors: Vec<(Failure, RangeSet<u64>)>,

    plan: Option<Arc<RunPlan>>,
    /// The connections that were sent the plan.
    pub told: BTreeSet<LinkId>,
    /// None until the run is first admitted and its sources' listings have arrived.
    pub inputs: Option<Inputs>,
    /// Results that came before the listings, without which they cannot be judged.
    pub early: Vec<(WorkerId, SpanResult)>,
    /// Its place in a scan, while it may be given work.
    pub seat: Option<Seat>,
    /// Slots leased to it, in parts of [`crate::job::WHOLE_SLOT`].
    pub held: u64,
    pub record: TrackRecord,
    pub settling: Meter,
}

impl Run {
    pub fn new(header: Header, spec: Spec, mut jobs: Jobs, now: Tick) -> Self {
        let comparison = Comparison::new(&spec);
        let total = spec.bundles.len();
        let mut run = Self {
            phase: if header.opened.is_some() { Phase::Accepted } else { Phase::Recording },
            recheck: Recheck::if_due(&spec, &mut jobs),
            header,
            spec,
            submitter: None,
            queue_position: None,
            borrows_slots: false,
            rides: false,
            has_older_runs: true,
            cost_changed: false,
            cost_saved_at: now,
            jobs,
            held_back: HeldBack::default(),
            trial: Trial::default(),
            comparison,
            reviews: BTreeMap::new(),
            to_restore: None,
            to_spare: BundleSet::default(),
            open_stage: None,
            sealed: 0,
            settled: 0,
            sound_files: 0,
            counts: Counts { total, pending: total, ..Counts::default() },
            unchanged: 0,
            rows: 0,
            errors: Vec::new(),
            plan: None,
            told: BTreeSet::new(),
            inputs: None,
            early: Vec::new(),
            seat: None,
            held: 0,
            record: TrackRecord::new(now),
            settling: Meter::new(now),
        };
        for (count, job) in run.jobs.retired() {
            let verdict = job.verdict().expect("it is settled");
            run.settled += count;
            run.rows += count * verdict.rows().unwrap_or(0);
            run.unchanged += count * u64::from(verdict.is_unchanged());
            run.counts.pending -= count;
            *count_of(&mut run.counts, verdict.state()) += count;
        }
        for bundle in run.jobs.single().keys().copied().collect::<Vec<_>>() {
            match run.jobs[&bundle].stage {
                Stage::Working(_) => {}
                Stage::Sealed(_) => run.sealed += 1,
                Stage::Settled(_) => {
                    run.settled += 1;
                    run.note_failure(bundle);
                    run.show_verdict(bundle);
                }
            }
        }
        run.prepare_trial();
        run.record.proven = run.rows > 0;
        // The stored count may include jobs that are still sealed, and are about to be counted again.
        run.header.cost.work.ever_unresolved =
            run.jobs.iter().filter(|(_, job)| job.was_unresolved).count() as u64;
        run
    }

    pub fn id(&self) -> &RunId {
        &self.header.run
    }

    pub fn is_visible(&self) -> bool {
        matches!(self.phase, Phase::Accepted | Phase::Ending)
    }

    /// Whether it may be leased work, take results and seal jobs.
    pub fn is_working(&self) -> bool {
        self.phase == Phase::Accepted && self.header.stop.is_none()
    }

    pub fn is_small(&self) -> bool {
        let read = self.staging().map_or(0, |it| (it.read.end - it.read.start) / BUNDLE_BLOCKS);
        self.counts.total.max(read) <= SMALL_RUN_BUNDLES
    }

    pub fn unsealed(&self) -> u64 {
        self.counts.total - self.sealed - self.settled
    }

    /// Whether outcomes are all that it still needs.
    pub fn awaits_only_outcomes(&self) -> bool {
        self.sealed > 0
            && (self.unsealed() == 0 || self.to_restore.is_some() || self.header.stop.is_some())
    }

    pub fn table(&self) -> Option<TableId> {
        self.header.opened.as_ref().map(|opened| opened.table)
    }

    pub fn function(&self) -> Option<&FunctionSpec> {
        match &self.spec.purpose {
            Purpose::Function(function) => Some(function),
            Purpose::Rollback(_) | Purpose::Restore(_) => None,
        }
    }

    /// A lease that outlived a takeover is taken up before the listings are here. Its worker has the plan.
    pub fn has_plan(&self) -> bool {
        self.inputs.is_some() || self.function().is_some_and(|it| it.whole.is_empty())
    }

    pub fn plan(&mut self) -> Arc<RunPlan> {
        let (Purpose::Function(spec), Some(opened)) = (&self.spec.purpose, &self.header.opened)
        else {
            panic!("{} was leased, but has no open function", self.id());
        };
        assert!(self.has_plan(), "{} has no listings yet", self.id());
        // A diff counts the rows that fail them too.
        let is_checked =
            self.plan.is_none() && !spec.checks.is_empty() && self.header.diff.is_none();
        let checks = is_checked.then(|| self.table_checks());
        Arc::clone(self.plan.get_or_insert_with(|| {
            Arc::new(RunPlan {
                run: self.header.run.clone(),
                function: spec.function.clone(),
                lock: spec.lock.clone(),
                splitting: spec.splitting,
                sources: spec.sources.clone(),
                whole: self.inputs.as_ref().map(|it| it.whole(spec)).unwrap_or_default(),
                target: opened.table,
                columns: opened.columns.iter().filter(|it| spec.writes(it)).cloned().collect(),
                block_column: spec.block_column.clone(),
                submitted_at: spec.now.unwrap_or(self.header.submitted_at),
                task_timeout: spec.task_timeout,
                replay: spec.replay.clone(),
                checks,
                is_diff: self.header.diff.is_some(),
                stages: spec.staging.iter().flat_map(|it| it.stages.clone()).collect(),
            })
        }))
    }

    pub fn job_id(&self, bundle: BundleId) -> JobId {
        let generation = self.jobs.get(&bundle).map_or(0, |job| job.generation);
        JobId { run: self.id().clone(), bundle, generation }
    }

    pub fn is_unsealed(&self, bundle: BundleId) -> bool {
        self.jobs.get(&bundle).is_none_or(|job| job.working().is_some() && !job.is_rechecked())
    }

    pub fn has_work_in(&self, bundle: BundleId) -> bool {
        self.jobs.get(&bundle).is_none_or(|job| job.working().is_some())
    }

    pub fn unsealed_bundles(&self) -> Vec<BundleId> {
        self.spec.bundles.iter().filter(|bundle| self.is_unsealed(*bundle)).collect()
    }

    /// Whether a bundle that has work left may be leased now.
    pub fn wants(&self, bundle: BundleId) -> bool {
        match &self.recheck {
            _ if !self.is_due(bundle) => false,
            _ if bundle.as_partial().is_some() => true,
            Some(_) => self.jobs.get(&bundle).is_some_and(Job::is_rechecked),
            None => match &self.record.probes {
                Some(probes) => probes.contains(&bundle),
                None => !self.comes_after_trial(bundle),
            },
        }
    }

    /// The job that a worker speaks of, if the run still needs work on it.
    pub fn needs(&mut self, id: &JobId) -> Option<&mut Working> {
        let is_own = self.spec.bundles.contains(id.bundle)
            || self.staging().is_some_and(|it| it.has_partial(id.bundle));
        if !self.is_working() || self.function().is_none() || !is_own {
            return None;
        }
        if self.recheck.is_some() && !self.wants(id.bundle) {
            return None;
        }
        if !self.has_work_in(id.bundle) {
            return None;
        }
        let job = self.job_mut(id.bundle);
        if job.generation == id.generation { job.working_mut() } else { None }
    }

    pub fn working(&self, id: &JobId) -> Option<&Working> {
        self.jobs.get(&id.bundle).filter(|job| job.generation == id.generation)?.working()
    }

    pub fn job_mut(&mut self, bundle: BundleId) -> &mut Job {
        self.jobs.entry(bundle)
    }

    pub fn save_job(&mut self, bundle: BundleId, out: &mut Outbox) {
        self.jobs.save(&self.header.run, bundle, out);
    }

    pub fn show(&mut self, bundle: BundleId, state: BundleState) {
        let before = self.job_mut(bundle).shown.replace(state).unwrap_or(BundleState::Pending);
        *count_of(&mut self.counts, before) -= 1;
        *count_of(&mut self.counts, state) += 1;
    }

    pub fn show_verdict(&mut self, bundle: BundleId) {
        let verdict = self.jobs[&bundle].verdict().expect("a verdict stays while its run does");
        self.rows += verdict.rows().unwrap_or(0);
        self.unchanged += u64::from(verdict.is_unchanged());
        self.show(bundle, verdict.state());
        self.jobs.retire(bundle);
    }

    /// Files a settled bundle under the cause of its failure, if it has one.
    pub fn note_failure(&mut self, bundle: BundleId) {
        let Some(mut failure) = self.jobs[&bundle].verdict().and_then(Verdict::failure).cloned()
        else {
            return;
        };
        let known = |errors: &[(Failure, _)], failure: &Failure| {
            errors.iter().position(|(first, _)| first.cause == failure.cause)
        };
        if self.errors.len() >= MAX_ERROR_GROUPS && known(&self.errors, &failure).is_none() {
            failure = Failure { cause: "other causes".into(), detail: Some(failure.cause) };
        }
        let group = known(&self.errors, &failure).unwrap_or_else(|| {
            self.errors.push((failure, RangeSet::new()));
            self.errors.len() - 1
        });
        let blocks = bundle.blocks();
        self.errors[group].1.insert(blocks.start..blocks.end);
    }

    pub fn errors(&self) -> Vec<ErrorGroup> {
        let group = |(failure, blocks): &(Failure, RangeSet<u64>)| ErrorGroup {
            failure: failure.clone(),
            bundles: BundleSet::covering(
                blocks.iter().map(|range| BlockRange { start: range.start, end: range.end }),
            ),
        };
        self.errors.iter().map(group).collect()
    }

    pub fn committed(&self) -> impl Iterator<Item = BundleId> {
        let is_committed = |job: &Job| job.verdict().and_then(Verdict::rows).is_some();
        self.jobs.iter().filter(move |(_, job)| is_committed(job)).map(|(bundle, _)| bundle)
    }
}

impl crate::Scheduler {
    pub(crate) fn save_job(&mut self, id: &RunId, bundle: BundleId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        run.save_job(bundle, &mut self.out);
    }
}

pub(crate) fn count_of(counts: &mut Counts, state: BundleState) -> &mut u64 {
    match state {
        BundleState::Pending => &mut counts.pending,
        BundleState::Running => &mut counts.running,
        BundleState::Committing => &mut counts.committing,
        BundleState::Unresolved => &mut counts.unresolved,
        BundleState::Committed => &mut counts.committed,
        BundleState::Superseded => &mut counts.superseded,
        BundleState::Failed => &mut counts.failed,
    }
}

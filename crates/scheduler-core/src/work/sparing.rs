//! Spares a refresh the old bundles of a function that only looks back, as a running balance does.
//!
//! Each gets a result that says that its rows are as they were, and is committed like any unchanged bundle.
//! The stages prepare nothing for them. So if one must be computed after all, it fails, and the refresh tries
//! again without sparing any.

use itertools::Itertools;
use rebundle_model::refresh::Pass;
use rebundle_model::stages::{NOT_SPARED, Wanted};
use rebundle_model::worker_link::{Failure, SpanResult};
use rebundle_model::{AttemptId, BlockRange, BlockSet, BundleId, BundleSet, RunId, Span, TaskId};

use crate::Scheduler;
use crate::run::Run;
use crate::stored::Staging;

/// Between this many and twice as many are sealed, which fills the link.
const SPARED_AT_ONCE: usize = 4000;
/// To learn the wanted keys, a task reads at most so many times its own input.
const SOUGHT_PER_OWN: u64 = 2;

impl Staging {
    /// It leaves the last bundle, so that its stages have something to make.
    pub(crate) fn spare(&mut self, pass: &Pass) {
        let last = pass.bundles.iter().next_back().map_or(0, BundleId::first_block);
        self.spared_until =
            self.stages[self.last()].looks_back.then_some(pass.same_until.min(last));
    }
}

impl Run {
    pub(super) fn spared(&self, staging: &Staging) -> BundleSet {
        let before = BlockRange { start: 0, end: staging.spared_until.unwrap_or(0) };
        self.spec.bundles.intersection(&BundleSet::covering([before]))
    }

    /// For the task of a `stage` that has these `places`.
    pub(super) fn wanted_by(
        &self,
        staging: &Staging,
        stage: usize,
        places: BlockRange,
    ) -> Option<Wanted> {
        let computed = self.spec.bundles.difference(&self.spared(staging));
        let blocks = BlockSet::from(&computed).hull().filter(|_| !staging.makes_whole_table())?;
        let inputs = self.inputs.as_ref().expect("its run has started");
        let sizes = |blocks| inputs.scanned(stage, blocks).flatten().map(|it| it.bytes);
        let has_files = staging.stages[stage].summarises
            && (places.start < blocks.start || blocks.end < places.end)
            && sizes(blocks)
                .try_fold(sizes(places).sum::<u64>() * SOUGHT_PER_OWN, u64::checked_sub)
                .is_some();
        Some(Wanted { blocks, has_files })
    }

    /// For a `stage` whose turn has come.
    pub(super) fn begin_sparing(&mut self, stage: usize) {
        let staging = self.staging().filter(|it| stage == it.last() && self.recheck.is_none());
        self.to_spare = staging.map(|it| self.spared(it)).unwrap_or_default();
    }
}

impl Scheduler {
    /// Goes on as the catalog settles jobs, so that no step grows with the table.
    pub(crate) fn spare_bundles(&mut self) {
        let at_once = self.config.bundles_per_step.unwrap_or(SPARED_AT_ONCE);
        let is_ready = |run: &&mut Run| {
            !run.to_spare.is_empty()
                && run.is_working()
                && run.sealed <= at_once as u64
                && run.inputs.is_some()
        };
        let slice = |run: &mut Run| (run.header.run.clone(), run.to_spare.take_first(at_once));
        for (id, bundles) in self.runs.values_mut().filter(is_ready).map(slice).collect_vec() {
            bundles.iter().for_each(|it| self.spare(&id, it));
            if self.runs.contains_key(&id) {
                self.end_if_finished(&id);
            }
        }
    }

    fn spare(&mut self, id: &RunId, bundle: BundleId) {
        let task = TaskId { epoch: self.epoch, serial: self.next_serial() };
        let is_open = |it: &&Run| it.is_working() && it.is_unsealed(bundle) && !it.is_tiled(bundle);
        let Some(run) = self.runs.get(id).filter(is_open) else { return };
        let (job, inputs) = (run.job_id(bundle), run.inputs.as_ref().expect("it has started"));
        let Some(held) = run.held_for(&job) else {
            return self.give_up(id, bundle, Failure { cause: NOT_SPARED.into(), detail: None });
        };
        self.judge(SpanResult {
            attempt: AttemptId { task, job },
            span: Span { start: 0, end: inputs.extent(bundle, false) },
            by_blocks: false,
            files: Vec::new(),
            digest: Some(held.digest),
            keys_differ: true,
            cost_ms: 0,
            bytes_read: 0,
            is_spared: true,
        });
    }
}

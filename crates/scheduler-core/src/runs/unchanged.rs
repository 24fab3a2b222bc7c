//! Finds the bundles that a run leaves unchanged, and spares their uploads where that pays.
//!
//! A run begins by uploading, so one that changes everything pays only for the digests. Once it has
//! seen that it changes few bundles, it only digests them, and computes again those that differ.
//!
//! A run starts only once all pages of its table's digests are here, or a bundle whose page was late would
//! pass for changed. They are advice, and are forgotten at a takeover. The catalog compares again.

use std::collections::BTreeMap;

use rebundle_model::catalog_link::{DigestPage, HeldRows};
use rebundle_model::digest::Comparing;
use rebundle_model::job::Manifest;
use rebundle_model::worker_link::Digests;
use rebundle_model::{BundleId, BundleSet, JobId, RunId};

use crate::config::sabotaged;
use crate::job::Accepted;
use crate::run::Run;
use crate::stored::{Purpose, Spec};
use crate::{Config, Rare, Scheduler};

/// What is left of the evidence after each further bundle.
const MEMORY: f64 = 0.98;
/// So that a run which changes half of its bundles is seldom misled by its first few.
const FIRST_UNCHANGED: f64 = 3.5;
/// However slow the function, computing twice then adds at most an eighth to it.
const UNCHANGED_PER_CHANGED: f64 = 7.0;

/// Enough to tell that few bundles change, even if one of them does.
const SAMPLE_BUNDLES: usize = 16;
/// They are chosen from at most this many.
const SAMPLE_CANDIDATES: usize = 8192;
/// An upload's fixed cost, in bytes. An input's weight has that of a task.
const UPLOAD_BYTES: u64 = 256 << 10;

pub(crate) struct Comparison {
    /// Of the bundles that are not sealed yet.
    held: BTreeMap<BundleId, HeldRows>,
    empty: BundleSet,
    /// Where each page that is known of starts, and whether it has been answered.
    pages: BTreeMap<BundleId, bool>,
    /// Recent bundles. Digesting first spares an unchanged one's upload, and reads a changed one's
    /// input twice.
    unchanged: Evidence,
    changed: Evidence,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    bundles: f64,
    bytes: f64,
}

impl Comparison {
    pub(crate) fn new(spec: &Spec) -> Self {
        let compares = matches!(&spec.purpose, Purpose::Function(it) if !it.rewrite);
        let (held, empty, unchanged, changed) = Default::default();
        let pages = compares.then_some((BundleId(0), false)).into_iter().collect();
        Self { held, empty, pages, unchanged, changed }
    }

    /// Where the pages start that it still needs. The first tells of all others.
    pub(crate) fn missing_pages(&self) -> impl Iterator<Item = BundleId> {
        self.pages.iter().filter(|(_, is_answered)| !**is_answered).map(|(from, _)| *from)
    }

    fn observe(&mut self, is_unchanged: bool, bytes: u64) {
        for side in [&mut self.unchanged, &mut self.changed] {
            *side = Evidence { bundles: side.bundles * MEMORY, bytes: side.bytes * MEMORY };
        }
        let side = if is_unchanged { &mut self.unchanged } else { &mut self.changed };
        *side = Evidence { bundles: side.bundles + 1.0, bytes: side.bytes + bytes as f64 };
    }

    fn pays_to_digest_first(&self) -> bool {
        let Self { unchanged, changed, .. } = self;
        unchanged.bundles > FIRST_UNCHANGED + changed.bundles * UNCHANGED_PER_CHANGED
            && unchanged.bytes > changed.bytes
    }
}

impl Run {
    /// Ordinary bundles from across its range, which soon tell how much it changes.
    pub fn sample(&self) -> Vec<BundleId> {
        let held = self.comparison.held.iter().filter(|(_, held)| held.bytes > 0);
        let held = held.step_by(self.comparison.held.len() / SAMPLE_CANDIDATES + 1);
        let mut held: Vec<_> = held.map(|(bundle, _)| *bundle).collect();
        let stretch = held.len() / SAMPLE_BUNDLES;
        let Some(inputs) = self.inputs.as_ref().filter(|_| stretch > 1) else { return Vec::new() };
        // By their input, so that runs which share a scan choose alike.
        let median = |bundles: &mut [BundleId]| {
            *bundles.select_nth_unstable_by_key(stretch / 2, |it| (inputs.weight(*it), *it)).1
        };
        held.chunks_exact_mut(stretch).take(SAMPLE_BUNDLES).map(median).collect()
    }

    /// The rows that the job may keep. A later generation follows one that could not.
    pub fn held_for(&self, job: &JobId) -> Option<&HeldRows> {
        let empty = || self.comparison.empty.contains(job.bundle).then_some(&HeldRows::NONE);
        self.comparison.held.get(&job.bundle).or_else(empty).filter(|_| job.generation == 0)
    }

    /// For a job whose results tile its input.
    pub fn is_unchanged(&self, bundle: BundleId) -> bool {
        let job = self.jobs[&bundle].working().expect("it is not sealed");
        job.digest().is_some_and(|digest| {
            job.accepted.iter().any(Accepted::lacks_files)
                || self
                    .held_for(&self.job_id(bundle))
                    .is_some_and(|it| it.digest.is_identical(digest))
        })
    }

    /// Likewise.
    pub(super) fn manifest(&self, bundle: BundleId) -> Manifest {
        let job = self.jobs[&bundle].working().expect("it is not sealed");
        let files = || job.accepted.iter().flat_map(|it| it.files.clone()).collect();
        match job.digest() {
            Some(digest) if self.is_unchanged(bundle) => Manifest::Unchanged(digest),
            Some(digest) => Manifest::Digested { files: files(), digest },
            None => Manifest::Files(files()),
        }
    }

    /// A user's run computes all that it was asked to.
    pub fn may_spare(&self, job: &JobId) -> bool {
        self.function().and_then(|it| it.mandate.as_ref()?.remaking()).is_some()
            && self.recheck.is_none()
            && self.held_for(job).is_some()
            && self.working(job).is_some_and(|job| !job.must_write)
    }

    pub fn only_digests(&self, job: &JobId, config: &Config) -> bool {
        if self.recheck.is_some() {
            return job.bundle.as_partial().is_none();
        }
        let is_likely = match config.comparing {
            Comparing::Learn => self.comparison.pays_to_digest_first(),
            Comparing::DigestFirst => true,
            Comparing::WriteFirst => false,
        };
        is_likely
            && self.held_for(job).is_some_and(|held| held.bytes > 0)
            && self.working(job).is_some_and(|job| !job.must_write)
    }
}

impl Scheduler {
    /// Asks for all pages that the run lacks. Returns whether there are none.
    pub(super) fn fetch_digests(&mut self, id: &RunId) -> bool {
        let missing = Vec::from_iter(self.runs[id].comparison.missing_pages());
        missing.iter().for_each(|from| self.catalog.control.fetch_digests(id.clone(), *from));
        missing.is_empty()
    }

    pub(crate) fn on_digests(&mut self, id: &RunId, from: BundleId, page: DigestPage) {
        let Some(Run { comparison, .. }) = self.runs.get_mut(id) else { return };
        let Some(is_answered @ false) = comparison.pages.get_mut(&from) else { return };
        *is_answered = true;
        comparison.held.extend(page.bundles);
        comparison.empty = comparison.empty.union(&page.empty);
        page.later.into_iter().for_each(|from| _ = comparison.pages.entry(from).or_default());
        if self.fetch_digests(id) {
            self.start(id);
        }
    }

    /// What a task for these jobs is to digest.
    pub(crate) fn digests_for(&self, jobs: &[JobId]) -> Option<Digests> {
        let mut opens = jobs.iter().filter_map(|job| self.runs[&job.run].header.opened.as_ref());
        let key = opens.find_map(|opened| opened.digest_key)?;
        let only = jobs.iter().filter(|job| self.runs[&job.run].only_digests(job, &self.config));
        let may_spare =
            jobs.iter().filter(|job| self.runs[&job.run].may_spare(job)).cloned().collect();
        Some(Digests { key, only: only.cloned().collect(), may_spare })
    }

    /// For a job whose results tile its input. Returns whether they still do: if its rows have
    /// changed, the spans that were only digested are free again.
    pub(crate) fn compare(&mut self, id: &JobId) -> bool {
        let run = self.runs.get_mut(&id.run).expect("a result ends no run");
        let (held, job) = (run.held_for(id).copied(), run.working(id).expect("it is not sealed"));
        let (digest, is_repeat) = (job.digest(), job.must_write);
        let is_unchanged = held.zip(digest).is_some_and(|(held, it)| held.digest.is_identical(it));
        // That an empty bundle has stayed empty says nothing about those with rows.
        if let Some(held) = held.filter(|held| held.bytes > 0 && !is_repeat) {
            let input = run.inputs.as_ref().map_or(0, |inputs| inputs.weight(id.bundle));
            let paid = run.comparison.pays_to_digest_first();
            run.comparison.observe(
                is_unchanged,
                if is_unchanged { held.bytes + UPLOAD_BYTES } else { input },
            );
            if !paid && run.comparison.pays_to_digest_first() {
                self.stop_uploads(&id.run);
            }
        }
        let job =
            self.runs.get_mut(&id.run).and_then(|run| run.needs(id)).expect("it is not sealed");
        if is_unchanged || !job.accepted.iter().any(Accepted::lacks_files) {
            return true;
        }
        if sabotaged!(self.config, SealWithoutDigestedRows) {
            job.accepted.retain(|accepted| !accepted.lacks_files());
            return true;
        }
        self.out.count(Rare::DigestedInVain);
        job.accepted.retain(|accepted| !accepted.lacks_files());
        job.must_write = true;
        false
    }

    /// For a job that [`Self::compare`] has passed, under this scheduler or an earlier one.
    pub(crate) fn take_manifest(&mut self, id: &RunId, bundle: BundleId) -> Manifest {
        let run = self.runs.get_mut(id).expect("only an unfinished run seals");
        let manifest = run.manifest(bundle);
        run.comparison.held.remove(&bundle);
        if matches!(manifest, Manifest::Unchanged(_)) {
            self.out.count(Rare::SealedUnchanged);
        }
        manifest
    }
}

//! Has a worker read a finished job's files before anything becomes of them.
//!
//! A task sees only its own piece of a bundle, so keys that two pieces could share are compared here.
//! A diff's jobs all end here: they are compared with the table's rows, and never sealed.
//!
//! No question is stored. A takeover or a resume finds the jobs by their results, and asks again.

use std::mem;

use itertools::Itertools;
use rebundle_model::checks::{CheckRows, TableChecks};
use rebundle_model::diff::{Diff, DiffRows, changes_of_sign};
use rebundle_model::inspection::Inspection;
use rebundle_model::inspection_link::{Asker, Encoded, InspectJob, InspectRequest, InspectionId};
use rebundle_model::job::DataFile;
use rebundle_model::schema::{Column, Columns};
use rebundle_model::table::{NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BlockRange, BlockSet, BundleId, Problem, RunId};
use uuid::Uuid;

use crate::Scheduler;
use crate::job::{Accepted, Job, Verdict, Working};
use crate::run::Run;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Review {
    #[default]
    None,
    Asked(InspectionId),
    Passed,
}

impl Run {
    /// For an open run of a function.
    pub fn table_checks(&self) -> TableChecks {
        let (spec, opened) = self.function().zip(self.header.opened.as_ref()).expect("it has jobs");
        let written = opened.columns.iter().filter(|it| spec.writes(it));
        TableChecks {
            checks: spec.checks.clone(),
            columns: written.chain(&spec.left_null).cloned().collect(),
            block_column: spec.block_column.clone(),
            now: self.header.submitted_at,
        }
    }

    /// Whether the job is not sealed, though its results tile its input.
    pub fn is_tiled(&self, bundle: BundleId) -> bool {
        let job = self
            .jobs
            .get(&bundle)
            .and_then(|it| it.working())
            .filter(|_| bundle.as_partial().is_none());
        let both = job.zip(self.inputs.as_ref());
        both.is_some_and(|(job, inputs)| job.is_tiled(inputs.extent(bundle, job.by_blocks)))
    }

    /// For such a job.
    pub(super) fn needs_review(&self, bundle: BundleId) -> bool {
        let job = self.finished(bundle);
        let has_keys = self.function().is_some_and(|it| !it.checks.unique.is_empty());
        let pieces = || job.accepted.iter().filter(|it| it.rows() > 0);
        let may_repeat = || {
            pieces().any(|it| !it.keys_differ)
                || pieces().count() > 1 && self.repeats_in(job).is_none_or(|it| !it.is_empty())
        };
        self.header.diff.is_some() || has_keys && job.review != Review::Passed && may_repeat()
    }

    fn finished(&self, bundle: BundleId) -> &Working {
        self.jobs[&bundle].working().expect("it is not sealed")
    }

    /// The only blocks in which the job can repeat a key, if that is known.
    fn repeats_in(&self, job: &Working) -> Option<BlockSet> {
        let spec = self.function().filter(|it| it.block_column != NO_BLOCK_COLUMN)?;
        let is_known = |it: &Accepted| it.keys_differ && !it.lacks_files();
        let is_by_block = spec.checks.hash_keys(&spec.block_column).next().is_none();
        (is_by_block && job.accepted.iter().all(is_known)).then(|| shared_blocks(files(job)))
    }

    fn question(&self, bundle: BundleId) -> Inspection {
        let (job, mut checks) = (self.finished(bundle), self.table_checks());
        // A worker knows which bucket has the data.
        let new = files(job).map(|it| it.as_source("")).collect();
        let Some(diff) = &self.header.diff else {
            // Its tasks have tried those.
            checks.checks.check.clear();
            return CheckRows { checks, groups: vec![new], repeats_in: self.repeats_in(job) }
                .into();
        };
        let held: Vec<SourceFile> = self.inputs.iter().flat_map(|it| it.compared(bundle)).collect();
        Inspection::from(DiffRows {
            checks,
            stamps: self.function().map(|it| it.stamps.clone()).unwrap_or_default(),
            new: if self.is_unchanged(bundle) { held.clone() } else { new },
            held,
            held_columns: self.compared_columns().to_vec(),
            samples_added: !diff.samples.added.is_full(),
            samples_removed: !diff.samples.removed.is_full(),
        })
    }

    fn compared_columns(&self) -> &[Column] {
        match self.function().and_then(|it| it.compared.as_ref()).map(|it| &it.columns) {
            Some(Columns::Target(columns)) => columns,
            Some(Columns::Imported(_)) | None => &[],
        }
    }

    /// Whether a diff must read even rows whose bytes stay: they may fail a check, or be other numbers.
    fn reviews_unchanged(&self) -> bool {
        let TableChecks { checks, columns, .. } = self.table_checks();
        !checks.is_empty() || !changes_of_sign(self.compared_columns(), &columns).is_empty()
    }
}

fn files(job: &Working) -> impl Iterator<Item = &DataFile> {
    job.accepted.iter().flat_map(|it| &it.files)
}

/// The blocks that more than one of these files spans.
fn shared_blocks<'a>(files: impl Iterator<Item = &'a DataFile>) -> BlockSet {
    let mut reached = 0;
    let overlaps = files.map(|it| it.blocks).sorted().filter_map(|BlockRange { start, end }| {
        let shared = BlockRange { start, end: end.min(reached) };
        reached = reached.max(end);
        (start < shared.end).then_some(shared)
    });
    overlaps.collect()
}

impl Scheduler {
    /// For a job whose results have just come to tile its input.
    pub(crate) fn review_or_seal(&mut self, id: &RunId, bundle: BundleId) {
        let run = &self.runs[id];
        if !run.needs_review(bundle) {
            self.seal_or_hold_back(id, bundle);
        } else if run.header.diff.is_some() && run.is_unchanged(bundle) && !run.reviews_unchanged()
        {
            self.count_diff(id, bundle, Diff::default());
            self.review_probes(id);
            self.end_if_finished(id);
        } else {
            self.ask_for_review(id, bundle);
        }
    }

    /// For a run that has just been given its inputs, after a takeover or a resume.
    pub(super) fn recover_reviews(&mut self, id: &RunId) {
        let run = &self.runs[id];
        let is_due = |it: &BundleId| {
            run.is_tiled(*it) && run.needs_review(*it) && run.finished(*it).review == Review::None
        };
        for bundle in run.jobs.single().keys().copied().filter(is_due).collect_vec() {
            self.ask_for_review(id, bundle);
            // Or it could be chosen as a probe, which would never be leased.
            self.note_success(&self.runs[id].job_id(bundle));
        }
    }

    fn ask_for_review(&mut self, id: &RunId, bundle: BundleId) {
        self.revoke_all(id, bundle);
        let inspection = InspectionId(Uuid::from_u64_pair(self.epoch.0, self.next_serial()));
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        let is_diff = run.header.diff.is_some();
        let job = run.job_mut(bundle).working_mut().expect("it is not sealed");
        if !is_diff && job.accepted.iter().any(Accepted::lacks_files) {
            job.accepted.retain(|it| !it.lacks_files());
            job.must_write = true;
        } else {
            job.review = Review::Asked(inspection);
            run.reviews.insert(inspection, bundle);
            let (asker, question) = (Asker::Run(id.clone()), Encoded::new(&run.question(bundle)));
            let job = InspectJob {
                id: inspection,
                asker,
                keys: None,
                question,
                work: Default::default(),
            };
            self.on_inspect_request(InspectRequest::Ask(job));
        }
        self.save_job(id, bundle);
        self.refresh(id, bundle);
    }

    pub(crate) fn on_reviewed(
        &mut self,
        id: &RunId,
        inspection: InspectionId,
        facts: Result<Encoded, Problem>,
    ) {
        let run = self.runs.get_mut(id).expect("it awaits the inspection");
        let Some(bundle) = run.reviews.remove(&inspection) else { return };
        if !run.is_tiled(bundle) || run.finished(bundle).review != Review::Asked(inspection) {
            return;
        }
        let is_outage = facts.as_ref().is_err_and(Problem::is_outage);
        let was_outage = mem::replace(&mut run.record.reviews_await_store, is_outage);
        let outcome = match run.header.diff {
            Some(_) => facts.and_then(Encoded::decode).map(|it| self.count_diff(id, bundle, it)),
            None => facts.and_then(Encoded::decode).map(|it| self.judge_keys(id, bundle, it)),
        };
        if let Err(Problem { message, .. }) = outcome {
            // Its own files may be the ones that are lost.
            let job = self.runs[id].job_id(bundle);
            let working = self.reviewed(id, bundle);
            (working.accepted, working.review) = Default::default();
            if is_outage {
                self.save_job(id, bundle);
                if !was_outage {
                    self.on_output(job, format!("[waiting to compare its rows: {message}]\n"));
                }
                return self.refresh(id, bundle);
            }
            let cause = "the bundle's rows could not be read to compare them".into();
            return self.on_failed(&job, Failure { cause, detail: Some(message) });
        }
        self.review_probes(id);
        self.end_if_finished(id);
    }

    fn judge_keys(&mut self, id: &RunId, bundle: BundleId, mut failures: Vec<Failure>) {
        self.reviewed(id, bundle).review = Review::Passed;
        match failures.pop() {
            Some(failure) => self.give_up(id, bundle, failure),
            None => self.seal_or_hold_back(id, bundle),
        }
    }

    /// In one write with the job's verdict, so no takeover counts a bundle twice.
    fn count_diff(&mut self, id: &RunId, bundle: BundleId, diff: Diff) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        let rows = run.finished(bundle).accepted.iter().map(Accepted::rows).sum();
        let unchanged = diff.bundles_changed == 0;
        run.settling.add(self.now.tick, 1.0);
        if diff != Diff::default() {
            run.header.diff.as_mut().expect("it is a diff").merge(diff);
            self.out.write(run.header.save());
        }
        self.settle_unsealed(id, bundle, Verdict::Committed { rows, unchanged });
    }

    /// For a run that takes no more work.
    pub(super) fn abandon_reviews(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run is stopped");
        for (inspection, bundle) in mem::take(&mut run.reviews) {
            self.on_inspect_request(InspectRequest::Withdraw(inspection));
            if self.runs[id].jobs.get(&bundle).and_then(Job::working).is_some() {
                self.reviewed(id, bundle).review = Review::None;
                self.refresh(id, bundle);
            }
        }
    }

    fn reviewed(&mut self, id: &RunId, bundle: BundleId) -> &mut Working {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        run.job_mut(bundle).working_mut().expect("it is not sealed")
    }
}

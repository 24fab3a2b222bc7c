//! Lets a run go on under a release in which its language means something else, if its rows show
//! that its own function does not.
//!
//! The run settles what it sealed, and drops its other results. Tasks that only digest then compute
//! its committed bundles again. If all are equal, it takes the new meaning. Otherwise it fails.
//!
//! Only that end is stored, so a takeover or a resume begins the check again.

use std::collections::BTreeMap;
use std::mem;

use itertools::Itertools;
use rebundle_model::catalog_link::{Call, CallAnswer, CommittedPage, CommittedRows};
use rebundle_model::digest::RowDigest;
use rebundle_model::inspection::{DigestRows, Inspection};
use rebundle_model::inspection_link::{Asker, Encoded, InspectJob, InspectRequest, InspectionId};
use rebundle_model::job::{DataFile, OF_AN_EARLIER_RELEASE};
use rebundle_model::table::TablePin;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, Problem, RunId};
use uuid::Uuid;

use crate::Scheduler;
use crate::job::{Job, Stage, Working};
use crate::jobs::Jobs;
use crate::run::Run;
use crate::stored::{self, Purpose, Spec};

const OTHER_ROWS: &str = "its function now gives other rows";
const UNREADABLE: &str = "nothing is left to show that its function still gives the same rows";

pub(crate) enum Recheck {
    /// Waits for the run's inputs, and for the outcomes of its sealed jobs.
    Due,
    /// Has what the run committed below this bundle.
    Fetching(BundleId, BTreeMap<BundleId, CommittedRows>),
    Comparing {
        /// Those that have yet to be computed again.
        committed: BTreeMap<BundleId, CommittedRows>,
        /// The rows that were computed, where only the committed files can tell if they are equal.
        reading: BTreeMap<InspectionId, (BundleId, RowDigest)>,
    },
    /// The catalog has yet to record the new meaning.
    Passed,
}

impl Recheck {
    /// For a run that has just been loaded.
    pub fn if_due(spec: &Spec, jobs: &mut Jobs) -> Option<Self> {
        let Purpose::Function(spec) = &spec.purpose else { return None };
        if spec.meaning >= spec.function.dialect.meaning() {
            return None;
        }
        jobs.single_mut()
            .filter_map(|(_, job)| job.working_mut())
            .for_each(|job| job.accepted.clear());
        Some(Self::Due)
    }
}

impl Run {
    /// What it needs of the catalog next.
    pub fn recheck_call(&self) -> Option<Call> {
        let run = self.id().clone();
        match self.recheck.as_ref()? {
            &Recheck::Fetching(from, _) => Some(Call::Committed { run, from }),
            Recheck::Passed => Some(Call::TakeMeaning { run }),
            Recheck::Due | Recheck::Comparing { .. } => None,
        }
    }

    /// A release that knew no kinds pinned its sources without them.
    fn take_kinds(&mut self, sources: &[TablePin]) {
        let Purpose::Function(spec) = &mut self.spec.purpose else { return };
        for pin in &mut spec.sources {
            if let Some(now) =
                sources.iter().find(|it| (it.id, it.version) == (pin.id, pin.version))
            {
                pin.columns.clone_from(&now.columns);
            }
        }
    }

    pub fn awaits_inspection(&self, id: &InspectionId) -> bool {
        self.reviews.contains_key(id)
            || matches!(&self.recheck, Some(Recheck::Comparing { reading, .. }) if reading.contains_key(id))
    }
}

impl Scheduler {
    pub(super) fn begin_recheck(&mut self, id: &RunId) {
        let run = self.rechecked(id);
        let is_ready = run.is_working() && run.inputs.is_some() && run.sealed == 0;
        if matches!(run.recheck, Some(Recheck::Due)) && is_ready && run.unsealed() > 0 {
            run.recheck = Some(Recheck::Fetching(BundleId(0), BTreeMap::new()));
            self.catalog.control.recheck(id.clone());
        }
    }

    /// A catalog whose state was restored may have lost the run. Its commits will say so.
    pub(crate) fn on_recheck_answer(
        &mut self,
        id: &RunId,
        call: &Call,
        answer: Option<CallAnswer>,
    ) {
        if self.runs.get(id).and_then(Run::recheck_call).as_ref() != Some(call) {
            return;
        }
        self.catalog.control.forget_recheck(id);
        let run = self.rechecked(id);
        let (Some(Recheck::Fetching(_, mut committed)), Some(CallAnswer::Committed(page))) =
            (run.recheck.take(), answer)
        else {
            return self.take_meaning(id);
        };
        let CommittedPage { key, bundles, sources, next } = page;
        run.take_kinds(&sources);
        run.header.opened.as_mut().expect("it was accepted").digest_key = key;
        committed.extend(bundles);
        if let Some(next) = next {
            run.recheck = Some(Recheck::Fetching(next, committed));
            return self.catalog.control.recheck(id.clone());
        }
        committed
            .retain(|bundle, _| run.jobs.get(bundle).is_some() && run.job_mut(*bundle).reopen());
        run.recheck = Some(Recheck::Comparing { committed, reading: BTreeMap::new() });
        self.change_scan(id);
        self.pass_if_all_compared(id);
    }

    /// For a committed job whose new results tile its input.
    pub(crate) fn on_recomputed(&mut self, id: &RunId, bundle: BundleId) {
        let made = self.runs[id].jobs[&bundle].working().and_then(Working::digest);
        self.settle_again(id, bundle);
        let Some(Recheck::Comparing { committed, .. }) = &mut self.rechecked(id).recheck else {
            panic!("{id} computed a committed bundle outside its recheck")
        };
        let CommittedRows { digest, files } = committed.remove(&bundle).expect("it was reopened");
        let rows: u64 = files.iter().map(|file| file.rows).sum();
        match made {
            Some(made) if digest.is_some_and(|it| it.has_same_rows(made)) => {
                self.pass_if_all_compared(id);
            }
            Some(made) if made.rows == rows && digest.is_none_or(|it| it.unordered.is_none()) => {
                self.read_committed(id, bundle, made, files);
            }
            Some(_) | None => self.fail_recheck(id, bundle, OTHER_ROWS, None),
        }
    }

    fn read_committed(
        &mut self,
        id: &RunId,
        bundle: BundleId,
        made: RowDigest,
        files: Vec<DataFile>,
    ) {
        let inspection = InspectionId(Uuid::from_u64_pair(self.epoch.0, self.next_serial()));
        let run = self.rechecked(id);
        let key = run.header.opened.as_ref().and_then(|it| it.digest_key).expect("it has digested");
        let columns = run.plan().columns.clone();
        let question = Inspection::from(DigestRows { key, columns, bundles: vec![files] });
        if let Some(Recheck::Comparing { reading, .. }) = &mut run.recheck {
            reading.insert(inspection, (bundle, made));
        }
        let (asker, question) = (Asker::User(run.header.user.clone()), Encoded::new(&question));
        let job =
            InspectJob { id: inspection, asker, keys: None, question, work: Default::default() };
        self.on_inspect_request(InspectRequest::Ask(job));
    }

    pub(crate) fn on_committed_read(
        &mut self,
        id: &RunId,
        inspection: InspectionId,
        facts: Result<Encoded, Problem>,
    ) {
        let Some(Recheck::Comparing { reading, .. }) = &mut self.rechecked(id).recheck else {
            return;
        };
        let Some((bundle, made)) = reading.remove(&inspection) else { return };
        match facts.and_then(Encoded::decode::<[Option<RowDigest>; 1]>) {
            Ok([Some(stored)]) if stored.has_same_rows(made) => self.pass_if_all_compared(id),
            Ok([Some(_)]) => self.fail_recheck(id, bundle, OTHER_ROWS, None),
            Ok([None]) => self.fail_recheck(id, bundle, UNREADABLE, None),
            Err(problem) => self.fail_recheck(id, bundle, UNREADABLE, Some(problem.message)),
        }
        self.end_if_finished(id);
    }

    fn pass_if_all_compared(&mut self, id: &RunId) {
        let recheck = &mut self.rechecked(id).recheck;
        if let Some(Recheck::Comparing { committed, reading }) = recheck
            && committed.is_empty()
            && reading.is_empty()
        {
            *recheck = Some(Recheck::Passed);
            self.catalog.control.recheck(id.clone());
        }
    }

    /// In one write with the dropped results, which would otherwise pass for new ones.
    fn take_meaning(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("it was just answered");
        if let Purpose::Function(spec) = &mut run.spec.purpose {
            spec.meaning = spec.function.dialect.meaning();
        }
        self.out.write(stored::put(stored::spec_key(id), &run.spec));
        self.out.write(run.header.save());
        let working = run.jobs.single().iter().filter(|(_, job)| job.working().is_some());
        for bundle in working.map(|it| *it.0).collect_vec() {
            run.save_job(bundle, &mut self.out);
        }
        self.change_scan(id);
    }

    pub(crate) fn on_recompute_failed(&mut self, id: &RunId, bundle: BundleId, failure: Failure) {
        let detail = [Some(failure.cause), failure.detail].into_iter().flatten().join("\n");
        self.fail_recheck(id, bundle, "its function now fails", Some(detail));
    }

    /// Fails every bundle that is left. The caller ends the run.
    fn fail_recheck(&mut self, id: &RunId, bundle: BundleId, what: &str, detail: Option<String>) {
        self.abandon_recheck(id);
        let cause = format!("{OF_AN_EARLIER_RELEASE}, and {what} in blocks {}", bundle.blocks());
        self.give_up_rest(id, Failure { cause, detail });
    }

    /// For a run that takes no more work.
    pub(super) fn abandon_recheck(&mut self, id: &RunId) {
        self.catalog.control.forget_recheck(id);
        let before = self.rechecked(id).recheck.as_mut().map(|it| mem::replace(it, Recheck::Due));
        if let Some(Recheck::Comparing { committed, reading }) = before {
            committed.into_keys().for_each(|bundle| self.settle_again(id, bundle));
            reading
                .into_keys()
                .for_each(|it| self.on_inspect_request(InspectRequest::Withdraw(it)));
        }
    }

    fn settle_again(&mut self, id: &RunId, bundle: BundleId) {
        self.revoke_all(id, bundle);
        let job = self.rechecked(id).job_mut(bundle);
        if let Some(verdict) = job.working_mut().and_then(|it| it.settled_as.take()) {
            job.stage = Stage::Settled(verdict);
        }
        self.refresh(id, bundle);
    }

    fn rechecked(&mut self, id: &RunId) -> &mut Run {
        self.runs.get_mut(id).expect("only an unfinished run is checked")
    }
}

impl Job {
    /// Has a settled job computed again. Returns whether it was settled.
    fn reopen(&mut self) -> bool {
        self.stage = match mem::take(&mut self.stage) {
            Stage::Settled(verdict) => Stage::Working(Box::new(Working {
                settled_as: Some(verdict),
                ..Working::default()
            })),
            other @ (Stage::Working(_) | Stage::Sealed(_)) => other,
        };
        self.is_rechecked()
    }
}

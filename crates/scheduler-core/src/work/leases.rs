//! Granting and dropping leases. A dropped lease frees its span and nothing more: the attempt may
//! still report, and is then judged like any other.

use itertools::Itertools;
use rebundle_model::digest::Comparing;
use rebundle_model::stages::StageTask;
use rebundle_model::table::SourceFile;
use rebundle_model::time::millis;
use rebundle_model::worker_link::{self, ToWorker};
use rebundle_model::{AttemptId, BundleId, JobId, RunId, Span, TableId, TaskId, WorkerId};

use super::crews::Assignment;
use super::fleet::{Sample, Task};
use super::sources::Part;
use crate::job::{Job, Lease, WHOLE_SLOT};
use crate::{Action, Rare, Scheduler};

impl Scheduler {
    pub(super) fn lease(&mut self, worker: WorkerId, piece: Assignment) -> TaskId {
        let Assignment { part: part @ Part { bundle, span, by_blocks }, jobs, is_light } = piece;
        let (id, now) = (TaskId { epoch: self.epoch, serial: self.next_serial() }, self.now.tick);
        let mut task = Task::new(worker, part, jobs.clone(), now);
        task.first =
            Some(Sample { position: span.start, running_ms: 0, store_wait_ms: 0, at: now });
        if task.shared {
            self.out.count(Rare::SharedTask);
        }
        self.fleet.add_task(id, task, self.awake);
        self.charge(id, is_light);
        for job in &jobs {
            self.add_lease(id, job, span);
            self.poison(&job.run);
            self.runs.entry(job.run.clone()).and_modify(|run| run.job_mut(bundle).attempts += 1);
        }
        let staged = self.runs[&jobs[0].run].stage_task(bundle, span);
        let (tables, inputs) = self.files_for(&jobs, staged.as_ref());
        let digests = self.digests_for(&jobs);
        let task = worker_link::Task {
            id,
            bundle,
            span,
            by_blocks,
            jobs,
            inputs,
            tables,
            digests,
            staged,
        };
        self.tell(worker, ToWorker::Lease(task));
        id
    }

    /// A lone job may read one table in several versions, so its files go by their places.
    fn files_for(
        &self,
        jobs: &[JobId],
        staged: Option<&StageTask>,
    ) -> (Vec<TableId>, Vec<Vec<SourceFile>>) {
        let inputs =
            |job: &JobId| self.runs[&job.run].inputs.as_ref().expect("its run has started");
        if let Some(task) = staged {
            return (Vec::new(), inputs(&jobs[0]).of_stage(task));
        } else if let [job] = jobs {
            return (Vec::new(), inputs(job).files(job.bundle));
        }
        let all = jobs.iter().flat_map(|job| inputs(job).by_table(job.bundle));
        all.unique_by(|(table, _)| *table).map(|(table, it)| (table, it.cloned().collect())).unzip()
    }

    pub(super) fn add_lease(&mut self, id: TaskId, job: &JobId, span: Span) {
        let task = &self.fleet.tasks[&id];
        let share = WHOLE_SLOT / task.jobs.len() as u64;
        let run = self.runs.get_mut(&job.run).expect("only an unfinished run is leased");
        assert!(
            run.may_count(job.bundle, task.by_blocks),
            "{job} would have two kinds of position"
        );
        let by_blocks = task.by_blocks && run.has_two_units();
        let working = run.needs(job).expect("only a needed job is leased");
        working.by_blocks = by_blocks;
        working.leases.push(Lease { task: id, span, share, since: self.now.tick });
        run.held += share;
        if let Some(link) = self.fleet.workers[&task.worker].link
            && run.has_plan()
            && run.told.insert(link)
        {
            self.out.act(Action::ToWorker { link, message: ToWorker::Plan(run.plan()) });
        }
        self.refresh(&job.run, job.bundle);
    }

    /// Returns the lease, if there was one.
    pub(super) fn drop_lease(&mut self, task: TaskId, job: &JobId) -> Option<Lease> {
        let run = self.runs.get_mut(&job.run)?;
        let place = run.working(job)?.leases.iter().position(|lease| lease.task == task)?;
        let lease = run.job_mut(job.bundle).working_mut()?.leases.remove(place);
        run.held -= lease.share;
        self.refresh(&job.run, job.bundle);
        Some(lease)
    }

    /// Drops a lease whose unreported work is wasted. Returns whether there was one.
    pub(super) fn lose_lease(&mut self, task: TaskId, job: &JobId) -> bool {
        let Some(lease) = self.drop_lease(task, job) else { return false };
        if let Some(task) = self.fleet.tasks.get(&task).filter(|task| !task.waiting)
            && let Some(run) = self.runs.get_mut(&job.run)
        {
            let silence = self.awake - self.fleet.workers[&task.worker].heard;
            let worked = (self.now.tick - lease.since.max(task.started)).saturating_sub(silence);
            let wasted = millis(worked) * lease.share / WHOLE_SLOT;
            run.header.cost.work.slot_ms += wasted;
            run.header.cost.work.redone_ms += wasted;
            run.cost_changed = true;
        }
        true
    }

    /// The task keeps its slot until the worker says that the attempt has ended.
    pub(super) fn revoke(&mut self, task: TaskId, job: &JobId) {
        if self.lose_lease(task, job) {
            let attempt = AttemptId { task, job: job.clone() };
            self.tell(self.fleet.tasks[&task].worker, ToWorker::Revoke(attempt));
        }
    }

    pub(super) fn revoke_task(&mut self, task: TaskId) {
        for job in self.fleet.tasks[&task].jobs.clone() {
            self.revoke(task, &job);
        }
    }

    pub(crate) fn revoke_all(&mut self, run: &RunId, bundle: BundleId) {
        let job = self.runs[run].job_id(bundle);
        let working = self.runs[run].jobs.get(&bundle).and_then(Job::working);
        for lease in working.map(|job| job.leases.clone()).unwrap_or_default() {
            self.revoke(lease.task, &job);
        }
    }

    /// Otherwise the hot bundles would take every slot, and be uploaded before anything was learnt.
    pub(crate) fn put_sample_first(&mut self, id: &RunId) {
        let run = &self.runs[id];
        if let Some(seat) = run.seat.filter(|_| self.config.comparing == Comparing::Learn) {
            run.sample().into_iter().for_each(|it| self.scans.raise_cost(seat, it, u64::MAX));
        }
    }

    /// The costliest bundles go first, so those that are under way hold much of a run's output.
    pub(crate) fn stop_uploads(&mut self, id: &RunId) {
        let run = &self.runs[id];
        let leased = self.fleet.tasks.iter().flat_map(|(id, task)| {
            let jobs = task.jobs.iter().filter(|job| job.run == *run.id());
            let spared = jobs.filter(|job| run.only_digests(job, &self.config));
            spared.map(|job| (task.worker, AttemptId { task: *id, job: job.clone() }))
        });
        for (worker, attempt) in Vec::from_iter(leased) {
            self.out.count(Rare::UploadStopped);
            self.tell(worker, ToWorker::OnlyDigest(attempt));
        }
    }

    /// For a task that its worker no longer has.
    pub(super) fn lose_task(&mut self, task: TaskId) {
        for job in self.fleet.tasks[&task].jobs.clone() {
            self.lose_lease(task, &job);
        }
        self.fleet.remove_task(task, self.now.tick);
    }

    /// For a task that is about to be adopted afresh.
    pub(super) fn forget_task(&mut self, task: TaskId) {
        for job in self.fleet.tasks[&task].jobs.clone() {
            self.drop_lease(task, &job);
        }
        self.fleet.remove_task(task, self.now.tick);
    }
}

//! Which worker answers which of the catalog's questions about files.
//!
//! Inspections have places of their own on each worker, beside its slots. So runs and inspections
//! never wait for each other, and a commit's check cannot be stuck behind the run that needs it.
//!
//! Nothing here is stored. A lease lasts as long as the connection that it was given on.
//!
//! A [late](lateness) inspection is leased to another worker too. The first answer counts, and the other
//! attempts are stopped. So no slow or frozen worker holds up its asker.

mod lateness;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rebundle_model::inspection_link::{
    Asker, InspectJob, InspectReply, InspectRequest, Inspected, InspectionId,
};
use rebundle_model::worker_link::ToWorker;
use rebundle_model::{Problem, ProblemKind, RunId, TaskId, Tick, WorkerId};

use self::lateness::Peers;
use super::fleet::Worker;
use crate::run::Run;
use crate::{Action, LinkId, Scheduler};

/// A worker has a place for every so many slots, since an inspection uses as many threads.
const SLOTS_PER_PLACE: u32 = 4;
/// So that one long import holds up nobody, even on the smallest cluster.
const LEAST_PLACES: u32 = 2;
/// How often an inspection may crash, or find the store down, before that is its answer.
const MAX_FAILURES: usize = 3;
/// A worker that fails is the first to be free again, so it rests: twice as long after each failure in a row.
const FIRST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A backup waits for a place that its asker has no other use for, until it is so many times late.
const OVERDUE: u32 = 8;

#[derive(Default)]
pub(crate) struct Inspections {
    jobs: BTreeMap<InspectionId, Job>,
    /// The jobs that have no lease or only late ones. No asker's set is empty.
    waiting: BTreeMap<Asker, BTreeSet<Turn>>,
    leases: BTreeMap<TaskId, Lease>,
    rests: BTreeMap<WorkerId, Rest>,
    /// How many each worker has the memory for, of askers other than runs.
    room: BTreeMap<WorkerId, usize>,
    peers: Peers,
    /// The workers that have been late since their last answer. They are the last to get a lease.
    laggards: BTreeSet<WorkerId>,
    /// Something has happened that may allow another lease.
    has_changed: bool,
    /// What the catalog was last told. None while there is no link.
    had_workers: Option<bool>,
}

struct Job {
    asked: InspectJob,
    serial: u64,
    /// Oldest first, and each on another worker.
    leases: Vec<TaskId>,
    failures: usize,
    /// It waits for another worker than these, while there is one.
    failed_on: BTreeSet<WorkerId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// It is a backup that lets all other jobs go first.
    can_wait: bool,
    serial: u64,
    job: InspectionId,
}

#[derive(Default)]
struct Rest {
    failures_in_a_row: u32,
    until: Tick,
}

struct Lease {
    job: InspectionId,
    link: LinkId,
    /// On the scheduler's `awake` clock.
    began: Tick,
}

impl Inspections {
    pub fn unleased(&self) -> u64 {
        self.jobs.values().filter(|job| job.leases.is_empty()).count() as u64
    }

    /// Whether the workers have no place for one of this run's.
    pub fn keeps_waiting(&self, run: &RunId) -> bool {
        self.waiting.contains_key(&Asker::Run(run.clone()))
    }

    pub fn is_linked(&self) -> bool {
        self.had_workers.is_some()
    }

    pub(super) fn set_room(&mut self, worker: WorkerId, room: usize) {
        self.room.insert(worker, room);
        self.has_changed = true;
    }

    /// A process computes for only half of its time, so idle slots lend their cores to more.
    fn places(&self, (id, worker): (&WorkerId, &Worker), of_runs: bool) -> usize {
        let own = worker.inspection_places();
        if of_runs || own == 0 {
            return own;
        }
        let idle = (worker.slots as usize).saturating_sub(worker.computing());
        let room = self.room.get(id).copied().unwrap_or(0);
        (own + idle / SLOTS_PER_PLACE as usize).min(room).max(own)
    }

    fn enqueue(&mut self, id: InspectionId, can_wait: bool) {
        self.dequeue(id);
        let Job { asked, serial, .. } = &self.jobs[&id];
        let turn = Turn { can_wait, serial: *serial, job: id };
        self.waiting.entry(asked.asker.clone()).or_default().insert(turn);
    }

    fn dequeue(&mut self, id: InspectionId) {
        let Some(Job { asked, serial, .. }) = self.jobs.get(&id) else { return };
        let Some(queue) = self.waiting.get_mut(&asked.asker) else { return };
        for can_wait in [false, true] {
            queue.remove(&Turn { can_wait, serial: *serial, job: id });
        }
        if queue.is_empty() {
            self.waiting.remove(&asked.asker);
        }
    }

    /// A job that is left without a lease waits for another.
    fn end_lease(&mut self, task: TaskId) -> Lease {
        let lease = self.leases.remove(&task).expect("it was leased");
        let job = self.jobs.get_mut(&lease.job).expect("a lease ends with its job");
        job.leases.retain(|it| *it != task);
        if job.leases.is_empty() {
            self.enqueue(lease.job, false);
        }
        lease
    }
}

impl Worker {
    /// For runs, and as many again for all other askers.
    fn inspection_places(&self) -> usize {
        let places = (self.slots / SLOTS_PER_PLACE).max(LEAST_PLACES);
        if self.silent || self.draining { 0 } else { places as usize }
    }
}

impl Scheduler {
    pub(crate) fn on_inspect_request(&mut self, request: InspectRequest) {
        self.inspections.has_changed = true;
        match request {
            InspectRequest::Ask(asked) if self.inspections.jobs.contains_key(&asked.id) => {}
            InspectRequest::Ask(asked) => {
                let (id, serial) = (asked.id, self.next_serial());
                self.inspections.peers.add(&asked);
                let job = Job {
                    asked,
                    serial,
                    leases: Vec::new(),
                    failures: 0,
                    failed_on: BTreeSet::new(),
                };
                self.inspections.jobs.insert(id, job);
                self.inspections.enqueue(id, false);
            }
            InspectRequest::Prepared(jobs) => self.on_prepared(jobs),
            InspectRequest::Withdraw(id) => self.close_inspection(id),
        }
    }

    pub(crate) fn report_inspectors(&mut self) {
        let has_workers = self.has_inspectors();
        self.inspections.had_workers = Some(has_workers);
        self.out.act(Action::Inspected(InspectReply::HasWorkers(has_workers)));
    }

    fn has_inspectors(&self) -> bool {
        self.inspectors().next().is_some()
    }

    fn inspectors(&self) -> impl Iterator<Item = WorkerId> {
        let workers = self.fleet.workers.iter();
        workers.filter(|(_, it)| it.link.is_some() && it.inspection_places() > 0).map(|(id, _)| *id)
    }

    fn has_untried_inspector(&self, job: &Job) -> bool {
        self.inspectors().any(|it| !job.failed_on.contains(&it))
    }

    pub(crate) fn lacks_inspector(&self, run: &Run) -> bool {
        self.inspections.keeps_waiting(run.id()) && !self.has_inspectors()
    }

    pub(crate) fn on_inspection_link_closed(&mut self) {
        self.inspections.had_workers = None;
        self.give_up_on_kept_files();
        for id in Vec::from_iter(self.inspections.jobs.keys().copied()) {
            if !self.runs.values().any(|run| run.awaits_inspection(&id)) {
                self.close_inspection(id);
            }
        }
    }

    /// Forgets it, and stops whoever is still on it.
    fn close_inspection(&mut self, id: InspectionId) {
        self.inspections.dequeue(id);
        let Some(job) = self.inspections.jobs.remove(&id) else { return };
        self.inspections.peers.remove(&job.asked);
        for task in job.leases {
            let Lease { link, .. } = self.inspections.leases.remove(&task).expect("it was leased");
            self.out.act(Action::ToWorker { link, message: ToWorker::StopInspecting(task) });
        }
    }

    pub(super) fn on_inspected(&mut self, link: LinkId, task: TaskId, inspected: Inspected) {
        if self.inspections.leases.get(&task).is_none_or(|it| it.link != link) {
            return;
        }
        let Lease { job: id, began, .. } = self.inspections.end_lease(task);
        self.inspections.has_changed = true;
        let worker = self.fleet.links[&link];
        let has_failed = match &inspected {
            Inspected::Answered(facts) => facts.as_ref().is_err_and(is_unavailable),
            Inspected::Crashed(_) | Inspected::Unfit(_) => true,
        };
        if has_failed {
            self.note_failure_of(id, worker);
        } else {
            let Inspections { jobs, rests, peers, laggards, .. } = &mut self.inspections;
            rests.remove(&worker);
            let (asked, took) = (&jobs[&id].asked, self.awake - began);
            if took < peers.patience(asked, 1) {
                laggards.remove(&worker);
            }
            peers.note_answer(asked, took);
        }
        let has_another = self.has_untried_inspector(&self.inspections.jobs[&id]);
        let is_excused = has_another && matches!(inspected, Inspected::Unfit(_));
        let job = self.inspections.jobs.get_mut(&id).expect("it had a lease");
        job.failures += usize::from(!is_excused);
        if has_failed && !job.leases.is_empty() {
            // The other attempts may yet answer. The next sweep says whether they still get a backup.
            return self.inspections.dequeue(id);
        }
        let (facts, is_worth_a_retry) = match inspected {
            Inspected::Crashed(problem) | Inspected::Unfit(problem) => (Err(problem), true),
            // The worker has tried for long. But it may be the only one that is cut off.
            Inspected::Answered(Err(problem)) if is_unavailable(&problem) => {
                (Err(problem), has_another)
            }
            Inspected::Answered(facts) => (facts, false),
        };
        let run = self.runs.values().find(|run| run.awaits_inspection(&id));
        // A recheck reads committed files, so it has nothing else to try.
        let outwaits = facts.as_ref().is_err_and(Problem::is_outage)
            && run.is_some_and(|run| !run.reviews.contains_key(&id));
        if outwaits || is_worth_a_retry && self.inspections.jobs[&id].failures < MAX_FAILURES {
            self.inspections
                .jobs
                .entry(id)
                .and_modify(|job| job.failures = job.failures.min(MAX_FAILURES - 1));
        } else {
            let run = run.map(|run| (run.id().clone(), run.reviews.contains_key(&id)));
            self.close_inspection(id);
            match run {
                Some((run, true)) => {
                    self.for_run(run.clone(), |it| it.on_reviewed(&run, id, facts))
                }
                Some((run, false)) => {
                    self.for_run(run.clone(), |it| it.on_committed_read(&run, id, facts))
                }
                None => self.out.act(Action::Inspected(InspectReply::Facts(id, facts))),
            }
        }
    }

    fn note_failure_of(&mut self, id: InspectionId, worker: WorkerId) {
        let job = self.inspections.jobs.get_mut(&id).expect("it had a lease");
        job.failed_on.insert(worker);
        let rest = self.inspections.rests.entry(worker).or_default();
        let length = FIRST_REST * 2u32.pow(rest.failures_in_a_row.min(10));
        rest.until = self.now.tick + length.min(LONGEST_REST);
        rest.failures_in_a_row += 1;
    }

    /// Takes back the leases of workers that have gone or are leaving. That uses up no retry.
    pub(crate) fn sweep_inspections(&mut self) {
        let fleet = &self.fleet;
        let is_lost = |lease: &Lease| {
            fleet.worker_on(lease.link).is_none_or(|worker| fleet.workers[&worker].draining)
        };
        let lost = self.inspections.leases.iter().filter(|(_, lease)| is_lost(lease));
        for task in Vec::from_iter(lost.map(|(task, _)| *task)) {
            self.inspections.end_lease(task);
        }
        self.enqueue_late_inspections();
        self.inspections.laggards.retain(|worker| self.fleet.workers.contains_key(worker));
        self.inspections.room.retain(|worker, _| self.fleet.workers.contains_key(worker));
        self.inspections.rests.retain(|worker, _| self.fleet.workers.contains_key(worker));
        // A worker may have come or rested, too.
        self.inspections.has_changed = true;
        if self.inspections.had_workers.is_some_and(|had| had != self.has_inspectors()) {
            self.report_inspectors();
        }
    }

    fn enqueue_late_inspections(&mut self) {
        let Inspections { jobs, leases, peers, laggards, .. } = &mut self.inspections;
        let mut late = Vec::new();
        for (task, lease) in leases {
            let job = &jobs[&lease.job];
            let (age, patience) =
                (self.awake - lease.began, peers.patience(&job.asked, job.leases.len()));
            if age >= patience && job.leases.last() == Some(task) {
                laggards.insert(self.fleet.links[&lease.link]);
                // Or else attempts that overlap would keep a deadly question alive for ever.
                if job.failures < MAX_FAILURES {
                    late.push((lease.job, age < patience.saturating_mul(OVERDUE)));
                }
            }
        }
        late.into_iter().for_each(|(id, can_wait)| self.inspections.enqueue(id, can_wait));
    }

    pub(crate) fn dispatch_inspections(&mut self) {
        if !std::mem::take(&mut self.inspections.has_changed) {
            return;
        }
        for of_runs in [true, false] {
            while let Some(lease) = self.next_inspection(of_runs) {
                let task = TaskId { epoch: self.epoch, serial: self.next_serial() };
                let job = self.inspections.jobs.get_mut(&lease.job).expect("it was waiting");
                job.leases.push(task);
                let message = ToWorker::Inspect(task, job.asked.clone());
                self.out.act(Action::ToWorker { link: lease.link, message });
                self.inspections.dequeue(lease.job);
                self.inspections.leases.insert(task, lease);
            }
        }
    }

    /// The oldest job of the asker who has the fewest leases, on the least busy worker that is no laggard.
    fn next_inspection(&self, of_runs: bool) -> Option<Lease> {
        let Inspections { jobs, waiting, leases, rests, laggards, .. } = &self.inspections;
        let competes = |asker: &Asker| asker.is_a_run() == of_runs;
        let mut askers = Vec::from_iter(waiting.iter().filter(|(asker, _)| competes(asker)));
        if askers.is_empty() {
            return None;
        }
        let (mut by_asker, mut by_link) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
        for Lease { job, link, .. } in leases.values() {
            let asker = &jobs[job].asked.asker;
            if competes(asker) {
                *by_asker.entry(asker).or_default() += 1;
                *by_link.entry(*link).or_default() += 1;
            }
        }
        let is_resting = |id: WorkerId| rests.get(&id).is_some_and(|it| self.now.tick < it.until);
        let all_rest = self.inspectors().all(is_resting);
        let with_room = self.fleet.workers.iter().filter_map(|(id, worker)| {
            let link = worker.link.filter(|_| all_rest || !is_resting(*id))?;
            let taken = by_link.get(&link).copied().unwrap_or(0);
            let free = self.inspections.places((id, worker), of_runs).saturating_sub(taken);
            (free > 0).then_some((
                id,
                link,
                free,
                (laggards.contains(id), taken, worker.computing()),
            ))
        });
        let free: usize = with_room.clone().take(2).map(|(_, _, free, _)| free).sum();
        // The last place is kept for somebody who has none.
        askers.retain(|(asker, _)| free > usize::from(!of_runs && by_asker.contains_key(asker)));
        askers.sort_by_key(|(asker, queue)| (by_asker.get(asker), queue.first()));
        askers.into_iter().flat_map(|(_, queue)| queue).find_map(|&Turn { job: id, .. }| {
            let job = &jobs[&id];
            let takes_any = !self.has_untried_inspector(job);
            let suits = with_room.clone().filter(|(id, link, ..)| {
                (takes_any || !job.failed_on.contains(id))
                    && job.leases.iter().all(|task| leases[task].link != *link)
            });
            suits.min_by_key(|(.., load)| *load).map(|(_, link, ..)| Lease {
                job: id,
                link,
                began: self.awake,
            })
        })
    }
}

fn is_unavailable(problem: &Problem) -> bool {
    problem.kind == ProblemKind::Unavailable
}

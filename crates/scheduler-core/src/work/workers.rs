//! Workers arriving, staying alive and leaving.
//!
//! A hello is the whole truth about what a worker holds. It is handled the same way after a broken
//! connection, an expired lease and a takeover.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::state::Change;
use rebundle_model::worker_link::{Hello, Holding, Progress, Report, ToScheduler, ToWorker};
use rebundle_model::{AttemptId, Span, TaskId, Tick, WorkerId};

use super::fleet::{Sample, Task};
use super::sources::Part;
use crate::job::Working;
use crate::{Action, LinkId, Rare, Scheduler, stored};

/// A worker whose connection closed is usually dead, so it has only this long to come back.
const RECONNECT_WITHIN: Duration = Duration::from_secs(2);
/// Several heartbeats of a busy worker.
const SILENT_AFTER: Duration = Duration::from_millis(2500);
/// Progress that is this fresh lets even a task of a few seconds be split in time.
const HEARTBEAT: Duration = Duration::from_millis(300);
/// With more workers than this, heartbeats at that pace would be most of the scheduler's work.
const LARGE_FLEET: usize = 2000;
const LARGE_FLEET_HEARTBEAT: Duration = Duration::from_secs(1);

impl Scheduler {
    pub(crate) fn on_worker_message(&mut self, link: LinkId, message: ToScheduler) {
        if let ToScheduler::Hello(hello) = message {
            return self.on_hello(link, hello);
        }
        let Some(id) = self.fleet.worker_on(link) else { return };
        self.hear_from(id);
        match message {
            ToScheduler::Hello(_) => unreachable!("handled above"),
            ToScheduler::Heartbeat(tasks) => {
                tasks.into_iter().for_each(|progress| self.on_progress(id, progress));
                self.judge_speed(id);
                self.pace_heartbeats(id);
            }
            ToScheduler::Draining => {
                self.out.count(Rare::WorkerDrained);
                self.fleet.change(id, |worker| worker.draining = true);
            }
            ToScheduler::LookedUp(found) => self.on_looked_up(link, found),
            ToScheduler::Inspected(task, inspected) => self.on_inspected(link, task, inspected),
            ToScheduler::InspectionRoom(room) => self.inspections.set_room(id, room),
            ToScheduler::Report(Report::Result(result)) => {
                self.for_run(result.attempt.job.run.clone(), |it| it.on_result(id, result))
            }
            ToScheduler::Report(Report::Shrunk { task, end }) => self.on_shrunk(id, task, end),
            ToScheduler::Report(Report::Uploading { task }) => {
                self.fleet.on_uploading(id, task, self.now.tick)
            }
            ToScheduler::Report(Report::Throttled { task }) => self.on_throttled(task),
            ToScheduler::Report(Report::Transferred { task, transfers }) => {
                self.on_transfers(task, &transfers)
            }
            ToScheduler::Report(Report::Ended { attempt, ending }) => {
                self.for_run(attempt.job.run.clone(), |it| it.on_ended(id, &attempt, ending));
            }
            ToScheduler::Report(Report::Output { job, text }) => {
                self.for_run(job.run.clone(), |it| it.on_output(job, text))
            }
        }
    }

    fn hear_from(&mut self, id: WorkerId) {
        let (awake, lease) = (self.awake, self.config.lease);
        self.fleet.change(id, |worker| {
            (worker.heard, worker.expires, worker.silent) = (awake, awake + lease, false);
        });
    }

    fn pace_heartbeats(&mut self, id: WorkerId) {
        let is_large = self.fleet.workers.len() > LARGE_FLEET;
        let pace = if is_large { LARGE_FLEET_HEARTBEAT } else { HEARTBEAT };
        if self.fleet.change(id, |worker| worker.pace.replace(pace)) != Some(pace) {
            self.tell(id, ToWorker::Pace(pace));
        }
    }

    /// Dropped if the worker is not connected. Its next hello makes up for that.
    pub(super) fn tell(&mut self, worker: WorkerId, message: ToWorker) {
        if let Some(link) = self.fleet.workers.get(&worker).and_then(|worker| worker.link) {
            self.out.act(Action::ToWorker { link, message });
        }
    }

    fn on_hello(&mut self, link: LinkId, hello: Hello) {
        let Hello { worker: id, host, pid, slots, holding, results } = hello;
        let known = self.fleet.workers.get(&id);
        if self.fleet.links.contains_key(&link) || known.is_some_and(|w| w.last_link > Some(link)) {
            self.on_link_closed(link);
            return self.out.act(Action::CloseLink(link));
        }
        if known.is_some() {
            self.out.count(Rare::WorkerReconnected);
            self.disconnect(id);
        } else if self.fleet.expected.remove(&id) {
            // Others are probably right behind it.
            let patience = (self.awake + self.config.lease / 4).min(Tick(0) + self.config.lease);
            self.fleet.expected_until = self.fleet.expected_until.max(patience);
        } else {
            self.out.write(stored::put(stored::worker_key(id), &id));
            if !self.fleet.missing.relieve(id, &host) {
                let mut unlinked = self.fleet.workers.values_mut().filter(|it| it.link.is_none());
                if let Some(replaced) = unlinked.find(|it| !it.has_gone && it.host == host) {
                    replaced.has_gone = true;
                }
            }
        }
        self.fleet.links.insert(link, id);
        self.fleet.homes.add(id, slots);
        self.fleet.change(id, |worker| {
            (worker.link, worker.last_link, worker.pace) = (Some(link), Some(link), None);
            (worker.host, worker.pid, worker.slots) = (host, pid, slots);
            worker.has_gone = false;
        });
        self.hear_from(id);
        self.tell(id, ToWorker::Welcome { epoch: self.epoch, lease: self.config.lease });

        for result in results {
            self.for_run(result.attempt.job.run.clone(), |it| it.on_result(id, result));
        }
        for task in self.fleet.workers[&id].tasks.clone() {
            let kept = holding.iter().any(|held| held.task == task);
            if kept { self.forget_task(task) } else { self.lose_task(task) }
        }
        holding.into_iter().for_each(|held| self.adopt(id, held));
    }

    /// Leases a worker what it says it holds, as far as that is still needed.
    fn adopt(&mut self, worker: WorkerId, Holding { task, jobs, by_blocks }: Holding) {
        let Some((first, _)) = jobs.first().filter(|_| !self.fleet.tasks.contains_key(&task))
        else {
            return;
        };
        let whole = jobs
            .iter()
            .map(|(_, span)| *span)
            .reduce(|a, b| Span { start: a.start.min(b.start), end: a.end.max(b.end) });
        let bundle = first.bundle;
        let ids = jobs.iter().map(|(job, _)| job.clone()).collect();
        let part = Part { bundle, span: whole.expect("it has a job"), by_blocks };
        let held = Task::new(worker, part, ids, self.now.tick);
        self.fleet.add_task(task, held, self.awake);
        for (job, span) in jobs.into_iter().filter(|(_, span)| !span.is_empty()) {
            let run = self.runs.get_mut(&job.run).filter(|run| run.may_count(bundle, by_blocks));
            let needed = run.and_then(|run| run.needs(&job));
            let is_news =
                |job: &mut Working| job.lease(task).is_none() && !job.has_accepted_any_of(span);
            if job.bundle == bundle && needed.is_some_and(is_news) {
                self.out.count(Rare::LeaseAdopted);
                self.add_lease(task, &job, span);
            } else {
                self.out.count(Rare::StaleHoldingRevoked);
                self.tell(worker, ToWorker::Revoke(AttemptId { task, job }));
            }
        }
    }

    fn on_progress(&mut self, worker: WorkerId, progress: Progress) {
        let Progress { task, position, running_ms, store_wait_ms } = progress;
        let now = self.now.tick;
        let Some(task) = self.fleet.tasks.get_mut(&task).filter(|task| task.worker == worker)
        else {
            return;
        };
        task.stop_waiting(now);
        // A slot says this as it starts a task, and nothing of one that is queued.
        if running_ms == 0 {
            return;
        }
        let sample = Sample { position, running_ms, store_wait_ms, at: now };
        let before = task.latest.replace(sample).unwrap_or(*task.first.get_or_insert(sample));
        if position > before.position {
            task.moved = now;
        }
        let ran = running_ms.saturating_sub(before.running_ms);
        let has_waited = store_wait_ms.saturating_sub(before.store_wait_ms) > ran / 2;
        // The wait for its first input is no part of its pace, though it has claimed a step by then.
        let is_unmoved = task.first.is_some_and(|first| first.position == position);
        if is_unmoved || has_waited && task.is_at_start(position) {
            task.first = Some(sample);
        }
        if ran > 0 {
            task.waits_for_store = has_waited || task.uploading;
        }
        if has_waited {
            for job in &task.jobs {
                if let Some(run) = self.runs.get_mut(&job.run) {
                    run.record.store_wait_at = Some(now);
                }
            }
        }
    }

    fn on_throttled(&mut self, task: TaskId) {
        for job in self.fleet.tasks.get(&task).iter().flat_map(|task| &task.jobs) {
            if let Some(run) = self.runs.get_mut(&job.run) {
                run.record.throttled_at = Some(self.now.tick);
            }
        }
    }

    pub(crate) fn on_link_closed(&mut self, link: LinkId) {
        let Some(id) = self.fleet.links.remove(&link) else { return };
        let (awake, soon) = (self.awake, self.awake + RECONNECT_WITHIN);
        // The link to a silent worker is closed too, long after its last heartbeat was due.
        let overdue = self.config.lease / 5 + SILENT_AFTER;
        let has_left = self.fleet.change(id, |worker| {
            worker.has_gone = !worker.silent && awake - worker.heard < overdue;
            (worker.link, worker.expires) = (None, worker.expires.min(soon));
            worker.draining && worker.tasks.is_empty()
        });
        if has_left {
            self.remove_worker(id);
        }
    }

    fn disconnect(&mut self, id: WorkerId) {
        if let Some(link) = self.fleet.change(id, |worker| worker.link.take()) {
            self.fleet.links.remove(&link);
            self.out.act(Action::CloseLink(link));
        }
    }

    fn remove_worker(&mut self, id: WorkerId) {
        self.disconnect(id);
        for task in self.fleet.workers[&id].tasks.clone() {
            self.lose_task(task);
        }
        self.fleet.workers.remove(&id);
        self.fleet.homes.remove(id);
        self.out.write(Change::delete(stored::worker_key(id)));
    }

    pub(crate) fn sweep_workers(&mut self) {
        let awake = self.awake;
        self.fleet.missing.expire(awake);
        if awake >= self.fleet.expected_until {
            for id in std::mem::take(&mut self.fleet.expected) {
                self.out.write(Change::delete(stored::worker_key(id)));
            }
        }
        let due = self.fleet.workers.iter().filter_map(|(id, worker)| {
            let expired = awake >= worker.expires;
            let rested = worker.resting_until.is_some_and(|until| awake >= until);
            let silent = !worker.tasks.is_empty() && awake - worker.heard >= SILENT_AFTER;
            (expired || rested || (silent && !worker.silent))
                .then_some((*id, expired, rested, silent))
        });
        for (id, expired, rested, silent) in due.collect_vec() {
            if expired {
                self.out.count(Rare::WorkerExpired);
                let worker = &self.fleet.workers[&id];
                if !worker.has_gone {
                    self.fleet.missing.add(id, self.fleet.status(worker), awake);
                }
                self.remove_worker(id);
            } else {
                self.fleet.change(id, |worker| {
                    worker.silent |= silent;
                    worker.resting_until.take_if(|_| rested);
                });
            }
        }
    }
}

//! Cancelling, ending, resuming and closing.
//!
//! A run ends only when every job that may have been sent has an outcome, and shows its end only when that is
//! durable. `closing` is durable before the close is sent, so no later scheduler can resume a run
//! whose jobs the catalog is about to abandon.

use itertools::Itertools;
use rebundle_model::api::runs::Counts;
use rebundle_model::catalog_link::RequestId;
use rebundle_model::state::Change;
use rebundle_model::worker_link::ToWorker;
use rebundle_model::{BundleSet, Problem, RunId, UnixMillis};

use super::calls::Reading;
use super::start::is_older;
use crate::job::{Job, Stage, Verdict, Working};
use crate::jobs::Jobs;
use crate::outbox::Then;
use crate::run::{Phase, Run, count_of};
use crate::stored::{self, Ending, Header, Purpose, Spec, Stop, Summary};
use crate::{Action, CallId, Lookup, Order, Rare, Scheduler};

/// Failed and cancelled runs that can be resumed. Beyond that, the oldest expires early.
const MAX_RESUMABLE: usize = 10_000;

impl Scheduler {
    pub(super) fn obey(&mut self, call: CallId, id: &RunId, order: Order, revision: u64) {
        let header = self.header(id).expect("only a run in memory takes orders");
        if header.closing || revision == header.revision {
            return match order {
                Order::Cancel => self.cancel(call, id),
                Order::Resume => self.resume(call, id),
                Order::Close => self.close(call, id, revision),
            };
        }
        if header.last_order == Some(order) {
            // Probably an earlier copy of this very request. Either way, its sender has their wish.
            self.out.when_durable(Then::Answer(call, id.clone()));
        } else {
            let message = format!("run `{id}` was cancelled or resumed since you last looked");
            let hint = format!("see `rebundle status {id}`, and ask again if you still want this");
            self.out.answer(call, Err(Problem::conflict(message).hint(hint)));
        }
        self.out.count(Rare::StaleOrder);
    }

    fn cancel(&mut self, call: CallId, id: &RunId) {
        if let Some(run) = self.runs.get_mut(id) {
            self.out.write(run.header.record(Order::Cancel));
            if run.is_working() {
                self.out.count(Rare::Cancelled);
                self.withhold_commits(id);
                self.stop(id, Stop::Cancelled);
            }
        } else if let Some(header) = self.ended.get_mut(id).filter(|header| !header.closing) {
            self.out.write(header.record(Order::Cancel));
        } else {
            return self.answer_with_status(call, id);
        }
        self.out.when_durable(Then::Answer(call, id.clone()));
    }

    /// Gives up all work that is not sealed.
    pub(crate) fn stop(&mut self, id: &RunId, reason: Stop) {
        self.leave_scan(id);
        let run = self.runs.get_mut(id).expect("only an unfinished run is stopped");
        run.header.stop = Some(reason);
        self.out.write(run.header.save());
        self.queue_changed = true;
        run.queue_position.take_if(|_| run.sealed > 0);
        self.revoke_leases(id);
        self.end_if_finished(id);
    }

    fn revoke_leases(&mut self, id: &RunId) {
        self.abandon_reviews(id);
        let run = &self.runs[id];
        let is_leased = |job: &Job| job.working().is_some_and(|job| !job.leases.is_empty());
        let leased =
            run.jobs.single().iter().filter(|(_, job)| is_leased(job)).map(|(bundle, _)| *bundle);
        for bundle in leased.collect_vec() {
            self.revoke_all(id, bundle);
        }
    }

    pub(crate) fn end_if_finished(&mut self, id: &RunId) {
        self.unseal_withheld(id);
        self.ask_for_release(id);
        self.start_older_runs(id);
        self.begin_recheck(id);
        let run = &self.runs[id];
        let has_work = run.is_working() && run.unsealed() > 0;
        if run.phase != Phase::Accepted || run.sealed > 0 || has_work {
            return;
        }
        self.leave_scan(id);
        self.abandon_recheck(id);
        // Those of an earlier stage, if every bundle has failed or yielded.
        self.revoke_leases(id);
        self.calls.hold(id);
        let run = self.runs.get_mut(id).expect("it was just there");
        let summary = summarise(run, self.now.wall);
        run.phase = Phase::Ending;
        // Resuming would only make the same rows again.
        let is_final = run.header.stop.is_some_and(Stop::is_final);
        let can_try = |it: &Verdict| matches!(it, Verdict::GaveUp(_) | Verdict::Unswapped(_));
        let is_spent = run.unsealed() == 0
            && !run.jobs.single().values().filter_map(Job::verdict).any(can_try);
        // A diff that has stopped must not go on holding its tables.
        run.header.closing = is_spent || is_final || run.header.diff.is_some();
        run.header.summary = Some(summary);
        run.save_cost(&mut self.out, self.now.tick);
        self.out.when_durable(Then::ShowEnd(id.clone()));
        self.heat.save(&mut self.out);
        self.tell_older_runs(id);
        self.tell_guarded_runs(id);
    }

    /// Older runs that are queued, or resumed later, will not find this one in memory.
    fn tell_older_runs(&mut self, id: &RunId) {
        let newer = self.runs[id].header.clone();
        let Some(Summary { committed, .. }) = &newer.summary else { return };
        let unfinished = self.runs.values_mut().map(|run| &mut run.header);
        for header in unfinished.chain(self.ended.values_mut()) {
            if is_older(header, &newer) && !header.closing && !committed.is_empty() {
                let both = header.overtaken.ranges().iter().chain(committed.ranges());
                header.overtaken = BundleSet::covering(both.copied());
                self.out.write(header.save());
            }
        }
    }

    pub(crate) fn show_end(&mut self, id: &RunId) {
        let mut run = self.runs.shift_remove(id).expect("a run ends once");
        self.active.remove(id);
        self.catalog.control.forget_release(id);
        self.queue_changed = true;
        for (worker, result) in run.early.drain(..) {
            self.acknowledge(worker, result.attempt, result.span.start);
        }
        for link in run.told.iter().copied().filter(|link| self.fleet.worker_on(*link).is_some()) {
            self.out.act(Action::ToWorker { link, message: ToWorker::Forget(id.clone()) });
        }
        if let Some(table) = run.table().filter(|_| run.header.is_ordered()) {
            self.recent_writes.push(self.now.tick, table, run.spec.bundles);
        }
        if run.header.closing {
            self.catalog.control.close(id.clone());
        }
        self.ended.insert(id.clone(), run.header);
        self.sources.keep_only_for(self.active.iter().map(|id| &self.runs[id]));
        if self.runs.is_empty() {
            self.catalog.quota.forget();
        }
        self.out.act(Action::Ended(id.clone()));
        self.release(id);
    }

    fn resume(&mut self, call: CallId, id: &RunId) {
        if let Some(run) = self.runs.get_mut(id) {
            // It is still settling what it sealed, so it has lost nothing yet.
            let can_go_on = |stop: &mut Stop| !stop.is_final();
            let was_stopped = run.header.stop.take_if(can_go_on).is_some();
            self.out.write(run.header.record(Order::Resume));
            if was_stopped {
                self.out.count(Rare::Resumed);
                run.record.forget_failures();
                self.queue_changed = true;
                self.send_withheld(id);
                self.start(id);
            }
            return self.out.when_durable(Then::Answer(call, id.clone()));
        }
        let header = &self.ended[id];
        // This resume's own fence may yet make the catalog refuse that undo. Then neither would act.
        if let Some(undo) = self.undo_of(header).filter(|it| it.table().is_none()) {
            let (undo, revision) = (undo.id().clone(), header.revision);
            return self.postpone(&undo, call, id, Order::Resume, revision);
        }
        match self.may_reopen(header) {
            Err(problem) => self.out.answer(call, Err(problem)),
            Ok(()) if header.closing => self.answer_with_status(call, id),
            Ok(()) => {
                self.calls.hold(id);
                let lookup = Lookup::Prefix(stored::run_prefix(id));
                self.read(lookup, Reading::Resumed(call, id.clone()));
            }
        }
    }

    /// Whether a resume that names `revision` would take effect now, or else why it would be refused.
    /// If so, no other run takes its place in the queue meanwhile, and this numbers the request that
    /// tells the catalog.
    pub fn expect_resume(
        &mut self,
        id: &RunId,
        revision: u64,
    ) -> Result<Option<RequestId>, Problem> {
        let Some(header) = self.header(id).filter(|it| it.revision == revision && !it.closing)
        else {
            return Ok(None);
        };
        if self.ended.contains_key(id) {
            self.may_reopen(header)?;
            self.keep_place_for(id);
        }
        Ok(Some(RequestId { epoch: self.epoch, serial: self.next_serial() }))
    }

    fn may_reopen(&self, header: &Header) -> Result<(), Problem> {
        if header.closing {
            header.resume_after_close()
        } else if let Some(undo) = self.undo_of(header).map(Run::id) {
            Err(Problem::conflict(format!("run `{undo}` is rolling `{}` back", header.run)))
        } else {
            self.readmits(header)
        }
    }

    fn undo_of(&self, header: &Header) -> Option<&Run> {
        self.runs.values().find(|run| match &run.spec.purpose {
            Purpose::Rollback(of) => *of == header.run,
            // Only the answer to its open says which runs it undoes.
            Purpose::Restore(_) => {
                run.header.undoes.contains(&header.run)
                    || run.header.target == header.target && run.table().is_none()
            }
            Purpose::Function(_) => false,
        })
    }

    /// Brings an ended run back, with fresh retries for the bundles that failed.
    pub(super) fn reopen(&mut self, call: CallId, id: &RunId, spec: Spec, mut jobs: Jobs) {
        // Other runs may have been accepted during the read.
        if let Err(problem) = self.readmits(&self.ended[id]) {
            return self.out.answer(call, Err(problem));
        }
        // Their bundles are those that it had committed when they were opened.
        let undos = self.ended.values().filter(|it| !it.closing && it.undoes.contains(id));
        let undos = undos.map(|it| it.run.clone()).collect_vec();
        let mut opposed = undos.iter().chain(&self.ended[id].undoes);
        if let Some(other) = opposed.find(|it| self.calls.is_held(it)) {
            let busy = Problem::unavailable(format!("run `{other}` is resuming or closing"));
            return self.out.answer(call, Err(busy));
        }
        undos.iter().for_each(|it| self.begin_closing(it));
        self.resuming.remove(id);
        let mut header = self.ended.remove(id).expect("a held run stays");
        assert!(!header.closing, "{id} began closing while it was being resumed");
        (header.summary, header.stop, header.started) = (None, None, false);
        // An older run may have filled its range while it was stopped.
        header.guarded |= header.was_released;
        self.forgive_panics(id);
        self.out.count(Rare::Resumed);
        self.out.write(header.record(Order::Resume));
        for (bundle, job) in jobs.single_mut() {
            match &mut job.stage {
                Stage::Settled(Verdict::GaveUp(_)) => job.stage = Stage::default(),
                Stage::Settled(Verdict::Unswapped(_)) => *job = job.successor(Working::default()),
                Stage::Working(working) if working.failures > 0 => working.failures = 0,
                Stage::Working(_) | Stage::Settled(_) => continue,
                Stage::Sealed(_) => panic!("{id} ended with an unsettled job"),
            }
            self.out.write(stored::put_job(id, *bundle, job));
        }
        self.runs.insert_sorted(id.clone(), Run::new(header, spec, jobs, self.now.tick));
        self.queue_changed = true;
        self.end_if_finished(id);
        self.out.when_durable(Then::Answer(call, id.clone()));
    }

    fn close(&mut self, call: CallId, id: &RunId, revision: u64) {
        let Some(header) = self.ended.get(id) else {
            let stop = match self.runs[id].header.stop {
                None => format!("stop it with `rebundle cancel {id}`"),
                Some(_) => "it is still settling its commits".to_owned(),
            };
            let problem = Problem::conflict(format!("run `{id}` has not ended"))
                .hint(format!("{stop}; close it after `rebundle wait {id}`"));
            return self.out.answer(call, Err(problem));
        };
        if !header.closing {
            self.out.count(Rare::ClosedOnRequest);
        }
        self.begin_closing(id);
        // Until the catalog has recorded the close, it would still refuse to drop the run's tables.
        self.postpone(id, call, id, Order::Close, revision);
    }

    pub(crate) fn expire_ended_runs(&mut self) {
        let resumable = self.ended.values().filter(|header| !header.closing);
        let by_age = resumable
            .filter_map(|header| Some((header.summary.as_ref()?.ended_at, &header.run)))
            .sorted_unstable();
        let excess = by_age.len().saturating_sub(MAX_RESUMABLE);
        let expired = by_age.enumerate().filter(|(place, (ended_at, id))| {
            (*place < excess || self.now.wall - *ended_at >= self.config.resume_window)
                && !self.calls.is_held(id)
        });
        for id in expired.map(|(_, (_, id))| id.clone()).collect_vec() {
            self.out.count(Rare::Expired);
            self.begin_closing(&id);
        }
    }

    pub(super) fn begin_closing(&mut self, id: &RunId) {
        if let Some(header) = self.ended.get_mut(id).filter(|header| !header.closing) {
            header.closing = true;
            self.out.write(header.save());
            self.out.when_durable(Then::Close(id.clone()));
        }
    }

    /// The run leaves memory once its record can be read from where closed runs are kept.
    pub(crate) fn on_closed(&mut self, id: &RunId) {
        self.out.write(Change::delete(stored::live_key(id)));
        self.forgive_panics(id);
        let header = &self.ended[id];
        let seq = header.opened.as_ref().expect("an ended run was opened").seq;
        self.out.write(stored::put(stored::closed_key(id), header));
        self.out.write(stored::put(stored::history_key(seq), header));
        self.out.when_durable(Then::Forget(id.clone()));
    }

    pub(crate) fn forget(&mut self, id: &RunId) {
        self.ended.remove(id);
        self.release(id);
    }
}

impl Header {
    /// Resuming a done run is no error: an earlier resume, whose reply was lost, may have done it.
    pub(super) fn resume_after_close(&self) -> Result<(), Problem> {
        if self.summary.as_ref().is_some_and(|summary| summary.state == Ending::Done) {
            return Ok(());
        }
        if matches!(self.stop, Some(Stop::Shrinks { .. })) {
            let message = format!("run `{}` would lose nine tenths of its range's rows", self.run);
            return Err(Problem::conflict(message)
                .hint(format!("if that is meant, `rebundle redo {} --allow-shrink`", self.run)));
        }
        let message = format!(
            "run `{}` has nothing left to try, has expired, or was closed or rolled back",
            self.run
        );
        Err(Problem::conflict(message).hint("submit it again, under a new ID"))
    }
}

fn summarise(run: &Run, ended_at: UnixMillis) -> Summary {
    let mut counts =
        Counts { total: run.counts.total, pending: run.unsealed(), ..Counts::default() };
    let (mut rows, mut unchanged) = (0, 0);
    for verdict in run.jobs.iter().filter_map(|(_, job)| job.verdict()) {
        *count_of(&mut counts, verdict.state()) += 1;
        rows += verdict.rows().unwrap_or(0);
        unchanged += u64::from(verdict.is_unchanged());
    }
    let state = if counts.committed + counts.superseded == counts.total {
        Ending::Done
    } else if run.header.stop == Some(Stop::Cancelled) {
        Ending::Cancelled
    } else {
        Ending::Failed
    };
    let committed = run.committed().collect();
    let errors = run.errors().into_iter().map(Into::into).collect();
    Summary { state, ended_at, counts: counts.into(), unchanged, rows, errors, committed }
}

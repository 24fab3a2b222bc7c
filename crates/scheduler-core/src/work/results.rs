//! Judges results, and seals a job when they tile its input.
//!
//! A result is accepted if it overlaps no accepted one, whoever sent it and however late. Otherwise
//! it is ignored whole. One that counts blocks is taken to overlap any that counts rows. So every input row is in exactly one result of a sealed manifest.

use std::mem;

use itertools::Itertools;
use rebundle_model::api::runs::BundleState;
use rebundle_model::job::Manifest;
use rebundle_model::worker_link::{SpanResult, ToWorker};
use rebundle_model::{AttemptId, BundleId, RunId, WorkerId};

use super::sources::Part;
use crate::config::sabotaged;
use crate::job::{Accepted, Sealed, Stage, overlap};
use crate::outbox::Then;
use crate::{Rare, Scheduler};

impl Scheduler {
    pub(crate) fn on_result(&mut self, worker: WorkerId, result: SpanResult) {
        let run = self.runs.get_mut(&result.attempt.job.run);
        if let Some(run) = run.filter(|run| run.is_working() && run.inputs.is_none()) {
            let same =
                |other: &SpanResult| other.attempt == result.attempt && other.span == result.span;
            run.early.retain(|(_, other)| !same(other));
            run.early.push((worker, result));
            return self.out.count(Rare::EarlyResultHeld);
        }
        if self.fleet.workers.contains_key(&worker) {
            self.fleet.change(worker, |worker| worker.releases_in_a_row = 0);
        }
        if let Some(run) = self.runs.get_mut(&result.attempt.job.run) {
            run.record.fitness.note_result(worker);
        }
        self.note_reader(worker, &result);
        let acknowledge = Then::Acknowledge(worker, result.attempt.clone(), result.span.start);
        if sabotaged!(self.config, AcknowledgeRewriteEarly) {
            let id = &result.attempt.job;
            let working = self.runs.get(&id.run).and_then(|run| run.working(id));
            if working.is_some_and(|it| it.must_write) {
                self.acknowledge(worker, result.attempt.clone(), result.span.start);
            }
        }
        self.judge(result);
        // An ignored result waits too: it may be a copy of one that is not durable yet.
        self.out.when_durable(acknowledge);
    }

    pub(crate) fn acknowledge(&mut self, worker: WorkerId, attempt: AttemptId, start: u64) {
        self.tell(worker, ToWorker::Ack { attempt, start });
    }

    pub(super) fn judge(&mut self, result: SpanResult) {
        let SpanResult {
            attempt: AttemptId { task, job: id },
            span,
            by_blocks,
            files,
            digest,
            keys_differ,
            cost_ms,
            bytes_read,
            is_spared,
        } = result;
        let now = self.now.tick;
        let Some(run) = self.runs.get_mut(&id.run) else {
            return self.out.count(Rare::StaleResultIgnored);
        };
        let by_blocks = by_blocks && run.has_two_units();
        let extent = run.inputs.as_ref().map_or(0, |inputs| inputs.extent(id.bundle, by_blocks));
        let Some(job) = run.needs(&id).filter(|_| !span.is_empty() && span.end <= extent) else {
            return self.out.count(Rare::StaleResultIgnored);
        };
        if job.accepted.iter().any(|accepted| accepted.task == task && accepted.span == span) {
            return;
        }
        let is_other_kind = job.by_blocks != by_blocks;
        let overlaps =
            if is_other_kind { !job.accepted.is_empty() } else { job.has_accepted_any_of(span) };
        let is_ignored = overlaps && !sabotaged!(self.config, AcceptOverlaps);
        let reported_all = job.lease_mut(task).map(|lease| {
            (lease.span.start, lease.since) = (lease.span.start.max(span.end), now);
            lease.span.is_empty()
        });
        let bytes_written: u64 = files.iter().map(|file| file.bytes).sum();
        if !is_ignored {
            job.by_blocks = by_blocks;
            job.accept(Accepted { task, span, files, digest, keys_differ });
        }
        let is_tiled = job.is_tiled(extent);
        let rivals = job.leases.iter().filter(|lease| is_other_kind || overlap(lease.span, span));
        let rivals = rivals.map(|lease| lease.task).collect_vec();

        let work = &mut run.header.cost.work;
        work.slot_ms += cost_ms;
        work.bytes_read += bytes_read;
        work.bytes_written += bytes_written;
        work.redone_ms += if is_ignored { cost_ms } else { 0 };
        run.cost_changed = true;
        let part = Part { bundle: id.bundle, span, by_blocks };
        if let Some(inputs) = &run.inputs {
            run.record.learn_output(bytes_written, inputs.weight_of(part));
        }
        let attempts = &mut run.job_mut(id.bundle).attempts;
        *attempts = (*attempts).max(1);
        self.fleet
            .tasks
            .entry(task)
            .and_modify(|task| (task.moved, task.has_won) = (now, task.has_won || !is_ignored));
        if reported_all == Some(true) {
            self.drop_lease(task, &id);
        }
        if is_ignored {
            self.out.count(Rare::OverlapIgnored);
            return self.refresh(&id.run, id.bundle);
        }
        if reported_all.is_none() {
            self.out.count(Rare::LateResultAccepted);
        }
        // Their next result could only overlap this one.
        for rival in rivals {
            self.out.count(Rare::LoserRevoked);
            self.revoke(rival, &id);
            if self.fleet.tasks[&rival].shared && !is_tiled {
                self.wait_for_sharers(&id);
            }
        }
        self.learn_cost(&id, part, cost_ms, reported_all == Some(false));
        self.note_success(&id);
        if id.bundle.as_partial().is_some() {
            self.on_partial(&id.run, id.bundle);
        } else if is_tiled && self.runs[&id.run].recheck.is_some() {
            self.on_recomputed(&id.run, id.bundle);
            self.end_if_finished(&id.run);
        } else if is_tiled && self.compare(&id) {
            let run = self.runs.get_mut(&id.run).expect("a result ends no run");
            run.header.cost.work.spared += u64::from(is_spared && run.is_unchanged(id.bundle));
            self.review_or_seal(&id.run, id.bundle);
        } else {
            if is_tiled && self.runs[&id.run].seat.is_some() && self.active.len() > 1 {
                // One bug often changes the same bundles of several tables.
                self.wait_for_sharers(&id);
            }
            self.save_job(&id.run, id.bundle);
            self.refresh(&id.run, id.bundle);
        }
    }

    /// For a job whose results tile its input.
    pub(crate) fn seal_results(&mut self, id: &RunId, bundle: BundleId) {
        let manifest = self.take_manifest(id, bundle);
        self.seal(id, bundle, manifest);
    }

    pub(crate) fn seal(&mut self, id: &RunId, bundle: BundleId, manifest: Manifest) {
        let sealed = Sealed { manifest };
        self.finish_working(id, bundle, Stage::Sealed(Box::new(sealed)));
        let run = self.runs.get_mut(id).expect("only an unfinished run seals");
        run.sealed += 1;
        run.show(bundle, BundleState::Committing);
        let job = run.job_id(bundle);
        self.catalog.queue.seal(job.clone());
        self.look_ahead(&job);
        if sabotaged!(self.config, CommitBeforeDurable) {
            self.on_sealed(job);
        } else {
            // Were the commit to land and the manifest be lost, the next scheduler would seal
            // other files under the same job ID.
            self.out.when_durable(Then::Commit(job));
        }
        self.review_probes(id);
    }

    /// Moves a job on from its working stage, and records that.
    pub(super) fn finish_working(&mut self, id: &RunId, bundle: BundleId, stage: Stage) {
        self.revoke_all(id, bundle);
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        let before = mem::replace(&mut run.job_mut(bundle).stage, stage);
        assert!(matches!(before, Stage::Working(_)), "{id} finished bundle {bundle} twice");
        run.held_back.remove(bundle);
        let weight = run.inputs.as_ref().map_or(0, |inputs| inputs.weight(bundle));
        run.record.weight_left = run.record.weight_left.saturating_sub(weight);
        run.save_job(bundle, &mut self.out);
        self.note_computed(id, bundle, false);
        self.refresh(id, bundle);
    }
}

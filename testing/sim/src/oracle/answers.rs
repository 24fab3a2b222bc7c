//! What users are told, held against what is durable and against what they were told before.

use itertools::Itertools;
use rebundle_catalog_core::read;
use rebundle_model::api::runs::{BundleState, BundleStatus, Counts, RunState, RunStatus};
use rebundle_model::api::tables::JobState;
use rebundle_model::catalog_link::OpenKind;
use rebundle_model::job::{MAX_GENERATIONS, Outcome};
use rebundle_model::{BundleId, JobId, Problem, ProblemKind, RunId};
use rebundle_scheduler_core::stored;

use super::{Oracle, Promise, Run, Told, Verdict, ensure, of_run};
use crate::coverage::Seen;
use crate::env::state::Records;
use crate::scenario::Body;

impl Run {
    pub(super) fn is_of(&self, body: &Body) -> bool {
        match body {
            Body::Function(it) => self.function == Some(it.function) && self.open.target == it.into,
            Body::Rollback(undone) => self.open.kind == OpenKind::Rollback(undone.clone()),
            Body::Restore { table, to } => {
                self.open.kind == OpenKind::Restore(to.clone()) && self.open.target == *table
            }
        }
    }
}

impl Oracle {
    fn told(&mut self, run: &RunId) -> &mut Told {
        self.told.entry(run.clone()).or_default()
    }

    pub fn submitting(&mut self, run: &RunId, body: &Body) {
        self.told(run).candidates.push(body.clone());
    }

    pub fn submit_answered(
        &mut self,
        id: &RunId,
        body: &Body,
        answer: &Result<RunStatus, Problem>,
    ) -> Verdict {
        let is_open = self.runs.get(id).is_some_and(|run| run.is_of(body));
        match answer {
            Ok(status) => {
                ensure!(is_open, Promise::P5, "{id} was accepted, but is not open as {body:?}");
                self.shown(status)
            }
            Err(problem) if problem.kind == ProblemKind::Unavailable => Ok(()),
            Err(problem) => {
                ensure!(!is_open, Promise::P5, "{id} is open, but was refused: {problem}");
                self.coverage.hit_if(self.runs.contains_key(id), Seen::SubmitConflicted);
                self.told(id).candidates.retain(|candidate| candidate != body);
                Ok(())
            }
        }
    }

    /// Returns what [`Self::cancelled`] needs, to tell whether a resume came in between.
    pub fn cancelling(&mut self, run: &RunId) -> u64 {
        let told = self.told(run);
        told.cancels += 1;
        told.resumes
    }

    pub fn cancelled(&mut self, status: &RunStatus, resumes_before: u64) -> Verdict {
        let told = self.told(&status.run);
        told.is_cancelled |= told.resumes == resumes_before;
        self.shown(status)
    }

    pub fn resuming(&mut self, run: &RunId) {
        let told = self.told(run);
        told.resumes += 1;
        told.is_cancelled = false;
    }

    pub fn closed(&mut self, status: &RunStatus) -> Verdict {
        self.shown(status)?;
        let id = &status.run;
        ensure!(self.runs[id].is_closed, Promise::Rule7, "{id} is called closed, and holds tables");
        Ok(())
    }

    /// This job's slot was killed under it, which may count as its function's failure.
    pub fn excuse(&mut self, job: &JobId) {
        let all =
            self.runs[&job.run].open.bundles.iter().filter(|_| job.bundle.as_partial().is_some());
        self.excused.extend(all.chain([job.bundle]).map(|it| (job.run.clone(), it)));
    }

    fn has_no_generation_left(&self, run: &RunId, bundle: BundleId) -> bool {
        let last = JobId { run: run.clone(), bundle, generation: MAX_GENERATIONS - 1 };
        matches!(self.outcome(&last), Some(Outcome::Failed { .. } | Outcome::Unverified { .. }))
    }

    fn is_doomed(&self, id: &RunId, bundle: BundleId) -> bool {
        self.runs[id].function.is_some_and(|function| function.fails_on(bundle))
            || self.stages.doomed.contains(id)
            || self.has_no_generation_left(id, bundle)
            || of_run(&self.jobs, id).any(|(job, it)| {
                job.bundle == bundle && matches!(it.outcome, Outcome::Conflicted { .. })
            })
    }

    pub fn cannot_finish(&self, id: &RunId) -> bool {
        self.runs[id].open.bundles.iter().any(|bundle| self.is_doomed(id, bundle))
            || self.may_be_refused_for_shrinking(id)
            || self.may_be_refused_the_rest(id)
    }

    /// Whether another run's scan has had any of this one's input.
    fn could_ride(&self, id: &RunId) -> bool {
        let scanned = |run: &Run| Some(run.function.and(run.sources().first())?.id);
        let Some(run) = self.runs.get(id).filter(|it| scanned(it).is_some()) else { return false };
        let carries = |(other, its): (&RunId, &Run)| {
            other != id
                && scanned(its) == scanned(run)
                && its.open.bundles.intersects(&run.open.bundles)
        };
        self.limits.share_scans && self.runs.iter().any(carries)
    }

    /// The limits of admission hold.
    pub fn listed(&self, runs: &[RunStatus]) -> Verdict {
        let limits = &self.limits;
        let unfinished = runs.iter().filter(|run| !run.state.has_ended()).collect_vec();
        // One that has nothing left to start only waits for outcomes, and needs no place.
        let is_working = |run: &&&RunStatus| {
            run.state == RunState::Running
                && run.counts.pending + run.counts.running > 0
                && self.told[&run.run].cancels == 0
                && !self.cannot_finish(&run.run)
        };
        let cannot_ride = |it: &&&RunStatus| !self.could_ride(&it.run);
        let users = unfinished.iter().map(|run| &run.user).sorted().dedup_with_count();
        ensure!(
            unfinished.len() <= limits.max_active + limits.max_queued
                && unfinished.iter().filter(is_working).count()
                    <= limits.max_active + limits.max_riders
                && unfinished.iter().filter(is_working).filter(cannot_ride).count()
                    <= limits.max_active
                && users.map(|(runs, _)| runs).all(|runs| runs <= limits.max_per_user),
            Promise::P5,
            "a limit of admission is passed by {unfinished:?}"
        );
        Ok(())
    }

    pub fn shown(&mut self, status: &RunStatus) -> Verdict {
        let RunStatus { run: id, state, counts, .. } = status;
        let run = self.runs.get(id);
        ensure!(
            run.is_some_and(
                |run| (run.opened.seq, run.open.bundles.len()) == (status.seq, counts.total)
            ),
            Promise::Rule1,
            "the catalog has not opened {status:?}"
        );
        let Counts { total, running, committing, unresolved, committed, superseded, .. } = *counts;
        let sum: u64 = counts.by_state().iter().map(|(_, count)| count).sum();
        ensure!(total == sum, Promise::P2, "the counts of {id} do not add up: {counts:?}");

        self.check_refusal_to_shrink(status)?;

        let outcomes = || of_run(&self.jobs, id).map(|(_, job)| &job.outcome);
        let rows = |outcome: &Outcome| {
            if let Outcome::Committed { rows } = outcome { Some(*rows) } else { None }
        };
        let durable = (
            outcomes().filter_map(rows).count() as u64,
            outcomes().filter(|outcome| matches!(outcome, Outcome::Superseded { .. })).count()
                as u64,
            outcomes().filter_map(rows).sum(),
        );
        ensure!(
            committed <= durable.0 && superseded <= durable.1,
            Promise::P1,
            "{id} shows {counts:?}, which is more than the catalog has"
        );
        if state.has_ended() {
            let unsettled = self.unsettled(id).next();
            ensure!(
                unsettled.is_none(),
                Promise::P2,
                "{id} is {state} with {unsettled:?} unsettled"
            );
            ensure!(
                (committed, superseded, status.rows) == durable
                    && running + committing + unresolved == 0,
                Promise::Rule7,
                "{status:?} ended with {durable:?} committed, superseded and rows"
            );
            let kept = of_run(&self.kept, id).count() as u64;
            ensure!(status.unchanged == kept, Promise::P1, "{status:?} has kept {kept} bundles");
            let is_whole = committed + superseded == total;
            ensure!(
                is_whole == (*state == RunState::Done),
                Promise::P2,
                "{id} is {state}: {counts:?}"
            );
        }
        let (is_closing, told) = (self.closes.contains(id), self.told(id));
        ensure!(
            !is_closing || (state.has_ended() && !status.resumable),
            Promise::Rule7,
            "{id} is closed, and shown as {status:?}"
        );
        ensure!(
            told.cancels > 0 || *state != RunState::Cancelled,
            Promise::Rule7,
            "nobody cancelled {id}"
        );
        ensure!(
            !told.is_done || *state == RunState::Done,
            Promise::P4,
            "{id} was done, and is {state}"
        );
        told.is_done = *state == RunState::Done;
        status.bundles.iter().flatten().try_for_each(|bundle| self.bundle_shown(bundle))
    }

    fn bundle_shown(&mut self, BundleStatus { job, state, rows, .. }: &BundleStatus) -> Verdict {
        self.check_generation(job)?;
        let outcome = self.outcome(job);
        let (is_true, promise) = match state {
            BundleState::Committed => (
                outcome == rows.map(|rows| Outcome::Committed { rows }).as_ref() && rows.is_some(),
                Promise::P1,
            ),
            BundleState::Superseded => {
                (matches!(outcome, Some(Outcome::Superseded { .. })), Promise::Rule5)
            }
            BundleState::Committing | BundleState::Unresolved => (true, Promise::P2),
            BundleState::Pending | BundleState::Running => {
                (!self.commits.contains_key(job), Promise::P2)
            }
            // Runs that share a scan share no failure.
            BundleState::Failed => (
                self.is_doomed(&job.run, job.bundle)
                    || (self.runs[&job.run].undoes().is_some()
                        && matches!(outcome, Some(Outcome::Failed { .. })))
                    || matches!(outcome, Some(Outcome::Unverified { .. }))
                    || self.excused.contains(&(job.run.clone(), job.bundle))
                    || self.own_panics.get(&job.run).is_some_and(|it| *it >= 2)
                    || self.may_be_refused_for_shrinking(&job.run)
                    || self.may_be_refused_the_rest(&job.run),
                Promise::Progress,
            ),
        };
        ensure!(is_true, promise, "{job} is shown as {state}, and its outcome is {outcome:?}");
        let settled = &mut self.told(&job.run).settled;
        let before = settled.get(&job.bundle).unwrap_or(state);
        ensure!(before == state, Promise::P4, "{job} was {before}, and is {state}");
        if matches!(state, BundleState::Committed | BundleState::Superseded) {
            settled.insert(job.bundle, *state);
        }
        Ok(())
    }

    /// Once every run is closed: each job has its outcome, and a refused run has left nothing.
    pub fn audit(&self, catalog: &Records, scheduler: &Records) -> Verdict {
        for (id, run) in &self.runs {
            ensure!(run.is_closed, Promise::Rule7, "{id} was never closed at the catalog");
            let first = |bundle| JobId { run: id.clone(), bundle, generation: 0 };
            let later =
                of_run(&self.jobs, id).map(|(job, _)| job.clone()).filter(|it| it.generation > 0);
            for job in run.open.bundles.iter().map(first).chain(later) {
                let due = match self.outcome(&job) {
                    Some(Outcome::Committed { .. }) => JobState::Committed,
                    Some(Outcome::Superseded { .. }) => JobState::Superseded,
                    Some(
                        Outcome::Failed { .. }
                        | Outcome::Unverified { .. }
                        | Outcome::Conflicted { .. },
                    ) => JobState::Failed,
                    Some(Outcome::Abandoned) | None => JobState::Abandoned,
                };
                let found = read::job(catalog, &job).map(|status| status.state);
                ensure!(found == Ok(due), Promise::Rule4, "{job} was {due}, and is {found:?}");
            }
            self.check_source_was_at_rest(id, run)?;
        }
        for id in self.told.keys().filter(|id| !self.runs.contains_key(id)) {
            let prefix = stored::run_prefix(id);
            let is_its =
                |key: &&String| key.starts_with(&prefix) || key.ends_with(&format!("/{id}"));
            let left = scheduler.keys().find(is_its);
            ensure!(left.is_none(), Promise::P5, "{id} was never accepted, and left {left:?}");
        }
        self.audit_rollbacks()
    }

    /// No run read a target of which another, in one go, had written some and would write more.
    fn check_source_was_at_rest(&self, id: &RunId, run: &Run) -> Verdict {
        for pin in run.sources() {
            let bundles = run.open.bundles.iter().filter_map(|it| self.swaps.get(&(pin.id, it)));
            let (seen, missed): (Vec<_>, Vec<_>) =
                bundles.flatten().partition(|swap| swap.version <= pin.version);
            let mut writers = seen.iter().map(|swap| &swap.by.run);
            let torn = writers.find(|writer| {
                // Users' runs never wait for a refresh, which changes no bundle's function.
                (self.runs[*writer].open.remaking().is_none() || run.open.remaking().is_some())
                    && self.told[writer].resumes == 0
                    && missed.iter().any(|swap| swap.by.run == **writer)
            });
            ensure!(
                torn.is_none(),
                Promise::P1,
                "{id} read `{}` half rewritten by {torn:?}",
                pin.name
            );
        }
        Ok(())
    }
}

//! Rollbacks stack: each bundle holds the newest run that is not rolled back, or someone was told.
//! And an update, a run that reads its own target, neither loses a change nor has its own lost.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::job::Outcome;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, TableId};

use super::{Oracle, Promise, Run, Verdict, ensure, of_run};
use crate::coverage::Seen;

impl Run {
    /// The version of its own target that it reads, if it does.
    pub(super) fn updates(&self) -> Option<TableVersion> {
        self.sources().iter().find(|pin| pin.id == self.opened.table).map(|pin| pin.version)
    }
}

impl Oracle {
    /// Oldest first.
    pub(super) fn writers(&self, table: TableId) -> Vec<(&RunId, &Run)> {
        let writers = self.runs.iter().filter(|(_, run)| run.opened.table == table);
        writers.sorted_by_key(|(_, run)| run.opened.seq).collect()
    }

    /// The sets of undos that may have been in force when `own`'s job was decided. It counts itself,
    /// and the write does not say which of the `newly` settled came before it.
    pub(super) fn views(&self, own: &RunId, newly: &BTreeSet<RunId>) -> Vec<BTreeSet<RunId>> {
        let own = self.runs[own].undoes().map(|_| own);
        let known = || self.in_force.difference(newly).chain(own);
        newly.iter().powerset().map(|some| known().chain(some).cloned().collect()).collect()
    }

    pub(super) fn in_view<T>(
        &mut self,
        view: BTreeSet<RunId>,
        look: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let in_force = std::mem::replace(&mut self.in_force, view);
        let seen = look(self);
        self.in_force = in_force;
        seen
    }

    /// The job by which a run is committed or superseded in a bundle.
    pub(super) fn settled<'a>(&'a self, run: &'a RunId, bundle: BundleId) -> Option<&'a JobId> {
        let mut jobs = of_run(&self.jobs, run).filter(|(id, _)| id.bundle == bundle);
        let is_settled =
            |it: &Outcome| matches!(it, Outcome::Committed { .. } | Outcome::Superseded { .. });
        jobs.find(|(_, job)| is_settled(&job.outcome)).map(|(id, _)| id)
    }

    /// The jobs of the standing runs that have reached a bundle, newest first.
    pub(super) fn claims(&self, table: TableId, bundle: BundleId) -> Vec<&JobId> {
        let writers = self.writers(table).into_iter().rev();
        let writers = writers.filter(|(id, run)| run.function.is_some() && self.stands(id));
        writers.filter_map(|(id, _)| self.settled(id, bundle)).collect()
    }

    /// The job whose files a bundle should hold.
    pub(super) fn due(&self, table: TableId, bundle: BundleId) -> Option<JobId> {
        self.claims(table, bundle).first().copied().cloned()
    }

    /// Whether the rows that are due were made, and from the rows that would now lie beneath them.
    pub(super) fn can_be_had(&self, table: TableId, bundle: BundleId) -> bool {
        let claims = self.claims(table, bundle);
        for (place, job) in claims.iter().enumerate() {
            if !self.has_committed(job) || self.redoes_undone_run(job) {
                return false;
            }
            let Some(read) = self.runs[&job.run].updates() else { break };
            if self.content_at(table, bundle, read) != claims.get(place + 1).copied() {
                return false;
            }
        }
        true
    }

    /// Whether the job made rows of a run again, which has been undone since.
    fn redoes_undone_run(&self, job: &JobId) -> bool {
        let own = self.runs[&job.run].opened.seq;
        self.origins(&job.run).skip(1).any(|origin| {
            let since = self.in_force.iter().filter(|it| self.runs[*it].opened.seq > own);
            self.runs[origin].open.bundles.contains(job.bundle)
                && since.clone().any(|undo| self.covers(undo, origin) && self.stands(undo))
        })
    }

    /// Call it before the swap is noted.
    pub(super) fn check_swap_loses_nothing(&self, id: &JobId) -> Verdict {
        let run = &self.runs[&id.run];
        let (table, bundle) = (run.opened.table, id.bundle);
        if let Some((read, last)) = run.updates().zip(self.holder(table, bundle)) {
            ensure!(last.version <= read, Promise::Updates, "{id} has not seen {}", last.by);
        }
        self.check_applied_once(id)?;
        ensure!(
            run.function.is_some() || self.can_be_had(table, bundle),
            Promise::Rollbacks,
            "{id} put back rows that are not those of the standing runs"
        );
        Ok(())
    }

    /// Call it once the write's swaps are noted.
    pub(super) fn check_superseded(&mut self, id: &JobId) -> Verdict {
        let run = &self.runs[&id.run];
        let (table, bundle) = (run.opened.table, id.bundle);
        let holder = self.holder(table, bundle);
        let is_overtaken = holder.is_some_and(|it| it.seq > run.opened.seq);
        if run.function.is_none() {
            let is_right = holder.and_then(|it| it.content.clone()) == self.due(table, bundle);
            // A newer run that wrote the bundle whole owes nothing to the one that is undone.
            let is_replaced = holder.is_some_and(|it| {
                let its = &self.runs[&it.by.run];
                is_overtaken && its.function.is_some() && its.updates().is_none()
            });
            ensure!(is_replaced || is_right, Promise::Rollbacks, "{id} left the wrong rows");
            self.coverage.hit_if(!is_overtaken, Seen::NothingToRestore);
            return Ok(());
        }
        ensure!(
            is_overtaken,
            Promise::Rule4,
            "{id} is superseded, but no newer run holds its bundle"
        );
        let is_replaced_whole = self.writers(table).into_iter().any(|(newer, it)| {
            it.opened.seq > run.opened.seq
                && it.function.is_some()
                && it.updates().is_none()
                && self.settled(newer, bundle).is_some()
        });
        ensure!(is_replaced_whole, Promise::Updates, "the change of {id} is lost unannounced");
        Ok(())
    }

    pub(super) fn check_conflicted(&mut self, id: &JobId) -> Verdict {
        let run = &self.runs[&id.run];
        let (table, bundle) = (run.opened.table, id.bundle);
        let (history, is_undo) = (self.history(table, bundle), run.function.is_none());
        let is_true = if is_undo {
            let has_expired = |due: JobId| {
                let last = history.iter().rposition(|it| {
                    it.content.as_ref().is_some_and(|it| self.stager(it) == self.stager(&due))
                });
                let next = last.and_then(|last| history.get(last + 1));
                next.is_some_and(|swap| swap.before < self.tables[&table].oldest)
            };
            let is_late = history
                .last()
                .is_some_and(|it| it.seq > run.opened.seq && it.content != self.due(table, bundle));
            is_late
                || !self.can_be_had(table, bundle)
                || self.due(table, bundle).is_some_and(has_expired)
        } else {
            history.iter().any(|swap| {
                let other = &self.runs[&swap.by.run];
                let builds_on_older = other.function.is_none() || other.updates().is_some();
                (swap.seq > run.opened.seq && builds_on_older)
                    || run.updates().is_some_and(|read| swap.version > read)
            })
        };
        ensure!(is_true, Promise::Rule4, "{id} is conflicted for no reason");
        self.coverage.hit(if is_undo { Seen::RollbackConflicted } else { Seen::RunConflicted });
        Ok(())
    }

    /// In the end a bundle holds the wrong rows only where a rollback is known to have stopped
    /// short.
    pub(super) fn audit_rollbacks(&self) -> Verdict {
        for (&(table, bundle), history) in self.swaps.iter().filter(|it| !self.is_refreshed(it.0.0))
        {
            let last = history.last().expect("a history begins with a swap");
            let due = self.due(table, bundle);
            let stopped_short = self.writers(table).into_iter().any(|(id, run)| {
                self.in_force.contains(id)
                    && (run.opened.seq > last.seq || self.runs[&last.by.run].function.is_none())
                    && run.open.bundles.contains(bundle)
                    && self.settled(id, bundle).is_none()
            });
            ensure!(
                last.content == due || stopped_short,
                Promise::Rollbacks,
                "bundle {bundle} has {:?} from {}, where {due:?} is due",
                last.content,
                last.by
            );
        }
        Ok(())
    }
}

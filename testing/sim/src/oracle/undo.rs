//! Rollbacks stack: each bundle holds the newest run that is not rolled back, or someone was told.
//! And an update, a run that reads its own target, neither loses a change nor has its own lost.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::catalog_link::OpenKind;
use rebundle_model::job::Outcome;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, RunSeq, TableId};

use super::{Oracle, Promise, Run, Verdict, ensure, of_run};
use crate::coverage::Seen;

impl Run {
    /// The version of its own target that it reads, if it does.
    fn updates(&self) -> Option<TableVersion> {
        self.sources().iter().find(|pin| pin.id == self.opened.table).map(|pin| pin.version)
    }
}

impl Oracle {
    /// Oldest first.
    fn writers(&self, table: TableId) -> Vec<(&RunId, &Run)> {
        let writers = self.runs.iter().filter(|(_, run)| run.opened.table == table);
        writers.sorted_by_key(|(_, run)| run.opened.seq).collect()
    }

    /// The function runs that stand just after the run at `moment`, by playing the history again.
    fn standing(&self, table: TableId, moment: RunSeq) -> BTreeSet<&RunId> {
        let mut standing = BTreeSet::new();
        for (id, run) in self.writers(table).into_iter().filter(|it| it.1.opened.seq <= moment) {
            for (function, stands) in self.changes(id, run) {
                if stands {
                    standing.insert(function);
                } else {
                    standing.remove(function);
                }
            }
        }
        standing
    }

    fn changes<'a>(&'a self, id: &'a RunId, run: &Run) -> Vec<(&'a RunId, bool)> {
        let table = run.opened.table;
        match &run.open.kind {
            OpenKind::Function { .. } => vec![(id, true)],
            OpenKind::Rollback(undone) => {
                let (undone, run) = self.runs.get_key_value(undone).expect("it was opened");
                self.changes(undone, run).into_iter().map(|(it, stands)| (it, !stands)).collect()
            }
            OpenKind::Restore(to) => {
                let then = self.standing(table, self.runs[to].opened.seq);
                let now = self.standing(table, RunSeq(run.opened.seq.0 - 1));
                then.symmetric_difference(&now).map(|it| (*it, then.contains(it))).collect()
            }
        }
    }

    /// The job by which a run is committed or superseded in a bundle.
    fn settled<'a>(&'a self, run: &'a RunId, bundle: BundleId) -> Option<&'a JobId> {
        let mut jobs = of_run(&self.jobs, run).filter(|(id, _)| id.bundle == bundle);
        let is_settled =
            |it: &Outcome| matches!(it, Outcome::Committed { .. } | Outcome::Superseded { .. });
        jobs.find(|(_, job)| is_settled(&job.outcome)).map(|(id, _)| id)
    }

    /// The jobs of the standing runs that have reached a bundle, newest first.
    fn claims(&self, table: TableId, bundle: BundleId) -> Vec<&JobId> {
        let standing = self.standing(table, RunSeq(u64::MAX));
        let writers = self.writers(table).into_iter().rev().filter(|(id, _)| standing.contains(id));
        writers.filter_map(|(id, _)| self.settled(id, bundle)).collect()
    }

    /// The job whose files a bundle should hold.
    pub(super) fn due(&self, table: TableId, bundle: BundleId) -> Option<JobId> {
        self.claims(table, bundle).first().copied().cloned()
    }

    /// Whether the rows that are due were made, and from the rows that would now lie beneath them.
    fn can_be_had(&self, table: TableId, bundle: BundleId) -> bool {
        let claims = self.claims(table, bundle);
        for (place, job) in claims.iter().enumerate() {
            if !self.has_committed(job) {
                return false;
            }
            let Some(read) = self.runs[&job.run].updates() else { break };
            if self.content_at(table, bundle, read) != claims.get(place + 1).copied() {
                return false;
            }
        }
        true
    }

    /// Call it before the swap is noted.
    pub(super) fn check_swap_loses_nothing(&self, id: &JobId) -> Verdict {
        let run = &self.runs[&id.run];
        let (table, bundle) = (run.opened.table, id.bundle);
        if let Some((read, last)) = run.updates().zip(self.holder(table, bundle)) {
            ensure!(last.version <= read, Promise::Updates, "{id} has not seen {}", last.by);
        }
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
            ensure!(is_overtaken || is_right, Promise::Rollbacks, "{id} left the wrong rows");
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
        for (&(table, bundle), history) in &self.swaps {
            let last = history.last().expect("a history begins with a swap");
            let due = self.due(table, bundle);
            let stopped_short = self.writers(table).into_iter().any(|(id, run)| {
                run.function.is_none()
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

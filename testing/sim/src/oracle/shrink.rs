//! A run that would lose nine tenths of the rows in its range commits nothing, unless it is allowed
//! to, and no other run is refused for that.
//!
//! Other runs change the range meanwhile, so a verdict must be true of some moment since the open.

use std::ops::RangeInclusive;

use itertools::Itertools;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::{BundleId, RunId};

use super::{Oracle, Promise, Run, Verdict, ensure, of_run};
use crate::coverage::Seen;

impl Oracle {
    fn is_guarded(run: &Run) -> bool {
        run.function.is_some_and(|function| !function.allows_shrink())
    }

    /// The rows that the run would replace if it committed everything now.
    fn rows_at_stake(&self, run: &Run) -> u64 {
        if self.tables[&run.opened.table].retired.is_some() {
            return 0;
        }
        let holders = run.open.bundles.iter().filter_map(|it| self.holder(run.opened.table, it));
        let contents = holders.filter(|it| it.seq < run.opened.seq).flat_map(|it| &it.content);
        contents.flat_map(|job| self.files(job)).map(|file| file.rows).sum()
    }

    /// After each of the catalog's writes, and before its swaps for the runs that it opens.
    pub(super) fn note_rows_at_stake(&mut self) {
        let unsettled = self.runs.iter().filter(|(id, run)| {
            Self::is_guarded(run) && !run.is_closed && !self.released.contains(id)
        });
        let stakes = unsettled.map(|(id, run)| (id.clone(), self.rows_at_stake(run)));
        for (id, rows) in stakes.collect_vec() {
            let seen = self.stakes.entry(id).or_insert(rows..=rows);
            *seen = rows.min(*seen.start())..=rows.max(*seen.end());
        }
    }

    fn rows_made(&self, run: &Run, bundles: impl Iterator<Item = BundleId>) -> u64 {
        let function = run.function.expect("only a function is guarded");
        let made = bundles.filter(|bundle| !function.fails_on(*bundle));
        made.map(|bundle| function.rows(self.whole_input(run, bundle))).sum()
    }

    /// For each commit of files, as it leaves.
    pub(super) fn check_may_replace_rows(&mut self, id: &RunId) -> Verdict {
        let run = &self.runs[id];
        if Self::is_guarded(run) && !self.released.contains(id) {
            let (before, after) = (self.stake(id), self.rows_made(run, run.open.bundles.iter()));
            ensure!(
                *before.start() == 0 || after * 10 > *before.start(),
                Promise::Shrink,
                "{id} commits, though it has {after} rows in place of {before:?}"
            );
            self.coverage.hit_if(*before.start() > 0, Seen::GuardedRunCommitted);
            self.released.insert(id.clone());
        }
        Ok(())
    }

    fn stake(&self, id: &RunId) -> RangeInclusive<u64> {
        self.stakes[id].clone()
    }

    /// Whether its bundles may be failed for their few rows.
    pub(super) fn may_be_refused_for_shrinking(&self, id: &RunId) -> bool {
        let run = &self.runs[id];
        if !Self::is_guarded(run) || self.released.contains(id) {
            return false;
        }
        let is_own = |bundle: &BundleId| {
            self.holder(run.opened.table, *bundle).is_none_or(|it| it.seq < run.opened.seq)
        };
        let (before, after) =
            (*self.stake(id).end(), self.rows_made(run, run.open.bundles.iter().filter(is_own)));
        before > 0 && after * 10 <= before
    }

    pub(super) fn check_refusal_to_shrink(&self, status: &RunStatus) -> Verdict {
        let id = &status.run;
        let has_committed = of_run(&self.jobs, id).any(|(job, _)| self.has_committed(job));
        ensure!(
            status.rows_refused.is_none()
                || self.may_be_refused_for_shrinking(id) && !has_committed,
            Promise::Shrink,
            "{id} would not lose nine tenths of {:?} rows, and is {status:?}",
            self.stakes.get(id)
        );
        Ok(())
    }
}

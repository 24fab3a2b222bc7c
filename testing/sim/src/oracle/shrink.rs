//! A run that would lose nine tenths of the rows in its range commits nothing, unless it is allowed
//! to, and no other run is refused for that.
//!
//! Other runs change the range meanwhile, so a verdict must be true of some moment since the open.
//! Whatever they do, the run makes over a tenth of the rows that its swaps really replace.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use itertools::Itertools;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::{BundleId, JobId, RunId};

use super::{Oracle, Promise, Run, Swap, Verdict, ensure, of_run};
use crate::coverage::Seen;

/// What a guarded run could cost its table, and has.
#[derive(Debug)]
pub(super) struct Stake {
    /// The fewest and the most rows that it would have replaced, until its release.
    seen: RangeInclusive<u64>,
    /// All the rows that it makes, but for bundles that were a newer run's when it opened.
    makes: u64,
    replaced: u64,
    /// The rows that its swaps have put in.
    swapped_in: u64,
    /// The most that it has had at stake, with what it had replaced by then.
    peak: u64,
    /// An older run has put rows in its range since it opened.
    is_outgrown: bool,
}

impl Stake {
    fn note_peak(&mut self, at_stake: u64) {
        self.peak = self.peak.max(self.replaced + at_stake);
    }
}

impl Run {
    /// Neither a newer run's rows, nor for an update those that came after it read the table.
    fn may_replace(&self, holder: &Swap) -> bool {
        holder.seq < self.opened.seq && self.updates().is_none_or(|read| holder.version <= read)
    }
}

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
        let contents = holders.filter(|it| run.may_replace(it)).flat_map(|it| &it.content);
        contents.flat_map(|job| self.files(job)).map(|file| file.rows).sum()
    }

    /// After each of the catalog's writes, and before its swaps for the runs that it opens.
    pub(super) fn note_rows_at_stake(&mut self) {
        let unsettled = self.runs.iter().filter(|(_, run)| Self::is_guarded(run) && !run.is_closed);
        let stakes = unsettled.map(|(id, run)| (id.clone(), self.rows_at_stake(run)));
        for (id, rows) in stakes.collect_vec() {
            if let Some(stake) = self.stakes.get_mut(&id) {
                stake.note_peak(rows);
                if !self.released.contains(&id) {
                    stake.seen = rows.min(*stake.seen.start())..=rows.max(*stake.seen.end());
                }
            } else {
                let (seen, makes) = (rows..=rows, self.rows_that_could_land(&self.runs[&id]));
                let stake = Stake {
                    seen,
                    makes,
                    replaced: 0,
                    swapped_in: 0,
                    peak: rows,
                    is_outgrown: false,
                };
                self.stakes.insert(id, stake);
            }
        }
    }

    /// After each swap, since the next one of the same write may take its rows away again. The write does not show
    /// the true order of its swaps, so this is only for the `judged` runs, which have an outcome in it.
    pub(super) fn note_peak_stakes(&mut self, judged: &BTreeSet<RunId>) {
        for id in judged {
            let rows = self.rows_at_stake(&self.runs[id]);
            self.stakes.get_mut(id).into_iter().for_each(|it| it.note_peak(rows));
        }
    }

    /// Before each swap, which puts in that many rows.
    pub(super) fn note_rows_replaced(&mut self, job: &JobId, rows: u64) -> Verdict {
        let opened = &self.runs[&job.run].opened;
        let content = self.holder(opened.table, job.bundle).and_then(|it| it.content.as_ref());
        let replaced: u64 = content.iter().flat_map(|job| self.files(job)).map(|it| it.rows).sum();
        for (id, stake) in &mut self.stakes {
            let newer = &self.runs[id];
            stake.is_outgrown |= rows > 0
                && (newer.opened.table == opened.table && newer.opened.seq > opened.seq)
                && newer.open.bundles.contains(job.bundle);
        }
        let Some(stake) = self.stakes.get_mut(&job.run) else { return Ok(()) };
        stake.replaced += replaced;
        stake.swapped_in += rows;
        ensure!(
            stake.replaced == 0 || stake.makes * 10 > stake.replaced,
            Promise::Shrink,
            "{job} brings its run to {stake:?}"
        );
        Ok(())
    }

    /// Whether the catalog may stop a run that it has released. It knows only part of its rows.
    pub(super) fn may_be_outgrown(&self, job: &JobId) -> bool {
        let Some(stake) = self.stakes.get(&job.run) else { return false };
        let run = &self.runs[&job.run];
        let table = &self.tables[&run.opened.table];
        let rows = |swap: &Swap| -> u64 {
            swap.content.iter().flat_map(|job| self.files(job)).map(|file| file.rows).sum()
        };
        let history = |bundle| self.swaps.get(&(table.id, bundle)).into_iter().flatten();
        // The job was decided before or after any swap of the last write.
        let own = run.open.bundles.iter().flat_map(history);
        let own = own.filter(|swap| swap.by.run == job.run && swap.version < table.version);
        let spared = history(job.bundle).filter(|swap| swap.seq < run.opened.seq).map(rows).max();
        let mut lost = stake.replaced + spared.unwrap_or(0);
        // One that would shrink its own bundle may be judged with the rest of its run.
        if spared
            .is_some_and(|it| it > 0 && self.rows_made(run, [job.bundle].into_iter()) * 10 <= it)
        {
            lost = lost.max(stake.peak);
        }
        lost > 0
            && own.map(rows).sum::<u64>() * 10 <= lost
            && self.may_be_refused_the_rest(&job.run)
    }

    fn rows_that_could_land(&self, run: &Run) -> u64 {
        let is_own = |bundle: &BundleId| {
            self.holder(run.opened.table, *bundle).is_none_or(|it| run.may_replace(it))
        };
        self.rows_made(run, run.open.bundles.iter().filter(is_own))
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
            let (before, after) = (self.stake(id), self.stakes[id].makes);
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
        self.stakes[id].seen.clone()
    }

    /// Whether its bundles may be failed for their few rows.
    pub(super) fn may_be_refused_for_shrinking(&self, id: &RunId) -> bool {
        let run = &self.runs[id];
        if !Self::is_guarded(run) || self.released.contains(id) {
            return false;
        }
        let (before, after) = (*self.stake(id).end(), self.rows_that_could_land(run));
        before > 0 && after * 10 <= before
    }

    /// Whether the rest of a released run may be failed, since an older one has filled its range.
    pub(super) fn may_be_refused_the_rest(&self, id: &RunId) -> bool {
        self.stakes.get(id).is_some_and(|it| {
            let after = it.swapped_in + self.rows_that_could_land(&self.runs[id]);
            it.is_outgrown && it.peak > 0 && after * 10 <= it.peak
        })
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

//! Spreads a small run over more slots while it waits for a busy store.
//!
//! A saturated store serves each connection alike. So a small run that merely has a slot for each
//! bundle takes as long as its largest, at the crawl of the long runs beside it.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::UserName;

use crate::Scheduler;
use crate::job::WHOLE_SLOT;
use crate::run::Run;

/// With less left, the second half would hardly have a slot and its first bytes any sooner.
const LEAST_LEFT_MS: f64 = 1500.0;
/// Of their user's slots. Each one that they take ends a long task early, and wastes its read-ahead.
const SMALL_RUNS_PART: f64 = 0.5;
const WAIT_REMEMBERED: Duration = Duration::from_secs(1);

impl Scheduler {
    pub(super) fn is_hurried(&self, run: &Run) -> bool {
        let has_waited = |at| self.now.tick - at < WAIT_REMEMBERED;
        run.is_small() && run.unsealed() > 0 && run.record.store_wait_at.is_some_and(has_waited)
    }

    /// For when no slot is idle. The halves are leased as any of a small run's work is.
    pub(super) fn split_small_runs(&mut self) {
        let has_long_rival = self.wanting_runs().any(|run| !run.is_small());
        if !has_long_rival || !self.placed_runs().any(|run| self.is_hurried(run)) {
            return;
        }
        let users = self.placed_runs().map(|run| &run.header.user).unique().count();
        let part = self.fleet.slots as f64 / users as f64 * SMALL_RUNS_PART;
        let mut room = BTreeMap::<&UserName, f64>::new();
        for run in self.placed_runs().filter(|run| run.is_small()) {
            let held = self.fleet.held_by(run) as f64 / WHOLE_SLOT as f64;
            *room.entry(&run.header.user).or_insert(part) -=
                held + self.scans.needed_by(run) as f64;
        }
        let tasks = self.fleet.tasks.iter().filter(|(_, task)| task.is_running());
        let hurried = tasks.filter_map(|(&id, task)| {
            let mut runs = self.leased_runs(id, task);
            let run = runs.next().filter(|run| self.is_hurried(run) && runs.all(Run::is_small))?;
            let left = if task.halvings > 0 { f64::INFINITY } else { self.left_by_pace(id, task) };
            Some((id, task, &run.header.user, left))
        });
        let mut long = Vec::new();
        for (id, task, user, left) in hurried.sorted_by(|a, b| b.3.total_cmp(&a.3)) {
            let Some(room) = room.get_mut(user).filter(|room| **room >= 1.0) else { continue };
            let is_long = left >= LEAST_LEFT_MS.max(2.0 * self.outlook(id, task).lead_in);
            if task.halvings > 0 {
                *room -= 1.0;
            } else if is_long
                && self.is_row_wise(id, task)
                && self.can_split(id, task)
                && self.store_favours_split(id, task)
            {
                *room -= 1.0;
                long.push(id);
            }
        }
        self.split(long, usize::MAX);
    }
}

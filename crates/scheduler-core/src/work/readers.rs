//! Bounds the tasks that read one bundle by what more of them have gained.
//!
//! A file lies on few of a store's machines. Once those are saturated, a split only adds a file and
//! fetches a row group again.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::{BundleId, RunId};

use super::fleet::Task;

/// A bundle may have this many without any evidence.
const FREE_READERS: usize = 32;
/// And this many while they mostly wait for the store, or none is known to have got on.
const FREE_WAITING_READERS: usize = 2;
/// Twice the readers must be this much faster together, for there to be more.
const LEAST_GAIN: f64 = 1.25;
const LONG_WAIT_MS: u64 = 1500;
/// Before this, a task may not have asked for its input yet.
const LEAST_TELLING_MS: u64 = 250;
/// One that has not moved by then must have waited for less than this part of its time.
const HARDLY_WAITS_PART: u64 = 8;

#[derive(Default)]
pub(super) struct Readers(BTreeMap<(BundleId, RunId), Crowd>);

#[derive(Clone, Copy, Default)]
struct Crowd {
    now: usize,
    waits: bool,
    /// One has mostly computed, past its first steps or for a while.
    has_got_on: bool,
    /// The most workers on which several had waited long, one of them still for its first input.
    /// One more reader would only wait as long, and fetch the same bytes.
    starved_workers: usize,
    /// Those on which one waits.
    workers: usize,
    /// Their positions a millisecond together, and how many they were, when that last gained.
    best: (f64, usize),
}

impl Readers {
    pub fn count<'a>(&mut self, tasks: impl Iterator<Item = &'a Task>) {
        let running = tasks.filter(|it| it.is_running());
        let groups =
            running.filter_map(|it| Some(((it.bundle, it.first_run()?), it))).into_group_map();
        let wait = |tasks: &[&Task]| {
            let heard = tasks.iter().filter(|it| it.latest.is_some()).count();
            2 * tasks.iter().filter(|it| mostly_waits(it)).count() >= heard.max(1)
        };
        let crowds = groups.into_iter().map(|((bundle, run), tasks)| {
            let (key, now, waits) = ((bundle, run.clone()), tasks.len(), wait(&tasks));
            let Crowd { mut best, has_got_on, mut starved_workers, .. } =
                self.0.get(&key).copied().unwrap_or_default();
            let has_got_on = has_got_on || tasks.iter().any(|it| gets_on(it));
            let has_waited_long = |it: &&&Task| {
                mostly_waits(it) && it.latest.is_some_and(|it| it.store_wait_ms >= LONG_WAIT_MS)
            };
            let long = tasks.iter().filter(has_waited_long).collect_vec();
            if long.len() > 1
                && long
                    .iter()
                    .any(|task| task.latest.is_some_and(|it| task.is_at_start(it.position)))
            {
                starved_workers =
                    starved_workers.max(long.iter().unique_by(|it| it.worker).count());
            }
            let speeds = tasks.iter().filter_map(|it| Some(1.0 / it.ms_per_position()?));
            let speeds = speeds.filter(|it| it.is_finite()).sorted_by(f64::total_cmp).collect_vec();
            if now < FREE_READERS / 2 && !waits {
                best = Default::default();
            } else if speeds.len() >= (now * 3 / 4).max(1) {
                // An older task's average still has the times when it had less company.
                let together = speeds[speeds.len() / 4] * now as f64;
                if together > best.0 * LEAST_GAIN {
                    best = (together, now);
                }
            }
            let workers =
                tasks.iter().filter(|it| it.waits_for_store).unique_by(|it| it.worker).count();
            let now = now + tasks.iter().filter(|it| it.halvings > 0).count();
            (key, Crowd { now, waits, has_got_on, starved_workers, workers, best })
        });
        self.0 = crowds.collect();
    }

    /// Whether readers of this task's bundle on several workers wait for the store, as one more would too.
    pub fn all_wait(&self, task: &Task) -> bool {
        let crowd = task.first_run().and_then(|run| self.0.get(&(task.bundle, run.clone())));
        task.is_running()
            && mostly_waits(task)
            && crowd.is_some_and(|it| it.waits && it.workers > 1 || it.starved_workers > 1)
    }

    /// Whether this task may be split, which then counts. One that `is_large` has many row groups.
    pub fn admit(&mut self, task: &Task, is_large: bool) -> bool {
        let crowd = task.first_run().and_then(|run| self.0.get_mut(&(task.bundle, run.clone())));
        crowd.is_none_or(|it| {
            it.now += 1;
            let free = if it.waits || !(it.has_got_on || is_large) {
                FREE_WAITING_READERS
            } else {
                FREE_READERS
            };
            (it.starved_workers == 0 || !it.waits) && it.now <= free.max(2 * it.best.1)
        })
    }
}

/// Lately or all along, since a slow read has moments in which it does not count as a wait.
fn mostly_waits(task: &Task) -> bool {
    task.waits_for_store || task.latest.is_some_and(|it| 2 * it.store_wait_ms > it.running_ms)
}

fn gets_on(task: &Task) -> bool {
    !mostly_waits(task)
        && task.latest.is_some_and(|it| {
            !task.is_at_start(it.position)
                || it.running_ms >= LEAST_TELLING_MS.max(HARDLY_WAITS_PART * it.store_wait_ms)
        })
}

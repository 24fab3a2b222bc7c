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
/// Twice the readers must be this much faster together, for there to be more.
const LEAST_GAIN: f64 = 1.25;

/// Of the bundles that have many.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<(BundleId, RunId), Crowd>);

#[derive(Clone, Copy, Default)]
struct Crowd {
    now: usize,
    /// Their positions a millisecond together, and how many they were, when that last gained.
    best: (f64, usize),
}

impl Readers {
    pub fn count<'a>(&mut self, tasks: impl Iterator<Item = &'a Task>) {
        let running = tasks.filter(|it| it.is_running());
        let groups =
            running.filter_map(|it| Some(((it.bundle, it.first_run()?), it))).into_group_map();
        let many = groups.into_iter().filter(|(_, tasks)| tasks.len() >= FREE_READERS / 2);
        let crowds = many.map(|((bundle, run), tasks)| {
            let (key, now) = ((bundle, run.clone()), tasks.len());
            let mut best = self.0.get(&key).copied().unwrap_or_default().best;
            let speeds = tasks.iter().filter_map(|it| Some(1.0 / it.ms_per_position()?));
            let speeds = speeds.filter(|it| it.is_finite()).sorted_by(f64::total_cmp).collect_vec();
            // An older task's average still has the times when it had less company.
            if speeds.len() >= now * 3 / 4 {
                let together = speeds[speeds.len() / 4] * now as f64;
                if together > best.0 * LEAST_GAIN {
                    best = (together, now);
                }
            }
            (key, Crowd { now, best })
        });
        self.0 = crowds.collect();
    }

    /// Whether this task may be split, which then counts.
    pub fn admit(&mut self, task: &Task) -> bool {
        let crowd = task.first_run().and_then(|run| self.0.get_mut(&(task.bundle, run.clone())));
        crowd.is_none_or(|it| {
            it.now += 1;
            it.now <= FREE_READERS.max(2 * it.best.1)
        })
    }
}

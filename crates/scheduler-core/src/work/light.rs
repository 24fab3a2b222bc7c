//! Keeps some tasks on light bundles, so that the catalog commits while the others compute costly ones.
//!
//! Costliest first would begin with bundles that come too slowly to load a limited catalog, and leave for
//! the end those that come faster than it takes them. So while its backlog is short, a part of a scan's tasks
//! and of its window is kept for the lightest bundles. The part shrinks as the backlog grows. It is one of
//! what is under way, and not of the leases, since a hot piece holds its slot for dozens of light bundles.

use itertools::Itertools;

use super::arrivals::GUESSED_MS_PER_WEIGHT;
use super::crews::inputs;
use crate::Scheduler;
use crate::run::Run;

/// A bundle is light if all slots together would seal more jobs than this from its like. The limit is
/// not known before it is reached, so this is half of the standard catalog's.
const JOBS_PER_MS: f64 = 1.5;
/// Fewer jobs than this are committed in a second or two, in whatever order.
const FEW_JOBS: u64 = 4000;
/// While there is no backlog. The rest is for the costliest bundles, so that hot ones still start early.
const GREATEST_PART: f64 = 0.5;
/// Of the slots, however long the backlog. Hot pieces on all of them would outlast it.
const MOST_FOR_COSTLY: f64 = 0.6;

/// A scan's tasks, by the end of its order that they were taken from.
#[derive(Default)]
pub(super) struct Mix {
    /// What is kept for light bundles, if the scan has any.
    pub part: Option<f64>,
    costly_tasks: u64,
    light_tasks: u64,
    light_bytes: u64,
}

impl Mix {
    pub fn add(&mut self, is_light: bool, bytes: u64) {
        if is_light {
            (self.light_tasks, self.light_bytes) = (self.light_tasks + 1, self.light_bytes + bytes);
        } else {
            self.costly_tasks += 1;
        }
    }

    pub fn remove(&mut self, is_light: bool, bytes: u64) {
        if is_light {
            (self.light_tasks, self.light_bytes) = (self.light_tasks - 1, self.light_bytes - bytes);
        } else {
            self.costly_tasks -= 1;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.costly_tasks + self.light_tasks == 0
    }

    /// Tasks beyond the `slots` only wait, so they make no room for more costly ones.
    pub fn wants_light(&self, slots: u64) -> bool {
        let all = (self.costly_tasks + self.light_tasks).min(slots);
        let most = |part: f64| ((1.0 - part) * all as f64).min(MOST_FOR_COSTLY * slots as f64);
        self.part.is_some_and(|part| self.costly_tasks as f64 > most(part))
    }

    /// Whether a light bundle may start in a `window` that is full. Long tasks may keep it so for a while.
    pub fn has_room_kept(&self, window: f64, slots: u64) -> bool {
        self.wants_light(slots)
            && self.part.is_some_and(|part| (self.light_bytes as f64) < part * window)
    }
}

impl Scheduler {
    pub(super) fn review_mixes(&mut self) {
        let runs = || self.active.iter().map(|id| &self.runs[id]);
        // Jobs that are held back count too, or the guard would wait for rows that light bundles lack.
        let waiting =
            self.catalog.queue.backlog() + runs().map(|it| it.held_back.len()).sum::<u64>();
        let filled = (waiting as f64 / self.backlog_limit() as f64).min(1.0);
        let part = GREATEST_PART * (1.0 - filled * filled);
        let scans = runs().filter_map(|run| Some((run.seat?.group, run))).into_group_map();
        let parts = scans.into_iter().map(|(scan, runs)| {
            let lead = runs.into_iter().max_by_key(|run| self.scans.needed_by(run));
            let rate = lead.and_then(|lead| self.rate_of_lightest(lead));
            (scan, rate.is_some_and(|it| it > JOBS_PER_MS).then_some(part))
        });
        for (scan, part) in parts.collect_vec() {
            self.fleet.budget.mix_mut(scan).part = part;
        }
    }

    /// None if too few are left for it to matter, or their cost is not known yet.
    fn rate_of_lightest(&self, lead: &Run) -> Option<f64> {
        let (bundle, readers) = self.scans.next_for(lead.seat?, true)?;
        let runs = readers.map(|id| &self.runs[id]).collect_vec();
        let weight = |run: &Run| inputs(run).weight(bundle) as f64;
        let measured = runs.iter().map(|run| Some(run.record.ms_per_weight()? * weight(run)));
        let jobs_at_once = self.fleet.slots * runs.len() as u64;
        // A large cluster would have given all of its slots to long tasks by the time that it knew.
        let guessed = (jobs_at_once > FEW_JOBS).then(|| weight(lead) * GUESSED_MS_PER_WEIGHT);
        let ms = measured.sum::<Option<f64>>().or(guessed)?;
        let left: u64 = runs.iter().map(|run| self.scans.needed_by(run)).sum();
        (left > FEW_JOBS).then(|| jobs_at_once as f64 / ms)
    }
}

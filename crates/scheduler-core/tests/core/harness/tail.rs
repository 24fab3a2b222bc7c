//! A data store whose requests have a long tail, as one of many uneven machines does.
//!
//! Lookups meet it, and so does each write of either state, which waits for its mark there.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;

const TYPICAL_MS: f64 = 90.0;
/// One in a hundred takes longer.
const SLOW_MS: f64 = 1500.0;
const DEVIATIONS_TO_SLOW: f64 = 2.326;
/// What a request to one of the slow machines takes.
const SLOW_MACHINE_MS: std::ops::Range<u64> = 2000..5000;
/// As the catalog's: it waits this long for each further lookup of a request.
const LULL_MS: u64 = 500;
/// And for the last tenth of many.
const SHORT_LULL_MS: u64 = 150;
const MANY: usize = 32;

pub struct Tail {
    rng: ChaCha8Rng,
    /// The part of the keys that slow machines hold.
    slow_machines: f64,
}

impl Tail {
    pub fn new(seed: u64, slow_machines: f64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), slow_machines }
    }

    pub(super) fn request_ms(&mut self) -> u64 {
        if self.rng.random_bool(self.slow_machines) {
            return self.rng.random_range(SLOW_MACHINE_MS);
        }
        let spread = (SLOW_MS / TYPICAL_MS).ln() / DEVIATIONS_TO_SLOW;
        self.rng.sample(LogNormal::new(TYPICAL_MS.ln(), spread).unwrap()) as u64
    }

    /// How long the catalog waits for these lookups, and which of them have ended by then.
    pub(super) fn until_lull(&mut self, files: usize) -> (u64, Vec<bool>) {
        let times = Vec::from_iter((0..files).map(|_| self.request_ms()));
        let mut sorted = times.clone();
        sorted.sort_unstable();
        let are_few = |left| files >= MANY && left * 10 <= files;
        let until =
            |at: usize| sorted[at] + if are_few(files - at - 1) { SHORT_LULL_MS } else { LULL_MS };
        let lull = (0..files - 1).find(|at| sorted[at + 1] > until(*at));
        let ms = lull.map_or(sorted[files - 1], until);
        (ms, times.into_iter().map(|it| it <= ms).collect())
    }
}

/// One state's writes: whatever is queued during one goes into the next.
#[derive(Default)]
pub(super) struct Groups {
    last_begins: u64,
    pub last_ends: u64,
}

impl Groups {
    /// When a write is durable. If it begins a group, that takes `ms`.
    pub fn durable_at(&mut self, now: u64, ms: impl FnOnce() -> u64) -> u64 {
        if self.last_begins <= now {
            self.last_begins = self.last_ends.max(now);
            self.last_ends = self.last_begins + ms();
        }
        self.last_ends
    }

    pub fn hold_up(&mut self, now: u64, ms: u64) {
        self.last_begins = self.last_ends.max(now);
        self.last_ends = self.last_begins + ms;
    }
}

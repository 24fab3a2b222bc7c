//! What the slots' transfers showed in a stretch of time: how long they waited, and how much they moved.

use rebundle_model::Tick;
use rebundle_model::worker_link::{Transfer, Transfers};

/// A transfer's delay is what it takes beyond the time for its bytes at this rate.
const BYTES_PER_MS: f64 = 20e3;
/// So that one which hangs does not outweigh all others.
const LONGEST_DELAY_MS: f64 = 5000.0;
/// A slow connection hardly delays a transfer of this size, and a queue does.
const SMALL_BYTES: u64 = 128 << 10;
const PROMPT_MS: f64 = 100.0;
/// A few late transfers are a fault of their own, and hedging's to mend.
const LEAST_TRANSFERS: usize = 4;
/// Delays are counted in steps of this many milliseconds.
const STEP_MS: f64 = 20.0;

/// How many delays make one.
#[derive(Clone, Copy)]
pub(super) enum Measure {
    /// It is long only if most of the store is slow.
    Median,
    /// One slow backend among many lengthens it too.
    Mean,
}

#[derive(Default)]
pub(super) struct Round {
    pub began: Tick,
    small: Delays,
    all: Delays,
    moved_bytes: u64,
    /// The squares of what each report moved, added up.
    moved_squares: f64,
    /// The bytes under way at each report, added up, and the number of reports.
    held: (f64, f64),
}

/// How many there were of each step.
#[derive(Default)]
struct Delays(Vec<usize>);

impl Delays {
    fn add(&mut self, ms: f64) {
        let step = (ms / STEP_MS).round() as usize;
        self.0.resize(self.0.len().max(step + 1), 0);
        self.0[step] += 1;
    }

    fn typical_ms(&self, measure: Measure) -> Option<f64> {
        let all = Some(self.0.iter().sum::<usize>()).filter(|all| *all >= LEAST_TRANSFERS)?;
        let mut steps = self.0.iter().enumerate();
        let mut counted = 0;
        let step = match measure {
            Measure::Mean => {
                steps.map(|(step, count)| step * count).sum::<usize>() as f64 / all as f64
            }
            Measure::Median => steps.position(|(_, count)| {
                counted += count;
                2 * counted >= all
            })? as f64,
        };
        Some(step * STEP_MS)
    }
}

impl Round {
    pub fn from(began: Tick) -> Self {
        Self { began, ..Self::default() }
    }

    pub fn add(&mut self, transfers: &Transfers, held_bytes: u64) {
        self.moved_bytes += transfers.moved_bytes;
        self.moved_squares += (transfers.moved_bytes as f64).powi(2);
        self.held = (self.held.0 + held_bytes as f64, self.held.1 + 1.0);
        for &Transfer { bytes, ms, has_ended } in &transfers.sample {
            let late = (ms as f64 - bytes as f64 / BYTES_PER_MS).clamp(0.0, LONGEST_DELAY_MS);
            if has_ended || late >= Transfer::OVERDUE_MS as f64 {
                self.all.add(late);
                if bytes <= SMALL_BYTES {
                    self.small.add(late);
                }
            }
        }
    }

    /// Of transfers of any size.
    pub fn delay_ms(&self, measure: Measure) -> Option<f64> {
        self.all.typical_ms(measure)
    }

    /// Whether small transfers wait too, as they do in a queue. None if there were too few.
    pub fn has_a_queue(&self) -> Option<bool> {
        self.small.typical_ms(Measure::Mean).map(|ms| ms > PROMPT_MS)
    }

    pub fn bytes_per_second(&self, now: Tick) -> f64 {
        self.moved_bytes as f64 / (now - self.began).as_secs_f64()
    }

    /// The part by which that rate may be off by chance, since bytes count only as their transfers end.
    pub fn scatter(&self) -> f64 {
        self.moved_squares.sqrt() / (self.moved_bytes as f64).max(1.0)
    }

    pub fn mean_held_bytes(&self) -> f64 {
        self.held.0 / self.held.1
    }
}

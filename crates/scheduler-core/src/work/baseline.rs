//! What a transfer takes where there is no queue: a time for the request, and one for each byte.
//!
//! A distant store lengthens the first, and a slow connection the second. One delay for both would
//! follow the sizes of the latest transfers, and so seem to come and go like a queue.

use rebundle_model::worker_link::Transfer;

/// Up to this size, a transfer's time counts as its request's.
const SMALL_BYTES: u64 = 64_000;
/// Connections differ, so one may be this many times slower than the baseline, or faster.
const SPREAD: f64 = 1.5;
/// Until the store has shown itself slower, a connection that carries 20 MB/s is not late.
const LEAST_MS_PER_BYTE: f64 = 1.0 / 20e3 / SPREAD;
/// So that one transfer which hangs does not outweigh all others.
const LONGEST_DELAY_MS: f64 = 10_000.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Baseline {
    request_ms: f64,
    ms_per_byte: f64,
}

impl Default for Baseline {
    fn default() -> Self {
        Self { request_ms: 0.0, ms_per_byte: LEAST_MS_PER_BYTE }
    }
}

/// Of transfers that have ended.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    small: Sums,
    large: Sums,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    count: f64,
    bytes: f64,
    ms: f64,
}

impl Totals {
    pub fn add(&mut self, transfer: Transfer) {
        let sums = if transfer.bytes <= SMALL_BYTES { &mut self.small } else { &mut self.large };
        if transfer.has_ended {
            sums.count += 1.0;
            sums.bytes += transfer.bytes as f64;
            sums.ms += transfer.ms as f64;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.small.count + self.large.count == 0.0
    }

    /// Whether these say what the others would have taken. Small ones end first, and say nothing of large ones.
    pub fn speak_for(&self, others: &Self) -> bool {
        !self.is_empty()
            && !others.is_empty()
            && (self.large.count > 0.0 || others.large.count == 0.0)
    }
}

impl Baseline {
    /// The one that fits these transfers. What they do not show stays as it is.
    pub fn fitted_to(self, Totals { small, large }: &Totals) -> Self {
        let request_ms = if small.count > 0.0 { small.ms / small.count } else { self.request_ms };
        let ms_per_byte = match large.count > 0.0 {
            true => ((large.ms - large.count * request_ms) / large.bytes).max(LEAST_MS_PER_BYTE),
            false => self.ms_per_byte,
        };
        Self { request_ms, ms_per_byte }
    }

    /// Follows a store that has become faster.
    pub fn lower_to(&mut self, totals: &Totals) {
        let seen = self.fitted_to(totals);
        self.request_ms = self.request_ms.min(seen.request_ms);
        let seen = self.fitted_to(&Totals { small: Sums::default(), ..*totals });
        if seen.ms_per_byte * SPREAD < self.ms_per_byte {
            self.ms_per_byte = seen.ms_per_byte;
        }
    }

    pub fn or_slower(self, other: Self) -> Self {
        Self {
            request_ms: self.request_ms.max(other.request_ms),
            ms_per_byte: self.ms_per_byte.max(other.ms_per_byte),
        }
    }

    /// How many times as long these transfers took as it allows.
    pub fn slowdown_of(self, Totals { small, large }: &Totals) -> f64 {
        let needed = (small.count + large.count) * self.request_ms + large.bytes * self.ms_per_byte;
        (small.ms + large.ms) / needed.max(1.0)
    }

    /// None for one that is under way, and not late yet.
    pub fn delay_ms(self, Transfer { bytes, ms, has_ended }: Transfer) -> Option<f64> {
        let late = ms as f64 - self.request_ms - SPREAD * self.ms_per_byte * bytes as f64;
        (has_ended || late >= Transfer::OVERDUE_MS as f64)
            .then(|| late.clamp(0.0, LONGEST_DELAY_MS))
    }
}

//! Rates and percentiles in constant memory.

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_model::Tick;
use serde::{Deserialize, Serialize};

/// What happened this long ago counts for about a third.
const MEMORY_SECONDS: f64 = 10.0;
/// After this long with nothing added, a rate only fades, and an estimate from it grows without end.
const STALLED_AFTER: Duration = Duration::from_secs(30);

/// A sum in which old amounts fade.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Meter {
    sum: f64,
    updated: Tick,
    started: Tick,
}

impl Meter {
    pub fn new(now: Tick) -> Self {
        Self { sum: 0.0, updated: now, started: now }
    }

    pub fn add(&mut self, now: Tick, amount: f64) {
        self.sum = self.recent(now) + amount;
        self.updated = now;
    }

    /// About the last ten seconds' worth.
    pub fn recent(&self, now: Tick) -> f64 {
        self.sum * fade(now - self.updated)
    }

    /// None before the first amount, and during a stall.
    pub fn per_second(&self, now: Tick) -> Option<f64> {
        let seconds = MEMORY_SECONDS * (1.0 - fade(now - self.started));
        Some(self.recent(now) / seconds)
            .filter(|rate| rate.is_normal() && now - self.updated < STALLED_AFTER)
    }
}

fn fade(age: Duration) -> f64 {
    (-age.as_secs_f64() / MEMORY_SECONDS).exp()
}

/// Counts of waits, by their length in milliseconds rounded up to four significant bits.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add(&mut self, millis: u64) {
        let step = 1 << millis.max(1).ilog2().saturating_sub(3);
        *self.0.entry(millis.next_multiple_of(step)).or_default() += 1;
    }

    /// Never below the true value, and at most an eighth above it.
    pub fn percentile_99(&self) -> u64 {
        let mut above = self.0.values().sum::<u64>() / 100;
        for (millis, count) in self.0.iter().rev() {
            if *count > above {
                return *millis;
            }
            above -= count;
        }
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_meter_has_no_rate_until_it_moves_again() {
        let at = |seconds| Tick::default() + Duration::from_secs(seconds);
        let mut meter = Meter::new(at(0));
        meter.add(at(1), 5.0);
        assert!(meter.per_second(at(20)).is_some());
        assert_eq!(meter.per_second(at(31)), None);
        meter.add(at(300), 5.0);
        assert!(meter.per_second(at(301)).is_some());
    }
}

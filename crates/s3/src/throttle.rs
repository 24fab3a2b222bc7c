//! Spaces out a client's requests while the store answers 503 or 429.
//!
//! Backing off each request alone is not enough: hundreds in flight still add up to many times the
//! rate that the store takes.
//!
//! S3 limits the reads and the writes of each prefix, so only those of which it has refused some are spaced.
//! They share one gap, since a new bucket has one limit for all its prefixes.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The gap between requests after a first refusal. Below it, there is none.
const SHORTEST_GAP: Duration = Duration::from_micros(100);
/// A store that is down says 503 too, and the way back from this takes 2 s.
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// These balance where about one request in nine is refused.
const WIDENING: f64 = 1.5;
const NARROWING: f64 = 0.95;
/// Timers are coarser than the shortest gaps, so this much lost time may be made up.
const BURST: Duration = Duration::from_millis(2);
const WARN_EVERY: Duration = Duration::from_secs(10);
/// As in `/tables/ID/`.
const PREFIX_SLASHES: usize = 3;
/// With this many refused, all requests are spaced.
const MAX_PREFIXES: usize = 256;

static THROTTLED: AtomicU64 = AtomicU64::new(0);

/// How many of this process's requests any store has answered with 503 or 429.
pub fn throttled_requests() -> u64 {
    THROTTLED.load(Ordering::Relaxed)
}

#[derive(Debug, Default)]
pub struct Throttle {
    rate: Mutex<Rate>,
    /// When the last spaced request was due. The lock is the queue.
    last_turn: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Debug, Default)]
struct Rate {
    /// Since there last was no gap.
    refused: HashSet<Prefix>,
    gap: Duration,
    widened_at: Option<Instant>,
    warned_at: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Prefix {
    is_read: bool,
    folder: String,
}

impl Prefix {
    /// `path` is what follows the bucket's own address.
    pub fn of(is_read: bool, path: &str) -> Self {
        let end = path.match_indices('/').take(PREFIX_SLASHES).last().map_or(0, |it| it.0);
        Self { is_read, folder: path[..end].into() }
    }
}

impl Rate {
    fn spaces(&self, prefix: &Prefix) -> bool {
        self.refused.len() >= MAX_PREFIXES || self.refused.contains(prefix)
    }
}

impl Throttle {
    /// Returns the time at which the request leaves.
    pub async fn wait_for_turn(&self, prefix: &Prefix) -> Instant {
        if self.rate.lock().spaces(prefix) {
            let mut last_turn = self.last_turn.lock().await;
            let (now, gap) = (Instant::now(), self.rate.lock().gap);
            let due = last_turn.map_or(now, |last| (last + gap).max(now - BURST));
            if due > now {
                sleep_until(due).await;
            }
            *last_turn = Some(due);
        }
        Instant::now()
    }

    pub fn note_accepted(&self, prefix: &Prefix) {
        let mut rate = self.rate.lock();
        if rate.spaces(prefix) {
            rate.gap = rate.gap.mul_f64(NARROWING);
            if rate.gap < SHORTEST_GAP {
                (rate.gap, rate.refused) = Default::default();
            }
        }
    }

    pub fn note_refused(&self, prefix: Prefix, sent_at: Instant) {
        THROTTLED.fetch_add(1, Ordering::Relaxed);
        let (mut rate, now) = (self.rate.lock(), Instant::now());
        if !rate.spaces(&prefix) {
            rate.refused.insert(prefix);
        }
        // A request that left before the gap was widened says nothing of the new one.
        if rate.widened_at.is_none_or(|at| at <= sent_at) {
            rate.gap = rate.gap.mul_f64(WIDENING).clamp(SHORTEST_GAP, LONGEST_GAP);
            rate.widened_at = Some(now);
        }
        if rate.warned_at.is_none_or(|at| now - at >= WARN_EVERY) {
            rate.warned_at = Some(now);
            tracing::warn!("the store is over its request rate, or unavailable; slowing down");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_prefix_that_is_over_its_rate_slows_no_other() {
        let throttle = Throttle::default();
        while throttle.rate.lock().gap < LONGEST_GAP {
            throttle.note_refused(Prefix::of(true, "/tables/hot/0/x"), Instant::now());
        }
        for (is_read, path, is_spaced) in [
            (true, "/tables/other/0/x", false),
            (false, "/tables/hot/0/x", false),
            (true, "/tables/hot/1/y", true),
        ] {
            let (prefix, began) = (Prefix::of(is_read, path), Instant::now());
            for _ in 0..200 {
                throttle.wait_for_turn(&prefix).await;
                throttle.note_accepted(&prefix);
            }
            assert_eq!(!began.elapsed().is_zero(), is_spaced, "{path}");
        }
        assert!(throttle.rate.lock().refused.is_empty());
    }
}

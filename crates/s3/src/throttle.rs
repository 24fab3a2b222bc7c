//! Spaces out a client's requests while the store answers 503 or 429.
//!
//! Backing off each request alone is not enough: hundreds in flight still add up to many times the
//! rate that the store takes.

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
    gap: Duration,
    widened_at: Option<Instant>,
    warned_at: Option<Instant>,
}

impl Throttle {
    /// Returns the time at which the request leaves.
    pub async fn wait_for_turn(&self) -> Instant {
        if !self.rate.lock().gap.is_zero() {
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

    pub fn note_accepted(&self) {
        let mut rate = self.rate.lock();
        let gap = rate.gap.mul_f64(NARROWING);
        rate.gap = if gap < SHORTEST_GAP { Duration::ZERO } else { gap };
    }

    pub fn note_refused(&self, sent_at: Instant) {
        THROTTLED.fetch_add(1, Ordering::Relaxed);
        let (mut rate, now) = (self.rate.lock(), Instant::now());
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

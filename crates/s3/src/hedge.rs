//! Says when a read is so much slower than its like that a second copy is worth sending.
//!
//! Copies are paid for by the requests that needed none, so a store in trouble gets few of them.

use std::collections::VecDeque;
use std::time::Duration;

use object_store::client::HttpResponse;
use parking_lot::Mutex;

/// How many of the latest reads are remembered, and how many say anything.
const SAMPLES: usize = 64;
const LEAST_SAMPLES: usize = 4;
/// A request is late at this many times what three in four take.
const TIMES_USUAL: f64 = 2.5;
/// Shorter delays are mostly a busy machine's own.
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// The share of requests that may be copied, and how many may be at once.
const BUDGET: f64 = 0.05;
const BURST: f64 = 4.0;

#[derive(Debug, Default)]
pub struct Hedging(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// Times to the head of the reply.
    samples: VecDeque<Duration>,
    /// Copies that later requests have not paid for yet.
    debt: f64,
}

impl Hedging {
    pub fn note(&self, took: Duration, reply: &HttpResponse) {
        let mut state = self.0.lock();
        if reply.status() == 429 || reply.status().is_server_error() {
            state.debt = BURST;
            return;
        }
        state.debt = (state.debt - BUDGET).max(0.0);
        state.samples.truncate(SAMPLES - 1);
        state.samples.push_front(took);
    }

    /// None if no copy should be sent early.
    pub fn late_after(&self) -> Option<Duration> {
        let mut samples = Vec::from(self.0.lock().samples.clone());
        if samples.len() < LEAST_SAMPLES {
            return None;
        }
        let rank = (samples.len() - 1) * 3 / 4;
        Some(samples.select_nth_unstable(rank).1.mul_f64(TIMES_USUAL).max(LEAST_WAIT))
    }

    /// Whether the budget allows one more copy, which is then paid for.
    pub fn spend(&self) -> bool {
        let mut state = self.0.lock();
        let is_allowed = state.debt + 1.0 <= BURST;
        state.debt += f64::from(is_allowed);
        is_allowed
    }
}

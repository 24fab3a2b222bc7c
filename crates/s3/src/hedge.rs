//! Says when a request is so much slower than its like that a second copy is worth sending.
//!
//! Every copy is paid for: an early one by the requests that needed none, and any other by answering first. So a store that
//! is slow for all gets few of them, and one that drops connections gets as many as help.

use std::collections::VecDeque;
use std::time::Duration;

use object_store::client::HttpResponse;
use parking_lot::Mutex;
use tokio::time::Instant;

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
/// Of that many, what a stalled request costs to send again, if it moves many bytes and if few.
/// Those that stall may all be for one slow backend, so the others' answers pay nothing: only a gain
/// does, and time.
const LARGE_COST: f64 = 3.0;
const SMALL_COST: f64 = 0.125;
const OVERTAKEN_COST: f64 = 0.625;
const SECONDS_TO_PAY_ONE: f64 = 20.0;

#[derive(Debug, Default)]
pub struct Hedging(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// Times to the head of the reply.
    samples: VecDeque<Duration>,
    /// Copies of late requests that are not paid for yet, and of stalled ones.
    debt: f64,
    rescue_debt: f64,
    rescue_debt_at: Option<Instant>,
    /// The latest reads that were given up half way: each one's path, and how long it had been silent.
    given_up: VecDeque<(String, Duration)>,
}

/// The copy of a stalled request.
#[derive(Clone, Copy)]
pub struct Rescue {
    pub is_large: bool,
    /// Others have ended meanwhile, and the copy goes to other machines.
    is_overtaken: bool,
}

impl Rescue {
    pub fn of(is_large: bool) -> Self {
        Self { is_large, is_overtaken: false }
    }

    pub fn of_overtaken(is_large: bool) -> Self {
        Self { is_large, is_overtaken: true }
    }

    fn cost(self) -> f64 {
        match (self.is_large, self.is_overtaken) {
            (true, false) => LARGE_COST,
            (true, true) => OVERTAKEN_COST,
            (false, _) => SMALL_COST,
        }
    }
}

impl Hedging {
    pub fn note(&self, took: Duration, reply: &HttpResponse) {
        let mut state = self.0.lock();
        if reply.status() == 429 || reply.status().is_server_error() {
            state.debt = BURST;
        } else {
            state.debt = (state.debt - BUDGET).max(0.0);
            state.samples.truncate(SAMPLES - 1);
            state.samples.push_front(took);
        }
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

    /// Whether the budget allows one more copy of a late request, which is then paid for.
    pub fn spend(&self) -> bool {
        let mut state = self.0.lock();
        let is_allowed = state.debt + 1.0 <= BURST;
        state.debt += f64::from(is_allowed);
        is_allowed
    }

    /// Likewise for a stalled one.
    pub fn spend_on(&self, rescue: Rescue) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let passed = now - state.rescue_debt_at.replace(now).unwrap_or(now);
        let debt = (state.rescue_debt - passed.as_secs_f64() / SECONDS_TO_PAY_ONE).max(0.0);
        let is_allowed = debt + rescue.cost() <= BURST;
        state.rescue_debt = if is_allowed { debt + rescue.cost() } else { debt };
        is_allowed
    }

    /// For one that has answered first.
    pub fn refund(&self, rescue: Rescue) {
        let mut state = self.0.lock();
        state.rescue_debt = (state.rescue_debt - rescue.cost()).max(0.0);
    }

    pub fn note_given_up(&self, path: String, silence: Duration) {
        let mut state = self.0.lock();
        state.given_up.truncate((BURST / SMALL_COST) as usize);
        state.given_up.push_front((path, silence));
    }

    /// Whether this read makes up for one of the same object that was given up, by being far quicker.
    pub fn has_gained(&self, path: &str, first_bytes_after: Duration) -> bool {
        let given_up = &mut self.0.lock().given_up;
        let earlier = given_up.iter().position(|(other, _)| other == path);
        let earlier = earlier.and_then(|place| given_up.remove(place));
        earlier.is_some_and(|(_, silence)| first_bytes_after < silence / 2)
    }
}

//! Says when a request is so much slower than its like that a second copy is worth sending.
//!
//! Copies are paid for by the requests that needed none, so a store in trouble gets few of them.

use std::collections::VecDeque;
use std::time::Duration;

use object_store::client::{HttpRequest, HttpResponse};
use parking_lot::Mutex;

/// How many of the latest requests of a kind are remembered, and how many say anything.
const SAMPLES: usize = 64;
const LEAST_SAMPLES: usize = 4;
/// A request is late at this many times what three in four take.
const TIMES_USUAL: f64 = 2.5;
/// Shorter delays are mostly a busy machine's own.
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// An upload's round trip counts as this many more bytes.
const ROUND_TRIP_BYTES: usize = 8 << 20;
/// The share of requests that may be copied, and how many may be at once.
const BUDGET: f64 = 0.05;
const BURST: f64 = 4.0;

/// The requests that are timed.
#[derive(Clone, Copy)]
pub enum Kind {
    Read,
    Part(usize),
    /// A PUT that replaces nothing. The copy that loses is refused, and its sender looks whose the
    /// object is.
    Creation(usize),
    Completion,
}

impl Kind {
    /// None for a PUT that may replace an object, and for the start of an upload.
    pub fn of(request: &HttpRequest) -> Option<Self> {
        let query = request.uri().query().unwrap_or_default();
        let is_of_an_upload = query.split('&').any(|pair| pair.starts_with("uploadId="));
        match request.method().as_str() {
            "GET" | "HEAD" => Some(Self::Read),
            "PUT" if is_of_an_upload => Some(Self::Part(request.body().content_length())),
            "PUT" if request.headers().contains_key("if-none-match") => {
                Some(Self::Creation(request.body().content_length()))
            }
            "POST" if is_of_an_upload => Some(Self::Completion),
            _ => None,
        }
    }

    /// Whether two copies may be out at once. MinIO deletes a part when its second copy fails, even
    /// while the upload is being completed, and the object then has a hole that no `HEAD` shows.
    pub fn may_overlap(self) -> bool {
        !matches!(self, Self::Part(_))
    }

    /// Its place among the samples, and what its time is in proportion to.
    fn measure(self) -> (usize, f64) {
        match self {
            Self::Read => (0, 1.0),
            Self::Part(bytes) | Self::Creation(bytes) => (1, (bytes + ROUND_TRIP_BYTES) as f64),
            Self::Completion => (2, 1.0),
        }
    }
}

#[derive(Debug, Default)]
pub struct Hedging(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// Seconds to the head of the reply.
    samples: [VecDeque<f64>; 3],
    /// Copies that later requests have not paid for yet.
    debt: f64,
}

impl Hedging {
    pub fn note(&self, kind: Kind, took: Duration, reply: &HttpResponse) {
        let (mut state, (place, size)) = (self.0.lock(), kind.measure());
        if reply.status() == 429 || reply.status().is_server_error() {
            state.debt = BURST;
            return;
        }
        state.debt = (state.debt - BUDGET).max(0.0);
        state.samples[place].truncate(SAMPLES - 1);
        state.samples[place].push_front(took.as_secs_f64() / size);
    }

    /// None if no copy should be sent early.
    pub fn late_after(&self, kind: Kind) -> Option<Duration> {
        let (state, (place, size)) = (self.0.lock(), kind.measure());
        let mut samples = Vec::from(state.samples[place].clone());
        if samples.len() < LEAST_SAMPLES || !kind.may_overlap() {
            return None;
        }
        let rank = (samples.len() - 1) * 3 / 4;
        let usual = *samples.select_nth_unstable_by(rank, f64::total_cmp).1;
        Some(Duration::from_secs_f64(TIMES_USUAL * usual * size).max(LEAST_WAIT))
    }

    /// Whether the budget allows one more copy, which is then paid for.
    pub fn spend(&self) -> bool {
        let mut state = self.0.lock();
        let is_allowed = state.debt + 1.0 <= BURST;
        state.debt += f64::from(is_allowed);
        is_allowed
    }
}

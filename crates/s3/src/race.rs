//! Sends a late upload again under another key, and takes the first that is stored.
//!
//! A key decides which of a store's machines hold an object, so a copy under the same key would wait for
//! the same slow or dead one. The keys that lose are litter. See `journal/racing-uploads.md`.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::{ObjectStore, PutPayload, PutResult, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::create::{Creation, KEYS_TRIED, create_raced, none_acknowledged};
use crate::hedge::{Hedging, Rescue};
use crate::stall::LEAST_PATIENCE;
use crate::throttled_requests;

const SAMPLES: usize = 32;
/// An upload is late at this many times what the quickest quarter of its like took.
const TIMES_USUAL: f64 = 4.0;
/// If others have ended meanwhile. Otherwise the whole store may be slow, and it is waited for longer.
const LEAST_WAIT_IF_OVERTAKEN: Duration = Duration::from_secs(1);
/// Until an upload has ended.
const ASSUMED_BYTES_PER_SECOND: f64 = 20e6;
const SMALL_BYTES: usize = 64 << 10;
const MOST_AT_ONCE: usize = 4;
/// Waits are counted in these, so that time in which the process was busy or paused hardly counts.
const STEP: Duration = Duration::from_millis(125);

/// What a process has learnt from its uploads, and its budget for copies.
#[derive(Default)]
pub struct Racer {
    /// The latest first.
    stored: Mutex<VecDeque<Sample>>,
    budget: Hedging,
}

struct Sample {
    bytes: usize,
    took: Duration,
    ended: Instant,
}

impl Racer {
    /// Stores `body` under the first of `paths` that the store acknowledges.
    pub async fn create(
        &self,
        store: &dyn ObjectStore,
        paths: impl IntoIterator<Item = Path>,
        body: PutPayload,
    ) -> Result<(Path, PutResult)> {
        let (began, bytes) = (Instant::now(), body.content_length());
        let send = async |path: Path, is_copy: bool| {
            let sent = Instant::now();
            let outcome = create_raced(store, &path, body.clone()).await;
            (path, is_copy, sent, outcome)
        };
        let mut paths = paths.into_iter().take(KEYS_TRIED).peekable();
        let mut tries = FuturesUnordered::from_iter(paths.next().map(|path| send(path, false)));
        let (mut copies, mut failure) = (Vec::new(), None);
        let (mut waited, mut throttled) = (Duration::ZERO, throttled_requests());
        while !tries.is_empty() {
            tokio::select! {
                biased;
                Some((path, is_copy, sent, outcome)) = tries.next() => match outcome {
                    Ok(Creation::Stored(stored)) => {
                        self.note(bytes, sent);
                        if is_copy {
                            copies.into_iter().for_each(|it| self.budget.refund(it));
                        }
                        return Ok((path, stored));
                    }
                    Ok(Creation::Taken | Creation::Unsure) => {
                        tracing::warn!(%path, "the store did not acknowledge a write; taking a new key");
                        tries.extend(paths.next().map(|path| send(path, is_copy)));
                    }
                    Err(error) => failure = Some(error),
                },
                () = sleep(STEP), if tries.len() < MOST_AT_ONCE && paths.peek().is_some() => {
                    // A store that asks for fewer requests is not late.
                    let is_throttled = std::mem::replace(&mut throttled, throttled_requests()) != throttled;
                    waited = if is_throttled { Duration::ZERO } else { waited + STEP };
                    let (patience, rescue) = self.patience(bytes, began, copies.len());
                    if waited >= patience && self.budget.spend_on(rescue) {
                        tries.extend(paths.next().map(|path| send(path, true)));
                        copies.push(rescue);
                        waited = Duration::ZERO;
                    }
                }
            }
        }
        Err(failure.unwrap_or_else(none_acknowledged))
    }

    fn note(&self, bytes: usize, sent: Instant) {
        let (mut stored, ended) = (self.stored.lock(), Instant::now());
        stored.truncate(SAMPLES - 1);
        stored.push_front(Sample { bytes, took: ended - sent, ended });
    }

    /// How long to wait for the latest try of an upload, and what one more would cost.
    fn patience(&self, bytes: usize, began: Instant, copies: usize) -> (Duration, Rescue) {
        let (stored, is_large) = (self.stored.lock(), bytes > SMALL_BYTES);
        let overtakers = stored.iter().take_while(|it| it.ended >= began).count();
        let telling = stored.iter().take(if overtakers > 0 { overtakers } else { SAMPLES });
        // The most that this one would have taken in each one's place.
        let scaled =
            |it: &Sample| it.took.mul_f64((bytes as f64 / it.bytes.max(1) as f64).max(1.0));
        let mut times = Vec::from_iter(telling.map(scaled));
        times.sort_unstable();
        let assumed = Duration::from_secs_f64(bytes as f64 / ASSUMED_BYTES_PER_SECOND);
        let late = times.get(times.len() / 4).unwrap_or(&assumed).mul_f64(TIMES_USUAL);
        match overtakers {
            0 => (late.max(LEAST_PATIENCE) * (1 << copies), Rescue::of(is_large)),
            _ => (late.max(LEAST_WAIT_IF_OVERTAKEN), Rescue::of_overtaken(is_large)),
        }
    }
}

#[cfg(test)]
mod tests;

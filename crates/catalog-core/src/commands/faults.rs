//! Plays a bad catalog on demand: a lossy link, and limits on requests and swaps.
//!
//! The same seed and the same traffic give the same faults.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::revisions::Collection;
use rebundle_model::{Problem, Tick};

use crate::guards::revisions;
use crate::state::records::FaultsRecord;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Rare, Result};

/// A limit lets this much unused time be spent at once.
const BURST: Duration = Duration::from_secs(1);
/// A request that would wait longer for its turn is refused.
pub const LONGEST_REQUEST_WAIT: Duration = Duration::from_secs(2);
/// A commit that would wait longer for its swap is answered `open`.
pub const LONGEST_SWAP_WAIT: Duration = Duration::from_secs(1);
const LONGEST_DELAY: Duration = Duration::from_secs(3600);

/// What becomes of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// One copy is carried out after each of these waits. None means that it was lost.
    After(Vec<Duration>),
    Overloaded,
}

pub struct FaultPlayer {
    faults: Faults,
    rng: ChaCha8Rng,
    requests: Option<Turns>,
    swaps: Option<Turns>,
    played: Vec<Rare>,
}

impl FaultPlayer {
    pub fn new(faults: Faults) -> Self {
        Self {
            faults,
            rng: ChaCha8Rng::seed_from_u64(faults.seed),
            requests: faults.requests_per_minute.map(Turns::per_minute),
            swaps: faults.jobs_per_minute.map(Turns::per_minute),
            played: Vec::new(),
        }
    }

    /// Every request counts against the limit, but only commits and asks are lost, late or doubled.
    pub fn request(&mut self, now: Tick, carries_jobs: bool) -> Fate {
        if carries_jobs && self.happens(self.faults.drop_request, Rare::RequestDropped) {
            return Fate::After(Vec::new());
        }
        let Some(wait) = Turns::take(&mut self.requests, now, LONGEST_REQUEST_WAIT) else {
            self.played.push(Rare::RequestRefused);
            return Fate::Overloaded;
        };
        if !wait.is_zero() {
            self.played.push(Rare::RequestOverLimit);
        }
        if !carries_jobs {
            return Fate::After(vec![wait]);
        }
        let copies = self.copies(
            (self.faults.duplicate_request, Rare::RequestDuplicated),
            (self.faults.delay_request, Rare::RequestDelayed),
        );
        Fate::After(copies.into_iter().map(|delay| wait + delay).collect())
    }

    /// How long a request would now wait for its turn.
    pub fn queue(&self, now: Tick) -> Duration {
        let next = self.requests.as_ref().map_or(Duration::ZERO, |it| it.next);
        next.saturating_sub(Duration::from_millis(now.0) + BURST)
    }

    /// One copy of a reply about jobs is sent after each of these waits.
    pub fn reply(&mut self) -> Vec<Duration> {
        if self.happens(self.faults.drop_reply, Rare::ReplyDropped) {
            return Vec::new();
        }
        self.copies(
            (self.faults.duplicate_reply, Rare::ReplyDuplicated),
            (self.faults.delay_reply, Rare::ReplyDelayed),
        )
    }

    pub fn limits_swaps(&self) -> bool {
        self.swaps.is_some()
    }

    /// How many of one request's swaps may go ahead, and how long the request waits first.
    pub fn swaps(&mut self, now: Tick, wanted: usize) -> (usize, Duration) {
        let turns = std::iter::from_fn(|| Turns::take(&mut self.swaps, now, LONGEST_SWAP_WAIT));
        let waits: Vec<Duration> = turns.take(wanted).collect();
        if waits.len() < wanted {
            self.played.push(Rare::SwapOverLimit);
            return (waits.len(), LONGEST_SWAP_WAIT);
        }
        (wanted, waits.last().copied().unwrap_or_default())
    }

    /// The faults played since the last call.
    pub fn take_played(&mut self) -> Vec<Rare> {
        std::mem::take(&mut self.played)
    }

    fn copies(&mut self, duplicate: (f64, Rare), delay: (f64, Rare)) -> Vec<Duration> {
        let copies = 1 + usize::from(self.happens(duplicate.0, duplicate.1));
        let wait = |_| self.faults.delay * u32::from(self.happens(delay.0, delay.1));
        (0..copies).map(wait).collect()
    }

    fn happens(&mut self, probability: f64, fault: Rare) -> bool {
        let happens = self.rng.random_bool(probability);
        self.played.extend(happens.then_some(fault));
        happens
    }
}

/// Hands out evenly spaced turns.
struct Turns {
    spacing: Duration,
    /// The next free turn, on a clock that is [`BURST`] ahead so that it never goes below zero.
    next: Duration,
}

impl Turns {
    fn per_minute(turns: u32) -> Self {
        Self { spacing: Duration::from_secs(60) / turns, next: Duration::ZERO }
    }

    /// The wait for the next turn, unless it is over `longest`. With no limit there is no wait.
    fn take(limit: &mut Option<Self>, now: Tick, longest: Duration) -> Option<Duration> {
        let Some(turns) = limit else { return Some(Duration::ZERO) };
        let now = Duration::from_millis(now.0);
        let turn = turns.next.max(now);
        let wait = turn.saturating_sub(now + BURST);
        (wait <= longest).then(|| {
            turns.next = turn + turns.spacing;
            wait
        })
    }
}

/// Returns false for a copy of the request that set these very faults.
pub(crate) fn set(txn: &mut Txn, faults: Faults, testing: bool, seen: u64) -> Result<bool> {
    check(&faults, testing)?;
    let is_current = revisions::claim(txn, &[keys::faults_revision()], seen)?;
    if !is_current && load::faults(txn)? != faults {
        return Err(Collection::Faults.changed_meanwhile("the faults"));
    }
    txn.put(keys::faults(), &FaultsRecord(faults));
    Ok(is_current)
}

fn check(faults: &Faults, testing: bool) -> Result<()> {
    if !testing {
        return Err(Problem::conflict("this catalog does not play faults")
            .hint("only one that was started for testing does, as by `rebundle up`"));
    }
    let probabilities = [
        ("drop-reply", faults.drop_reply),
        ("delay-reply", faults.delay_reply),
        ("duplicate-reply", faults.duplicate_reply),
        ("drop-request", faults.drop_request),
        ("delay-request", faults.delay_request),
        ("duplicate-request", faults.duplicate_request),
    ];
    if let Some((name, value)) = probabilities.iter().find(|(_, p)| !(0.0..=1.0).contains(p)) {
        return Err(Problem::invalid(format!("{name} is {value}, which is not a probability"))
            .hint("give a number from 0 to 1, such as 0.02 for 2%"));
    }
    if faults.requests_per_minute == Some(0) || faults.jobs_per_minute == Some(0) {
        return Err(Problem::invalid("a limit per minute must be at least 1")
            .hint("leave it out for no limit, or drop every request with `--drop-request 1`"));
    }
    if faults.delay > LONGEST_DELAY {
        return Err(Problem::invalid("the delay is over an hour").hint("try `--delay 5s`"));
    }
    Ok(())
}

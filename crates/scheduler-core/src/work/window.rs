//! How many bytes may be under way: as few as keep the store moving all that it can.
//!
//! Past that knee, more transfers only lengthen the store's queue, in which small runs and the state
//! wait too. A delay only suggests a queue, since the store may be distant, partly sick, or busy for
//! others. So each cut is a trial, and is taken back if the store then moves less.

use std::time::Duration;

use rebundle_model::Tick;
use rebundle_model::worker_link::Transfers;

use super::round::{Measure, Round};

/// A small run makes about ten trips to the store, one after another.
const TARGET_MS: f64 = 300.0;
pub(super) const LEAST_BYTES: f64 = 4e6;
/// One reads, one computes and one uploads. With fewer, the store would be idle at times.
const LEAST_TASKS: u64 = 3;
/// A round lasts this many delays, so that few of its transfers began before it or end after it.
const DELAYS_PER_ROUND: f64 = 2.0;
const FIRST_LOOK: Duration = Duration::from_millis(200);
const SHORTEST_ROUND: Duration = Duration::from_secs(1);
const SHORTEST_TRIAL: Duration = Duration::from_secs(2);
/// The part of the window that a cut leaves. Once one was taken back, they are gentle for a while.
const SLIGHTEST_CUT: f64 = 0.8;
const DEEPEST_GENTLE_CUT: f64 = 0.7;
const DEEPEST_CUT: f64 = 0.25;
/// A cut is harmless if it costs under half of its part, and leaves this part of the rate.
const LEAST_RATE_LEFT: f64 = 0.85;
/// A rate that scatters by more than this part is not believed against a queue that has shortened.
const TELLING_SCATTER: f64 = 0.1;
/// A raise begins at this factor, and grows while it gains a third of its part.
const FIRST_RAISE: f64 = 1.25;
const GREATEST_RAISE: f64 = 2.0;
/// While the queue is short, the window grows by this part a round, and by twice as much in the next.
const FIRST_GROWTH: f64 = 0.1;
/// From this part of the target on, it does not.
const STEADY_FROM: f64 = 0.8;
/// The rest between two trials begins at this many rounds, and doubles with each cut that is taken back.
const FIRST_REST_ROUNDS: u32 = 4;
const LONGEST_REST: Duration = Duration::from_mins(2);
/// A window that has held nothing back for this long is forgotten.
const REMEMBERED: Duration = Duration::from_secs(10);

/// What is under way.
#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    pub bytes: u64,
    pub tasks: u64,
}

#[derive(Default)]
pub(super) struct Window {
    /// None while the store keeps up.
    bytes: Option<f64>,
    filled_at: Tick,
    round: Round,
    noted_at: Tick,
    /// Of the last round, and when that ended.
    delay: (Duration, Tick),
    step: Step,
    calm_rounds: i32,
    rest: Duration,
    rests_until: Tick,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    BeforeCut,
    /// The tasks that a cut left over have yet to end.
    Draining(Before),
    Cut(Before),
    /// With the rate that the store has to beat, now that a cut is taken back.
    Restored(f64),
    Raised(Before),
}

#[derive(Clone, Copy)]
struct Before {
    bytes: f64,
    /// As a multiple of the target.
    queue: f64,
    /// For a series of cuts, the rate that they all have to keep.
    bytes_per_second: f64,
}

impl Window {
    pub fn bytes(&self) -> Option<f64> {
        self.bytes
    }

    pub fn has_room(&self, held: Held) -> bool {
        held.tasks < LEAST_TASKS || self.bytes.is_none_or(|bytes| (held.bytes as f64) < bytes)
    }

    pub fn is_far_under(&self, held: Held) -> bool {
        matches!(self.step, Step::Draining(_))
            && self.bytes.is_some_and(|it| held.bytes as f64 > 1.25 * it)
    }

    /// Whether transfers are slow, be that for a queue or not.
    pub fn is_slow(&self, now: Tick) -> bool {
        let (delay, at) = self.delay;
        self.bytes.is_some() || delay.as_secs_f64() * 1e3 > TARGET_MS && now - at < REMEMBERED
    }

    pub fn forget(&mut self, now: Tick) {
        let Self { rest, rests_until, delay, .. } = *self;
        *self = Self { rest, rests_until, delay, round: Round::from(now), ..Self::default() };
    }

    pub fn note_held(&mut self, now: Tick, held: Held) {
        if !self.has_room(held) {
            self.filled_at = now;
        } else if self.bytes.is_some() && now - self.filled_at >= REMEMBERED {
            self.forget(now);
        } else if let Step::Draining(before) = self.step {
            self.begin(Step::Cut(before), now);
        }
    }

    pub fn note(&mut self, now: Tick, transfers: &Transfers, held: Held, measure: Measure) {
        // An idle time is no part of a round.
        if now - std::mem::replace(&mut self.noted_at, now) > SHORTEST_ROUND {
            self.round = Round::from(now.max(self.round.began));
        }
        if now <= self.round.began {
            return;
        }
        self.round.add(transfers, held.bytes);
        let length = now - self.round.began;
        let delay_ms = (length >= FIRST_LOOK).then(|| self.round.delay_ms(measure));
        let Some(delay_ms) = delay_ms.flatten() else { return };
        self.delay = (Duration::from_secs_f64(delay_ms / 1e3), now);
        let has_a_queue = self.round.has_a_queue();
        let queue = if has_a_queue == Some(false) { 0.0 } else { delay_ms / TARGET_MS };
        let is_over = match queue > 1.0 {
            // A burst's delay keeps growing, so its first cut does not wait for a whole round.
            true => has_a_queue.is_some() && self.bytes.is_none() || length >= self.trial_length(),
            false => length >= SHORTEST_ROUND,
        };
        if !is_over {
            return;
        }
        let round = std::mem::replace(&mut self.round, Round::from(now));
        let is_filled = self.bytes.is_some() && self.filled_at >= round.began;
        if queue <= 1.0 {
            self.grow(queue, is_filled);
        } else {
            self.calm_rounds = 0;
            let seen = Before {
                bytes: round.mean_held_bytes(),
                queue,
                bytes_per_second: round.bytes_per_second(now),
            };
            self.try_another_size(now, seen, round.scatter(), is_filled);
        }
    }

    /// `queue` is a part of the target.
    fn grow(&mut self, queue: f64, is_filled: bool) {
        (self.step, self.rest) = (Step::BeforeCut, self.rest / 2);
        // Calm says nothing of a window that was not filled.
        if let Some(bytes) = self.bytes.as_mut().filter(|_| is_filled && queue < STEADY_FROM) {
            let growth = FIRST_GROWTH * 2f64.powi(self.calm_rounds);
            *bytes *= 1.0 + growth.min(GREATEST_RAISE - 1.0) * (1.0 - queue / STEADY_FROM);
            self.calm_rounds = self.calm_rounds.saturating_add(1);
        }
    }

    fn try_another_size(&mut self, now: Tick, seen: Before, scatter: f64, is_filled: bool) {
        let (rate, bytes) = (seen.bytes_per_second, self.bytes.unwrap_or(seen.bytes));
        let or_more =
            |before: Before| before.bytes_per_second.max(rate.midpoint(before.bytes_per_second));
        match self.step {
            // A burst's queue shows its length only as it ends.
            Step::Draining(before) => {
                let (most, queue) = (before.bytes.max(seen.bytes), before.queue.max(seen.queue));
                let before = Before { bytes: most, queue, bytes_per_second: or_more(before) };
                (self.bytes, self.step) =
                    (Some(bytes.min(self.cut_from(before))), Step::Draining(before));
            }
            // A store that moves nothing is down, and no size is better than another.
            _ if rate == 0.0 && self.bytes.is_some() => {}
            Step::Cut(before) if is_filled => {
                let left = rate / before.bytes_per_second;
                let least = (bytes / before.bytes).sqrt().max(LEAST_RATE_LEFT);
                let is_shorter = seen.queue / before.queue <= (bytes / before.bytes).sqrt();
                if left < least && !(is_shorter && scatter > TELLING_SCATTER) {
                    self.bytes = Some(before.bytes.max(bytes * left.recip().min(GREATEST_RAISE)));
                    self.stop_cutting(now, rate / least.sqrt());
                } else {
                    self.cut(now, Before { bytes_per_second: or_more(before), ..seen });
                }
            }
            // The rate had fallen by itself.
            Step::Restored(to_beat) if rate < to_beat => {
                (self.rest, self.rests_until) = (Duration::ZERO, now);
                self.cut(now, seen);
            }
            Step::Restored(_) if is_filled => self.raise(now, FIRST_RAISE, seen),
            Step::Raised(before) if is_filled => {
                let factor = bytes / before.bytes;
                if rate >= before.bytes_per_second * factor.cbrt() {
                    self.raise(now, factor.powf(1.5).min(GREATEST_RAISE), seen);
                } else {
                    (self.bytes, self.rests_until) = (Some(before.bytes), now + self.rest);
                    self.begin(Step::BeforeCut, now);
                }
            }
            Step::Restored(_) | Step::Raised(_) => {
                (self.step, self.rests_until) = (Step::BeforeCut, now + self.rest);
            }
            Step::BeforeCut if now < self.rests_until => {}
            Step::BeforeCut | Step::Cut(_) => self.cut(now, seen),
        }
    }

    fn cut(&mut self, now: Tick, seen: Before) {
        // The fewest tasks may hold far more than the window, and then nothing is left to cut.
        if self.bytes.is_some_and(|bytes| bytes <= LEAST_BYTES.max(seen.bytes / 2.0)) {
            return self.stop_cutting(now, 0.0);
        }
        let bytes = seen.bytes.min(self.bytes.unwrap_or(seen.bytes)).max(LEAST_BYTES);
        let before = Before { bytes, ..seen };
        (self.bytes, self.filled_at) = (Some(self.cut_from(before)), now);
        self.step = Step::Draining(before);
    }

    fn cut_from(&self, Before { bytes, queue, .. }: Before) -> f64 {
        let deepest = if self.rest < SHORTEST_TRIAL { DEEPEST_CUT } else { DEEPEST_GENTLE_CUT };
        (bytes * queue.sqrt().recip().clamp(deepest, SLIGHTEST_CUT)).max(LEAST_BYTES)
    }

    fn stop_cutting(&mut self, now: Tick, rate_to_beat: f64) {
        self.rest = (2 * self.rest).clamp(FIRST_REST_ROUNDS * self.trial_length(), LONGEST_REST);
        self.rests_until = now + self.rest;
        self.begin(Step::Restored(rate_to_beat), now);
    }

    fn trial_length(&self) -> Duration {
        self.delay.0.mul_f64(DELAYS_PER_ROUND).max(SHORTEST_TRIAL)
    }

    fn raise(&mut self, now: Tick, factor: f64, seen: Before) {
        let bytes = seen.bytes.max(self.bytes.unwrap_or(0.0));
        self.bytes = Some(bytes * factor);
        self.begin(Step::Raised(Before { bytes, ..seen }), now);
    }

    /// The transfers that end next began under the old size, so its round waits for them.
    fn begin(&mut self, step: Step, now: Tick) {
        (self.step, self.round) = (step, Round::from(now + self.delay.0 / 2));
    }
}

#[cfg(test)]
mod tests {
    use rebundle_model::worker_link::Transfer;

    use super::*;

    const ALL_SLOTS: f64 = 4e9;

    /// With so many bytes under way: the milliseconds of a small transfer and of a large one, and the
    /// bytes that the store moves in a second.
    type Store<'a> = &'a dyn Fn(f64) -> (f64, f64, f64);

    /// The bytes under way at each step of the second and third minute. Rates vary by a tenth.
    fn settle(window: &mut Window, from_s: u64, store: Store<'_>) -> Vec<f64> {
        let (mut held, mut seen) = (ALL_SLOTS, Vec::new());
        let of = |bytes: f64| Held { bytes: bytes.ceil() as u64, tasks: 100 };
        for step in 0..3600 {
            let now = Tick(1000 * from_s + 50 * step);
            // A twentieth of the tasks ends, and others fill the window.
            window.note_held(now, of(held * 0.95));
            held = window.bytes().map_or(ALL_SLOTS, |it| it.clamp(held * 0.95, ALL_SLOTS));
            window.note_held(now, of(held));
            let (small_ms, large_ms, rate) = store(held);
            let transfer = |bytes, ms| Transfer { bytes, ms: ms as u64, has_ended: true };
            let sample = vec![transfer(1000, small_ms), transfer(2_000_000, large_ms)];
            let noise = 1.0 + 0.1 * (step as f64 / 17.0).sin();
            let transfers = Transfers { sample, moved_bytes: (rate * noise / 400.0) as u64 };
            (0..20).for_each(|_| window.note(now, &transfers, of(held), Measure::Median));
            seen.extend((step >= 1200).then_some(held));
        }
        seen
    }

    fn mean(values: Vec<f64>) -> f64 {
        values.iter().sum::<f64>() / values.len() as f64
    }

    #[test]
    fn a_saturated_store_keeps_a_short_queue_and_one_that_recovers_is_filled_again() {
        for bytes_per_ms in [25e3, 1e6, 10e6] {
            let mut window = Window::default();
            let full =
                |held: f64| (held / bytes_per_ms, held / bytes_per_ms + 100.0, bytes_per_ms * 1e3);
            let queue_ms = mean(settle(&mut window, 0, &full)) / bytes_per_ms;
            assert!((0.7 * TARGET_MS..1.3 * TARGET_MS).contains(&queue_ms), "{queue_ms}");
            let held = mean(settle(&mut window, 180, &|held| (20.0, 100.0, held)));
            assert!(held > 0.99 * ALL_SLOTS);
        }
    }

    #[test]
    fn a_store_that_is_slow_whatever_its_load_keeps_its_load() {
        for (small_ms, large_ms) in
            [(150.0, 250.0), (400.0, 500.0), (3000.0, 3000.0), (5.0, 4000.0)]
        {
            let held = mean(settle(&mut Window::default(), 0, &|held| (small_ms, large_ms, held)));
            assert!(held > 0.9 * ALL_SLOTS, "{small_ms}, {large_ms}: {held}");
        }
    }

    #[test]
    fn a_store_that_is_late_long_before_it_is_full_is_held_at_its_knee() {
        let knee = ALL_SLOTS / 4.0;
        let store = |held: f64| (400.0 + 600.0 * held / knee, 1500.0, held.min(knee));
        let held = settle(&mut Window::default(), 0, &store);
        assert!(held.iter().all(|it| (0.45 * knee..2.0 * knee).contains(it)));
        let used = mean(held.iter().map(|it| it.min(knee) / knee).collect());
        assert!(used > 0.95, "{used}");
    }
}

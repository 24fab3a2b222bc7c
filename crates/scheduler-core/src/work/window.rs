//! How many bytes of input may be under way, found from the delay at the store as TCP Vegas does.
//!
//! Once a store moves all that it can, more transfers only lengthen its queue, in which small runs
//! and the state wait too. So the window closes until that queue is short. A delay that fewer
//! transfers do not shorten is no queue of ours, and goes into the [`Baseline`].

use std::time::Duration;

use rebundle_model::Tick;
use rebundle_model::worker_link::Transfer;

use super::baseline::{Baseline, Totals};

/// A small run makes about ten trips to the store, one after another.
const TARGET_MS: f64 = 300.0;
const ROUND: Duration = Duration::from_millis(200);
/// A few late transfers are a fault of their own, and hedging's to mend.
const LEAST_TRANSFERS: usize = 4;
pub(super) const LEAST_BYTES: f64 = 4e6;
/// One reads, one computes and one uploads. With fewer, the store would be idle at times.
const LEAST_TASKS: u64 = 3;
/// A cut leaves between these parts of what was under way.
const DEEPEST_CUT: f64 = 0.25;
const SLIGHTEST_CUT: f64 = 0.9;
/// A task uploads long after it was leased, so growth begins at this part a round. It quickens with
/// the square of the time for which the queue has been short.
const FIRST_GROWTH: f64 = 0.01;
const FASTEST_GROWTH: f64 = 0.3;
/// A delay is foreign if transfers are not twice as fast by the time that this part of the bytes is left.
const TELLING_PART: f64 = 0.125;
const TELLING_GAIN: f64 = 2.0;
/// A window that has held nothing back for this long is forgotten.
const REMEMBERED: Duration = Duration::from_secs(10);

/// How the slots' reports make one delay.
#[derive(Clone, Copy)]
pub(super) enum Measure {
    /// It is long only if most of the store is slow.
    Median,
    /// One slow backend among many lengthens it too.
    Mean,
}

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
    /// The delay of the last cut, until the tasks that it left over have ended.
    draining: Option<Duration>,
    calm_since: Tick,
    trial: Option<Trial>,
    baseline: Baseline,
}

#[derive(Default)]
struct Round {
    began: Tick,
    /// Each report's mean delay in milliseconds, and how many transfers it is of.
    delays: Vec<(f64, usize)>,
    totals: Totals,
    follows_a_cut: bool,
}

/// Cuts that are yet to show their worth.
struct Trial {
    bytes_before: f64,
    /// It is counted until the first cut has drained, since a burst's queue shows only as it ends.
    before: Totals,
    /// Since the last cut that drained.
    after: Option<Totals>,
}

impl Round {
    fn typical_ms(&mut self, measure: Measure) -> Option<f64> {
        let all: usize = self.delays.iter().map(|(_, count)| count).sum();
        if all < LEAST_TRANSFERS {
            return None;
        }
        if let Measure::Mean = measure {
            let sum: f64 = self.delays.iter().map(|(ms, count)| ms * *count as f64).sum();
            return Some(sum / all as f64);
        }
        self.delays.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut counted = 0;
        let middle = self.delays.iter().find(|(_, count)| {
            counted += count;
            2 * counted >= all
        });
        middle.map(|(ms, _)| *ms)
    }
}

impl Window {
    pub fn bytes(&self) -> Option<f64> {
        self.bytes
    }

    pub fn has_room(&self, held: Held) -> bool {
        held.tasks < LEAST_TASKS || self.bytes.is_none_or(|bytes| (held.bytes as f64) < bytes)
    }

    pub fn is_far_under(&self, held: Held) -> bool {
        self.draining.is_some() && self.bytes.is_some_and(|it| held.bytes as f64 > 1.25 * it)
    }

    pub fn baseline(&self) -> Baseline {
        self.baseline
    }

    /// What is no queue for the whole store is none for a part of it.
    pub fn put_up_with(&mut self, baseline: Baseline) {
        self.baseline = self.baseline.or_slower(baseline);
    }

    pub fn note_held(&mut self, now: Tick, held: Held) {
        if !self.has_room(held) {
            self.filled_at = now;
        } else if self.bytes.is_some() && now - self.filled_at >= REMEMBERED {
            *self = Self { baseline: self.baseline, ..Self::default() };
        } else if let Some(delay) = self.draining.take() {
            // The transfers that end next have still stood in the old queue.
            let began = now + delay.min(REMEMBERED) / 2;
            self.round = Round { began, follows_a_cut: true, ..Round::default() };
            self.trial.iter_mut().for_each(|trial| trial.after = Some(Totals::default()));
        }
    }

    pub fn note(&mut self, now: Tick, transfers: &[Transfer], held: Held, measure: Measure) {
        if now < self.round.began {
            return;
        }
        let (mut sum, mut count) = (0.0, 0);
        for &transfer in transfers {
            self.round.totals.add(transfer);
            if let Some(Trial { before, after, .. }) = &mut self.trial {
                after.as_mut().unwrap_or(before).add(transfer);
            }
            if let Some(ms) = self.baseline.delay_ms(transfer) {
                (sum, count) = (sum + ms, count + 1);
            }
        }
        self.round.delays.extend((count > 0).then(|| (sum / count as f64, count)));
        if now - self.round.began >= ROUND
            && let Some(ms) = self.round.typical_ms(measure)
        {
            self.baseline.lower_to(&self.round.totals);
            if ms <= TARGET_MS {
                self.grow(now, ms / TARGET_MS);
            } else {
                self.calm_since = now;
                if self.draining.is_none() && !self.finds_it_foreign(held) {
                    self.cut(now, ms, held.bytes as f64);
                }
            }
            self.round = Round { began: now, ..Round::default() };
        }
    }

    /// `queue` is a part of the target.
    fn grow(&mut self, now: Tick, queue: f64) {
        if self.draining.take().is_some() {
            self.trial.take_if(|trial| trial.after.is_none());
        }
        // Calm says nothing of a window that was not filled.
        if self.filled_at < self.round.began {
            self.calm_since = (self.calm_since + (now - self.round.began)).min(now);
        } else if let Some(bytes) = &mut self.bytes {
            let calm = 1.0 + (now - self.calm_since).as_secs_f64();
            *bytes *= 1.0 + (FIRST_GROWTH * calm * calm).min(FASTEST_GROWTH) * (1.0 - queue);
            self.trial.take_if(|trial| *bytes >= trial.bytes_before);
        }
    }

    /// Ends the trial once the cuts are deep enough to tell, and takes them back if they gained little.
    fn finds_it_foreign(&mut self, held: Held) -> bool {
        let Some(Trial { bytes_before, before, after: Some(after) }) = self.trial else {
            return false;
        };
        let is_least = held.tasks <= LEAST_TASKS || self.bytes == Some(LEAST_BYTES);
        if !(is_least || held.bytes as f64 <= bytes_before * TELLING_PART) {
            return false;
        }
        if !after.speak_for(&before) {
            // Nothing is left to cut, and what ends next will tell.
            return is_least && !before.is_empty();
        }
        self.trial = None;
        let unloaded = self.baseline.fitted_to(&after);
        let gain = unloaded.slowdown_of(&before).max(1.0);
        if gain < TELLING_GAIN {
            (self.baseline, self.bytes) = (unloaded, Some((bytes_before / gain).max(LEAST_BYTES)));
        }
        gain < TELLING_GAIN
    }

    fn cut(&mut self, now: Tick, ms: f64, held: f64) {
        // Slight cuts would take long to tell a foreign delay.
        let follows_a_cut = self.round.follows_a_cut;
        let slightest = if follows_a_cut { SLIGHTEST_CUT.powi(3) } else { SLIGHTEST_CUT };
        let part = (TARGET_MS / ms).sqrt().clamp(DEEPEST_CUT, slightest);
        let cut = held.min(self.bytes.unwrap_or(held)) * part;
        self.trial.take_if(|trial| trial.before.is_empty());
        let before = self.round.totals;
        self.trial.get_or_insert(Trial { bytes_before: held, before, after: None });
        (self.bytes, self.filled_at) = (Some(cut.max(LEAST_BYTES)), now);
        self.draining = Some(Duration::from_millis(ms as u64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL_SLOTS: f64 = 4e9;

    /// The mean bytes under way in the second minute. `ms` is a transfer's time, from those and its own.
    fn settle(
        window: &mut Window,
        from_s: u64,
        sizes: &[u64],
        ms: impl Fn(f64, f64) -> f64,
    ) -> f64 {
        let (mut held, mut sum) = (ALL_SLOTS, 0.0);
        let of = |bytes: f64| Held { bytes: bytes.ceil() as u64, tasks: 100 };
        for step in 0..2400 {
            let now = Tick(1000 * from_s + 50 * step);
            // A twentieth of the tasks ends, and others fill the window.
            window.note_held(now, of(held * 0.95));
            held =
                window.bytes().map_or(ALL_SLOTS, |it| it.clamp(held * 0.95, ALL_SLOTS.max(held)));
            window.note_held(now, of(held));
            // Each size has several rounds to itself.
            let bytes = sizes[step as usize / 10 % sizes.len()];
            let transfer = Transfer { bytes, ms: ms(held, bytes as f64) as u64, has_ended: true };
            window.note(now, &[transfer; 8], of(held), Measure::Median);
            sum += if step >= 1200 { held / 1200.0 } else { 0.0 };
        }
        sum
    }

    const MIXED: [u64; 5] = [8_000_000, 1000, 300_000, 2_000_000, 30_000];

    #[test]
    fn a_saturated_store_keeps_a_short_queue_and_one_that_recovers_is_filled_again() {
        for bytes_per_ms in [25e3, 1e6, 10e6] {
            for sizes in [&[0][..], &MIXED] {
                let mut window = Window::default();
                let ms = |held, bytes| held / bytes_per_ms + bytes / 20e3;
                let queue_ms = settle(&mut window, 0, sizes, ms) / bytes_per_ms;
                assert!((0.7 * TARGET_MS..1.3 * TARGET_MS).contains(&queue_ms), "{queue_ms}");
                assert!(settle(&mut window, 120, sizes, |_, _| 20.0) > 0.99 * ALL_SLOTS);
            }
        }
    }

    #[test]
    fn a_store_that_is_slow_whatever_its_load_keeps_its_load() {
        for (ms, ms_per_byte) in
            [(150.0, 0.0), (400.0, 0.0), (3000.0, 0.0), (5.0, 1e-3), (500.0, 2e-4)]
        {
            for sizes in [&[0][..], &MIXED] {
                let held = settle(&mut Window::default(), 0, sizes, |_, it| ms + it * ms_per_byte);
                assert!(held > 0.85 * ALL_SLOTS, "{ms}, {ms_per_byte}, {sizes:?}: {held}");
            }
        }
    }

    #[test]
    fn a_queue_is_still_found_behind_slow_connections() {
        let mut window = Window::default();
        assert!(settle(&mut window, 0, &MIXED, |_, bytes| bytes / 1e3) > 0.85 * ALL_SLOTS);
        let held = settle(&mut window, 120, &MIXED, |held, bytes| held / 1e6 + bytes / 1e3);
        assert!((0.5 * TARGET_MS..2.0 * TARGET_MS).contains(&(held / 1e6)), "{held}");
    }
}

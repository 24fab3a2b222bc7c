//! How many bytes of input may be under way, found from the delay at the store as TCP Vegas does.
//!
//! Once a store moves all that it can, more transfers only lengthen its queue, in which small runs
//! and the state wait too. So the window closes until that queue is short. A delay that fewer
//! transfers do not shorten is no queue of ours, and is put up with.

use std::time::Duration;

use rebundle_model::Tick;
use rebundle_model::worker_link::StoreDelay;

/// A small run makes about ten trips to the store, one after another.
const TARGET_MS: f64 = 300.0;
const ROUND: Duration = Duration::from_millis(200);
/// A few late transfers are a fault of their own, and hedging's to mend.
const LEAST_TRANSFERS: u32 = 4;
pub(super) const LEAST_BYTES: f64 = 4e6;
/// A cut leaves between these parts of what was under way.
const DEEPEST_CUT: f64 = 0.25;
const SLIGHTEST_CUT: f64 = 0.9;
/// A task uploads long after it was leased, so growth begins at this part a round. It quickens with
/// the square of the time for which the queue has been short.
const FIRST_GROWTH: f64 = 0.01;
const FASTEST_GROWTH: f64 = 0.3;
/// A delay is foreign if it has not halved by the time that this part of the bytes is left.
const TELLING_PART: f64 = 0.125;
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

#[derive(Default)]
pub(super) struct Window {
    /// None while the store keeps up.
    bytes: Option<f64>,
    filled_at: Tick,
    /// Of this round.
    delays: Vec<StoreDelay>,
    began: Tick,
    /// The delay of the last cut, until the tasks that it left over have ended.
    draining: Option<Duration>,
    calm_since: Tick,
    /// The bytes under way and their delay, before the cuts that are yet to show their worth.
    before_cuts: Option<(f64, f64)>,
    /// The least delay since cuts last failed to shorten it.
    foreign_ms: f64,
}

impl Window {
    pub fn bytes(&self) -> Option<f64> {
        self.bytes
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_some()
    }

    pub fn note_room(&mut self, now: Tick, has_room: bool) {
        if !has_room {
            self.filled_at = now;
        } else if self.bytes.is_some() && now - self.filled_at >= REMEMBERED {
            *self = Self { foreign_ms: self.foreign_ms, ..Self::default() };
        } else if let Some(delay) = self.draining.take() {
            // The transfers that end next have still stood in the old queue.
            self.delays.clear();
            self.began = now + delay.min(REMEMBERED) / 2;
        }
    }

    pub fn note(&mut self, now: Tick, delay: StoreDelay, held: f64, measure: Measure) {
        if now < self.began {
            return;
        }
        self.delays.push(delay);
        if now - self.began >= ROUND
            && let Some(ms) = self.typical_ms(measure)
        {
            self.adjust(now, ms, held);
            self.delays.clear();
            self.began = now;
        }
    }

    fn typical_ms(&mut self, measure: Measure) -> Option<f64> {
        let all: u32 = self.delays.iter().map(|it| it.transfers).sum();
        if let Measure::Mean = measure {
            let sum: u64 = self.delays.iter().map(|it| it.mean_ms * u64::from(it.transfers)).sum();
            return (all >= LEAST_TRANSFERS).then(|| sum as f64 / f64::from(all));
        }
        self.delays.sort_unstable_by_key(|it| it.mean_ms);
        let mut counted = 0;
        let middle = self.delays.iter().find(|it| {
            counted += it.transfers;
            2 * counted >= all
        });
        middle.filter(|_| all >= LEAST_TRANSFERS).map(|it| it.mean_ms as f64)
    }

    fn adjust(&mut self, now: Tick, ms: f64, held: f64) {
        self.foreign_ms = self.foreign_ms.min(ms);
        let queue = (ms - self.foreign_ms) / TARGET_MS;
        if queue <= 1.0 {
            (self.before_cuts, self.draining) = (None, None);
            // Calm says nothing of a window that was not filled.
            if self.filled_at < self.began {
                self.calm_since = (self.calm_since + (now - self.began)).min(now);
            }
            if let Some(bytes) = self.bytes.as_mut().filter(|_| self.filled_at >= self.began) {
                let calm = 1.0 + (now - self.calm_since).as_secs_f64();
                *bytes *= 1.0 + (FIRST_GROWTH * calm * calm).min(FASTEST_GROWTH) * (1.0 - queue);
            }
            return;
        }
        self.calm_since = now;
        if self.draining.is_some() {
            // The queue of a burst shows its length only as it ends.
            self.before_cuts.iter_mut().for_each(|before| before.1 = before.1.max(ms));
            return;
        }
        let was_cut = self.before_cuts.is_some();
        let before = self.before_cuts.get_or_insert((held, ms));
        if was_cut && (held <= before.0 * TELLING_PART || self.bytes == Some(LEAST_BYTES)) {
            let (held_before, ms_before) = std::mem::replace(before, (held, ms));
            if ms >= ms_before / 2.0 {
                self.bytes = Some((held_before / 2.0).max(LEAST_BYTES));
                (self.foreign_ms, self.before_cuts) = (ms, None);
                return;
            }
        }
        // Slight cuts would take long to tell a foreign delay.
        let slightest = if was_cut { SLIGHTEST_CUT.powi(3) } else { SLIGHTEST_CUT };
        let part = queue.sqrt().recip().clamp(DEEPEST_CUT, slightest);
        let cut = held.min(self.bytes.unwrap_or(held)) * part;
        (self.bytes, self.filled_at) = (Some(cut.max(LEAST_BYTES)), now);
        self.draining = Some(Duration::from_millis(ms as u64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL_SLOTS: f64 = 4e9;

    /// The mean bytes under way in the second minute, where `delay_ms` follows from those.
    fn settle(window: &mut Window, from_s: u64, delay_ms: impl Fn(f64) -> f64) -> f64 {
        let (mut held, mut sum) = (ALL_SLOTS, 0.0);
        for step in 0..2400 {
            let now = Tick(1000 * from_s + 50 * step);
            // A twentieth of the tasks ends, and others fill the window.
            window.note_room(now, window.bytes().is_none_or(|it| held * 0.95 < it));
            held =
                window.bytes().map_or(ALL_SLOTS, |it| it.clamp(held * 0.95, ALL_SLOTS.max(held)));
            window.note_room(now, window.bytes().is_none_or(|it| held < it));
            window.note(
                now,
                StoreDelay { mean_ms: delay_ms(held) as u64, transfers: 8 },
                held,
                Measure::Median,
            );
            sum += if step >= 1200 { held / 1200.0 } else { 0.0 };
        }
        sum
    }

    #[test]
    fn a_saturated_store_keeps_a_short_queue_and_one_that_recovers_is_filled_again() {
        for bytes_per_ms in [25e3, 1e6, 10e6] {
            let mut window = Window::default();
            let queue_ms = settle(&mut window, 0, |held| held / bytes_per_ms) / bytes_per_ms;
            assert!((0.7 * TARGET_MS..1.3 * TARGET_MS).contains(&queue_ms), "{queue_ms}");
            assert!(settle(&mut window, 120, |_| 20.0) > 0.99 * ALL_SLOTS);
        }
    }

    #[test]
    fn a_store_that_is_slow_whatever_its_load_keeps_its_load() {
        for ms in [150.0, 400.0, 3000.0] {
            let held = settle(&mut Window::default(), 0, |_| ms);
            assert!(held > 0.85 * ALL_SLOTS, "{ms}: {held}");
        }
    }
}

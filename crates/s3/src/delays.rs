//! How long this process's transfers wait at the store, by which the scheduler sizes the load on it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::time::millis;
use rebundle_model::worker_link::StoreDelay;
use tokio::time::Instant;

/// A transfer's delay is what it takes beyond the time for its bytes at this rate.
const BYTES_PER_SECOND: f64 = 20e6;
/// One that is still under way counts once it is this late, since it may go on for long.
const OVERDUE: Duration = Duration::from_millis(500);
/// So that one which hangs does not outweigh all others.
const LONGEST: Duration = Duration::from_secs(10);
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// An older delay says nothing of the store's queue now.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// Past this, the older half is dropped. Only slots ever take them.
const MAX_ENDED: usize = 256;

static DELAYS: Mutex<Delays> =
    Mutex::new(Delays { serial: 0, due: BTreeMap::new(), ended: Vec::new(), taken_at: None });

struct Delays {
    serial: u64,
    /// Of the transfers under way.
    due: BTreeMap<u64, Instant>,
    /// When each ended, and its delay.
    ended: Vec<(Instant, Duration)>,
    taken_at: Option<Instant>,
}

/// The transfers since this last gave any. It does so a few times a second at most.
pub fn take_delays() -> Option<StoreDelay> {
    let (mut all, now) = (DELAYS.lock(), Instant::now());
    if all.taken_at.is_some_and(|at| now - at < REPORT_EVERY) {
        return None;
    }
    let fresh = all.ended.drain(..).filter(|(at, _)| now - *at < FRESH_FOR);
    let mut delays = Vec::from_iter(fresh.map(|(_, delay)| delay));
    delays.extend(all.due.values().map(|due| now - *due).filter(|late| *late >= OVERDUE));
    let sum: Duration = delays.iter().map(|it| LONGEST.min(*it)).sum();
    let mean_ms = millis(sum.checked_div(delays.len() as u32)?);
    all.taken_at = Some(now);
    Some(StoreDelay { mean_ms, transfers: delays.len() as u32 })
}

/// A read or an upload that is under way.
pub struct Transfer(u64);

impl Transfer {
    pub fn begin(bytes: u64) -> Self {
        let due = Instant::now() + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let mut all = DELAYS.lock();
        all.serial += 1;
        let serial = all.serial;
        all.due.insert(serial, due);
        Self(serial)
    }

    /// One that fails or is dropped shows nothing: a refusal is quick on the fullest store.
    pub fn succeed(self) {
        let (mut all, now) = (DELAYS.lock(), Instant::now());
        if all.ended.len() >= MAX_ENDED {
            all.ended.drain(..MAX_ENDED / 2);
        }
        let delay = now - all.due[&self.0];
        all.ended.push((now, delay));
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        DELAYS.lock().due.remove(&self.0);
    }
}

//! How long this process's transfers take, by which the scheduler sizes the load on the store.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::time::millis;
use rebundle_model::worker_link::{Transfer, Transfers};
use tokio::time::Instant;

const REPORT_EVERY: Duration = Duration::from_millis(200);
/// An older one says nothing of the store's queue now.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// Past this, the older half is dropped. Only slots ever take them.
const MAX_ENDED: usize = 256;
/// Past this, a report holds an even sample.
const MAX_REPORTED: usize = 32;

static TRANSFERS: Mutex<Log> =
    Mutex::new(Log { serial: 0, under_way: BTreeMap::new(), ended: Vec::new(), taken_at: None });

struct Log {
    serial: u64,
    /// When each began, and its bytes.
    under_way: BTreeMap<u64, (Instant, u64)>,
    /// With the time of each end.
    ended: Vec<(Instant, Transfer)>,
    taken_at: Option<Instant>,
}

/// The transfers since this last gave any. It does so a few times a second at most.
pub fn take_transfers() -> Option<Transfers> {
    let (mut all, now) = (TRANSFERS.lock(), Instant::now());
    if all.taken_at.is_some_and(|at| now - at < REPORT_EVERY) {
        return None;
    }
    let moved_bytes = all.ended.iter().map(|(_, transfer)| transfer.bytes).sum();
    let fresh = all.ended.drain(..).filter(|(at, _)| now - *at < FRESH_FOR);
    let mut found = Vec::from_iter(fresh.map(|(_, transfer)| transfer));
    let so_far = |&(began, bytes)| Transfer { bytes, ms: millis(now - began), has_ended: false };
    found.extend(all.under_way.values().map(so_far).filter(|it| it.ms >= Transfer::OVERDUE_MS));
    if found.is_empty() && moved_bytes == 0 {
        return None;
    }
    all.taken_at = Some(now);
    let step = found.len().div_ceil(MAX_REPORTED).max(1);
    Some(Transfers { sample: found.into_iter().step_by(step).collect(), moved_bytes })
}

/// Times a read or an upload.
pub struct Stopwatch(u64);

impl Stopwatch {
    pub fn begin(bytes: u64) -> Self {
        let mut all = TRANSFERS.lock();
        all.serial += 1;
        let serial = all.serial;
        all.under_way.insert(serial, (Instant::now(), bytes));
        Self(serial)
    }

    /// A read may ask for more than the object has.
    pub fn resize(&self, bytes: u64) {
        TRANSFERS.lock().under_way.entry(self.0).and_modify(|it| it.1 = bytes);
    }

    /// One that fails or is dropped shows nothing: a refusal is quick on the fullest store.
    pub fn succeed(self) {
        let (mut all, now) = (TRANSFERS.lock(), Instant::now());
        if all.ended.len() >= MAX_ENDED {
            all.ended.drain(..MAX_ENDED / 2);
        }
        let (began, bytes) = all.under_way[&self.0];
        all.ended.push((now, Transfer { bytes, ms: millis(now - began), has_ended: true }));
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        TRANSFERS.lock().under_way.remove(&self.0);
    }
}

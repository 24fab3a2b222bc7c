//! The keys that have been looked for in one side, for its [witness](super::witness).
//!
//! Their memory is charged before it is taken. If there is none, they are forgotten.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::HashMap;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use serde::{Deserialize, Serialize};
use serde_with::{Bytes, serde_as};

use super::keys;

/// Of one side. With more, checking the keys would cost much of what computing the rows does.
const MAX_BYTES: usize = 40 << 20;
/// Memory is charged in such steps, and allocated in those.
const CHARGE_STEP: usize = 16 << 10;
const ALLOCATION_STEP: usize = 16;
const FIRST_SLOTS: usize = 1 << 10;

static CHARGED_IN_SLOT: AtomicUsize = AtomicUsize::new(0);

/// What some probes looked for, in the terms of how their side was held.
#[serde_as]
#[derive(Serialize, Deserialize)]
pub enum SoughtIn {
    /// The hashes of their keys, end to end. Another key with one of those only has a bundle computed.
    Flat(#[serde_as(as = "Bytes")] Vec<u8>, Option<keys::Times>),
    Periods(Option<keys::Times>),
    Index(Vec<KeyRange>),
}

/// A key as an index has it, with the first and last time that followed it. Without a time, those are empty.
#[serde_as]
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    #[serde_as(as = "Bytes")]
    pub key: Box<[u8]>,
    #[serde_as(as = "[Bytes; 2]")]
    pub times: Times,
}

type Times = [Box<[u8]>; 2];

/// Some of the quarter of the operators' pool that the keys of all sides may take.
pub struct Charge {
    memory: MemoryReservation,
    most_in_slot: usize,
}

impl Charge {
    fn new(pool: &Arc<dyn MemoryPool>, limit: usize) -> Self {
        let memory = MemoryConsumer::new("a lookup's sought keys").register(pool);
        Self { memory, most_in_slot: limit / 4 }
    }

    fn try_cover(&mut self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.memory.size()).next_multiple_of(CHARGE_STEP);
        if more == 0 {
            return true;
        }
        self.memory.grow(more);
        CHARGED_IN_SLOT.fetch_add(more, Relaxed) + more <= self.most_in_slot
    }

    fn take(&mut self) -> Self {
        Self { memory: self.memory.take(), most_in_slot: self.most_in_slot }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        CHARGED_IN_SLOT.fetch_sub(self.memory.size(), Relaxed);
    }
}

/// Of a side in memory. Misses are included.
pub struct SoughtHashes {
    /// A hash table, with zero in half of its slots at least. It has none once there were too many.
    slots: Vec<u32>,
    len: usize,
    times: Option<keys::Times>,
    charge: Charge,
}

impl SoughtHashes {
    pub fn new(pool: &Arc<dyn MemoryPool>, limit: usize) -> Self {
        Self { slots: vec![0; FIRST_SLOTS], len: 0, times: None, charge: Charge::new(pool, limit) }
    }

    pub fn add(&mut self, hashes: &[u32], times: Option<keys::Times>) {
        times.into_iter().for_each(|it| it.add_to(&mut self.times));
        for (row, &hash) in hashes.iter().enumerate() {
            keys::fetch_home(&self.slots, hashes, row);
            if 2 * self.len >= self.slots.len() && !self.grow() {
                return;
            }
            self.insert(hash);
        }
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32) {
        let mut slot = keys::home(hash, self.slots.len());
        while self.slots[slot] != hash && self.slots[slot] != 0 {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        self.len += usize::from(self.slots[slot] == 0);
        self.slots[slot] = hash;
    }

    /// Whether it could.
    fn grow(&mut self) -> bool {
        let old = std::mem::take(&mut self.slots);
        // Beside the table lies the one that it grows from, or the list that it becomes.
        let bytes = 6 * size_of_val(&old[..]);
        if old.is_empty() || bytes > MAX_BYTES || !self.charge.try_cover(bytes) {
            self.charge.take();
            return false;
        }
        (self.slots, self.len) = (vec![0; 4 * old.len()], 0);
        old.into_iter().filter(|it| *it != 0).for_each(|it| self.insert(it));
        true
    }

    pub fn take(&mut self) -> Option<(Vec<u8>, Option<keys::Times>, Charge)> {
        let (slots, times) =
            (std::mem::replace(&mut self.slots, vec![0; FIRST_SLOTS]), self.times.take());
        let mut hashes = Vec::with_capacity(std::mem::take(&mut self.len));
        hashes.extend(slots.iter().filter(|it| **it != 0).map(|it| it.to_le_bytes()));
        (!slots.is_empty()).then(|| (hashes.into_flattened(), times, self.charge.take()))
    }
}

/// Of an index on disk. Misses are included.
pub struct SoughtKeys {
    /// How often they have been taken.
    pub round: u32,
    /// None once there were too many.
    times: Option<HashMap<Box<[u8]>, Times>>,
    /// What the table's entries point to.
    boxed_bytes: usize,
    charge: Charge,
}

impl SoughtKeys {
    pub fn new(pool: &Arc<dyn MemoryPool>, limit: usize) -> Self {
        let charge = Charge::new(pool, limit);
        Self { round: 0, times: Some(HashMap::new()), boxed_bytes: 0, charge }
    }

    pub fn is_full(&self) -> bool {
        self.times.is_none()
    }

    pub fn add(&mut self, key: &[u8], time: &[u8]) {
        let Some(times) = &mut self.times else { return };
        match times.get_mut(key) {
            Some([first, _]) if time < &first[..] => *first = time.into(),
            Some([_, last]) if time > &last[..] => *last = time.into(),
            Some(_) => {}
            None => {
                let boxes = [key, time, time].map(|it| it.len().next_multiple_of(ALLOCATION_STEP));
                self.boxed_bytes += boxes.iter().sum::<usize>();
                let growth = if times.len() == times.capacity() { 2 } else { 1 };
                // Beside the table lies the one that it grows from, or the list that it becomes.
                let bytes = 2 * growth * times.allocation_size() + self.boxed_bytes;
                if bytes <= MAX_BYTES && self.charge.try_cover(bytes) {
                    times.insert(key.into(), [time.into(), time.into()]);
                } else {
                    self.times = None;
                    self.charge.take();
                }
            }
        }
    }

    pub fn take(&mut self) -> Option<(Vec<KeyRange>, Charge)> {
        (self.round, self.boxed_bytes) = (self.round + 1, 0);
        let times = self.times.replace(HashMap::new())?;
        let mut all = Vec::from_iter(times.into_iter().map(|(key, times)| KeyRange { key, times }));
        all.sort_unstable();
        Some((all, self.charge.take()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sql::EvenPool;

    #[test]
    fn the_keys_of_all_sides_are_charged_and_fit_a_quarter_of_the_pool() {
        let limit = 4 << 20;
        let pool: Arc<dyn MemoryPool> = Arc::new(EvenPool::new(limit));
        let mut sides = [(); 12].map(|()| SoughtKeys::new(&pool, limit));
        for key in 0..20_000_u64 {
            sides.iter_mut().for_each(|it| it.add(&key.to_be_bytes(), &[]));
            let tables = sides.iter().flat_map(|it| &it.times);
            let held = tables.map(|it| it.allocation_size() + 8 * it.len()).sum();
            assert!((held..=limit / 4).contains(&pool.reserved()), "{key}");
        }
        assert!(sides.iter_mut().all(|it| it.take().is_none()));
        assert_eq!(pool.reserved(), 0);
        sides[0].add(b"key", &[]);
        let (keys, charge) = sides[0].take().unwrap();
        assert_eq!((keys.len(), pool.reserved()), (1, CHARGE_STEP));
        drop(charge);
        assert_eq!(pool.reserved(), 0);
    }
}

//! The catalog's state, with the decoded records that request after request reads again.
//!
//! A plan, a check and an open each read a record for every run that has rows in a table, and so for every
//! refresh that has added a bundle. Such records seldom change. A kept one is used only if its key's last
//! write was durable before the read began, so every reader gets what the state itself would give it.

use std::hash::{BuildHasher, RandomState};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rebundle_catalog_core::{Decode, Decoded, Records, Result};
use rebundle_model::state::{Change, Ticket};
use rebundle_node::{Ended, Snapshot, State};

/// A year of daily refreshes of a hundred tables takes about half.
const KEPT_BYTES: u64 = 256 << 20;
/// About what an entry takes beside its key and its record.
const ENTRY_BYTES: usize = 256;
/// A decoded record takes about so many times its text.
const DECODED_SIZE: usize = 2;
/// Keys and folders share this many notes of their last write. Sharing one only costs a needless read.
const WRITE_NOTES: usize = 1 << 20;

#[derive(Clone)]
pub struct CachedState {
    state: State,
    kept: Arc<KeptRecords>,
}

impl Deref for CachedState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl CachedState {
    pub fn new(state: State) -> Self {
        Self { state, kept: Arc::new(KeptRecords::new()) }
    }

    pub fn plain(&self) -> State {
        self.state.clone()
    }

    pub fn last_writes(&self) -> Arc<LastWrites> {
        self.kept.writes.clone()
    }

    /// For a read that is about to begin.
    pub fn cache(&self) -> RecordCache {
        RecordCache { kept: self.kept.clone(), durable: *self.state.durable().borrow() }
    }

    pub async fn snapshot(&self) -> std::result::Result<CachedSnapshot, Ended> {
        let cache = self.cache();
        Ok(CachedSnapshot { snapshot: self.state.snapshot().await?, cache })
    }
}

#[derive(Clone)]
pub struct CachedSnapshot {
    pub snapshot: Snapshot,
    pub cache: RecordCache,
}

/// For each key and folder, a ticket that is no earlier than that of its last write.
pub struct LastWrites {
    notes: Vec<AtomicU64>,
    hasher: RandomState,
}

impl Default for LastWrites {
    fn default() -> Self {
        let notes = std::iter::repeat_with(AtomicU64::default).take(WRITE_NOTES).collect();
        Self { notes, hasher: RandomState::new() }
    }
}

impl LastWrites {
    /// Before the `changes` are submitted.
    pub fn note(&self, ticket: Ticket, changes: &[Change]) {
        for Change { key, .. } in changes {
            let folders = key.match_indices('/').map(|(at, _)| &key[..=at]);
            for place in folders.chain([key.as_str()]) {
                self.note_of(place).store(ticket.0, Ordering::SeqCst);
            }
        }
    }

    pub fn of(&self, key: &str) -> Ticket {
        Ticket(self.note_of(key).load(Ordering::SeqCst))
    }

    fn note_of(&self, key: &str) -> &AtomicU64 {
        &self.notes[self.hasher.hash_one(key) as usize % WRITE_NOTES]
    }
}

struct KeptRecords {
    records: Cache<String, Entry, BySize>,
    writes: Arc<LastWrites>,
}

impl KeptRecords {
    fn new() -> Self {
        let records = Cache::with_weighter(1 << 16, KEPT_BYTES, BySize);
        Self { records, writes: Arc::default() }
    }
}

#[derive(Clone)]
struct Entry {
    record: Option<Decoded>,
    /// Its key's note when it was read.
    written: Ticket,
    text_bytes: usize,
}

#[derive(Clone)]
struct BySize;

impl Weighter<String, Entry> for BySize {
    fn weight(&self, key: &String, entry: &Entry) -> u64 {
        (ENTRY_BYTES + key.len() + DECODED_SIZE * entry.text_bytes) as u64
    }
}

/// As one reader may use it.
#[derive(Clone)]
pub struct RecordCache {
    kept: Arc<KeptRecords>,
    /// The reader sees at least the writes up to this.
    durable: Ticket,
}

impl RecordCache {
    /// `records` are the reader's own.
    pub fn get(
        &self,
        records: &dyn Records,
        keys: &[String],
        decode: Decode,
    ) -> Result<Vec<Option<Decoded>>> {
        let (mut found, mut unknown) = (vec![None; keys.len()], Vec::new());
        for (place, key) in keys.iter().enumerate() {
            let kept = self.kept.records.get(key);
            match kept.filter(|it| self.settled_write(key) == Some(it.written)) {
                Some(entry) => found[place] = entry.record,
                None => unknown.push(place),
            }
        }
        if unknown.is_empty() {
            return Ok(found);
        }
        let values =
            records.get_many(&Vec::from_iter(unknown.iter().map(|it| keys[*it].clone())))?;
        for (place, value) in unknown.into_iter().zip(values) {
            let key = &keys[place];
            found[place] = value.as_ref().map(|it| decode(key, it)).transpose()?;
            if let Some(written) = self.settled_write(key) {
                let (record, text_bytes) = (found[place].clone(), value.map_or(0, |it| it.len()));
                self.kept.records.insert(key.clone(), Entry { record, written, text_bytes });
            }
        }
        Ok(found)
    }

    /// None if the reader may not see the key's last write.
    fn settled_write(&self, key: &str) -> Option<Ticket> {
        Some(self.kept.writes.of(key)).filter(|it| *it <= self.durable)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_reader_gets_its_own_moments_record_and_a_settled_one_is_decoded_once() {
        let (kept, decodes) = (Arc::new(KeptRecords::new()), Cell::new(0));
        let decode = |_: &str, value: &[u8]| -> Result<Decoded> {
            decodes.set(decodes.get() + 1);
            Ok(Arc::new(value[0]))
        };
        // The state at each ticket has that number under the key.
        let read = |ticket: u8| {
            let cache = RecordCache { kept: kept.clone(), durable: Ticket(ticket.into()) };
            let records = BTreeMap::from([("key".to_owned(), vec![ticket])]);
            let found = cache.get(&records, &["none".into(), "key".into()], &decode).unwrap();
            assert!(found[0].is_none());
            (*found[1].as_ref().unwrap().downcast_ref::<u8>().unwrap(), decodes.take())
        };
        let write = |ticket| kept.writes.note(Ticket(ticket), &[Change::delete("key".into())]);
        write(1);
        assert_eq!([read(1), read(1)], [(1, 1), (1, 0)]);
        write(2);
        assert_eq!([read(1), read(2), read(1), read(2)], [(1, 1), (2, 1), (1, 1), (2, 0)]);
    }
}

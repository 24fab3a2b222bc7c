//! The durable records as the one writer sees them, with those it has just read kept at hand.
//!
//! A commit's records are read three times: ahead of the core, to choose the files to check, and to
//! decide. A read of the state visits many tables, and was most of the catalog's work. A kept value
//! is used only if no write to its key can have landed since the read began. A write replaces it.
//!
//! Short scans are kept likewise, until a write to their folder. Each request repeats those of its runs'
//! histories, and a scan waits for the store.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use lru::LruCache;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rebundle_catalog_core::{Decode, Decoded, Records, Result};
use rebundle_model::Problem;
use rebundle_model::state::{Change, Record, Ticket};
use rebundle_node::State;

use crate::cached::{CachedState, LastWrites};
use crate::stored::Stored;

/// Four for each job of every request that can be under way, and as many again.
const KEPT_RECORDS: NonZeroUsize = NonZeroUsize::new(32_768).unwrap();
const LARGEST_KEPT_BYTES: usize = 8 << 10;
const KEPT_SCANS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const LARGEST_KEPT_SCAN_BYTES: usize = 64 << 10;

const SLOW_READ: Duration = Duration::from_millis(20);

type Value = Option<Vec<u8>>;
/// Its keys and limit.
type Scan = (Range<String>, usize);

pub struct Recent {
    state: State,
    cached: CachedState,
    kept: Arc<Mutex<Kept>>,
    /// The time in reads of the state.
    waited: Counter<f64, AtomicU64>,
}

impl Recent {
    pub fn new(state: &CachedState) -> Self {
        let kept = Arc::new(Mutex::new(Kept::new(state.last_writes())));
        Self {
            state: state.with_own_turns(),
            cached: state.clone(),
            kept,
            waited: Counter::default(),
        }
    }

    /// The loop's view. Its few reads never queue behind the thousands that are made ahead of it.
    pub fn for_the_loop(&self, waited: Counter<f64, AtomicU64>) -> Self {
        Self {
            state: self.state.with_own_turns(),
            cached: self.cached.clone(),
            kept: self.kept.clone(),
            waited,
        }
    }

    fn read<T>(&self, first_key: &str, read: impl FnOnce(Stored) -> T) -> T {
        let started = Instant::now();
        let found = read(Stored::Latest(self.state.clone()));
        let waited = started.elapsed();
        self.waited.inc_by(waited.as_secs_f64());
        if waited > SLOW_READ {
            tracing::debug!(
                first_key,
                ?waited,
                total = self.waited.get(),
                "a read of the state was slow"
            );
        }
        found
    }

    /// Every write of the catalog's records must go through here.
    pub fn submit(&self, ticket: Ticket, changes: Vec<Change>) {
        self.kept.lock().note_writes(ticket, &changes);
        self.state.submit(ticket, changes);
    }
}

impl Records for Recent {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Value>> {
        let known: Vec<_> = keys.iter().map(|key| self.kept.lock().get(key)).collect();
        let unknown = keys.iter().zip(&known).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(key, _)| key.clone()).collect();
        let Some(first) = unknown.first() else { return Ok(known.into_iter().flatten().collect()) };

        let durable = *self.state.durable().borrow();
        let values = self.read(first, |it| it.get_many(&unknown))?;
        for (key, value) in unknown.into_iter().zip(&values) {
            self.kept.lock().keep(key, value, durable);
        }
        let mut values = values.into_iter();
        let read = |known: Option<Value>| known.or_else(|| values.next()).expect("each was read");
        Ok(known.into_iter().map(read).collect())
    }

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        self.cached.cache().get(self, keys, decode)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        let scan = (range, limit);
        if let Some(found) = self.kept.lock().get_scan(&scan) {
            return Ok(found);
        }
        let durable = *self.state.durable().borrow();
        let found = self.read(&scan.0.start, |it| it.scan(scan.0.clone(), limit))?;
        self.kept.lock().keep_scan(scan, &found, durable);
        Ok(found)
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.state.undecodable(evidence).into()
    }
}

struct Kept {
    /// Each with the ticket that was durable when its read began, or that of its write.
    values: LruCache<String, (Value, Ticket)>,
    scans: LruCache<Scan, (Vec<Record>, Ticket)>,
    last_writes: Arc<LastWrites>,
}

impl Kept {
    fn new(last_writes: Arc<LastWrites>) -> Self {
        Self { values: LruCache::new(KEPT_RECORDS), scans: LruCache::new(KEPT_SCANS), last_writes }
    }

    fn note_writes(&mut self, ticket: Ticket, changes: &[Change]) {
        self.last_writes.note(ticket, changes);
        for Change { key, value } in changes {
            // Such as a table or a summary, which the next request reads again.
            if let Some(kept) = self.values.peek_mut(key).filter(|_| is_small(value)) {
                *kept = (value.clone(), ticket);
            }
        }
    }

    fn keep(&mut self, key: String, value: &Value, durable: Ticket) {
        if is_small(value) {
            self.values.put(key, (value.clone(), durable));
        }
    }

    fn get(&mut self, key: &str) -> Option<Value> {
        let written = self.last_writes.of(key);
        let (value, durable) = self.values.get(key)?;
        (written <= *durable).then(|| value.clone())
    }

    fn keep_scan(&mut self, scan: Scan, found: &[Record], durable: Ticket) {
        let bytes: usize = found.iter().map(|(key, value)| key.len() + value.len()).sum();
        if bytes <= LARGEST_KEPT_SCAN_BYTES {
            self.scans.put(scan, (found.to_vec(), durable));
        }
    }

    fn get_scan(&mut self, scan: &Scan) -> Option<Vec<Record>> {
        let written = self.last_writes.of(folder_of(&scan.0)?);
        let (found, durable) = self.scans.get(scan)?;
        (written <= *durable).then(|| found.clone())
    }
}

/// The deepest that has all these keys, with its `/`. The character after that is `0`.
fn folder_of(Range { start, end }: &Range<String>) -> Option<&str> {
    let mut ends = start.rmatch_indices('/').map(|(at, _)| at);
    ends.find(|at| **end <= *format!("{}0", &start[..*at])).map(|at| &start[..=at])
}

fn is_small(value: &Value) -> bool {
    value.as_ref().is_none_or(|value| value.len() <= LARGEST_KEPT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_used_only_if_every_write_to_its_key_was_durable_before_its_read() {
        let (mut kept, old, new) = (Kept::new(Arc::default()), Some(vec![1]), Some(vec![2]));
        kept.keep("key".into(), &old, Ticket(4));
        assert_eq!(kept.get("key"), Some(old.clone()));

        kept.note_writes(Ticket(5), &[Change { key: "key".into(), value: new.clone() }]);
        assert_eq!(kept.get("key"), Some(new.clone()));
        kept.keep("key".into(), &new, Ticket(5));
        assert_eq!(kept.get("key"), Some(new));

        // A slow read, which began before the write landed, ends last.
        kept.keep("key".into(), &old, Ticket(4));
        assert_eq!(kept.get("key"), None);
    }

    #[test]
    fn a_scan_is_used_only_if_every_write_to_its_folder_was_durable_before_it() {
        let cases = [
            ("a/b/1", "a/b/9", "a/b/5", false),
            ("a/b/1", "a/b/9", "a/b/5/deeper", false),
            ("a/b/1", "a/b/9", "a/c/5", true),
            ("a/b/", "a/b0", "a/b/5", false),
            ("a/b/", "a/b0", "a/c/5", true),
            ("a/b/1", "a/c/9", "a/c/5", false),
            ("a/b/1", "b/", "elsewhere", false),
        ];
        for (start, end, written, is_used) in cases {
            let (mut kept, scan) =
                (Kept::new(Arc::default()), (start.to_owned()..end.to_owned(), 9));
            kept.note_writes(Ticket(5), &[Change::delete(written.into())]);
            kept.keep_scan(scan.clone(), &[], Ticket(4));
            assert_eq!(kept.get_scan(&scan).is_some(), is_used, "{scan:?} after {written}");
        }
    }
}

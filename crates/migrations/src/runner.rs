//! Takes one migration through its records, in bounded batches.
//!
//! Each batch is atomic, and holds the place that it reached. So a successor goes on where a crash
//! left off, and no step takes effect twice.

use std::str::FromStr;

use rebundle_model::UnixMillis;
use rebundle_model::state::Change;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::txn::Txn;
use crate::{Records, Result};

/// A batch takes no further step once it has this many, or has written this much.
const STEPS_PER_BATCH: usize = 1000;
const BYTES_PER_BATCH: usize = 4 << 20;

/// Visits each record under a prefix exactly once, in key order.
#[derive(Clone, Copy)]
pub struct Migration {
    /// Its progress is stored under this name, which therefore never changes.
    pub name: &'static str,
    prefix: &'static str,
    step: Step,
}

/// May read and write any record, and sees all that earlier steps wrote. It adds no key under its
/// own prefix.
type Step = fn(&mut Txn, &Visit) -> Result<Next>;

/// One call of a step.
pub(crate) struct Visit<'a> {
    prefix: &'a str,
    pub key: &'a str,
    value: &'a [u8],
    /// Zero at first, and then whatever [`Next::Part`] said.
    pub part: u64,
}

pub(crate) enum Next {
    Record,
    /// The same record again, perhaps in another batch or term. This is how a step bounds work
    /// that grows with a table.
    Part(u64),
}

impl Visit<'_> {
    pub fn record<T: DeserializeOwned>(&self, txn: &Txn) -> Result<T> {
        txn.decode(self.key, self.value)
    }

    /// What the key has after the prefix.
    pub fn id<T: FromStr>(&self, txn: &Txn) -> Result<T> {
        let id = self.key[self.prefix.len()..].parse();
        id.map_err(|_| txn.damaged(format!("record `{}` has no ID in its key", self.key)))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Progress {
    /// The first key that has not been looked at.
    Reached(String),
    /// A record, and its first part that has not been done.
    Within(String, u64),
    Done,
}

impl Migration {
    pub(crate) const fn new(name: &'static str, prefix: &'static str, step: Step) -> Self {
        Self { name, prefix, step }
    }

    /// What to write next, atomically, or None once it is done. `records` must show every batch
    /// that was written before.
    pub fn next_batch(
        &self,
        records: &dyn Records,
        now: UnixMillis,
    ) -> Result<Option<Vec<Change>>> {
        let key = format!("migration/{}", self.name);
        let mut txn = Txn::new(now, records);
        let (from, part) = match txn.find(&key)? {
            None => (self.prefix.to_owned(), 0),
            Some(Progress::Reached(from)) => (from, 0),
            Some(Progress::Within(from, part)) => (from, part),
            Some(Progress::Done) => return Ok(None),
        };
        let progress = self.advance(&mut txn, from, part)?;
        txn.put(key, &progress);
        Ok(Some(txn.finish()))
    }

    fn advance(&self, txn: &mut Txn, from: String, mut part: u64) -> Result<Progress> {
        let Self { prefix, step, .. } = *self;
        let (mut progress, mut steps) = (Progress::Done, 0);
        let page = txn.scan(from..format!("{prefix}{}", char::MAX), STEPS_PER_BATCH)?;
        txn.preload(page.iter().map(|(key, _)| key.clone()))?;
        for (key, _) in page {
            progress = Progress::Reached(format!("{key}\0"));
            // An earlier step may have changed it since the scan.
            while let Some(value) = txn.get(&key)? {
                if steps == STEPS_PER_BATCH || txn.bytes_written() >= BYTES_PER_BATCH {
                    return Ok(Progress::Within(key, part));
                }
                steps += 1;
                match step(txn, &Visit { prefix, key: &key, value: &value, part })? {
                    Next::Record => break,
                    Next::Part(next) => part = next,
                }
            }
            part = 0;
        }
        Ok(progress)
    }
}

pub(crate) fn delete(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    txn.delete(visit.key.to_owned());
    Ok(Next::Record)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type State = BTreeMap<String, Vec<u8>>;

    /// Adds 1, 2 and 3 to each count, and to a total, so a part that is repeated or left out shows.
    const ADD: Migration = Migration::new("add", "reserved-by/", |txn, visit| {
        let (count, total) = (visit.record::<u64>(txn)?, txn.find("total")?);
        txn.put(visit.key.into(), &(count + visit.part + 1));
        txn.put("total".into(), &(total.unwrap_or(0) + visit.part + 1));
        Ok(if visit.part < 2 { Next::Part(visit.part + 1) } else { Next::Record })
    });

    fn counts(users: u64) -> State {
        (0..users).map(|n| (format!("reserved-by/user{n}"), b"0".to_vec())).collect()
    }

    /// Each batch is lost once, as in a crash, and worked out again from the records alone.
    fn run_with_crashes(migration: Migration, state: &mut State) -> Vec<usize> {
        let mut sizes = Vec::new();
        while let Some(lost) = migration.next_batch(state, UnixMillis(0)).unwrap() {
            let batch = migration.next_batch(state, UnixMillis(0)).unwrap().unwrap();
            assert_eq!(batch, lost);
            sizes.push(batch.iter().flat_map(|it| &it.value).map(Vec::len).sum());
            state.extend(batch.into_iter().map(|it| (it.key, it.value.unwrap())));
        }
        sizes
    }

    #[test]
    fn a_migration_that_crashes_at_every_write_does_each_part_of_each_record_once() {
        let mut state = counts(2500);
        let neighbours = ["reserved-by", "reserved-by0"];
        state.extend(neighbours.map(|key| (key.into(), b"0".to_vec())));
        assert!(run_with_crashes(ADD, &mut state).len() > 7);
        assert!(counts(2500).keys().all(|key| state[key] == b"6"));
        assert_eq!(state["total"], (2500 * 6).to_string().as_bytes());
        assert!(neighbours.iter().all(|key| state[*key] == b"0"));
    }

    #[test]
    fn a_batch_ends_once_it_is_large() {
        let large = Migration::new("large", "reserved-by/", |txn, visit| {
            txn.put(format!("large/{}", visit.part), &"x".repeat(BYTES_PER_BATCH / 2));
            Ok(if visit.part < 5 { Next::Part(visit.part + 1) } else { Next::Record })
        });
        let sizes = run_with_crashes(large, &mut counts(1));
        assert!(sizes.iter().map(|it| it / BYTES_PER_BATCH).eq([1, 1, 1, 0]), "{sizes:?}");
    }

    #[test]
    #[should_panic(expected = "damaged: record `reserved-by/user1`")]
    fn a_record_that_a_migration_cannot_read_halts_it_before_its_batch_is_written() {
        let mut state = counts(2);
        state.insert("reserved-by/user1".into(), b"two".to_vec());
        let _ = ADD.next_batch(&state, UnixMillis(0));
    }
}

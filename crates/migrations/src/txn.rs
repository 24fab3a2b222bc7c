//! One atomic batch of a migration. It reads its own writes, and then the store.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::Range;

use rebundle_model::state::{Change, Record};
use rebundle_model::{Problem, UnixMillis};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Result;

/// Under this prefix, a step can get the scheduler's records.
pub const SCHEDULERS: &str = "scheduler/";

/// The catalog's durable records, with the scheduler's under [`SCHEDULERS`].
pub trait Records {
    /// One value for each key. Asking for many at once lets a remote store overlap its reads.
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>>;

    /// The first `limit` records in `range`, in key order.
    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>>;

    /// A record is missing, or cannot be decoded. No restart would cure that, so a server halts.
    fn damaged(&self, evidence: String) -> Problem {
        panic!("the catalog's state is damaged: {evidence}")
    }
}

impl Records for BTreeMap<String, Vec<u8>> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        Ok(keys.iter().map(|key| self.get(key).cloned()).collect())
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        Ok(self.range(range).take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}

/// Keys and their values. None is absent.
type Batch = BTreeMap<String, Option<Vec<u8>>>;

pub struct Txn<'a> {
    pub now: UnixMillis,
    stored: &'a dyn Records,
    preloaded: Batch,
    writes: Batch,
}

/// Every key that starts with `folder/`. The character after `/` is `0`.
pub fn under(folder: &str) -> Range<String> {
    format!("{folder}/")..format!("{folder}0")
}

impl<'a> Txn<'a> {
    pub fn new(now: UnixMillis, stored: &'a dyn Records) -> Self {
        Self { now, stored, preloaded: Batch::new(), writes: Batch::new() }
    }

    /// Reads many keys in one round trip, so that later reads of them cost none.
    pub fn preload(&mut self, keys: impl IntoIterator<Item = String>) -> Result<()> {
        let keys = Vec::from_iter(keys);
        let values = self.get_many(&keys)?;
        self.preloaded.extend(zip(keys, values));
        Ok(())
    }

    pub fn find<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self.find_many([key.to_owned()])?.pop().flatten())
    }

    pub fn has(&self, key: &str) -> Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    pub fn get(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.get_many(&[key.to_owned()])?.pop().flatten())
    }

    pub fn find_many<T: DeserializeOwned>(
        &self,
        keys: impl IntoIterator<Item = String>,
    ) -> Result<Vec<Option<T>>> {
        let keys = Vec::from_iter(keys);
        let found = zip(&keys, self.get_many(&keys)?);
        found.map(|(key, value)| value.map(|it| self.decode(key, &it)).transpose()).collect()
    }

    /// A record that another one refers to.
    pub fn require<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        self.find(key)?.ok_or_else(|| self.damaged(format!("record `{key}` is missing")))
    }

    pub fn first<T: DeserializeOwned>(&self, keys: Range<String>, limit: usize) -> Result<Vec<T>> {
        self.scan(keys, limit)?.iter().map(|(key, value)| self.decode(key, value)).collect()
    }

    pub fn all<T: DeserializeOwned>(&self, keys: Range<String>) -> Result<Vec<T>> {
        self.first(keys, usize::MAX)
    }

    pub fn decode<T: DeserializeOwned>(&self, key: &str, value: &[u8]) -> Result<T> {
        serde_json::from_slice(value)
            .map_err(|error| self.damaged(format!("record `{key}`: {error}")))
    }

    pub fn put(&mut self, key: String, record: &impl Serialize) {
        let Change { key, value } = Change::put(key, record);
        self.writes.insert(key, value);
    }

    /// Changes some fields of a record, and keeps all others.
    pub fn edit(&mut self, key: String, change: impl FnOnce(&mut Value)) -> Result<()> {
        let mut record = self.require(&key)?;
        change(&mut record);
        self.put(key, &record);
        Ok(())
    }

    pub fn delete(&mut self, key: String) {
        self.writes.insert(key, None);
    }

    /// Deletes a record, and gives what it had.
    pub fn take<T: DeserializeOwned>(&mut self, key: String) -> Result<Option<T>> {
        let record = self.find(&key);
        self.delete(key);
        record
    }

    pub fn take_first<T: DeserializeOwned>(
        &mut self,
        keys: Range<String>,
        limit: usize,
    ) -> Result<Vec<T>> {
        let records = self.scan(keys, limit)?;
        records.iter().for_each(|(key, _)| self.delete(key.clone()));
        records.iter().map(|(key, value)| self.decode(key, value)).collect()
    }

    pub fn bytes_written(&self) -> usize {
        self.writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
    }

    pub fn finish(mut self) -> Vec<Change> {
        let now = self.now;
        self.put("last-write".into(), &now);
        self.writes.into_iter().map(|(key, value)| Change { key, value }).collect()
    }
}

impl Records for Txn<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let known = |key: &String| self.writes.get(key).or_else(|| self.preloaded.get(key));
        let unknown = Vec::from_iter(keys.iter().filter(|it| known(it).is_none()).cloned());
        let stored =
            if unknown.is_empty() { Vec::new() } else { self.stored.get_many(&unknown)? };
        let mut stored = stored.into_iter();
        let values = keys.iter().map(|key| known(key).cloned().or_else(|| stored.next()));
        Ok(values.map(|value| value.expect("the store gives a value for each key")).collect())
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        let newer = self.writes.range(range.clone());
        // Each newer change can hide one stored record.
        let stored = self.stored.scan(range, limit.saturating_add(newer.clone().count()))?;
        let mut merged: Batch = stored.into_iter().map(|(key, value)| (key, Some(value))).collect();
        merged.extend(newer.map(|(key, value)| (key.clone(), value.clone())));
        Ok(merged.into_iter().filter_map(|(key, value)| Some((key, value?))).take(limit).collect())
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.stored.damaged(evidence)
    }
}

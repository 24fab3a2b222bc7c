//! One atomic change to the records.
//!
//! A transaction reads its own writes, then earlier batches that are not durable yet, then the
//! store. Dropping it changes nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rebundle_model::state::{Change, Record, Ticket};
use rebundle_model::table::TableVersion;
use rebundle_model::{Problem, UnixMillis};

use crate::state::keys::{self, Key, Keys};
use crate::state::long_reads::LongReads;
use crate::state::paged::{OpenPages, Paged, Slot};
use crate::state::records::{Step, StepKind, Stored, Table, TableKind};
use crate::state::store::{self, Decode, Decoded};
use crate::{Note, Rare, Records, Result};

/// Keys and their new values. None deletes.
pub type Batch = BTreeMap<String, Option<Vec<u8>>>;

/// Whether a transaction that has [finished](Txn::finish) with these wrote nothing of its own.
pub fn only_confirms(changes: &[Change]) -> bool {
    matches!(changes, [only] if only.key == String::from(keys::last_write()))
}

pub struct Txn<'a> {
    pub now: UnixMillis,
    stored: &'a dyn Records,
    /// Oldest first.
    in_flight: &'a VecDeque<(Ticket, Batch)>,
    preloaded: Batch,
    writes: Batch,
    pages: OpenPages,
    notes: Vec<Note>,
}

impl<'a> Txn<'a> {
    pub fn new(
        now: UnixMillis,
        stored: &'a dyn Records,
        in_flight: &'a VecDeque<(Ticket, Batch)>,
    ) -> Self {
        let is_hidden = stored.open_pages().is_some_and(OpenPages::have_changed);
        assert!(!is_hidden, "the transaction beneath has not closed its pages");
        let (preloaded, writes, pages, notes) = Default::default();
        Self { now, stored, in_flight, preloaded, writes, pages, notes }
    }

    /// Reads many keys in one round trip, so that later reads of them cost none.
    pub fn preload(&mut self, keys: impl IntoIterator<Item = impl Into<String>>) -> Result<()> {
        let keys: Vec<String> = keys.into_iter().map(Into::into).collect();
        let values = self.get_many(&keys)?;
        self.preloaded.extend(keys.into_iter().zip(values));
        Ok(())
    }

    /// Likewise, in a few.
    pub fn open<T: Paged>(&mut self, slots: impl IntoIterator<Item = Slot<T>>) -> Result<()> {
        self.pages.open(self, &Vec::from_iter(slots))
    }

    /// None deletes.
    pub fn set<T: Paged>(&mut self, slot: Slot<T>, record: impl Into<Option<T>>) -> Result<()> {
        let own = self.pages.set(self, &slot, record.into())?;
        self.writes.extend(own.map(|it| (it.key, it.value)));
        Ok(())
    }

    /// Turns what has been [set](Self::set) into ordinary writes, which a transaction on top can see.
    pub fn close_pages(&mut self) {
        let changes = std::mem::take(&mut self.pages).into_changes();
        self.writes.extend(changes.map(|it| (it.key, it.value)));
    }

    pub fn put<T: Stored>(&mut self, key: Key<T>, record: &T) {
        let Change { key, value } = Change::put(key.into(), record);
        self.writes.insert(key, value);
    }

    pub fn delete<T>(&mut self, key: Key<T>) {
        self.writes.insert(key.into(), None);
    }

    /// Returns the last key that it deleted, if it stopped at `limit`.
    pub fn delete_first<T>(&mut self, keys: Keys<T>, limit: usize) -> Result<Option<String>> {
        self.close_pages();
        let records = self.scan(keys.into(), limit)?;
        let last = records.last().filter(|_| records.len() == limit).map(|(key, _)| key.clone());
        self.writes.extend(records.into_iter().map(|(key, _)| (key, None)));
        Ok(last)
    }

    /// Raises the table's version and logs how to undo that. The caller stores the table.
    pub fn advance(&mut self, table: &mut Table, kind: StepKind) -> Result<()> {
        table.version = TableVersion(table.version.0 + 1);
        table.changed_at = self.now;
        if !matches!(kind, StepKind::Swap { .. }) {
            self.make_due(table);
        }
        let step = Step { version: table.version, at: self.now, kind };
        self.set(keys::step(table.id, table.version), step)
    }

    /// Has the present version shown to readers who do not ask the catalog. Swaps wait for this, and
    /// no other step does. The caller stores the table.
    pub fn make_due(&mut self, table: &mut Table) {
        if let TableKind::Target(target) = &mut table.kind {
            target.due = table.version;
            self.note(Note::Due(table.id));
        }
    }

    pub fn note(&mut self, note: Note) {
        self.notes.push(note);
    }

    pub fn rare(&mut self, path: Rare) {
        self.note(Note::Rare(path));
    }

    /// The batch is never empty: a deposed process cannot make it durable, and so cannot give an
    /// answer that rests only on what it read.
    pub fn finish(mut self) -> (Batch, Vec<Note>) {
        let now = self.now;
        self.put(keys::last_write(), &now);
        self.close_pages();
        if self.writes.range(Range::from(keys::names())).next().is_some() {
            self.note(Note::Named);
        }
        (self.writes, self.notes)
    }

    /// Takes over what a transaction on top of this one has finished with.
    pub fn absorb(&mut self, (writes, notes): (Batch, Vec<Note>)) {
        self.close_pages();
        self.writes.extend(writes);
        self.notes.extend(notes);
    }

    /// Oldest first.
    fn layers(&self) -> impl DoubleEndedIterator<Item = &Batch> {
        self.in_flight.iter().map(|(_, batch)| batch).chain([&self.preloaded, &self.writes])
    }
}

impl Records for Txn<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let known: Vec<_> =
            keys.iter().map(|key| self.layers().rev().find_map(|layer| layer.get(key))).collect();
        let unknown: Vec<String> = std::iter::zip(keys, &known)
            .filter(|(_, value)| value.is_none())
            .map(|(key, _)| key.clone())
            .collect();
        let stored =
            if unknown.is_empty() { Vec::new() } else { self.stored.get_many(&unknown)? };
        let mut stored = stored.into_iter();
        let values = known.into_iter().map(|value| value.cloned().or_else(|| stored.next()));
        Ok(values.map(|value| value.expect("the store gives a value for each key")).collect())
    }

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        let is_newer = |key: &String| self.layers().any(|layer| layer.contains_key(key));
        let (newer, stored): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(is_newer);
        let mut newer = store::decoded(&newer, &self.get_many(&newer)?, decode)?.into_iter();
        let stored = if stored.is_empty() {
            Vec::new()
        } else {
            self.stored.get_decoded(&stored, decode)?
        };
        let mut stored = stored.into_iter();
        let values =
            keys.iter().map(|key| if is_newer(key) { newer.next() } else { stored.next() });
        Ok(values.map(|value| value.expect("each key was read")).collect())
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        let newer: BTreeMap<_, _> =
            self.layers().flat_map(|layer| layer.range(range.clone())).collect();
        // Each newer change can hide one stored record.
        let stored = self.stored.scan(range, limit.saturating_add(newer.len()))?;
        let mut merged: Batch = stored.into_iter().map(|(key, value)| (key, Some(value))).collect();
        merged.extend(newer.into_iter().map(|(key, value)| (key.clone(), value.clone())));
        Ok(merged.into_iter().filter_map(|(key, value)| Some((key, value?))).take(limit).collect())
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.stored.damaged(evidence)
    }

    fn lacks(&self, key: &str) -> Problem {
        self.stored.lacks(key)
    }

    fn long_reads(&self) -> Option<&LongReads> {
        self.stored.long_reads()
    }

    fn open_pages(&self) -> Option<&OpenPages> {
        Some(&self.pages)
    }
}

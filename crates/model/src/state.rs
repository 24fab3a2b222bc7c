//! How a state machine's durable records reach the store, or the simulator's stand-in for it.

use serde::Serialize;

/// Begins the keys of the workers that a successor waits for. Nothing is lost with those.
pub const WORKERS: &str = "live/worker/";

/// One record to write, or with no value to delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: String,
    pub value: Option<Vec<u8>>,
}

impl Change {
    /// Records are JSON, so that a later release can add fields.
    pub fn put(key: String, record: &impl Serialize) -> Self {
        let value = serde_json::to_vec(record).expect("records have only string keys");
        Self { key, value: Some(value) }
    }

    pub fn delete(key: String) -> Self {
        Self { key, value: None }
    }
}

/// A stored key and its value.
pub type Record = (String, Vec<u8>);

/// Names one atomic batch of changes.
///
/// Batches become durable in ticket order. A batch that fails, or whose fate is unknown, ends the
/// process's term: its successor starts from whatever the store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// How far one role's state has come. It only rises, unless the store has lost writes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize,
)]
pub struct StateVersion(pub u64);

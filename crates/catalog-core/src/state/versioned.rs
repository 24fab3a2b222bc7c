//! Lists that each version of a source has, and that an append changes only in one place.
//!
//! The newest version has its list whole. An older one has only what differs from the next, so the
//! retained versions cost what they changed, and the oldest can go without touching the others.

use std::iter::zip;

use rebundle_model::table::TableVersion;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys::{self, Key};
use crate::state::records::Stored;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Versioned<T> {
    Whole(Vec<T>),
    /// The next version's list, with `entries` in place of those from `start` to `end`.
    Spliced {
        start: usize,
        end: usize,
        entries: Vec<T>,
    },
}

/// A record that holds one.
pub trait Record: Stored + From<Versioned<Self::Entry>> + Into<Versioned<Self::Entry>> {
    type Entry: Clone + PartialEq;
}

pub fn load<R: Record>(
    records: &dyn Records,
    key: impl Fn(TableVersion) -> Key<R>,
    version: TableVersion,
) -> Result<Option<Vec<R::Entry>>> {
    let mut chain = match records.find(&key(version))?.map(Into::into) {
        None => return Ok(None),
        Some(Versioned::Whole(list)) => return Ok(Some(list)),
        Some(Versioned::Spliced { .. }) => {
            records.all(keys::between(key(version), key(TableVersion(u64::MAX))))?
        }
    };
    let mut list = Vec::new();
    while let Some(record) = chain.pop() {
        match record.into() {
            Versioned::Whole(whole) => list = whole,
            Versioned::Spliced { start, end, entries } => drop(list.splice(start..end, entries)),
        }
    }
    Ok(Some(list))
}

/// No other version's list changes.
pub fn store<R: Record>(
    txn: &mut Txn,
    key: impl Fn(TableVersion) -> Key<R>,
    version: TableVersion,
    list: &[R::Entry],
) -> Result<()> {
    let before = TableVersion(version.0 - 1);
    if let Some(older) = load(txn, &key, before)? {
        let start = zip(&older, list).take_while(|(a, b)| a == b).count();
        let tails = zip(older[start..].iter().rev(), list[start..].iter().rev());
        let tail = tails.take_while(|(a, b)| a == b).count();
        let (end, entries) = (list.len() - tail, older[start..older.len() - tail].to_vec());
        txn.put(key(before), &Versioned::Spliced { start, end, entries }.into());
    }
    txn.put(key(version), &Versioned::Whole(list.to_vec()).into());
    Ok(())
}

//! Lists that each version of an import has. The newest has its list whole, and an older one only
//! what differs from the next.

use std::iter::zip;

use rebundle_model::table::TableVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::txn::{Txn, under};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Versioned<T> {
    Whole(Vec<T>),
    /// The next version's list, with `entries` in place of those from `start` to `end`.
    Spliced {
        start: usize,
        end: usize,
        entries: Vec<T>,
    },
}

fn key(folder: &str, version: TableVersion) -> String {
    format!("{folder}/{:020}", version.0)
}

pub fn load<T: DeserializeOwned>(
    txn: &Txn,
    folder: &str,
    version: TableVersion,
) -> Result<Option<Vec<T>>> {
    let chain = match txn.find(&key(folder, version))? {
        None => return Ok(None),
        Some(Versioned::Whole(list)) => return Ok(Some(list)),
        Some(Versioned::Spliced { .. }) => txn.all(key(folder, version)..under(folder).end)?,
    };
    let mut list = Vec::new();
    for record in chain.into_iter().rev() {
        match record {
            Versioned::Whole(whole) => list = whole,
            Versioned::Spliced { start, end, entries } => drop(list.splice(start..end, entries)),
        }
    }
    Ok(Some(list))
}

/// No other version's list changes.
pub fn store<T: Clone + PartialEq + Serialize + DeserializeOwned>(
    txn: &mut Txn,
    folder: &str,
    version: TableVersion,
    list: Vec<T>,
) -> Result<()> {
    let before = TableVersion(version.0 - 1);
    if let Some(older) = load::<T>(txn, folder, before)? {
        let start = zip(&older, &list).take_while(|(a, b)| a == b).count();
        let tails = zip(older[start..].iter().rev(), list[start..].iter().rev());
        let tail = tails.take_while(|(a, b)| a == b).count();
        let (end, entries) = (list.len() - tail, older[start..older.len() - tail].to_vec());
        txn.put(key(folder, before), &Versioned::Spliced { start, end, entries });
    }
    txn.put(key(folder, version), &Versioned::Whole(list));
    Ok(())
}

//! How the catalog reads its records.

use std::collections::BTreeMap;
use std::ops::Range;

use rebundle_model::Problem;
use rebundle_model::state::Record;
use serde::de::DeserializeOwned;

use crate::Result;
use crate::state::keys::{Key, Keys};
use crate::state::long_reads::LongReads;
use crate::state::records::Stored;

/// The durable records. A failed read is an `Unavailable` problem, and changes nothing.
pub trait Records {
    /// One value for each key. Asking for many at once lets a remote store overlap its reads.
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>>;

    /// The first `limit` records in `range`, in key order.
    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>>;

    /// A record cannot be decoded. No restart would cure that, so a server halts.
    fn damaged(&self, evidence: String) -> Problem {
        panic!("the catalog's state is damaged: {evidence}")
    }

    /// Only the loop's own view has them. On any other, a long read is made at once.
    fn long_reads(&self) -> Option<&LongReads> {
        None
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

/// Reads with each key's own type.
pub(crate) trait Typed: Records {
    fn find<T: Stored>(&self, key: &Key<T>) -> Result<Option<T>> {
        Ok(self.find_many([key.clone()])?.pop().flatten())
    }

    fn find_many<T: Stored>(
        &self,
        keys: impl IntoIterator<Item = Key<T>>,
    ) -> Result<Vec<Option<T>>> {
        let keys: Vec<String> = keys.into_iter().map(String::from).collect();
        let values = self.get_many(&keys)?;
        let decode =
            |(key, value): (&String, Option<Vec<u8>>)| value.map(|it| self.decode(key, &it));
        keys.iter().zip(values).map(decode).map(Option::transpose).collect()
    }

    /// A record that another one refers to.
    fn require<T: Stored>(&self, key: &Key<T>) -> Result<T> {
        Ok(self.find(key)?.unwrap_or_else(|| panic!("the catalog's state lacks {key}")))
    }

    fn first<T: Stored>(&self, keys: Keys<T>, limit: usize) -> Result<Vec<T>> {
        let records = self.scan(keys.into(), limit)?;
        records.iter().map(|(key, value)| self.decode(key, value)).collect()
    }

    fn all<T: Stored>(&self, keys: Keys<T>) -> Result<Vec<T>> {
        self.first(keys, usize::MAX)
    }

    fn decode<T: DeserializeOwned>(&self, key: &str, value: &[u8]) -> Result<T> {
        serde_json::from_slice(value)
            .map_err(|error| self.damaged(format!("record `{key}`: {error}")))
    }
}

impl<R: Records + ?Sized> Typed for R {}

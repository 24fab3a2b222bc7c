//! How the catalog reads its records.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use rebundle_model::Problem;
use rebundle_model::state::Record;
use serde::de::DeserializeOwned;

use crate::Result;
use crate::state::keys::{Key, Keys};
use crate::state::long_reads::LongReads;
use crate::state::paged::OpenPages;
use crate::state::records::Stored;

/// A record in memory, which many readers share.
pub type Decoded = Arc<dyn Any + Send + Sync>;
/// It is given a key and its value.
pub type Decode<'a> = &'a dyn Fn(&str, &[u8]) -> Result<Decoded>;

/// The durable records. A failed read is an `Unavailable` problem, and changes nothing.
pub trait Records {
    /// One value for each key. Asking for many at once lets a remote store overlap its reads.
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>>;

    /// The first `limit` records in `range`, in key order.
    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>>;

    /// As [`Self::get_many`]. A server may give what it has decoded before, if the value is still the same.
    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        decoded(keys, &self.get_many(keys)?, decode)
    }

    /// A record cannot be decoded. No restart would cure that, so a server halts.
    fn damaged(&self, evidence: String) -> Problem {
        panic!("the catalog's state is damaged: {evidence}")
    }

    /// A record that another one refers to is not there.
    fn lacks(&self, key: &str) -> Problem {
        panic!("the catalog's state lacks {key}")
    }

    /// May call `read` with these records for the numbers below `count`, several at once. See [`at_once`].
    fn fan_out(&self, _count: usize, _read: &(dyn Fn(&dyn Records, usize) + Sync)) {}

    /// Only the loop's own view has them. On any other, a long read is made at once.
    fn long_reads(&self) -> Option<&LongReads> {
        None
    }

    /// Only a transaction has them. They may be newer than what the methods above give.
    fn open_pages(&self) -> Option<&OpenPages> {
        None
    }
}

/// The `values` are those of the `keys`.
pub fn decoded(
    keys: &[String],
    values: &[Option<Vec<u8>>],
    decode: Decode,
) -> Result<Vec<Option<Decoded>>> {
    let each = keys.iter().zip(values);
    each.map(|(key, value)| value.as_ref().map(|it| decode(key, it)).transpose()).collect()
}

/// Reads something for each of many `items`, as at one moment. With a distant store, their waits overlap.
pub(crate) fn at_once<T: Sync, U: Send + Sync>(
    records: &dyn Records,
    items: &[T],
    read: impl Fn(&dyn Records, &T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let found = Vec::from_iter(items.iter().map(|_| OnceLock::new()));
    records.fan_out(items.len(), &|records, at| drop(found[at].set(read(records, &items[at]))));
    let each = found.into_iter().zip(items);
    each.map(|(found, item)| found.into_inner().unwrap_or_else(|| read(records, item))).collect()
}

impl Records for BTreeMap<String, Vec<u8>> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        Ok(keys.iter().map(|key| self.get(key).cloned()).collect())
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        Ok(self.range(range).take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}

/// For a reader beside the loop that has no snapshot. Writes may land between its reads, so records that
/// disagree prove no damage.
pub(crate) struct Changing<'a>(pub &'a dyn Records);

impl Records for Changing<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.0.get_many(keys)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.0.scan(range, limit)
    }

    fn damaged(&self, evidence: String) -> Problem {
        Problem::unavailable(evidence)
    }

    fn lacks(&self, key: &str) -> Problem {
        Problem::unavailable(format!("{key} may not be durable yet"))
    }
}

/// Names one record.
pub(crate) trait Address: Clone {
    type Record;

    fn read<R: Records + ?Sized>(records: &R, all: &[Self]) -> Result<Vec<Option<Self::Record>>>;

    fn read_one<R: Records + ?Sized>(&self, records: &R) -> Result<Option<Self::Record>> {
        Ok(Self::read(records, std::slice::from_ref(self))?.pop().flatten())
    }
}

/// Names a range of records.
pub(crate) trait Addresses {
    type Record;

    fn read<R: Records + ?Sized>(self, records: &R, limit: usize) -> Result<Vec<Self::Record>>;
}

impl<T: Stored> Address for Key<T> {
    type Record = T;

    fn read<R: Records + ?Sized>(records: &R, keys: &[Self]) -> Result<Vec<Option<T>>> {
        let keys: Vec<String> = keys.iter().cloned().map(String::from).collect();
        let values = records.get_many(&keys)?;
        let decode =
            |(key, value): (&String, Option<Vec<u8>>)| value.map(|it| records.decode(key, &it));
        keys.iter().zip(values).map(decode).map(Option::transpose).collect()
    }
}

impl<T: Stored> Addresses for Keys<T> {
    type Record = T;

    fn read<R: Records + ?Sized>(self, records: &R, limit: usize) -> Result<Vec<T>> {
        let found = records.scan(self.into(), limit)?;
        found.iter().map(|(key, value)| records.decode(key, value)).collect()
    }
}

/// Reads with each key's own type.
pub(crate) trait Typed: Records {
    fn find<A: Address>(&self, key: &A) -> Result<Option<A::Record>> {
        key.read_one(self)
    }

    fn find_many<A: Address>(
        &self,
        keys: impl IntoIterator<Item = A>,
    ) -> Result<Vec<Option<A::Record>>> {
        A::read(self, &Vec::from_iter(keys))
    }

    /// For records that seldom change, and of which each request reads one for every earlier run or append.
    fn find_shared<T: Stored + Send + Sync + 'static>(
        &self,
        keys: impl IntoIterator<Item = Key<T>>,
    ) -> Result<Vec<Option<Arc<T>>>> {
        let keys = Vec::from_iter(keys.into_iter().map(String::from));
        let decode = |key: &str, value: &[u8]| -> Result<Decoded> {
            Ok(Arc::new(self.decode::<T>(key, value)?))
        };
        let typed = |it: Decoded| it.downcast::<T>().expect("a key has one type");
        Ok(self.get_decoded(&keys, &decode)?.into_iter().map(|it| it.map(typed)).collect())
    }

    /// Likewise, for one.
    fn find_copy<T: Stored + Clone + Send + Sync + 'static>(
        &self,
        key: Key<T>,
    ) -> Result<Option<T>> {
        Ok(self.find_shared([key])?.pop().flatten().map(Arc::unwrap_or_clone))
    }

    /// A record that another one refers to.
    fn require<A: Address + Display>(&self, key: &A) -> Result<A::Record> {
        self.find(key)?.ok_or_else(|| self.lacks(&key.to_string()))
    }

    fn first<A: Addresses>(&self, keys: A, limit: usize) -> Result<Vec<A::Record>> {
        keys.read(self, limit)
    }

    fn all<A: Addresses>(&self, keys: A) -> Result<Vec<A::Record>> {
        self.first(keys, usize::MAX)
    }

    fn decode<T: DeserializeOwned>(&self, key: &str, value: &[u8]) -> Result<T> {
        serde_json::from_slice(value)
            .map_err(|error| self.damaged(format!("record `{key}`: {error}")))
    }
}

impl<R: Records + ?Sized> Typed for R {}

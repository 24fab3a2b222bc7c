//! A small value on the store that is changed without overwriting its only copy.
//!
//! It is a folder of numbered objects, each created once. A write takes the next number for its
//! value and, once the store has acknowledged that, the one after for an empty seal. The value
//! just before the last seal counts. So a write that is cut off harms nothing, and a listing alone tells
//! a reader which object is whole. Two writers that race want the same number, and one loses.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, Result};
use rebundle_s3::{Creation, ErrorKind, Missing};
use tokio::time::{Instant, sleep};

/// How many numbers before its own a write leaves, for readers who have just listed them.
const KEPT: u64 = 32;
/// Bounds the longest pause after a write that lost.
const PAUSE: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);

pub struct Register<'a> {
    store: &'a dyn ObjectStore,
    folder: Path,
}

/// A register as it was at one moment.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// None until a write has counted. Empty, as no value is, if the store has lost it.
    pub value: Option<Bytes>,
    highest: u64,
}

impl<'a> Register<'a> {
    pub fn new(store: &'a dyn ObjectStore, folder: Path) -> Self {
        Self { store, folder }
    }

    pub async fn read(&self) -> Result<Reading> {
        let mut missed = None;
        loop {
            let entries = self.entries().await?;
            let highest = entries.last().map_or(0, |entry| entry.number);
            let Some(seal) = entries.iter().rfind(|entry| entry.is_seal) else {
                return Ok(Reading { value: None, highest });
            };
            let path = self.path(seal.number.saturating_sub(1));
            let value = match rebundle_s3::get(self.store, &path, GetOptions::new()).await {
                Err(error) if is_missing(&error) => {
                    // It may have been pruned since the listing.
                    if missed.replace(seal.number) != Some(seal.number) {
                        continue;
                    }
                    Bytes::new()
                }
                found => found?.bytes().await?,
            };
            return Ok(Reading { value: Some(value), highest });
        }
    }

    /// Makes `value` the successor of `seen`, and returns the new reading. After None, as after an
    /// error, it may or may not have counted.
    pub async fn write(&self, seen: &Reading, value: Bytes) -> Result<Option<Reading>> {
        assert!(!value.is_empty(), "only a seal is empty");
        let began = Instant::now();
        let written = self.try_write(seen, value).await?;
        if written.is_none() {
            // Writers that race at once can take each other's seal for ever.
            let longest = (8 * began.elapsed()).clamp(PAUSE.start, PAUSE.end);
            sleep(longest.mul_f64(rand::random())).await;
        }
        Ok(written)
    }

    async fn try_write(&self, seen: &Reading, value: Bytes) -> Result<Option<Reading>> {
        let create = async |number, body: Bytes| {
            rebundle_s3::create(self.store, &self.path(number), body.into()).await
        };
        let own = seen.highest + 1;
        let Creation::Stored(_) = create(own, value.clone()).await? else { return Ok(None) };
        let Creation::Stored(_) = create(own + 1, Bytes::new()).await? else { return Ok(None) };
        let reading = Reading { value: Some(value), highest: own + 1 };
        Ok(self.prune_before(own).await?.then_some(reading))
    }

    /// Writes what `change` makes of the value, unless that is None. It may be given its own result.
    pub async fn update(&self, change: impl Fn(Option<&Bytes>) -> Option<Bytes>) -> Result<()> {
        let mut has_tried = false;
        loop {
            let seen = self.read().await?;
            // The seal of its own last try was not acknowledged.
            let again = || seen.value.clone().filter(|_| has_tried);
            let Some(value) = change(seen.value.as_ref()).or_else(again) else { return Ok(()) };
            if self.write(&seen, value).await?.is_some() {
                return Ok(());
            }
            has_tried = true;
        }
    }

    /// False if `own` may have been free only because later writes had pruned it.
    async fn prune_before(&self, own: u64) -> Result<bool> {
        let entries = self.entries().await?;
        let old = entries.iter().filter(|entry| entry.number + KEPT < own);
        let old: Vec<_> = old.map(|entry| Ok(self.path(entry.number))).collect();
        if old.len() as u64 >= KEPT {
            let _litter_at_worst =
                self.store.delete_stream(stream::iter(old).boxed()).count().await;
        }
        Ok(entries.last().is_some_and(|entry| entry.number <= own + KEPT))
    }

    /// In order.
    async fn entries(&self) -> Result<Vec<Entry>> {
        let entries = self.store.list(Some(&self.folder)).try_filter_map(async |object| {
            let number = object.location.filename().and_then(|name| name.parse().ok());
            Ok(number.map(|number| Entry { number, is_seal: object.size == 0 }))
        });
        let mut entries: Vec<Entry> = entries.try_collect().await.map_err(|error| {
            // As from a gateway whose store is down. It must not pass for a lost object.
            if is_missing(&error) {
                return Error::Generic { store: "S3", source: error.to_string().into() };
            }
            error
        })?;
        entries.sort_by_key(|entry| entry.number);
        Ok(entries)
    }

    fn path(&self, number: u64) -> Path {
        self.folder.clone().join(format!("{number:020}"))
    }
}

fn is_missing(error: &Error) -> bool {
    ErrorKind::of(error) == ErrorKind::Missing(Missing::Object)
}

struct Entry {
    number: u64,
    is_seal: bool,
}

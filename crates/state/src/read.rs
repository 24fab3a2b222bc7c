//! Reads that see only what is durable. SlateDB's defaults would also see what is not.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rebundle_model::state::Record;
use slatedb::config::{DurabilityLevel, ReadOptions, ScanOptions};
use slatedb::{Db, DbIterator, DbReadOps, DbSnapshot, Error};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::damage::Guard;
use crate::{Ended, RECORDS, stored_key};

/// Each read that misses the cache opens a connection, whose buffers stay for as long as it is
/// pooled. With the store 25 ms away, this allows 10,000 misses a second.
const GETS_AT_ONCE: usize = 256;
/// By default a scan makes one request for every 4 KiB.
const READ_AHEAD_BYTES: usize = 1 << 20;
const LEAST_READ_AHEAD_BYTES: usize = 32 << 10;
const USUAL_RECORD_BYTES: usize = 256;
/// A page that takes longer has large records or many tombstones, and is worth reading far ahead.
const PAGE_PATIENCE: Duration = Duration::from_secs(1);

/// The state at one durable moment.
#[derive(Clone)]
pub struct Snapshot {
    view: Arc<DbSnapshot>,
    reader: Reader,
}

impl Snapshot {
    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Ended> {
        self.reader.get(&*self.view, &stored_key(key)).await
    }

    pub async fn scan(&self, prefix: &str) -> Result<Vec<Record>, Ended> {
        self.reader.scan(&*self.view, prefix).await
    }

    pub async fn scan_range(
        &self,
        keys: Range<String>,
        limit: usize,
    ) -> Result<Vec<Record>, Ended> {
        self.reader.scan_range(&*self.view, keys, limit).await
    }

    /// Halts the node over a record that was read here and makes no sense.
    pub fn undecodable(&self, evidence: String) -> Ended {
        self.reader.guard.undecodable(evidence)
    }
}

/// Makes all of one term's reads, of the latest state or of a snapshot.
#[derive(Clone)]
pub(crate) struct Reader {
    pub guard: Arc<Guard>,
    gets: Arc<Semaphore>,
}

impl Reader {
    pub fn new(guard: Arc<Guard>) -> Self {
        Self { guard, gets: Arc::new(Semaphore::new(GETS_AT_ONCE)) }
    }

    /// While the write in flight is not durable, the state `before` it will do, and needs no wait.
    pub async fn snapshot(&self, before: Option<Arc<DbSnapshot>>) -> Result<Snapshot, Ended> {
        let Guard { db, term, .. } = &*self.guard;
        let latest = term.during(async { db.snapshot() }).await?;
        let mut status = db.subscribe();
        let view = before.filter(|it| it.seq() >= status.borrow().durable_seq).unwrap_or(latest);
        // A snapshot can include the write in flight, which would appear between two reads.
        let durable = status.wait_for(|status| status.durable_seq >= view.seq());
        term.during(async { durable.await.map(drop) }).await?;
        Ok(Snapshot { view, reader: self.clone() })
    }

    pub async fn get(
        &self,
        db: &(impl DbReadOps + Sync),
        stored_key: &str,
    ) -> Result<Option<Vec<u8>>, Ended> {
        let _turn = self.gets.acquire().await;
        let options = ReadOptions::new().with_durability_filter(DurabilityLevel::Remote);
        // Boxed, so that the thousands that may wait their turn are small.
        let value = Box::pin(self.guard.read(|| db.get_with_options(stored_key, &options)));
        Ok(value.await?.map(Vec::from))
    }

    pub async fn scan(
        &self,
        db: &(impl DbReadOps + Sync),
        prefix: &str,
    ) -> Result<Vec<Record>, Ended> {
        let scan = || async {
            let found =
                db.scan_prefix_with_options(stored_key(prefix), .., &scan_options()).await?;
            collect(found, usize::MAX).await
        };
        self.guard.read(scan).await
    }

    pub async fn scan_range(
        &self,
        db: &(impl DbReadOps + Sync),
        keys: Range<String>,
        limit: usize,
    ) -> Result<Vec<Record>, Ended> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let scan_with = |options: ScanOptions| {
            let keys = stored_key(&keys.start)..stored_key(&keys.end);
            async move { collect(db.scan_with_options(keys, &options).await?, limit).await }
        };
        let scan = || async {
            if let Some(options) = page_options(limit)
                && let Ok(page) = timeout(PAGE_PATIENCE, scan_with(options)).await
            {
                return page;
            }
            // From the start again, so that all records are of one moment.
            scan_with(scan_options()).await
        };
        self.guard.read(scan).await
    }
}

/// Reads every table to its end, and keeps nothing.
pub(crate) async fn everything(db: &Db) -> Result<(), Error> {
    let mut entries = db.scan_with_options(.., &scan_options().with_cache_blocks(false)).await?;
    while entries.next().await?.is_some() {}
    Ok(())
}

fn scan_options() -> ScanOptions {
    ScanOptions::new()
        .with_durability_filter(DurabilityLevel::Remote)
        .with_read_ahead_bytes(READ_AHEAD_BYTES)
        .with_max_fetch_tasks(4)
        // Each submit scans the same few small ranges, and a rerun commits what its digests scanned.
        .with_cache_blocks(true)
}

/// For a scan that stops early. It reads ahead in every table that its range touches, and what it
/// leaves unused is fetched again for the next page.
fn page_options(limit: usize) -> Option<ScanOptions> {
    let bytes = limit.saturating_mul(USUAL_RECORD_BYTES).max(LEAST_READ_AHEAD_BYTES);
    (bytes <= READ_AHEAD_BYTES)
        .then(|| scan_options().with_read_ahead_bytes(bytes).with_max_fetch_tasks(1))
}

pub(crate) async fn collect(mut entries: DbIterator, limit: usize) -> Result<Vec<Record>, Error> {
    let mut records = Vec::new();
    while records.len() < limit
        && let Some(entry) = entries.next().await?
    {
        let key = str::from_utf8(&entry.key[RECORDS.len()..]).expect("keys are written as text");
        records.push((key.to_owned(), entry.value.into()));
    }
    Ok(records)
}

//! Reads that see only what is durable. SlateDB's defaults would also see what is not.

use std::ops::Range;
use std::sync::Arc;

use rebundle_model::state::Record;
use slatedb::config::{DurabilityLevel, ReadOptions, ScanOptions};
use slatedb::{Db, DbIterator, DbReadOps, DbSnapshot, Error};

use super::damage::Guard;
use super::{Ended, RECORDS, stored_key};

/// The state at one durable moment.
#[derive(Clone)]
pub struct Snapshot {
    view: Arc<DbSnapshot>,
    guard: Arc<Guard>,
}

impl Snapshot {
    pub(super) async fn of(guard: &Arc<Guard>) -> Result<Self, Ended> {
        let Guard { db, term, .. } = &**guard;
        let view = term.during(async { db.snapshot() }).await?;
        // A snapshot can include the write in flight, which would appear between two reads.
        let mut status = db.subscribe();
        let durable = status.wait_for(|status| status.durable_seq >= view.seq());
        term.during(async { durable.await.map(drop) }).await?;
        Ok(Self { view, guard: guard.clone() })
    }

    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Ended> {
        self.guard.read(|| get(&*self.view, key)).await
    }

    pub async fn scan(&self, prefix: &str) -> Result<Vec<Record>, Ended> {
        self.guard.read(|| scan(&*self.view, prefix)).await
    }

    pub async fn scan_range(
        &self,
        keys: Range<String>,
        limit: usize,
    ) -> Result<Vec<Record>, Ended> {
        self.guard.read(|| scan_range(&*self.view, &keys, limit)).await
    }
}

pub(super) async fn get(db: &(impl DbReadOps + Sync), key: &str) -> Result<Option<Vec<u8>>, Error> {
    let options = ReadOptions::new().with_durability_filter(DurabilityLevel::Remote);
    Ok(db.get_with_options(stored_key(key), &options).await?.map(Vec::from))
}

pub(super) async fn scan(db: &(impl DbReadOps + Sync), prefix: &str) -> Result<Vec<Record>, Error> {
    let records = db.scan_prefix_with_options(stored_key(prefix), .., &scan_options()).await?;
    collect(records, usize::MAX).await
}

pub(super) async fn scan_range(
    db: &(impl DbReadOps + Sync),
    keys: &Range<String>,
    limit: usize,
) -> Result<Vec<Record>, Error> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let keys = stored_key(&keys.start)..stored_key(&keys.end);
    collect(db.scan_with_options(keys, &scan_options()).await?, limit).await
}

/// Reads every table to its end, and keeps nothing.
pub(super) async fn everything(db: &Db) -> Result<(), Error> {
    let mut entries = db.scan_with_options(.., &scan_options()).await?;
    while entries.next().await?.is_some() {}
    Ok(())
}

/// By default a scan makes one request for every 4 KiB.
fn scan_options() -> ScanOptions {
    ScanOptions::new()
        .with_durability_filter(DurabilityLevel::Remote)
        .with_read_ahead_bytes(4 << 20)
        .with_max_fetch_tasks(4)
}

async fn collect(mut entries: DbIterator, limit: usize) -> Result<Vec<Record>, Error> {
    let mut records = Vec::new();
    while records.len() < limit
        && let Some(entry) = entries.next().await?
    {
        let key = str::from_utf8(&entry.key[RECORDS.len()..]).expect("keys are written as text");
        records.push((key.to_owned(), entry.value.into()));
    }
    Ok(records)
}

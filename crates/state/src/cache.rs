//! What the state keeps in memory: live tables' indexes and filters, and blocks that were read.
//!
//! Left to itself, SlateDB also caches every block that it flushes, though most records are never
//! read again, and keeps a table's blocks after compaction has replaced it. Either would fill a
//! cache of any size as runs go by.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::path::Path;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync};
use rebundle_model::api::nodes::Role;
use slatedb::db_cache::{CacheFetch, CacheLoader, CachedEntry, CachedKey, DbCache};
use slatedb::{
    BlockCachePolicy, CacheTarget, Db, DbBuilder, DbCacheManagerOps, Error, SstBlockSize,
};

use crate::Term;

/// Room for the partitions of a dozen large tables, which the catalog reads in no order.
const CATALOG_BYTES: u64 = 256 << 20;
/// The scheduler reads its records only when it takes over, or is asked about a finished run.
const SCHEDULER_BYTES: u64 = 32 << 20;
/// Few, because a table's index has to fit in one of them.
const SHARDS: usize = 4;
/// Neighbours are mostly read together, and compress far better together.
const BLOCK_SIZE: SstBlockSize = SstBlockSize::Block16Kib;
/// A new term fills this part of the cache's size with its newest tables, counted as they are compressed.
const WARMED_PART: u64 = 16;
const WARMED_AT_ONCE: usize = 64;
/// About what an entry takes beside its content.
const ENTRY_BYTES: u64 = 256;
const EVICT_EVERY: Duration = Duration::from_secs(1);

fn bytes_for(role: Role) -> u64 {
    if role == Role::Catalog { CATALOG_BYTES } else { SCHEDULER_BYTES }
}

pub(crate) fn add_to(builder: DbBuilder<Path>, role: Role) -> DbBuilder<Path> {
    let on_flush = [CacheTarget::Index, CacheTarget::Filters];
    builder
        .with_sst_block_size(BLOCK_SIZE)
        .with_db_cache(Arc::new(Cache::new(bytes_for(role))), 0)
        .with_block_cache_policy(BlockCachePolicy::default().with_flush_targets(&on_flush))
}

/// Loads side by side what a new term's first reads would ask for one after another: each table's
/// filter and index, and the newest records.
pub(crate) async fn warm(db: Arc<Db>, role: Role, term: Term) {
    let (manifest, mut room) = (db.manifest(), bytes_for(role) / WARMED_PART);
    let mut loads = Vec::new();
    for table in manifest.all_sst_views().map(|view| &view.sst) {
        let left = room.checked_sub(table.estimate_size());
        room = left.unwrap_or(room);
        let rest = left.map_or(CacheTarget::Index, |_| CacheTarget::data::<&[u8], _>(..));
        loads.extend([CacheTarget::Filters, rest].map(|target| (table.id, target)));
    }
    let load = async |(table, target)| {
        let _a_read_tries_again = db.warm_sst(table, &[target]).await;
    };
    tokio::select! {
        _ = term.over() => {}
        () = stream::iter(loads).for_each_concurrent(WARMED_AT_ONCE, load) => {}
    }
}

/// Evicts each table that leaves the manifest, until the term is over.
pub(crate) async fn evict_replaced_tables(db: Arc<Db>, term: Term) {
    let evict = async {
        let mut before = db.manifest();
        loop {
            tokio::time::sleep(EVICT_EVERY).await;
            let now = db.manifest();
            let live: HashSet<_> = now.all_sst_views().map(|view| view.sst.id).collect();
            for view in before.all_sst_views().filter(|view| !live.contains(&view.sst.id)) {
                let _ages_out_instead = db.evict_cached_sst(&view.sst, &CacheTarget::all()).await;
            }
            before = now;
        }
    };
    tokio::select! {
        _ = term.over() => {}
        () = evict => {}
    }
}

#[derive(Clone)]
struct Bytes;

impl Weighter<CachedKey, CachedEntry> for Bytes {
    fn weight(&self, _: &CachedKey, entry: &CachedEntry) -> u64 {
        entry.size() as u64 + ENTRY_BYTES
    }
}

struct Cache(sync::Cache<CachedKey, CachedEntry, Bytes>);

impl Cache {
    fn new(bytes: u64) -> Self {
        let options = (OptionsBuilder::new().shards(SHARDS).weight_capacity(bytes))
            .estimated_items_capacity(bytes as usize / BLOCK_SIZE.as_bytes())
            .build()
            .expect("both capacities are given");
        Self(sync::Cache::with_options(
            options,
            Bytes,
            DefaultHashBuilder::default(),
            Default::default(),
        ))
    }

    /// Those who miss the same entry at once share one load. After a takeover, hundreds do.
    async fn fetch(&self, key: CachedKey, load: CacheLoader) -> Result<CacheFetch, Error> {
        match self.0.get_value_or_guard_async(&key).await {
            Ok(entry) => Ok(CacheFetch::hit(entry)),
            Err(vacancy) => {
                let entry = load().await?;
                let _evicted_meanwhile = vacancy.insert(entry.clone());
                Ok(CacheFetch::miss(entry))
            }
        }
    }
}

#[async_trait::async_trait]
impl DbCache for Cache {
    async fn get_block(&self, key: &CachedKey) -> Result<Option<CachedEntry>, Error> {
        Ok(self.0.get(key))
    }

    async fn get_index(&self, key: &CachedKey) -> Result<Option<CachedEntry>, Error> {
        Ok(self.0.get(key))
    }

    async fn get_filter(&self, key: &CachedKey) -> Result<Option<CachedEntry>, Error> {
        Ok(self.0.get(key))
    }

    async fn get_stats(&self, key: &CachedKey) -> Result<Option<CachedEntry>, Error> {
        Ok(self.0.get(key))
    }

    async fn fetch_block(&self, key: CachedKey, load: CacheLoader) -> Result<CacheFetch, Error> {
        self.fetch(key, load).await
    }

    async fn fetch_index(&self, key: CachedKey, load: CacheLoader) -> Result<CacheFetch, Error> {
        self.fetch(key, load).await
    }

    async fn fetch_filter(&self, key: CachedKey, load: CacheLoader) -> Result<CacheFetch, Error> {
        self.fetch(key, load).await
    }

    async fn insert(&self, key: CachedKey, entry: CachedEntry) {
        self.0.insert(key, entry);
    }

    async fn remove(&self, key: &CachedKey) {
        self.0.remove(key);
    }

    fn entry_count(&self) -> u64 {
        self.0.len() as u64
    }
}

//! What the state keeps in memory: live tables' indexes and filters, and blocks that were read.
//!
//! Left to itself, SlateDB also caches every block that it flushes, though most records are never
//! read again, and keeps a table's blocks after compaction has replaced it. Either would fill a
//! cache of any size as runs go by.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync};
use rebundle_model::api::nodes::Role;
use slatedb::db_cache::{CacheFetch, CacheLoader, CachedEntry, CachedKey, DbCache};
use slatedb::{BlockCachePolicy, CacheTarget, Db, DbBuilder, DbCacheManagerOps, Error};

use crate::Term;

/// Room for the partitions of a dozen large tables, which the catalog reads in no order.
const CATALOG_BYTES: u64 = 256 << 20;
/// The scheduler reads its records only when it takes over, or is asked about a finished run.
const SCHEDULER_BYTES: u64 = 32 << 20;
/// Few, because a table's index has to fit in one of them.
const SHARDS: usize = 4;
const BLOCK_BYTES: u64 = 4 << 10;
/// About what an entry takes beside its content.
const ENTRY_BYTES: u64 = 256;
const EVICT_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn add_to(builder: DbBuilder<Path>, role: Role) -> DbBuilder<Path> {
    let bytes = if role == Role::Catalog { CATALOG_BYTES } else { SCHEDULER_BYTES };
    let on_flush = [CacheTarget::Index, CacheTarget::Filters];
    builder
        .with_db_cache(Arc::new(Cache::new(bytes)), 0)
        .with_block_cache_policy(BlockCachePolicy::default().with_flush_targets(&on_flush))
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
            .estimated_items_capacity((bytes / BLOCK_BYTES) as usize)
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

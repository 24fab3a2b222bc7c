//! What the state keeps in memory: live tables' indexes and filters, and blocks that were read.
//!
//! Left to itself, SlateDB also caches every block that it flushes, though most records are never
//! read again, and keeps a table's blocks after compaction has replaced it. Either would fill a
//! cache of any size as runs go by.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use slatedb::db_cache::foyer::{FoyerCache, FoyerCacheOptions};
use slatedb::{BlockCachePolicy, CacheTarget, Db, DbBuilder, DbCacheManagerOps};

use super::Term;

/// Room for the partitions of a dozen large tables, which the catalog reads in no order.
const CATALOG_BYTES: u64 = 256 << 20;
/// The scheduler reads its records only when it takes over, or is asked about a finished run.
const SCHEDULER_BYTES: u64 = 32 << 20;
const EVICT_EVERY: Duration = Duration::from_secs(1);

pub(super) fn add_to(builder: DbBuilder<Path>, role: Role) -> DbBuilder<Path> {
    let max_capacity = if role == Role::Catalog { CATALOG_BYTES } else { SCHEDULER_BYTES };
    let cache = FoyerCache::new_with_opts(FoyerCacheOptions { max_capacity, shards: 4 });
    let on_flush = [CacheTarget::Index, CacheTarget::Filters];
    builder
        .with_db_cache(Arc::new(cache), 0)
        .with_block_cache_policy(BlockCachePolicy::default().with_flush_targets(&on_flush))
}

/// Evicts each table that leaves the manifest, until the term is over.
pub(super) async fn evict_replaced_tables(db: Arc<Db>, term: Term) {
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

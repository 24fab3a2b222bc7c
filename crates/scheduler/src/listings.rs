//! The file lists of table versions. They never change, so runs over one version share one copy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use backon::{ConstantBuilder, ExponentialBuilder, Retryable};
use moka::future::Cache;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::job::{MISSES_NEEDED, MISSING_FOR};
use rebundle_model::table::{Listing, TablePin, TableVersion};
use rebundle_model::{Problem, TableId, layout};

/// About 200 MB. An unfinished run holds its own listings whatever the cache does.
const MAX_CACHED_FILES: u64 = 1_000_000;
const KEPT_UNUSED: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct Listings {
    store: Arc<dyn ObjectStore>,
    cache: Cache<(TableId, TableVersion), Arc<Listing>>,
}

impl Listings {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let cache = Cache::builder()
            .weigher(|_, listing: &Arc<Listing>| {
                (listing.files.len() + 1).try_into().unwrap_or(u32::MAX)
            })
            .max_capacity(MAX_CACHED_FILES)
            .time_to_idle(KEPT_UNUSED)
            .build();
        Self { store, cache }
    }

    /// For a submit. Until its run is open, nothing keeps the version from being collected.
    pub async fn of(&self, source: &TablePin) -> Result<Arc<Listing>, Problem> {
        self.get(source.id, source.version).await.map_err(|error| {
            if is_not_found(&error) {
                return Problem::outdated(&source.name);
            }
            Problem::unavailable(format!("{error:#}"))
                .hint("check that the store is up, then try again")
        })
    }

    /// For an accepted run, which a store that is down may only delay. None if it is gone, as it
    /// can be once an older state has been restored.
    pub async fn get_eventually(
        &self,
        table: TableId,
        version: TableVersion,
    ) -> Option<Arc<Listing>> {
        let backoff = ExponentialBuilder::new()
            .with_min_delay(Duration::from_millis(100))
            .with_max_delay(Duration::from_secs(5))
            .with_jitter()
            .without_max_times();
        let look = || {
            (|| self.get(table, version))
                .retry(backoff)
                .when(|error| !is_not_found(error))
                .notify(|error, _| tracing::warn!("{error:#}"))
        };
        let again = MISSES_NEEDED - 1;
        let until_sure =
            ConstantBuilder::new().with_delay(MISSING_FOR / again).with_max_times(again as usize);
        look.retry(until_sure).await.inspect_err(|error| tracing::error!("{error:#}")).ok()
    }

    /// Callers that want the same one at once share a single read.
    async fn get(
        &self,
        table: TableId,
        version: TableVersion,
    ) -> Result<Arc<Listing>, Arc<anyhow::Error>> {
        let key = layout::listing(table, version);
        let failed = || format!("cannot read the list of files at `{key}`");
        let read = async { self.read(&key).await.with_context(failed) };
        self.cache.try_get_with((table, version), read).await
    }

    async fn read(&self, key: &str) -> anyhow::Result<Arc<Listing>> {
        let json = self.store.get(&key.into()).await?.bytes().await?;
        Ok(tokio::task::spawn_blocking(move || serde_json::from_slice(&json)).await??)
    }
}

fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use rebundle_model::ProblemKind;
    use rebundle_model::schema::Columns;

    use super::*;

    #[tokio::test]
    async fn a_listing_that_is_gone_is_outdated_and_a_damaged_one_is_not() {
        let store = Arc::new(InMemory::new());
        let listings = Listings::new(store.clone());
        let source = TablePin {
            name: "logs".parse().unwrap(),
            id: TableId(uuid::Uuid::nil()),
            version: TableVersion(1),
            columns: Columns::Imported(Vec::new()),
            block_column: "block_number".into(),
        };
        assert_eq!(listings.of(&source).await.unwrap_err().kind, ProblemKind::Outdated);
        store.put(&layout::listing(source.id, source.version).into(), "{".into()).await.unwrap();
        assert_eq!(listings.of(&source).await.unwrap_err().kind, ProblemKind::Unavailable);
    }
}

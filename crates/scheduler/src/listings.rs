//! The file lists of table versions. Their files never change, so runs over one version share one copy.
//!
//! They come from the catalog's state. No copy is stored, which could be damaged, lost or another
//! state's.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use moka::future::Cache;
use rebundle_model::connection::Secret;
use rebundle_model::table::{Listing, TablePin, TableVersion};
use rebundle_model::{Problem, ProblemKind, TableId};
use rebundle_node::Settings;
use rebundle_node::http::Catalogs;

/// About 200 MB. An unfinished run holds its own listings whatever the cache does.
const MAX_CACHED_FILES: u64 = 1_000_000;
const KEPT_UNUSED: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct Listings {
    catalogs: Arc<Catalogs>,
    token: Secret,
    cache: Cache<Key, Listed>,
}

/// A version, and the block after which its listed files end.
type Key = (TableId, TableVersion, u64);
/// With the rows of the whole table.
type Listed = (Arc<Listing>, u64);

impl Listings {
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        let cache = Cache::builder()
            .weigher(|_, (listing, _): &Listed| {
                (listing.files.len() + 1).try_into().unwrap_or(u32::MAX)
            })
            .max_capacity(MAX_CACHED_FILES)
            .time_to_idle(KEPT_UNUSED)
            .build();
        let token = settings.token.clone().expect("the dialer needs it too");
        Ok(Self { catalogs: Arc::new(Catalogs::new(settings)?), token, cache })
    }

    /// For a submit. Until its run is open, nothing keeps the version from being collected.
    pub async fn of(&self, source: &TablePin) -> Result<Arc<Listing>, Problem> {
        Ok(self.after(source, 0).await?.0)
    }

    /// Likewise, but only the files that end after that block.
    pub async fn after(&self, source: &TablePin, block: u64) -> Result<Listed, Problem> {
        self.get((source.id, source.version, block)).await.map_err(|problem| {
            if is_gone(&problem) {
                return Problem::outdated(&source.name);
            }
            Problem::unavailable(format!("cannot list the files of `{}`: {problem}", source.name))
                .hint("try again; `rebundle nodes` shows which nodes are up")
        })
    }

    /// For an accepted run, which a catalog that is down may only delay. None if it is gone, as it
    /// can be once a state that was copied while in use has been restored.
    pub async fn get_eventually(&self, key @ (table, ..): Key) -> Option<Arc<Listing>> {
        let backoff = ExponentialBuilder::new()
            .with_min_delay(Duration::from_millis(100))
            .with_max_delay(Duration::from_secs(1))
            .with_jitter()
            .without_max_times();
        let listing = (|| self.get(key))
            .retry(backoff)
            .when(|problem| !is_gone(problem))
            .notify(|problem, _| tracing::warn!(%table, %problem, "waiting for a list of files"));
        listing.await.inspect_err(|problem| tracing::error!(%table, %problem)).ok().map(|it| it.0)
    }

    /// Callers that want the same one at once share a single request.
    async fn get(&self, key: Key) -> Result<Listed, Arc<Problem>> {
        let ask = async {
            let (listing, rows) = self.catalogs.listing(key, &self.token).await?;
            Ok((Arc::new(listing), rows))
        };
        let listed = self.cache.try_get_with(key, ask).await?;
        // A proof or a declaration changes what is said of these files.
        if listed.0.files.iter().any(|it| it.origin.is_unverified) {
            self.cache.invalidate(&key).await;
        }
        Ok(listed)
    }
}

fn is_gone(problem: &Problem) -> bool {
    problem.kind == ProblemKind::Conflict
}

//! Looks files up in the data bucket, and reads those whose size and ETag are no proof.
//!
//! A look outlasts the request that began it, and what it finds is kept until its job can be
//! decided. So however slow the store is, each try of a commit gets further than the last.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, lazy};
use moka::future::Cache;
use object_store::{GetOptions, ObjectStore};

use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::job::DataFile;
use rebundle_model::{JobId, Problem, ProblemKind};
use rebundle_s3::{ErrorKind, Missing};
use rebundle_sources::stores::{Content, WITNESS};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// At 25 ms each, this allows 20,000 a second.
pub const LOOKUPS_AT_ONCE: usize = 512;
pub const READS_AT_ONCE: usize = 32;
/// A look that takes longer leaves its job open, so that the rest of its request is answered.
const ROUND: Duration = Duration::from_secs(5);
/// A result that nobody has asked for in this long is dropped.
const KEPT_FOR: Duration = Duration::from_hours(1);

pub struct Lookups {
    store: Arc<dyn ObjectStore>,
    lookups: Semaphore,
    reads: Semaphore,
    /// By job and key. Each job has its files looked at anew.
    begun: Cache<(JobId, String), Shared<BoxFuture<'static, Sighting>>>,
}

impl Lookups {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            reads: Semaphore::new(READS_AT_ONCE),
            begun: Cache::builder().time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One sighting for each file, in order.
    pub async fn for_commits(self: Arc<Self>, lookups: Vec<Lookup>) -> Vec<Sighting> {
        let subject = |lookup: &Lookup| (lookup.job.clone(), lookup.file.key.clone());
        let (deadline, mut looks) = (Instant::now() + ROUND, Vec::new());
        for lookup in &lookups {
            let (this, Lookup { file, is_read, .. }) = (self.clone(), lookup.clone());
            let begin = lazy(|_| {
                let look = tokio::spawn(async move { this.examine(&file, is_read).await });
                look.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared()
            });
            looks.push(timeout_at(deadline, self.begun.get_with(subject(lookup), begin).await));
        }
        let found: Vec<_> = join_all(looks).await.into_iter().map(Result::ok).collect();
        let is_final = |it: &Sighting| matches!(it, Sighting::Found { .. } | Sighting::Damaged(_));
        let unknown = lookups.iter().zip(&found).filter(|it| !it.1.as_ref().is_some_and(is_final));
        let undecided: HashSet<_> = unknown.map(|(lookup, _)| &lookup.job).collect();
        for (lookup, found) in lookups.iter().zip(&found) {
            if found.as_ref().is_some_and(|it| !is_final(it) || !undecided.contains(&lookup.job)) {
                self.begun.invalidate(&subject(lookup)).await;
            }
        }
        found.into_iter().map(|it| it.unwrap_or(Sighting::StoreError)).collect()
    }

    /// Right bytes are reported under the recorded ETag, whatever ETag they have now.
    pub async fn examine(&self, file: &DataFile, is_read: bool) -> Sighting {
        let is_recorded = |etag: &str| etag.trim_matches('"') == file.etag.trim_matches('"');
        match self.sight(&file.key).await {
            Sighting::Found { bytes, etag }
                if bytes == file.bytes && (is_read || !is_recorded(&etag)) =>
            {
                self.read(file, &etag).await
            }
            sighting => sighting,
        }
    }

    async fn sight(&self, key: &str) -> Sighting {
        let _turn = self.lookups.acquire().await;
        let head = GetOptions::new().with_head(true);
        let error = match rebundle_s3::get(&self.store, &key.into(), head).await {
            Ok(found) => {
                let (bytes, etag) = (found.meta.size, found.meta.e_tag.unwrap_or_default());
                return Sighting::Found { bytes, etag };
            }
            Err(error) => error,
        };
        let hint = match ErrorKind::of(&error) {
            ErrorKind::Missing(Missing::Object) => return Sighting::NotFound,
            ErrorKind::Missing(Missing::Bucket) => "check the catalog's `store`",
            ErrorKind::Refused(refusal) => refusal.hint(),
            ErrorKind::Changed | ErrorKind::Throttled | ErrorKind::Transient => {
                tracing::debug!(key, %error, "cannot check a file");
                return Sighting::StoreError;
            }
        };
        let cause = rebundle_s3::cause(&error);
        tracing::warn!(key, cause, hint, "the store refuses to show a file");
        Sighting::Refused(format!("{cause}; {hint}"))
    }

    async fn read(&self, file: &DataFile, etag: &str) -> Sighting {
        let (_turn, key) = (self.reads.acquire().await, &file.key);
        match Content::read_beside(&self.store, key, Some(etag), WITNESS).await {
            Ok(content) if content.difference(file).is_some() => {
                Sighting::Damaged(format!("{key} has changed since it was uploaded"))
            }
            Ok(_) => Sighting::Found { bytes: file.bytes, etag: file.etag.clone() },
            Err(error) => match error.downcast_ref() {
                Some(Problem { kind: ProblemKind::Conflict, message, .. }) => {
                    Sighting::Damaged(message.clone())
                }
                // Such as one in cold storage. A rerun has the rows to upload in its place.
                Some(Problem { kind: ProblemKind::Invalid, .. }) => {
                    Sighting::Damaged(format!("{key} cannot be read: {error}"))
                }
                Some(_) | None => {
                    tracing::warn!(key, %error, "cannot read a file to check it");
                    Sighting::StoreError
                }
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::limit::LimitStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// One job's files, in a store that takes this long over each lookup, one at a time.
    async fn staged(files: usize, seconds: u64) -> (Arc<Lookups>, Vec<Lookup>) {
        let wait_get_per_call = Duration::from_secs(seconds);
        let slow = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let store = LimitStore::new(ThrottledStore::new(InMemory::new(), slow), 1);
        let (job, mut lookups) = ("r.0.0".parse::<JobId>().unwrap(), Vec::new());
        for key in (0..files).map(|n| n.to_string()) {
            let etag = store.put(&key.as_str().into(), "a".into()).await.unwrap().e_tag.unwrap();
            let (checksum, blocks) = (String::new(), job.bundle.blocks());
            let file =
                DataFile { key, bytes: 1, rows: 1, checksum, etag, footer_crc: None, blocks };
            lookups.push(Lookup { file, job: job.clone(), is_read: false });
        }
        (Arc::new(Lookups::new(Arc::new(store))), lookups)
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_take_longer_than_a_round_add_up() {
        for (files, seconds, rounds) in [(1, 7, 2), (41, 1, 9)] {
            let (store, lookups) = staged(files, seconds).await;
            let finds_all = async || {
                let found = store.clone().for_commits(lookups.clone()).await;
                found.iter().all(|it| matches!(it, Sighting::Found { .. }))
            };
            for _ in 1..rounds {
                assert!(!finds_all().await);
            }
            assert!(finds_all().await, "{files} files");
            assert!(!finds_all().await, "what has been used is not kept");
        }
    }
}

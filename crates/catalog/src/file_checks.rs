//! Looks files up in the data bucket, and has workers read those whose size and ETag are no proof.
//!
//! A look outlasts the request that began it, and what it finds is kept until its job can be
//! decided. So however slow the store is, each try of a commit gets further than the last.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, lazy};
use itertools::Itertools;
use moka::future::Cache;
use object_store::{GetOptions, ObjectStore};

use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::inspection::{CheckFiles, Condition};
use rebundle_model::job::DataFile;
use rebundle_model::{JobId, RunId};
use rebundle_s3::{ErrorKind, Missing};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::inspector::{Inspector, batches};
use crate::reading::Reading;
use crate::row_counts::RowCounter;

/// At 25 ms each, this allows 20,000 a second.
pub const LOOKUPS_AT_ONCE: usize = 512;
/// A look that takes longer leaves its job open, so that the rest of its request is answered.
const ROUND: Duration = Duration::from_secs(5);
/// A result that nobody has asked for in this long is dropped.
const KEPT_FOR: Duration = Duration::from_hours(1);

pub struct FileChecks {
    store: Arc<dyn ObjectStore>,
    lookups: Semaphore,
    inspector: Inspector,
    counter: RowCounter,
    /// By job and key. Each job has its files looked at anew.
    begun: Cache<(JobId, String), Shared<BoxFuture<'static, Sighting>>>,
}

impl FileChecks {
    pub fn new(store: Arc<dyn ObjectStore>, inspector: Inspector) -> Self {
        Self {
            store,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            counter: RowCounter::new(inspector.clone()),
            inspector,
            begun: Cache::builder().time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One sighting for each file, in order.
    pub async fn for_commits(self: Arc<Self>, lookups: Vec<Lookup>) -> Vec<Sighting> {
        let (deadline, is_count) = (Instant::now() + ROUND, |it: &Lookup| it.count_by.is_some());
        let to_check = lookups.iter().filter(|it| !is_count(it)).cloned().collect();
        let (checked, counted) = tokio::join!(
            self.check(to_check, deadline),
            self.counter.for_commits(&lookups, deadline)
        );
        let (mut checked, mut counted) = (checked.into_iter(), counted.into_iter());
        lookups
            .iter()
            .filter_map(|it| if is_count(it) { counted.next() } else { checked.next() })
            .collect()
    }

    async fn check(self: &Arc<Self>, lookups: Vec<Lookup>, deadline: Instant) -> Vec<Sighting> {
        let mut looks = Vec::new();
        let mut readings = self.readings(&lookups);
        for lookup in &lookups {
            let (this, owned) = (self.clone(), lookup.clone());
            let reading = readings.remove(&subject(lookup));
            let begin = lazy(|_| {
                let look = tokio::spawn(async move { this.examine(&owned, reading).await });
                look.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared()
            });
            looks.push(timeout_at(deadline, self.begun.get_with(subject(lookup), begin).await));
        }
        let found: Vec<_> = join_all(looks).await.into_iter().map(|it| it.ok()).collect();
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

    /// For each file that has to be read. Runs share none, so that they take turns on the workers.
    fn readings(&self, lookups: &[Lookup]) -> HashMap<(JobId, String), Reading<Condition>> {
        let due = lookups.iter().filter(|it| it.is_read && !self.begun.contains_key(&subject(it)));
        let mut readings = HashMap::new();
        for (run, due) in due.into_group_map_by(|lookup| &lookup.job.run) {
            for batch in batches(due, |it| it.file.bytes) {
                let files = batch.iter().map(|lookup| lookup.file.clone()).collect();
                let reading = self.reading(run, files);
                readings.extend(batch.into_iter().map(|it| (subject(it), reading.clone())));
            }
        }
        readings
    }

    fn reading(&self, run: &RunId, files: Vec<DataFile>) -> Reading<Condition> {
        let question = |files, patience| CheckFiles { files, counts_rows: false, patience };
        Reading::new(&self.inspector, run, files, question)
    }

    /// Right bytes are reported under the recorded ETag, whatever ETag they have now.
    async fn examine(&self, lookup: &Lookup, reading: Option<Reading<Condition>>) -> Sighting {
        let Lookup { job, file, is_read, .. } = lookup;
        match self.sight(&file.key).await {
            Sighting::Found { bytes, etag }
                if bytes == file.bytes && (*is_read || !has_etag(file, &etag)) => {}
            sighting => return sighting,
        }
        let alone = || self.reading(&job.run, vec![file.clone()]);
        match reading.unwrap_or_else(alone).of(&file.key).await {
            Ok(Condition::Sound) => Sighting::Found { bytes: file.bytes, etag: file.etag.clone() },
            Ok(Condition::Damaged(cause)) => Sighting::Damaged(cause),
            // A rerun has the rows to upload in its place.
            Ok(Condition::Refused(problem)) => {
                Sighting::Damaged(format!("{} cannot be read: {problem}", file.key))
            }
            Err(sighting) => sighting,
        }
    }

    pub async fn sight(&self, key: &str) -> Sighting {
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
}

fn subject(lookup: &Lookup) -> (JobId, String) {
    (lookup.job.clone(), lookup.file.key.clone())
}

pub fn has_etag(file: &DataFile, etag: &str) -> bool {
    etag.trim_matches('"') == file.etag.trim_matches('"')
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::limit::LimitStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// One job's files, in a store that takes this long over each lookup, one at a time.
    async fn staged(files: usize, seconds: u64) -> (Arc<FileChecks>, Vec<Lookup>) {
        let wait_get_per_call = Duration::from_secs(seconds);
        let slow = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let store = LimitStore::new(ThrottledStore::new(InMemory::new(), slow), 1);
        let (job, mut lookups) = ("r.0.0".parse::<JobId>().unwrap(), Vec::new());
        for key in (0..files).map(|n| n.to_string()) {
            let etag = store.put(&key.as_str().into(), "a".into()).await.unwrap().e_tag.unwrap();
            let (checksum, blocks) = (String::new(), job.bundle.blocks());
            let file =
                DataFile { key, bytes: 1, rows: 1, checksum, etag, footer_crc: None, blocks };
            lookups.push(Lookup { file, job: job.clone(), is_read: false, count_by: None });
        }
        (Arc::new(FileChecks::new(Arc::new(store), Inspector::default())), lookups)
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

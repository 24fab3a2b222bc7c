//! Reads whole files, where a size and an ETag do not show that the bytes are right.
//!
//! A read can outlast the lookup that began it, so its result waits for the commit's next try.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, lazy};
use moka::future::Cache;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::JobId;
use rebundle_sources::stores::Content;
use tokio::sync::Semaphore;

const READS_AT_ONCE: usize = 32;
const TRIES: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A result that nobody has asked for in this long is dropped.
const KEPT_FOR: Duration = Duration::from_mins(5);

/// The file's key and present ETag, and the job that would keep it. Each job has it read anew.
type Subject = (String, String, Option<JobId>);

pub struct Contents {
    store: AmazonS3,
    turns: Arc<Semaphore>,
    reads: Cache<Subject, Shared<BoxFuture<'static, Sighting>>>,
}

impl Contents {
    pub fn new(store: AmazonS3) -> Self {
        let reads = Cache::builder().time_to_idle(KEPT_FOR).build();
        Self { store, turns: Arc::new(Semaphore::new(READS_AT_ONCE)), reads }
    }

    /// Right bytes are reported under the recorded ETag, whatever `etag` they have now.
    pub async fn check(&self, Lookup { file, kept_by }: Lookup, etag: String) -> Sighting {
        let is_kept = kept_by.is_some();
        let subject = (file.key.clone(), etag.clone(), kept_by);
        let (store, turns) = (self.store.clone(), self.turns.clone());
        let read = async move {
            let _turn = turns.acquire().await;
            let read = || Content::read(&store, &file.key, Some(&etag), |_| Ok(()));
            let mut outcome = read().await;
            for _ in 1..TRIES {
                if outcome.is_err() {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    outcome = read().await;
                }
            }
            match outcome {
                Ok(content) if content.difference(&file).is_some() => Sighting::Damaged,
                Ok(_) => Sighting::Found { bytes: file.bytes, etag: file.etag },
                Err(error) => {
                    tracing::warn!(key = file.key, %error, "cannot read a file to check it");
                    // A store can show a file that it cannot give. A rerun has the rows to upload.
                    let is_shown = store.head(&file.key.into()).await.is_ok();
                    if is_kept && is_shown { Sighting::Damaged } else { Sighting::StoreError }
                }
            }
        };
        let begin = lazy(|_| {
            tokio::spawn(read).map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared()
        });
        let sighting = self.reads.get_with(subject.clone(), begin).await.await;
        if sighting == Sighting::StoreError {
            self.reads.invalidate(&subject).await;
        }
        sighting
    }
}

//! Looks staged files up for the scheduler. It takes no slot, so a slow lookup costs none.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::{GetOptions, ObjectStore};
use rebundle_model::job::DataFile;
use rebundle_model::worker_link::{Staged, ToScheduler};
use rebundle_node::link::Sender;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Past this, lookups wait their turns.
const AT_ONCE: usize = 1024;
/// Of those, the ones that are young. Jobs come by the hundred, and a store that is sent them all at once
/// keeps every other request waiting, also the writes of the cluster's state.
const YOUNG_AT_ONCE: usize = 64;
/// So a store that is slow at any rate still gets 640 a second.
const YOUNG_FOR: Duration = Duration::from_millis(100);
/// By then the scheduler has left the job to the catalog.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Looks {
    store: Box<dyn ObjectStore>,
    places: Semaphore,
    young: Semaphore,
}

impl Looks {
    pub fn new(store: impl ObjectStore) -> Arc<Self> {
        let (places, young) = (Semaphore::new(AT_ONCE), Semaphore::new(YOUNG_AT_ONCE));
        Arc::new(Self { store: Box::new(store), places, young })
    }

    /// A slow file delays the answer for no other job.
    pub async fn answer(self: Arc<Self>, jobs: Vec<Staged>, scheduler: Sender<ToScheduler>) {
        let (count, this) = (jobs.len(), &self);
        let looks = jobs.into_iter().map(|Staged { job, files }| async move {
            let all = FuturesUnordered::from_iter(files.iter().map(|it| this.finds(it)));
            (job, timeout(PATIENCE, all.all(std::future::ready)).await.unwrap_or(false))
        });
        let mut ended = FuturesUnordered::from_iter(looks).ready_chunks(count.max(1));
        while let Some(found) = ended.next().await
            && scheduler.send(ToScheduler::LookedUp(found))
        {}
    }

    async fn finds(&self, file: &DataFile) -> bool {
        let _place = self.places.acquire().await;
        let young = self.young.acquire().await;
        let (path, head) = (file.key.as_str().into(), GetOptions::new().with_head(true));
        let mut lookup = pin!(rebundle_s3::get(&*self.store, &path, head));
        let prompt = timeout(YOUNG_FOR, &mut lookup).await;
        drop(young);
        let found = if let Ok(found) = prompt { found } else { lookup.await };
        found.is_ok_and(|found| {
            let etag = found.meta.e_tag.unwrap_or_default();
            found.meta.size == file.bytes && etag.trim_matches('"') == file.etag.trim_matches('"')
        })
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use rebundle_model::BundleId;
    use tokio::time::Instant;

    use super::*;

    fn file(key: &str, bytes: u64, etag: &str) -> DataFile {
        DataFile {
            key: key.into(),
            bytes,
            rows: 1,
            checksum: String::new(),
            etag: etag.into(),
            footer_crc: None,
            blocks: BundleId(0).blocks(),
            times: Vec::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_store_gets_few_lookups_at_once_and_a_slow_one_many() {
        // Ten rounds, of which each begins when the last has ended or is no longer young.
        for (each_ms, all_ms) in [(10, 100), (700, 1600)] {
            let store = InMemory::new();
            let etag = store.put(&"a".into(), "abc".into()).await.unwrap().e_tag.unwrap();
            let wait_get_per_call = Duration::from_millis(each_ms);
            let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
            let (looks, file) =
                (Looks::new(ThrottledStore::new(store, config)), file("a", 3, &etag));
            let (all, began) =
                ((0..10 * YOUNG_AT_ONCE).map(|_| looks.finds(&file)), Instant::now());
            assert!(FuturesUnordered::from_iter(all).all(std::future::ready).await);
            assert_eq!(began.elapsed(), Duration::from_millis(all_ms));
        }
    }

    #[tokio::test]
    async fn a_worker_vouches_only_for_a_file_with_the_size_and_etag_of_its_upload() {
        let store = InMemory::new();
        let etag = store.put(&"a".into(), "abc".into()).await.unwrap().e_tag.unwrap();
        let looks = Looks::new(store);
        for (key, bytes, etag, is_found) in [
            ("a", 3, &*etag, true),
            ("b", 3, &etag, false),
            ("a", 2, &etag, false),
            ("a", 3, "x", false),
        ] {
            let file = file(key, bytes, etag);
            assert_eq!(looks.finds(&file).await, is_found, "{file:?}");
        }
    }
}

//! Looks staged files up for the scheduler. It takes no slot, so a slow lookup costs none.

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

/// Past this, lookups wait their turns. It allows 1,400 a second even if each takes 0.7 s.
const AT_ONCE: usize = 1024;
/// By then the scheduler has left the job to the catalog.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Looks {
    store: Box<dyn ObjectStore>,
    places: Semaphore,
}

impl Looks {
    pub fn new(store: impl ObjectStore) -> Arc<Self> {
        Arc::new(Self { store: Box::new(store), places: Semaphore::new(AT_ONCE) })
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
        let head = GetOptions::new().with_head(true);
        rebundle_s3::get(&*self.store, &file.key.as_str().into(), head).await.is_ok_and(|found| {
            let etag = found.meta.e_tag.unwrap_or_default();
            found.meta.size == file.bytes && etag.trim_matches('"') == file.etag.trim_matches('"')
        })
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use rebundle_model::BundleId;

    use super::*;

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
            let file = DataFile {
                key: key.into(),
                bytes,
                rows: 1,
                checksum: String::new(),
                etag: etag.into(),
                footer_crc: None,
                blocks: BundleId(0).blocks(),
                times: Vec::new(),
            };
            assert_eq!(looks.finds(&file).await, is_found, "{file:?}");
        }
    }
}

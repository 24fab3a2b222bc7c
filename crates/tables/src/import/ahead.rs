//! Has workers examine an import's files before it is drafted, and uploads local ones for that as it goes.
//!
//! The catalog keeps what they find, so an import that was interrupted goes on where it stopped.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_client::Client;
use rebundle_model::TableName;
use rebundle_model::api::drafts::{DraftOptions, DraftRequest, StoredFile};
use rebundle_model::inspection::{EXAMINED_AT_ONCE, FileFacts, batches};
use rebundle_model::table::SourceFile;
use rebundle_sources::draft::{Examiner, Found};
use rebundle_sources::stores::footer;
use rebundle_sources::{File, blocks};

use super::upload::{MAX_UPLOAD_BYTES, Uploads};
use super::{Destination, Place};
use crate::steps::{Progress, concurrently};

/// A request lasts as long as its slowest batch, so on a large cluster most have only that one left.
const REQUESTS_AT_ONCE: usize = 128;
/// An import has no more requests than this until each has the most batches. Each leaves an object to fetch.
const FEW_REQUESTS: usize = 64;
const MAX_BATCHES: usize = 16;
/// Local files that are being hashed or uploaded, in batches. More than one hides the pause between them.
const UPLOADS_AT_ONCE: usize = 3;
/// Small, so that workers begin soon and end soon after the last upload.
const UPLOADED_AT_ONCE: (usize, u64) = (EXAMINED_AT_ONCE.0, 64 << 20);

/// For files that are in the store. The draft itself sees to one batch.
pub async fn examine(
    client: &Client,
    table: &TableName,
    DraftRequest { bucket, files, options }: DraftRequest,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    if batches(files.iter().collect(), EXAMINED_AT_ONCE, |it| it.bytes).len() < 2 {
        return Ok(());
    }
    let done = client.examined(table).await?;
    let done = std::collections::HashSet::<_>::from_iter(done.into_iter().map(|it| it.id));
    progress.begin("examining", files.len());
    let (done, due): (Vec<_>, _) =
        files.into_iter().partition(|it| done.contains(&it.unread(&bucket).id()));
    done.iter().for_each(|_| progress.file_done());
    let ask = |files| {
        let request = DraftRequest { bucket: bucket.clone(), files, options: options.clone() };
        async move {
            client.examine(table, &request).await?;
            request.files.iter().for_each(|_| progress.file_done());
            anyhow::Ok(())
        }
    };
    in_requests(due, ask).await
}

async fn in_requests<F: Future<Output = anyhow::Result<()>>>(
    files: Vec<StoredFile>,
    ask: impl Fn(Vec<StoredFile>) -> F,
) -> anyhow::Result<()> {
    stream::iter(requests(files)).map(ask).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}

/// Large files go first, and together. They take longest, and a request lasts as long as its slowest file.
fn requests(mut files: Vec<StoredFile>) -> Vec<Vec<StoredFile>> {
    files.sort_by_key(|it| Reverse(it.bytes.max(EXAMINED_AT_ONCE.1)));
    let all = batches(files, EXAMINED_AT_ONCE, |it| it.bytes);
    let each = (all.len() / FEW_REQUESTS).clamp(1, MAX_BATCHES);
    all.chunks(each).map(<[_]>::concat).collect()
}

/// Uploads local files, each batch of which workers examine once it has landed. Gives each file's upload, and
/// its facts if it could be read.
pub async fn upload_and_examine(
    client: &Client,
    place: Place<'_>,
    (files, options): (Vec<File>, &DraftOptions),
    progress: &dyn Progress,
) -> anyhow::Result<Vec<(SourceFile, Option<FileFacts>)>> {
    let earlier = client.examined(place.table).await?;
    let earlier: HashMap<_, _> = earlier.into_iter().map(|it| (it.id.clone(), it)).collect();
    let uploads = &Uploads::new(client, place, earlier.keys())?;
    progress.begin("uploading", files.len());
    let groups = batches(files.into_iter().map(|it| it.input).collect(), UPLOADED_AT_ONCE, |it| {
        it.file.bytes
    });
    // Files with equal bytes are numbered in order, so that a second try gives each the same key.
    let hashed = stream::iter(groups).map(|group| uploads.hash(group)).buffered(UPLOADS_AT_ONCE);
    let placed = hashed.map_ok(|group| uploads.put(group, progress)).try_buffered(UPLOADS_AT_ONCE);
    let earlier = &earlier;
    let examine = |placed: Vec<SourceFile>| async move {
        let is_due = |it: &&SourceFile| !earlier.contains_key(&it.id()) && !uploads.is_listed(it);
        let files = Vec::from_iter(placed.iter().filter(is_due).map(StoredFile::of));
        let mut found = HashMap::new();
        if !files.is_empty() {
            let request =
                DraftRequest { bucket: placed[0].bucket.clone(), files, options: options.clone() };
            found.extend(
                client
                    .examine(place.table, &request)
                    .await?
                    .into_iter()
                    .map(|it| (it.id.clone(), it)),
            );
        }
        let with_facts = |it: SourceFile| {
            let facts = found.remove(&it.id()).or_else(|| earlier.get(&it.id()).cloned());
            (it, facts)
        };
        anyhow::Ok(Vec::from_iter(placed.into_iter().map(with_facts)))
    };
    placed.map_ok(examine).try_buffered(REQUESTS_AT_ONCE).try_concat().await
}

/// Sends the new local files of a large import ahead of its draft. Those of a small one are checked first,
/// which is as quick, and uploads nothing in vain.
pub struct Ahead<'a, D> {
    cluster: &'a D,
    place: Place<'a>,
    options: &'a DraftOptions,
    progress: &'a dyn Progress,
    /// By its local key, where each has gone.
    landed: RefCell<HashMap<String, SourceFile>>,
}

impl<'a, D: Destination> Ahead<'a, D> {
    pub fn new(
        cluster: &'a D,
        place: Place<'a>,
        options: &'a DraftOptions,
        progress: &'a dyn Progress,
    ) -> Self {
        Self { cluster, place, options, progress, landed: RefCell::default() }
    }

    /// Where each file is in the store, after uploading those that were not.
    pub async fn place(self, mut files: Vec<File>) -> anyhow::Result<Vec<SourceFile>> {
        let mut landed = self.landed.into_inner();
        for file in files.iter_mut().map(|it| &mut it.input.file).filter(|it| it.bucket.is_empty())
        {
            if let Some(SourceFile { bucket, key, etag, .. }) = landed.remove(&file.key) {
                (file.bucket, file.key, file.etag) = (bucket, key, etag);
            }
        }
        self.cluster.place(self.place, files, self.progress).await
    }
}

impl<D: Destination> Examiner for &Ahead<'_, D> {
    async fn examine(self, found: &[Found], block_column: &str) -> anyhow::Result<Vec<FileFacts>> {
        let is_plain = |it: &Found| {
            it.bucket.is_none() && it.projection.is_none() && it.meta.size <= MAX_UPLOAD_BYTES
        };
        let is_large =
            batches(found.iter().collect(), UPLOADED_AT_ONCE, |it| it.meta.size).len() > 1;
        if !is_large || !found.iter().all(is_plain) {
            return Ok(Vec::new());
        }
        let look = |found: Found| {
            let block_column = block_column.to_owned();
            async move {
                let input = found.input();
                let footer = footer(&input).await?;
                blocks::check_column(footer.schema(), &block_column)?;
                Ok((footer.rows() > 0).then(|| File::kept(input)))
            }
        };
        // The draft says what is wrong with a footer.
        let Ok(files) = concurrently(found.to_vec(), || (), look).await else {
            return Ok(Vec::new());
        };
        let files = Vec::from_iter(files.into_iter().flatten());
        let ids = Vec::from_iter(files.iter().map(|it| it.input.file.id()));
        let sent =
            self.cluster.send_ahead(self.place, (files, self.options), self.progress).await?;
        let mut all = Vec::new();
        for (id, (upload, facts)) in ids.into_iter().zip(sent) {
            self.landed.borrow_mut().insert(id[1].clone(), upload);
            all.extend(facts.map(|it| FileFacts { id, ..it }));
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::sync::Semaphore;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[test]
    fn the_hot_bundles_of_a_long_history_take_only_the_first_four_requests() {
        let file = |at: u64| {
            let bytes = if at.is_multiple_of(657) { 2 << 30 } else { 25 << 20 };
            StoredFile { key: at.to_string(), bytes, etag: String::new(), projection: None }
        };
        let all = requests((0..42_000).map(file).collect());
        let hot = all.iter().map(|it| it.iter().filter(|it| it.bytes > 1 << 30).count());
        assert_eq!(Vec::from_iter(hot.take(5)), [16, 16, 16, 16, 0]);
        assert_eq!(all.concat().len(), 42_000);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_batches_leave_no_place_of_a_large_cluster_idle() {
        const PLACES: u64 = 400;
        let (places, bytes) = (&Semaphore::new(PLACES as usize), EXAMINED_AT_ONCE.1);
        let file = |at: u64| StoredFile {
            key: at.to_string(),
            bytes,
            etag: String::new(),
            projection: None,
        };
        let files = Vec::from_iter((0..17_000).map(file));
        let seconds = |it: &StoredFile| match it.key.parse::<u64>().unwrap() % 20 {
            0 => 10,
            _ => 1,
        };
        let least = files.iter().map(seconds).sum::<u64>() / PLACES;
        let examine = |file: StoredFile| async move {
            let _place = places.acquire().await;
            sleep(Duration::from_secs(seconds(&file))).await;
        };
        let began = Instant::now();
        let ask = |files: Vec<_>| join_all(files.into_iter().map(examine)).map(|_| Ok(()));
        in_requests(files, ask).await.unwrap();
        let took = began.elapsed().as_secs();
        assert!(took < least * 3 / 2, "{took} s against {least}");
    }
}

//! Puts local files in the store, named by their content so that an unchanged one is sent once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_client::Client;
use rebundle_columnar::Input;
use rebundle_model::api::tables::{Upload, UploadRequest};
use rebundle_model::layout::Digest;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind, TableName};
use reqwest::header::{CONTENT_LENGTH, ETAG};

use super::inspect::Inspected;
use crate::steps::{Progress, concurrently};
use crate::stores::{Content, pieces, store_problem};

/// S3's limit on a single PUT.
const MAX_UPLOAD_BYTES: u64 = 5 << 30;
/// Signed addresses expire, so they are asked for shortly before they are used.
const FILES_PER_REQUEST: usize = 500;
/// An upload may take this long, and a second more for each [`SLOWEST_UPLOAD`] bytes. That is
/// little, since many share the line.
const ANSWER_TIME: Duration = Duration::from_secs(60);
const SLOWEST_UPLOAD: u64 = 4 << 10;

/// Where each file is in the store, after uploading those that were not.
pub async fn place_in_store(
    client: &Client,
    table: &TableName,
    is_new: bool,
    files: Vec<Inspected>,
    progress: &dyn Progress,
) -> anyhow::Result<Vec<SourceFile>> {
    let (local, stored): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| file.is_local);
    let mut placed: Vec<_> = stored.into_iter().map(|file| file.input.file).collect();
    if let Some(large) = local.iter().find(|file| file.input.file.bytes > MAX_UPLOAD_BYTES) {
        let problem = Problem::invalid(format!("{} is over the 5 GiB of an upload", large.name));
        return Err(problem.hint("copy it to the store, and import its `s3://` address").into());
    }
    if local.is_empty() {
        return Ok(placed);
    }

    let connection = client.connection();
    let access = &connection.store;
    let registered = if is_new {
        Vec::new()
    } else {
        client.table_files(table).await?.content.source_files(&access.bucket)
    };
    let uploader = Arc::new(Uploader {
        http: rebundle_client::http_client(&access.endpoint, connection.ca_certificate.as_deref())?,
        store: Box::new(rebundle_s3::connect(access)?),
        bucket: access.bucket.clone(),
        registered: registered.into_iter().map(|file| (file.key, file.etag)).collect(),
    });
    progress.begin("uploading", local.len());
    let groups = local.into_iter().map(|file| file.input).chunks(FILES_PER_REQUEST);
    let groups: Vec<Vec<Input>> = groups.into_iter().map(Iterator::collect).collect();
    for group in groups {
        let hashed = concurrently(
            group,
            || (),
            |input| async move {
                let SourceFile { key, etag, .. } = &input.file;
                let content = Content::read(&input.store, key, Some(etag), |_| Ok(())).await?;
                Ok((input, Digest(content.hash.digest128())))
            },
        );
        let hashed = hashed.await?;
        let digests = hashed.iter().map(|(_, digest)| digest.to_string()).collect();
        let uploads = client.uploads(&UploadRequest { table: table.clone(), digests }).await?;
        let pairs = hashed.into_iter().zip_eq(uploads).collect();
        let upload = |((input, digest), upload)| uploader.clone().upload(input, digest, upload);
        placed.extend(concurrently(pairs, || progress.file_done(), upload).await?);
    }
    Ok(placed)
}

struct Uploader {
    http: reqwest::Client,
    store: Box<dyn ObjectStore>,
    bucket: String,
    /// The ETag of each key of the source's current version.
    registered: HashMap<String, String>,
}

impl Uploader {
    async fn upload(
        self: Arc<Self>,
        local: Input,
        digest: Digest,
        to: Upload,
    ) -> anyhow::Result<SourceFile> {
        // The store's client retries by itself, so only the signed PUT is repeated here.
        let etag = match self.store.head(&Path::from(&*to.key)).await {
            Ok(stored)
                if stored.size == local.file.bytes && self.holds(&stored, digest).await? =>
            {
                stored.e_tag.unwrap_or_default()
            }
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {
                (|| self.put(&local, &to))
                    .retry(ExponentialBuilder::new().with_jitter().with_max_times(5))
                    .when(|problem| problem.kind == ProblemKind::Unavailable)
                    .await?
            }
            Err(error) => return Err(store_problem(error).into()),
        };
        Ok(SourceFile { bucket: self.bucket.clone(), key: to.key, etag, ..local.file })
    }

    /// A key promises nothing: the object may be damaged, or of a file that changed as it was sent.
    /// So it is read, unless it has stayed as the source has it.
    async fn holds(&self, stored: &ObjectMeta, digest: Digest) -> anyhow::Result<bool> {
        let (key, etag) = (stored.location.as_ref(), stored.e_tag.as_deref());
        if self.registered.get(key).is_some_and(|known| Some(&**known) == etag) {
            return Ok(true);
        }
        let content = Content::read(&*self.store, key, etag, |_| Ok(())).await?;
        Ok(Digest(content.hash.digest128()) == digest)
    }

    /// Returns the stored object's ETag.
    async fn put(&self, local: &Input, to: &Upload) -> Result<String, Problem> {
        let path = Path::parse(&local.file.key).expect("the key came from a path");
        let unchanged = || GetOptions::new().with_if_match(Some(&local.file.etag));
        let body = local.store.get_opts(&path, unchanged()).await.map_err(store_problem)?;
        let sent = (self.http.put(&to.url).header(CONTENT_LENGTH, local.file.bytes))
            .body(reqwest::Body::wrap_stream(pieces(body)))
            .timeout(ANSWER_TIME + Duration::from_secs(local.file.bytes / SLOWEST_UPLOAD))
            .send()
            .await;
        let reply = sent.and_then(reqwest::Response::error_for_status).map_err(|error| {
            // The address holds a signature.
            let cause = anyhow::Error::from(error.without_url());
            Problem::unavailable(format!("cannot upload /{path}: {cause:#}"))
        })?;
        // An extractor may still be writing into the folder.
        local.store.get_opts(&path, unchanged().with_head(true)).await.map_err(store_problem)?;
        let etag = reply.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
        let no_etag = || Problem::unavailable(format!("the store gave no ETag for /{path}"));
        etag.map(str::to_owned).ok_or_else(no_etag)
    }
}

#[cfg(test)]
mod tests {
    use object_store::local::LocalFileSystem;
    use object_store::memory::InMemory;
    use rebundle_model::BundleId;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lookup_that_the_store_client_gave_up_on_is_not_repeated() {
        // No file can have so long a name, so every lookup fails.
        let (store, key) = (Box::new(LocalFileSystem::new()), "k".repeat(300));
        let (url, blocks) = ("http://127.0.0.1".to_owned(), BundleId(0).blocks());
        let http = rebundle_client::http_client(&url, None).unwrap();
        let uploader =
            Arc::new(Uploader { http, store, bucket: String::new(), registered: HashMap::new() });
        let (bucket, etag) = Default::default();
        let file = SourceFile { bucket, key: "a".into(), bytes: 1, rows: 1, etag, blocks };
        let local = Input { store: Arc::new(InMemory::new()), file };

        let began = Instant::now();
        let error = uploader.upload(local, Digest(0), Upload { url, key }).await.unwrap_err();
        assert_eq!(error.downcast::<Problem>().unwrap().kind, ProblemKind::Unavailable);
        assert_eq!(began.elapsed(), Duration::ZERO, "it backed off");
    }

    #[tokio::test]
    async fn an_upload_to_a_silent_store_fails_after_a_time_that_grows_with_its_size() {
        let (disk, bytes) = (Arc::new(InMemory::new()), 600 * SLOWEST_UPLOAD);
        let put = disk.put(&"a".into(), vec![0; bytes as usize].into()).await.unwrap();
        let (etag, blocks) = (put.e_tag.unwrap(), BundleId(0).blocks());
        let file = SourceFile { bucket: "".into(), key: "a".into(), bytes, rows: 1, etag, blocks };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let uploader = Uploader {
            http: rebundle_client::http_client(&url, None).unwrap(),
            store: Box::new(InMemory::new()),
            bucket: String::new(),
            registered: HashMap::new(),
        };
        let (local, to) = (Input { store: disk, file }, Upload { url, key: "a".into() });

        let silent_store = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            tokio::time::pause();
            socket
        };
        let began = Instant::now();
        let upload = timeout(Duration::from_hours(1), uploader.put(&local, &to));
        let (outcome, _still_open) = tokio::join!(upload, silent_store);
        assert_eq!(outcome.expect("it has a deadline").unwrap_err().kind, ProblemKind::Unavailable);
        assert!(began.elapsed() >= ANSWER_TIME + Duration::from_secs(600));
    }
}

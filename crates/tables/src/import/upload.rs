//! Puts local files in the store, named by their content so that an unchanged one is sent once.
//!
//! An upload never replaces an object, and counts only if the store acknowledges it. One that is
//! merely found may have been cut off, and be on too few of the store's drives. So if a file's key
//! holds anything that the source does not list, and that no earlier try has had examined, the file goes under
//! another digest a little above.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use backon::{ExponentialBuilder, Retryable};
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_client::Client;
use rebundle_columnar::Input;
use rebundle_model::api::tables::{Upload, UploadRequest};
use rebundle_model::connection::UploadChecksum;
use rebundle_model::inspection::FileId;
use rebundle_model::layout::{Digest, UPLOAD_PLACES, UploadKey};
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind};
use rebundle_s3::{Answer, Checksummer, ErrorKind, Presigned};
use rebundle_sources::File;

use super::Place;
use crate::steps::{Progress, concurrently};
use crate::stores::{Content, pieces, store_problem};

/// S3's limit on a single PUT.
pub const MAX_UPLOAD_BYTES: u64 = 5 << 30;
/// Signed addresses expire, so they are asked for shortly before they are used.
const FILES_PER_REQUEST: usize = 500;
/// How many keys one import tries a file under.
const TRIES: usize = 8;

/// A local file, and what is known of its content.
pub struct Hashed {
    local: Input,
    digest: Digest,
    checksum: String,
    /// How far above its digest the one in its key is.
    place: u128,
    /// How many files before it have the same bytes. Each needs keys of its own.
    copy: u128,
}

impl Hashed {
    async fn read(local: Input, kind: UploadChecksum) -> anyhow::Result<Self> {
        let mut checksum = Checksummer::new(kind);
        let content =
            Content::read(&local.store, &local.file.key, Some(&local.file.etag), |piece| {
                checksum.update(piece);
                Ok(())
            });
        let digest = Digest(content.await?.hash.digest128());
        Ok(Self { local, digest, checksum: checksum.finish(), place: 0, copy: 0 })
    }

    /// It starts at the place where the source has it, if it does.
    fn start(&mut self, copies: &mut HashMap<u128, u128>, registered: &BTreeSet<Digest>) {
        self.copy = *copies.entry(self.digest.0).and_modify(|count| *count += 1).or_default();
        let first = self.digest_at(0);
        let place = registered.range(first..).next().map(|it| it.0 - first.0);
        self.place = place.filter(|place| *place < UPLOAD_PLACES).unwrap_or(0);
    }

    fn digest_at(&self, place: u128) -> Digest {
        Digest(self.digest.0.wrapping_add((self.copy << 64) + place))
    }
}

/// Where each file is in the store, after uploading those that were not.
pub async fn place_in_store(
    client: &Client,
    place: Place<'_>,
    files: Vec<File>,
    progress: &dyn Progress,
) -> anyhow::Result<Vec<SourceFile>> {
    let (local, stored): (Vec<_>, Vec<_>) =
        files.into_iter().partition(rebundle_sources::draft::is_local);
    let mut placed: Vec<_> = stored.into_iter().map(|file| file.input.file).collect();
    if let Some(large) = local.iter().find(|file| file.input.file.bytes > MAX_UPLOAD_BYTES) {
        let problem = Problem::invalid(format!("{} is over the 5 GiB of an upload", large.name));
        return Err(problem.hint("copy it to the store, and import its `s3://` address").into());
    }
    if local.is_empty() {
        return Ok(placed);
    }

    let uploads = Uploads::new(client, place, std::iter::empty())?;
    progress.begin("uploading", local.len());
    let groups = local.into_iter().map(|file| file.input).chunks(FILES_PER_REQUEST);
    let groups: Vec<Vec<Input>> = groups.into_iter().map(Iterator::collect).collect();
    for group in groups {
        placed.extend(uploads.put(uploads.hash(group).await?, progress).await?);
    }
    Ok(placed)
}

/// Those of one import.
pub struct Uploads<'a> {
    client: &'a Client,
    place: Place<'a>,
    uploader: Arc<Uploader>,
    /// The digests in the keys that it may find its files under.
    known: BTreeSet<Digest>,
    copies: RefCell<HashMap<u128, u128>>,
}

impl<'a> Uploads<'a> {
    /// The store has acknowledged the `landed` ones to an earlier try.
    pub fn new<'b>(
        client: &'a Client,
        place: Place<'a>,
        landed: impl Iterator<Item = &'b FileId>,
    ) -> anyhow::Result<Self> {
        let access = &client.connection().store;
        let landed = landed.filter(|[bucket, ..]| *bucket == access.bucket);
        let uploader = Uploader {
            http: Presigned::new(&access.endpoint)?,
            store: Box::new(rebundle_s3::connect(access)?),
            bucket: access.bucket.clone(),
            registered: place.listed.clone(),
            landed: landed.map(|[_, key, etag]| (key.clone(), etag.clone())).collect(),
        };
        let keys = uploader.registered.iter().chain(uploader.landed.keys());
        let known = keys.filter_map(|key| Some(UploadKey::parse(key)?.digest)).collect();
        Ok(Self { client, place, uploader: uploader.into(), known, copies: RefCell::default() })
    }

    pub fn is_listed(&self, upload: &SourceFile) -> bool {
        self.place.listed.contains(&upload.key)
    }

    pub async fn hash(&self, group: Vec<Input>) -> anyhow::Result<Vec<Hashed>> {
        let kind = self.client.connection().store.upload_checksum;
        concurrently(group, || (), |file| Hashed::read(file, kind)).await
    }

    /// Keeps their order. Equal files are numbered by the call, and not once it is awaited.
    pub fn put(
        &self,
        mut group: Vec<Hashed>,
        progress: &dyn Progress,
    ) -> impl Future<Output = anyhow::Result<Vec<SourceFile>>> {
        group.iter_mut().for_each(|file| file.start(&mut self.copies.borrow_mut(), &self.known));
        self.put_numbered(group.into_iter().enumerate().collect(), progress)
    }

    async fn put_numbered(
        &self,
        mut unplaced: Vec<(usize, Hashed)>,
        progress: &dyn Progress,
    ) -> anyhow::Result<Vec<SourceFile>> {
        let (mut placed, mut fruitless_rounds, mut has_expired) = (BTreeMap::new(), 0, false);
        while let Some((_, first)) = unplaced.first() {
            if fruitless_rounds == TRIES {
                let key = &first.local.file.key;
                return Err(match has_expired {
                    true => Problem::invalid(format!("the address for /{key} expires at once"))
                        .hint("check the catalog's keys to the store, and its machine's clock"),
                    false => {
                        Problem::unavailable(format!("the store acknowledged no upload of /{key}"))
                            .hint("try again once it is sound")
                    }
                }
                .into());
            }
            let (numbers, files): (Vec<_>, Vec<_>) = unplaced.drain(..).unzip();
            let request = UploadRequest {
                table: self.place.table.clone(),
                digests: files.iter().map(|it| it.digest_at(it.place).to_string()).collect(),
                checksums: files.iter().map(|it| it.checksum.clone()).collect(),
                revision: Some(self.place.revision),
            };
            let pairs = files.into_iter().zip_eq(self.client.uploads(&request).await?).collect();
            let (round, placed_before) = (Arc::<Round>::default(), placed.len());
            let upload = |(file, to)| self.uploader.clone().upload(round.clone(), file, to);
            let show = || (0..round.unshown.swap(0, Relaxed)).for_each(|_| progress.file_done());
            for (number, outcome) in zip(numbers, concurrently(pairs, show, upload).await?) {
                match outcome {
                    Placing::Placed(file) => drop(placed.insert(number, file)),
                    Placing::Taken(file) | Placing::Expired(file) => unplaced.push((number, file)),
                }
            }
            has_expired = round.has_expired.load(Relaxed);
            fruitless_rounds += usize::from(!has_expired || placed.len() == placed_before);
        }
        Ok(placed.into_values().collect())
    }
}

enum Placing {
    Placed(SourceFile),
    /// The key is spent, so the file has moved on to another place.
    Taken(Hashed),
    /// Nothing was stored, and the file needs a new address.
    Expired(Hashed),
}

#[derive(Debug)]
enum Put {
    Stored { etag: String },
    Taken,
    Expired,
}

struct Uploader {
    http: Presigned,
    store: Box<dyn ObjectStore>,
    bucket: String,
    /// The keys of the source's current version.
    registered: HashSet<String>,
    /// Those that an earlier try has uploaded, with their ETags.
    landed: HashMap<String, String>,
}

/// The uploads whose addresses were signed together.
#[derive(Default)]
struct Round {
    /// One address has ended, and so have the others.
    has_expired: AtomicBool,
    /// Files that are placed, and that the progress does not show yet.
    unshown: AtomicUsize,
}

impl Uploader {
    async fn upload(
        self: Arc<Self>,
        round: Arc<Round>,
        file: Hashed,
        to: Upload,
    ) -> anyhow::Result<Placing> {
        if round.has_expired.load(Relaxed) {
            return Ok(Placing::Expired(file));
        }
        let path = Path::from(&*to.key);
        let placed = |etag| {
            round.unshown.fetch_add(1, Relaxed);
            let (bucket, key) = (self.bucket.clone(), to.key.clone());
            Placing::Placed(SourceFile { bucket, key, etag, ..file.local.file.clone() })
        };
        // The store's client retries by itself, so only the signed PUT is repeated here.
        let etag = match self.head(&path).await {
            Err(error) if ErrorKind::of(&error) == ErrorKind::Denied => None,
            Err(object_store::Error::NotFound { .. }) => {
                let put = (|| self.put(&file.local, &to))
                    .retry(ExponentialBuilder::new().with_jitter().with_max_times(5))
                    .when(|problem| problem.kind == ProblemKind::Unavailable);
                match put.await? {
                    Put::Stored { etag } => Some(etag),
                    Put::Taken => None,
                    Put::Expired => {
                        round.has_expired.store(true, Relaxed);
                        return Ok(Placing::Expired(file));
                    }
                }
            }
            found => {
                let found = found.map_err(store_problem)?;
                let is_kept =
                    found.size == file.local.file.bytes && self.holds(&found, file.digest).await?;
                found.e_tag.filter(|_| is_kept)
            }
        };
        Ok(match etag {
            Some(etag) => placed(etag),
            None => Placing::Taken(Hashed { place: rand::random_range(1..UPLOAD_PLACES), ..file }),
        })
    }

    /// Only the denial of an object that the source lists is worth a second look.
    async fn head(&self, path: &Path) -> object_store::Result<ObjectMeta> {
        if !self.registered.contains(path.as_ref()) {
            return self.store.head(path).await;
        }
        Ok(rebundle_s3::get(&*self.store, path, GetOptions::new().with_head(true)).await?.meta)
    }

    /// Whether a worker has lately read the object, or the source lists it and it still has the right bytes.
    /// Damage on a disk changes no ETag.
    async fn holds(&self, stored: &ObjectMeta, digest: Digest) -> anyhow::Result<bool> {
        let (key, etag) = (stored.location.as_ref(), stored.e_tag.as_deref());
        if !self.registered.contains(key) {
            return Ok(etag.is_some_and(|etag| self.landed.get(key).is_some_and(|it| it == etag)));
        }
        let is_lost = |it: &Problem| it.kind == ProblemKind::Conflict;
        match Content::read(&*self.store, key, etag, |_| Ok(())).await {
            Err(error) if error.downcast_ref().is_some_and(is_lost) => Ok(false),
            content => Ok(Digest(content?.hash.digest128()) == digest),
        }
    }

    async fn put(&self, local: &Input, to: &Upload) -> Result<Put, Problem> {
        let path = Path::parse(&local.file.key).expect("the key came from a path");
        let unchanged = || GetOptions::new().with_if_match(Some(&local.file.etag));
        let body = local.store.get_opts(&path, unchanged()).await.map_err(store_problem)?;
        let body = pieces(body).map_err(std::io::Error::other);
        let sent = self.http.put(&to.url, &to.headers, local.file.bytes, body).await;
        // An extractor may still be writing into the folder.
        local.store.get_opts(&path, unchanged().with_head(true)).await.map_err(store_problem)?;
        let Answer { status, etag, body } = sent.map_err(|error| {
            let cause = rebundle_s3::cause_of_silence(&error);
            Problem::unavailable(format!("cannot upload /{path}: {cause}"))
        })?;
        if !(200..300).contains(&status) {
            let cause = rebundle_s3::cause_of_answer(status, &body);
            let message = format!("cannot upload /{path}: the store answered {cause}");
            return match ErrorKind::of_answer(status, &body) {
                ErrorKind::Changed => Ok(Put::Taken),
                _ if rebundle_s3::says_expired(&body) => Ok(Put::Expired),
                ErrorKind::Refused(refusal) => Err(Problem::invalid(message).hint(refusal.hint())),
                _ => Err(Problem::unavailable(message)),
            };
        }
        let no_etag = || Problem::unavailable(format!("the store gave no ETag for /{path}"));
        etag.map(|etag| Put::Stored { etag }).ok_or_else(no_etag)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
        let http = Presigned::new(&url).unwrap();
        let uploader = Arc::new(Uploader {
            http,
            store,
            bucket: String::new(),
            registered: HashSet::new(),
            landed: HashMap::new(),
        });
        let (bucket, etag) = Default::default();
        let file = SourceFile {
            bucket,
            key: "a".into(),
            bytes: 1,
            rows: 1,
            footer_crc: None,
            origin: Default::default(),
            etag,
            blocks,
        };
        let local = Input { store: Arc::new(InMemory::new()), file };

        let began = Instant::now();
        let file = Hashed { local, digest: Digest(0), checksum: String::new(), place: 0, copy: 0 };
        let to = Upload { url, key, headers: Default::default() };
        let error = uploader.upload(Arc::default(), file, to).await.err().unwrap();
        assert_eq!(error.downcast::<Problem>().unwrap().kind, ProblemKind::Unavailable);
        assert_eq!(began.elapsed(), Duration::ZERO, "it backed off");
    }

    #[tokio::test]
    async fn an_upload_to_a_silent_store_fails_after_a_time_that_grows_with_its_size() {
        let (disk, bytes) = (Arc::new(InMemory::new()), 2 << 20);
        let put = disk.put(&"a".into(), vec![0; bytes as usize].into()).await.unwrap();
        let (etag, blocks) = (put.e_tag.unwrap(), BundleId(0).blocks());
        let file = SourceFile {
            bucket: "".into(),
            key: "a".into(),
            bytes,
            rows: 1,
            footer_crc: None,
            origin: Default::default(),
            etag,
            blocks,
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let uploader = Uploader {
            http: Presigned::new(&url).unwrap(),
            store: Box::new(InMemory::new()),
            bucket: String::new(),
            registered: HashSet::new(),
            landed: HashMap::new(),
        };
        let local = Input { store: disk, file };
        let to = Upload { url, key: "a".into(), headers: Default::default() };

        let silent_store = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            tokio::time::pause();
            socket
        };
        let began = Instant::now();
        let upload = timeout(Duration::from_hours(1), uploader.put(&local, &to));
        let (outcome, _still_open) = tokio::join!(upload, silent_store);
        let Problem { kind, message, .. } = outcome.expect("it has a deadline").unwrap_err();
        assert_eq!(kind, ProblemKind::Unavailable);
        let parts = Vec::from_iter(message.split(": "));
        assert!(parts.iter().all_unique() && !parts.contains(&"HTTP error"), "{message}");
        assert!(began.elapsed() >= Duration::from_secs(40 + 32));
        assert!(began.elapsed() < Duration::from_mins(5));
    }
}

//! Reading the files that a table names, and saying what it means when that fails.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt};
use rebundle_columnar::{Footer, Input};
use rebundle_model::connection::StoreAccess;
use rebundle_model::job::DataFile;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind};
use rebundle_s3::{ErrorKind, Missing, Refusal, WITNESS};
use tokio_util::io::ReaderStream;
use xxhash_rust::xxh3::Xxh3;

/// The client goes on trying each of these for half a minute.
const READS_OF_A_LOST_FILE: u32 = 3;
/// For the footer of a file that has just failed for half a minute.
const SECOND_LOOK: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(1);

/// The buckets of the cluster's store.
pub trait Buckets: Sync {
    /// The name of the one with targets and uploads.
    fn data_bucket(&self) -> &str;

    fn open(&self, bucket: &str) -> Result<Arc<dyn ObjectStore>, Problem>;
}

impl Buckets for StoreAccess {
    fn data_bucket(&self) -> &str {
        &self.bucket
    }

    fn open(&self, bucket: &str) -> Result<Arc<dyn ObjectStore>, Problem> {
        Ok(Arc::new(rebundle_s3::connect_bucket(self, bucket)?))
    }
}

/// Pairs each file with a client for its bucket.
pub fn inputs(
    access: &dyn Buckets,
    files: impl IntoIterator<Item = SourceFile>,
) -> Result<Vec<Input>, Problem> {
    let mut buckets: BTreeMap<String, Arc<dyn ObjectStore>> = BTreeMap::new();
    let mut inputs = Vec::new();
    for file in files {
        if !buckets.contains_key(&file.bucket) {
            buckets.insert(file.bucket.clone(), access.open(&file.bucket)?);
        }
        inputs.push(Input { store: buckets[&file.bucket].clone(), file });
    }
    Ok(inputs)
}

pub async fn footer(Input { store, file }: &Input) -> Result<Footer, Problem> {
    let footer = Footer::read(store, &file.key, file.bytes, &file.etag).await;
    footer
        .and_then(|it| it.project(&file.key, file.origin.projection.as_deref()))
        .map_err(read_problem)
}

/// None if it is the file that cannot be read, and not the whole store that is down. One that is
/// lost can seem to be an outage for good, so the store must answer before and after a failure.
pub async fn unless_unreadable<T, F: Future<Output = Result<T, Problem>>>(
    access: &dyn Buckets,
    input: &Input,
    read: impl Fn() -> F,
) -> Result<Option<T>, Problem> {
    let is_outage = |outcome: &Result<T, Problem>| {
        outcome.as_ref().is_err_and(|problem| problem.kind == ProblemKind::Unavailable)
    };
    let witness = || async {
        // A source's bucket may be on another store, and has no such object. Any answer will do.
        let bucket = &input.file.bucket;
        let answer = access.open(bucket)?.head(&WITNESS.into()).await.map_err(store_problem);
        answer.map(drop).or_else(|problem| {
            let is_down =
                bucket == access.data_bucket() || problem.kind == ProblemKind::Unavailable;
            if is_down { Err(problem) } else { Ok(()) }
        })
    };
    let outcome = read().await;
    if !is_outage(&outcome) {
        return Ok(outcome.ok());
    }
    witness().await?;
    let found = match tokio::time::timeout(SECOND_LOOK, footer(input)).await {
        Ok(Ok(_)) => read().await.ok(),
        Ok(Err(_)) | Err(_) => None,
    };
    if found.is_none() {
        witness().await?;
    }
    Ok(found)
}

pub fn store_problem(error: impl Borrow<object_store::Error>) -> Problem {
    use object_store::Error::{Generic, InvalidPath, NotFound, Precondition};
    let error = error.borrow();
    match (ErrorKind::of(error), error) {
        (ErrorKind::Missing(Missing::Object), NotFound { path, .. }) => {
            Problem::conflict(format!("{path} is missing"))
        }
        (ErrorKind::Missing(Missing::Bucket), _) => {
            Problem::not_found(format!("the cluster's store has no such bucket: {error}"))
        }
        (ErrorKind::Denied, Generic { source, .. }) => Problem::conflict(source.to_string()),
        (ErrorKind::Changed, Precondition { path, .. }) => {
            Problem::conflict(format!("{path} has changed"))
        }
        (ErrorKind::Refused(Refusal::Keys), _) => Problem::invalid(format!(
            "the store refused the connection file's keys: {error}"
        ))
        .hint(
            "check this machine's clock, which must be within 15 minutes of the cluster's. If it \
                 is, ask the operator whether the keys have expired, and may read that bucket",
        ),
        (ErrorKind::Refused(refusal), _) => {
            Problem::invalid(format!("the store refused a request: {error}")).hint(refusal.hint())
        }
        // S3 allows keys such as `a//b`, and one of them fails the whole listing.
        (_, InvalidPath { source }) => Problem::invalid(format!("a key cannot be used: {source}"))
            .hint("rename that object, or name a prefix that leaves it out"),
        _ => Problem::outage(error)
            .hint("check that this machine reaches the connection file's `store`, and try again"),
    }
}

/// Any other error is taken for an outage.
pub(crate) fn as_problem(error: anyhow::Error) -> Problem {
    error.downcast().unwrap_or_else(|error| Problem::unavailable(format!("{error:#}")))
}

pub fn read_problem(error: rebundle_columnar::Error) -> Problem {
    use rebundle_columnar::Error::{
        Changed, Corrupt, Denied, NoRoom, Output, Scratch, Store, TooLarge, Unverified,
    };
    match error {
        Store { source, .. } => store_problem(source),
        Changed { key, reason } => Problem::conflict(format!("{key} has changed: {reason}"))
            .hint("`rebundle verify` names a target's damaged bundles; import a source again"),
        Denied { .. } => Problem::conflict(error.to_string())
            .hint("mend the store. If it has lost the file, import a source again, or `rebundle verify` a target"),
        Corrupt { .. } | TooLarge { .. } | NoRoom { .. } | Scratch { .. } | Unverified { .. } | Output(_) => {
            Problem::invalid(error.to_string())
        }
    }
}

/// A whole file's bytes. `object_store` would hand a local one between threads 8 KiB at a time.
pub fn pieces(found: GetResult) -> BoxStream<'static, object_store::Result<Bytes>> {
    const PIECE_BYTES: u64 = 1 << 20;
    match found.payload {
        GetResultPayload::Stream(pieces) => pieces,
        GetResultPayload::File(file, _) => {
            let size = found.meta.size.clamp(1, PIECE_BYTES) as usize;
            ReaderStream::with_capacity(tokio::fs::File::from_std(file), size)
                .map_err(|error| object_store::Error::Generic {
                    store: "disk",
                    source: error.into(),
                })
                .boxed()
        }
    }
}

/// The length, hash and ETag of a whole file.
#[derive(Default)]
pub struct Content {
    pub bytes: u64,
    pub hash: Xxh3,
    pub etag: Option<String>,
}

impl Content {
    /// Reads a file, or with an `etag` only that version of it, and shows each piece to `sink`.
    pub async fn read(
        store: &dyn ObjectStore,
        key: &str,
        etag: Option<&str>,
        mut sink: impl FnMut(&Bytes) -> std::io::Result<()>,
    ) -> anyhow::Result<Self> {
        let (path, options) = (Path::parse(key)?, GetOptions::new().with_if_match(etag));
        let mut found = rebundle_s3::get(store, &path, options).await.map_err(store_problem)?;
        let (size, etag) = (found.meta.size, found.meta.e_tag.clone());
        let mut content = Self { etag, ..Self::default() };
        loop {
            let (before, mut pieces) = (content.bytes, pieces(found));
            loop {
                match pieces.try_next().await {
                    Ok(Some(piece)) => {
                        content.bytes += piece.len() as u64;
                        content.hash.update(&piece);
                        sink(&piece)?;
                    }
                    Ok(None) => return Ok(content),
                    // Every request that brought some bytes earns another.
                    Err(_) if (before + 1..size).contains(&content.bytes) => break,
                    Err(error) => return Err(store_problem(error).into()),
                }
            }
            let rest = GetOptions::new().with_if_match(content.etag.clone());
            let rest = rest.with_range(Some(content.bytes..size));
            found = rebundle_s3::get(store, &path, rest).await.map_err(store_problem)?;
        }
    }

    /// Reads a file that the store may show and yet have lost, which it reports as an outage. That
    /// is a conflict if it gives the small object `witness` each time that it fails to give the file.
    pub async fn read_beside(
        store: &dyn ObjectStore,
        key: &str,
        etag: Option<&str>,
        witness: &str,
    ) -> anyhow::Result<Self> {
        let is_outage = |problem: &Problem| problem.kind == ProblemKind::Unavailable;
        let mut failures = 0;
        loop {
            let error = match Self::read(store, key, etag, |_| Ok(())).await {
                Err(error) if error.downcast_ref().is_some_and(is_outage) => error,
                outcome => return outcome,
            };
            if Self::read(store, witness, None, |_| Ok(())).await.is_err() {
                return Err(error);
            }
            failures += 1;
            if failures == READS_OF_A_LOST_FILE {
                let message = format!("{key} cannot be read, though other files can: {error}");
                return Err(Problem::conflict(message).into());
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// How this differs from what a job recorded, if it does.
    pub fn difference(&self, recorded: &DataFile) -> Option<String> {
        let DataFile { key, bytes, checksum, .. } = recorded;
        let found = format!("{:016x}", self.hash.digest());
        if self.bytes != *bytes {
            Some(format!("{key} has {} bytes, not {bytes}", self.bytes))
        } else {
            (found != *checksum).then(|| format!("{key} has checksum {found}, not {checksum}"))
        }
    }
}

//! Where things live in the data bucket.

use std::str::FromStr;

use derive_more::Display;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::table::TableVersion;
use crate::{AttemptId, BundleId, JobId, Problem, TableId, TableName};

/// What the keys of every table start with.
pub const TABLES: &str = "tables/";

/// A table's data files are spread over this many prefixes, `0/data/` to `f/data/`. S3 limits the
/// requests to each prefix, and what it has learnt to divide here serves every later run.
const SHARDS: u64 = 16;

/// Everything that belongs to a table, and its Iceberg location. Some readers look nowhere else.
pub fn table(table: TableId) -> String {
    format!("{TABLES}{table}")
}

fn data(table_id: TableId, shard: Option<u64>) -> String {
    match shard {
        Some(shard) => format!("{}/{shard:x}/data", table(table_id)),
        None => format!("{}/data", table(table_id)),
    }
}

/// Together they hold one folder for each job that ever staged a file.
pub fn data_folders(table: TableId) -> impl Iterator<Item = String> {
    (0..SHARDS).map(Some).chain([None]).map(move |shard| data(table, shard))
}

pub fn job(table: TableId, job: &JobId) -> String {
    format!("{}/{job}", data(table, Some(job.bundle.0 % SHARDS)))
}

/// Where stored format 1 staged a job's files. A run that began then may still commit them.
pub fn unsharded_job(table: TableId, job: &JobId) -> String {
    format!("{}/{job}", data(table, None))
}

/// The only prefix that an attempt may write rows under.
pub fn attempt(table: TableId, attempt: &AttemptId) -> String {
    format!("{}/{}", job(table, &attempt.job), attempt.task)
}

/// Ends the key of an empty object, which says that a multipart upload of the rest of its key was
/// begun. MinIO lists other nodes' unfinished uploads only to a caller who knows their key.
pub const BEGUN: &str = ".begun";

/// What an object in a table's location is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Job(JobId),
    Listing(TableVersion),
    Other,
}

/// The table whose location holds this key, and what the key is there.
pub fn place(key: &str) -> Option<(TableId, Place)> {
    let (table, rest) = key.strip_prefix(TABLES)?.split_once('/')?;
    let rest = match rest.as_bytes() {
        [b'0'..=b'9' | b'a'..=b'f', b'/', ..] if rest[2..].starts_with("data/") => &rest[2..],
        _ => rest,
    };
    let known = || match rest.split_once('/')? {
        ("data", rest) => rest.split_once('/')?.0.parse().ok().map(Place::Job),
        ("listings", name) => {
            Some(Place::Listing(TableVersion(name.strip_suffix(".json")?.parse().ok()?)))
        }
        _ => None,
    };
    Some((TableId(table.parse().ok()?), known().unwrap_or(Place::Other)))
}

/// The job that staged the file with this key.
pub fn job_of(key: &str) -> Option<JobId> {
    match place(key)?.1 {
        Place::Job(job) => Some(job),
        Place::Listing(_) | Place::Other => None,
    }
}

/// Whether a key lies in some table's location, where the cluster deletes what it no longer needs.
pub fn is_managed(key: &str) -> bool {
    place(key).is_some()
}

/// Iceberg metadata, derived from the catalog's state.
pub fn metadata(table_id: TableId) -> String {
    format!("{}/metadata", table(table_id))
}

/// What the job that last computed a bundle, from that position on, looked for in tables that it read whole.
pub fn memo(table_id: TableId, bundle: BundleId, start: u64) -> String {
    format!("{}/{:x}/memos/{}.{start}", table(table_id), bundle.0 % SHARDS, bundle.first_block())
}

/// Together they hold a table's memos.
pub fn memo_folders(table_id: TableId) -> impl Iterator<Item = String> {
    (0..SHARDS).map(move |shard| format!("{}/{shard:x}/memos/", table(table_id)))
}

/// None unless it is the key of a memo.
pub fn table_of_memo(key: &str) -> Option<TableId> {
    let mut parts = key.strip_prefix(TABLES)?.split('/');
    let (table, folder) = (parts.next()?, parts.nth(1)?);
    (folder == "memos").then(|| table.parse().ok().map(TableId))?
}

/// Together they hold the filters of an import's files.
pub fn filter_folders(table_id: TableId) -> impl Iterator<Item = String> {
    (0..SHARDS).map(move |shard| format!("{}/{shard:x}/filters/", table(table_id)))
}

/// Which events, contracts and selectors an imported file may hold.
pub fn filter(table_id: TableId, name: u128) -> String {
    format!("{}/{:x}/filters/{name:032x}", table(table_id), name as u64 % SHARDS)
}

/// The segments that index its hashes.
pub fn hash_index(table_id: TableId) -> String {
    format!("{}/hashes", table(table_id))
}

/// The object in [`metadata`] that names its newest version.
pub const VERSION_HINT: &str = "version-hint.text";

pub fn listings(table_id: TableId) -> String {
    format!("{}/listings", table(table_id))
}

/// Where stored formats 1 and 2 kept a copy of a version's list of files. It is only collected.
pub fn listing(table_id: TableId, version: TableVersion) -> String {
    format!("{}/{}.json", listings(table_id), version.0)
}

/// What the keys of the local files that `import` uploaded start with.
pub const UPLOADS: &str = "uploads/";

pub fn uploads(table: &TableName) -> String {
    format!("{UPLOADS}{}/{}", table.namespace(), table.name())
}

/// Where an upload has a copy while an address that 0.1.0 signed could overwrite it.
pub fn spare(upload: &str) -> String {
    format!("spares/{upload}")
}

/// The XXH3-128 of a local file.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    SerializeDisplay,
    DeserializeFromStr,
    utoipa::ToSchema,
)]
#[schema(value_type = String)]
#[display("{_0:032x}")]
pub struct Digest(pub u128);

impl FromStr for Digest {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let digest = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        digest.map(Self).ok_or_else(|| Problem::invalid("each digest must be 32 hex digits"))
    }
}

/// How far above a file's digest the one in its key may be, if the first key cannot be used.
pub const UPLOAD_PLACES: u128 = 1 << 32;

/// Where a local file is uploaded to.
#[derive(Clone, Debug, Display, PartialEq, Eq)]
#[display("{}/{digest}.{serial}.parquet", uploads(table))]
pub struct UploadKey {
    pub table: TableName,
    pub digest: Digest,
    /// Higher each time that the same content is uploaded after having been collected.
    pub serial: u64,
}

impl UploadKey {
    /// Whether this is a key for a file with that XXH3-128.
    pub fn is_for(&self, digest: u128) -> bool {
        self.digest.0.wrapping_sub(digest) < UPLOAD_PLACES
    }

    /// None for any key that the catalog would not have spelled just so.
    pub fn parse(key: &str) -> Option<Self> {
        let (namespace, rest) = key.strip_prefix(UPLOADS)?.split_once('/')?;
        let (name, file) = rest.split_once('/')?;
        let (digest, serial) = file.strip_suffix(".parquet")?.split_once('.')?;
        let table = TableName::new(namespace, name).ok()?;
        let parsed = Self { table, digest: digest.parse().ok()?, serial: serial.parse().ok()? };
        (parsed.to_string() == key).then_some(parsed)
    }
}

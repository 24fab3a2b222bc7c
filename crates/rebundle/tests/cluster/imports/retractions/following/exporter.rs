//! A chain with forks, and a place to which an exporter writes its logs.

use std::fs::{self, File};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_testkit::{Cluster, eventually, write_parquet};

/// One of two contracts or shards has a log in a block of a fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Log {
    pub block: i64,
    pub fork: i64,
    pub lane: i64,
}

impl Log {
    /// As [`rebundle_testkit::Shell::numbers`] gives it.
    pub fn row(&self) -> (i64, i64) {
        (self.block, self.fork * 10 + self.lane)
    }
}

pub fn logs(blocks: impl IntoIterator<Item = i64>, fork: i64, lane: i64) -> Vec<Log> {
    blocks.into_iter().map(|block| Log { block, fork, lane }).collect()
}

pub fn rows(logs: &[Log]) -> Vec<(i64, i64)> {
    let mut rows = Vec::from_iter(logs.iter().map(Log::row));
    rows.sort_unstable();
    rows
}

pub fn hash(block: i64, fork: i64) -> Vec<u8> {
    [block + 1, fork].map(i64::to_be_bytes).concat().repeat(2)
}

/// With `more` columns.
pub fn batch(logs: &[Log], more: Vec<(&str, ArrayRef)>) -> RecordBatch {
    let column = |of: fn(&Log) -> i64| {
        Arc::new(Int64Array::from_iter_values(logs.iter().map(of))) as ArrayRef
    };
    let hashes = BinaryArray::from_iter_values(logs.iter().map(|it| hash(it.block, it.fork)));
    let columns = [
        ("block_number", column(|it| it.block)),
        ("log_index", column(|it| it.lane)),
        ("n", column(|it| it.row().1)),
        ("block_hash", Arc::new(hashes)),
    ];
    RecordBatch::try_from_iter(columns.into_iter().chain(more)).unwrap()
}

/// cryo's.
pub fn named(blocks: Range<i64>) -> String {
    format!("logs__{:08}_to_{:08}.parquet", blocks.start, blocks.end - 1)
}

/// A local folder, or a prefix in the store.
pub struct Folder<'a> {
    cluster: &'a Cluster,
    pub name: String,
    store: Option<Arc<dyn ObjectStore>>,
    /// When its next local file is written.
    pub second: u64,
}

impl<'a> Folder<'a> {
    pub fn new(cluster: &'a Cluster, name: &str, is_in_the_store: bool) -> Self {
        fs::create_dir_all(cluster.path(name)).unwrap();
        let store = || Arc::new(rebundle_s3::connect(&cluster.connection().store).unwrap()) as _;
        Self { cluster, name: name.into(), store: is_in_the_store.then(store), second: 0 }
    }

    pub fn location(&self) -> String {
        match self.store {
            Some(_) => format!("s3://{}/{}", self.cluster.connection().store.bucket, self.name),
            None => self.cluster.path(&self.name).display().to_string(),
        }
    }

    pub fn export(&mut self, name: &str, logs: &[Log]) {
        self.write(name, &batch(logs, Vec::new()));
    }

    /// At once, and after all earlier files.
    pub fn write(&mut self, name: &str, batch: &RecordBatch) {
        let (next, key) =
            (self.cluster.path(format!("{}.tmp", self.name)), format!("{}/{name}", self.name));
        write_parquet(&next, batch);
        self.second += 1;
        let Some(store) = &self.store else {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000 + self.second);
            File::open(&next).unwrap().set_modified(time).unwrap();
            fs::create_dir_all(self.cluster.path(&key).parent().unwrap()).unwrap();
            return fs::rename(next, self.cluster.path(key)).unwrap();
        };
        eventually("the store dates it after the others", || {
            self.cluster
                .block_on(store.put(&key.as_str().into(), fs::read(&next).unwrap().into()))
                .unwrap();
            let all = store.list(Some(&self.name.as_str().into())).try_collect::<Vec<_>>();
            let (own, others): (Vec<_>, _) = self
                .cluster
                .block_on(all)
                .unwrap()
                .into_iter()
                .partition(|it| it.location.as_ref() == key);
            others.iter().all(|it| it.last_modified < own[0].last_modified).then_some(()).ok_or(own)
        });
    }

    pub fn delete(&self, name: &str) {
        let key = format!("{}/{name}", self.name);
        match &self.store {
            Some(store) => self.cluster.block_on(store.delete(&key.into())).unwrap(),
            None => fs::remove_file(self.cluster.path(key)).unwrap(),
        }
    }
}

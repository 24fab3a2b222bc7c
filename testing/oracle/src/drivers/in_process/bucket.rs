//! The data bucket. Uploads are Parquet files, which imports read. A target's files are only rows.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use futures::executor::block_on;
use itertools::Itertools;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::inspection::{Difference, Side, Sides};
use rebundle_model::job::DataFile;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BundleId, Problem};
use rebundle_sources::stores::Buckets;

use crate::script::chain::{Row, in_bundle};

pub const DATA_BUCKET: &str = "data";

#[derive(Default)]
pub struct Bucket {
    /// Of every file, each in order.
    pub rows: BTreeMap<String, Rc<[Row]>>,
    pub uploads: Uploads,
}

#[derive(Clone, Default)]
pub struct Uploads(pub Arc<InMemory>);

impl Buckets for Uploads {
    fn data_bucket(&self) -> &str {
        DATA_BUCKET
    }

    fn open(&self, bucket: &str) -> Result<Arc<dyn ObjectStore>, Problem> {
        assert_eq!(bucket, DATA_BUCKET);
        Ok(self.0.clone())
    }
}

impl Bucket {
    /// No rows make no file.
    pub fn write(&mut self, key: String, rows: Vec<Row>) -> Option<DataFile> {
        let (start, last) = (rows.first()?.block.into(), u64::from(rows.last()?.block));
        let file = DataFile {
            key: key.clone(),
            bytes: size_of_val(&*rows) as u64,
            rows: rows.len() as u64,
            checksum: "0".repeat(16),
            etag: "etag".into(),
            footer_crc: None,
            times: Vec::new(),
            blocks: BlockRange { start, end: last + 1 },
        };
        self.rows.insert(key, rows.into());
        Some(file)
    }

    pub fn delete(&mut self, key: &str) {
        self.rows.remove(key);
        block_on(self.uploads.0.delete(&key.into())).expect("memory does not fail");
    }

    /// In order. Nothing if a file is gone.
    pub fn read(&self, files: &[SourceFile], bundle: BundleId) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        for file in files.iter().filter(|file| file.blocks.overlaps(bundle.blocks())) {
            let is_read =
                |it: &&Row| file.origin.read_until.is_none_or(|end| u64::from(it.block) < end);
            rows.extend(
                in_bundle(self.rows.get(&file.key)?, bundle.0 as usize).iter().filter(is_read),
            );
        }
        rows.sort();
        Some(rows)
    }

    pub fn read_whole(&self, files: &[SourceFile]) -> Option<Vec<Row>> {
        let each: Vec<_> = files.iter().map(|it| self.rows.get(&it.key)).collect::<Option<_>>()?;
        Some(each.iter().flat_map(|it| it.iter().copied()).sorted().collect())
    }

    pub fn compare(&self, sides: &Sides) -> Difference {
        if let Some(lost) = sides.files().find(|it| !self.rows.contains_key(&it.key)) {
            return Difference::Unreadable(lost.key.clone());
        }
        let rows =
            |side: &Side| side.files.iter().flat_map(|it| &*self.rows[&it.key]).collect_vec();
        let both = [&sides.held, &sides.new].map(rows);
        let has = |name| sides.kept.held.iter().any(|it| it.name == name);
        let value =
            |it: &&Row| (it.block, has("k").then_some(it.index), has("v").then_some(it.value));
        let [held, new] = both.each_ref().map(|it| it.iter().map(value).counts());
        let lost = held.iter().filter(|(it, times)| new.get(*it) < Some(*times));
        let lost = lost.map(|(it, _)| u64::from(it.0));
        Difference::Found { lost: lost.filter(|it| !sides.kept.except.contains(*it)).min() }
    }

    pub fn sight(&self, Lookup { file, sides, .. }: Lookup) -> Sighting {
        match sides {
            Some(sides) => Sighting::Compared(self.compare(&sides)),
            None if !self.rows.contains_key(&file.key) => Sighting::NotFound,
            None => Sighting::Found { bytes: file.bytes, etag: file.etag },
        }
    }
}

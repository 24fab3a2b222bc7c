//! The files of an import's versions, as trees of pages that the versions share. Since format 6.

use std::collections::BTreeMap;

use rebundle_model::layout::Digest;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, TableId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::txn::Txn;
use crate::{Records, Result};

const MEAN_ENTRIES: u64 = 32;
const MAX_ENTRIES: usize = 128;

/// A page is named by the hash of its JSON, so these two have every field, in its order.
#[derive(Serialize, Deserialize)]
pub struct SourceFile {
    bucket: String,
    pub key: String,
    bytes: u64,
    pub rows: u64,
    pub etag: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub footer_crc: Option<u32>,
    pub blocks: BlockRange,
    #[serde(default, skip_serializing_if = "Origin::is_unknown")]
    pub origin: Origin,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Origin {
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    partitions: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    chain: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub chunk_crcs: Vec<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    csv_digest: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_counted: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unchecked: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_in_order: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    projection: Option<Box<RawValue>>,
}

impl Origin {
    fn is_unknown(&self) -> bool {
        serde_json::to_vec(self).is_ok_and(|it| it == b"{}")
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Page {
    Files(Vec<SourceFile>),
    Pages(Vec<PageRef>),
}

/// A page, and what the files beneath it come to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageRef {
    /// Zero for a page of files.
    height: u8,
    pub id: Digest,
    blocks: BlockRange,
    files: u64,
    rows: u64,
    bytes: u64,
}

impl Page {
    pub fn key(import: TableId, id: Digest) -> String {
        format!("in/{import}/page/{id}")
    }

    pub fn files(&self) -> &[SourceFile] {
        if let Self::Files(files) = self { files } else { &[] }
    }

    pub fn children(&self) -> &[PageRef] {
        if let Self::Pages(children) = self { children } else { &[] }
    }

    fn add_to(self, pages: &mut BTreeMap<Digest, Self>) -> PageRef {
        let of_files = self.files().iter().map(|it| (it.blocks, [1, it.rows, it.bytes]));
        let of_pages = self.children().iter().map(|it| (it.blocks, [it.files, it.rows, it.bytes]));
        let sum = of_files.chain(of_pages).reduce(|(a, counts), (b, more)| {
            let blocks = BlockRange { start: a.start.min(b.start), end: a.end.max(b.end) };
            (blocks, std::array::from_fn(|it| counts[it].saturating_add(more[it])))
        });
        let (blocks, [files, rows, bytes]) =
            sum.unwrap_or((BlockRange { start: 0, end: 0 }, [0; 3]));
        let height = self.children().first().map_or(0, |child| child.height + 1);
        let id = Digest(xxh3_128(&serde_json::to_vec(&self).expect("a page is JSON")));
        pages.insert(id, self);
        PageRef { height, id, blocks, files, rows, bytes }
    }
}

pub fn root_key(import: TableId, version: TableVersion) -> String {
    format!("in/{import}/listing/{:020}", version.0)
}

/// The root of a listing, and all its pages.
pub fn tree(files: Vec<SourceFile>) -> (PageRef, BTreeMap<Digest, Page>) {
    let mut pages = BTreeMap::new();
    let files = files.into_iter().map(|file| (xxh3_64(file.key.as_bytes()), file));
    let mut level = paged(files.collect(), |it| Page::Files(it).add_to(&mut pages));
    while level.len() > 1 {
        level = paged(level, |it| Page::Pages(it).add_to(&mut pages));
    }
    (level[0].1, pages)
}

/// Cuts entries into pages by their hashes, and gives each page what is left of its last one's.
///
/// There is one page at least. All but the last have two entries or more, so each level is shorter.
fn paged<T>(entries: Vec<(u64, T)>, mut add: impl FnMut(Vec<T>) -> PageRef) -> Vec<(u64, PageRef)> {
    let (mut pages, mut page) = (Vec::new(), Vec::new());
    for (hash, entry) in entries {
        page.push(entry);
        if page.len() == MAX_ENTRIES || (page.len() > 1 && hash.is_multiple_of(MEAN_ENTRIES)) {
            pages.push((hash / MEAN_ENTRIES, add(std::mem::take(&mut page))));
        }
    }
    if pages.is_empty() || !page.is_empty() {
        pages.push((0, add(page)));
    }
    pages
}

/// Those of a retained version, in its order.
pub fn files(txn: &Txn, import: TableId, version: TableVersion) -> Result<Vec<SourceFile>> {
    let mut level = vec![txn.require::<PageRef>(&root_key(import, version))?];
    let mut files = Vec::new();
    while !level.is_empty() {
        for page in txn.find_many(level.drain(..).map(|it| Page::key(import, it.id)))? {
            match page.ok_or_else(|| txn.damaged(format!("a page of {import} is missing")))? {
                Page::Files(its) => files.extend(its),
                Page::Pages(its) => level.extend(its),
            }
        }
    }
    Ok(files)
}

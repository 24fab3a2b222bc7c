//! What the source says of the chain: its files' hashes, its coverage and its reorgs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_client::Client;
use rebundle_model::api::tables::Import;
use rebundle_model::chains::{Fingerprint, MAX_BUNDLES_OF_HASHES, TakenReorg};
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet, ProblemKind, TableName};
use rebundle_sources::file_hashes::{self, FileHashes};
use rebundle_sources::names;
use rebundle_sources::series::{Label, Layout, Series};

use super::LONGEST_REORG;
use super::extract::{Extract, Fork};
use crate::import::Destination;
use crate::steps::concurrently;
use crate::stores::inputs;

#[derive(Clone, Debug, Default)]
pub struct Source {
    /// Those near its end, and beside the folder's.
    pub files: Vec<Extract>,
    pub hashes: BTreeMap<u64, Fingerprint>,
    /// Oldest first.
    pub reorgs: Vec<TakenReorg>,
    /// The blocks that another import's reorg has put in doubt.
    pub doubted: BlockSet,
    pub covered: BlockSet,
    /// After its last block.
    pub end: u64,
    pub keep_from: u64,
    /// The blocks of its last files that have been deleted from the folder in the store, where they were read.
    pub lost: BlockSet,
}

/// The hashes of the source's files, by their keys and ETags. None for one that cannot be read.
pub type Remembered = HashMap<(String, String), Option<Arc<FileHashes>>>;

pub fn identity(file: &SourceFile) -> (String, String) {
    (file.key.clone(), file.etag.clone())
}

/// An empty file is not listed, and leaves its blocks unsure. So may any file without a name that gives them.
pub fn end_of(Import { listing, .. }: &Import) -> u64 {
    let (coverage, last) =
        (listing.coverage(), listing.files.iter().max_by_key(|it| names::span(it).end));
    let is_named = last.is_none_or(|it| names::parse(&names::shown(it)).is_some());
    let covered = if is_named { coverage.blocks } else { coverage.known };
    last.map_or(0, |it| names::span(it).end).max(covered.end())
}

impl Source {
    /// Near its end and in the `wanted` blocks. None if it is no longer at that version.
    pub async fn read(
        client: &Client,
        (table, version, import): (&TableName, TableVersion, &Import),
        (layout, wanted): (&Layout, BlockSet),
        remembered: &mut Remembered,
    ) -> anyhow::Result<Option<Self>> {
        let (listing, end) = (&import.listing, end_of(import));
        let near = BlockRange { start: end.saturating_sub(LONGEST_REORG), end };
        let wanted = wanted.union(&near.into());
        let listed =
            listing.files.iter().filter(|it| wanted.overlaps(names::span(it))).collect_vec();
        let mut source = Self {
            covered: listing
                .coverage()
                .blocks
                .union(&listing.files.iter().map(names::span).collect()),
            end,
            keep_from: listing.keep_from.unwrap_or(0),
            ..Self::default()
        };
        // Nothing was retracted far beyond its end, where a first import has all of its files.
        let known = BlockRange { start: 0, end: end + MAX_BUNDLES_OF_HASHES * BUNDLE_BLOCKS };
        let bundles = wanted.union(&listed.iter().map(|it| it.blocks).collect()).bundles();
        let bundles = bundles.intersection(&BundleSet::covering([known])).iter().collect_vec();
        for page in bundles.chunks(MAX_BUNDLES_OF_HASHES as usize) {
            let page = page.iter().copied().collect();
            let found = client.hashes(table, &page).await?;
            if found.version != version {
                return Ok(None);
            }
            source.hashes.extend(found.present);
            source.reorgs.extend(found.reorgs);
            source.doubted = source.doubted.union(&found.doubted);
        }

        *remembered =
            listed.iter().filter_map(|it| remembered.remove_entry(&identity(it))).collect();
        let unread = listed
            .iter()
            .filter(|it| near.overlaps(names::span(it)) && !remembered.contains_key(&identity(it)));
        let read = |input: rebundle_columnar::Input| {
            let (block_column, columns) = (import.block_column.clone(), import.columns.clone());
            async move {
                let id = identity(&input.file);
                match file_hashes::read((&id.0, input), &block_column, &columns).await {
                    Err(outage) if outage.kind == ProblemKind::Unavailable => Err(outage.into()),
                    found => Ok((id, found.ok().flatten().map(Arc::new))),
                }
            }
        };
        let unread = inputs(client.buckets(), unread.map(|it| (*it).clone()))?;
        remembered.extend(concurrently(unread, || (), read).await?);
        let read = |file: &SourceFile| remembered.get(&identity(file)).cloned().flatten();
        let exact = listed.iter().filter_map(|it| read(it)).collect_vec();
        source.hashes.extend(exact.iter().flat_map(|it| &it.blocks));
        let (unread, exact) = (listed.iter().filter(|it| read(it).is_none()).collect_vec(), &exact);
        let exact = BlockSet::of_blocks(exact.iter().flat_map(|it| it.blocks.keys().copied()));
        for file in &listed {
            let (name, label) = (names::shown(file), layout.label_of_listed(file));
            let extract = match read(file) {
                Some(read) => Extract::new(name, label, read),
                None => {
                    let others = unread.iter().filter(|it| it.key != file.key).map(|it| it.blocks);
                    let others = others.filter(|it| it.overlaps(file.blocks)).collect();
                    source.stand_in((name, label), file.blocks, &exact.union(&others))
                }
            };
            source.files.extend(extract);
        }
        Ok(Some(source))
    }

    /// For a file that was not read, from the hashes that were recorded for its `rows`. Other files may have rows
    /// in the `shared` blocks.
    fn stand_in(
        &self,
        (name, label): (String, Label),
        rows: BlockRange,
        shared: &BlockSet,
    ) -> Option<Extract> {
        let blocks = self.hashes.range(rows.start..rows.end).map(|(block, hash)| (*block, *hash));
        let blocks = BTreeMap::from_iter(blocks);
        let read = FileHashes { blocks, parent: None };
        let ends = BlockSet::of_blocks([rows.start, rows.end.saturating_sub(1)]);
        let is_recorded = read.blocks.contains_key(&rows.start);
        let extract = Extract::new(name, label, read.into())?;
        let claimed = extract.claimed.filter(|_| is_recorded);
        Some(Extract { claimed, unsure: shared.difference(&ends), ..extract })
    }

    /// It does not matter whose an unsure hash was, if the `folder` shows that no partition has rows there any more.
    pub fn attribute_gone_hashes(&mut self, folder: &[&Extract]) {
        let is_gone = |block: &u64| {
            let claims = |series: &Series| {
                let mut own = folder.iter().filter(|it| it.label.series == *series);
                own.any(|it| {
                    it.claimed_alone().is_some_and(|it| (it.start..it.end).contains(block))
                })
            };
            let mut holders = self.files.iter().filter(|it| it.read.blocks.contains_key(block));
            holders.all(|it| claims(&it.label.series))
                && folder.iter().all(|it| !it.read.blocks.contains_key(block))
        };
        let near = self.files.iter().filter(|it| self.horizon() < it.span.end);
        let unsure = near.flat_map(|it| {
            it.read.blocks.keys().copied().filter(|block| it.unsure.contains(*block))
        });
        let gone = BlockSet::of_blocks(unsure.filter(is_gone));
        self.files.iter_mut().for_each(|it| it.unsure = it.unsure.difference(&gone));
    }

    pub fn has(&self, (block, hash): (u64, Fingerprint)) -> bool {
        block < self.keep_from || self.hashes.get(&block) == Some(&hash)
    }

    /// The first block that a file would add, or give its first rows.
    pub fn first_lacking(&self, file: &Extract) -> Option<u64> {
        let named = file.label.blocks.map(|_| file.current());
        let named = named.map(|it| BlockRange { start: it.start.max(self.keep_from), ..it });
        let named = BlockSet::from_iter(named).difference(&self.covered).hull();
        let hashed = file.current_hashes().find(|it| !self.has(*it));
        hashed.map(|it| it.0).into_iter().chain(named.map(|it| it.start)).min()
    }

    pub fn fork(&self, file: &Extract, may_be_shards: bool) -> Option<Fork> {
        self.files.iter().filter_map(|it| it.fork(file, may_be_shards)).min()
    }

    /// No reorg reaches a block before this one.
    pub fn horizon(&self) -> u64 {
        self.end.saturating_sub(LONGEST_REORG).max(self.keep_from)
    }

    /// Whether any of its files are shards or partitions beside each other.
    pub fn is_sharded(&self) -> bool {
        let sorted = self.files.iter().sorted_by_key(|it| it.span);
        sorted.tuple_windows().any(|(a, b)| a.overlaps(b))
    }
}

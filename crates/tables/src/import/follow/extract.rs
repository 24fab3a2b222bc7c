//! What one file says of the chain, and what proves that two are on different forks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::chains::Fingerprint;
use rebundle_model::{BlockRange, BlockSet};
use rebundle_sources::file_hashes::FileHashes;
use rebundle_sources::series::Label;

/// A file of the folder, or of the source.
#[derive(Clone, Debug)]
pub struct Extract {
    pub name: String,
    pub label: Label,
    /// From its first block to its last, by its name or its rows.
    pub span: BlockRange,
    /// The blocks in which it has every row of its series or shard, so that a missing hash means none.
    pub claimed: Option<BlockRange>,
    /// The last block of its span is left to the next file.
    pub is_exclusive: bool,
    pub read: Arc<FileHashes>,
    /// For a file that cannot be read any more: those of its recorded hashes that may be another file's.
    pub unsure: BlockSet,
    /// It is orphaned from this block on.
    pub until: u64,
}

/// Where two files part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fork {
    /// The first block after those that they agree on in which they differ.
    pub first: u64,
    /// The first that proves it.
    pub proved: u64,
}

/// From the lowest block with a hash to the highest.
pub fn rows_of(hashes: &BTreeMap<u64, Fingerprint>) -> Option<BlockRange> {
    Some(BlockRange { start: *hashes.keys().next()?, end: hashes.keys().next_back()? + 1 })
}

impl Extract {
    /// None if it has neither rows nor a name that gives blocks.
    pub fn new(name: String, label: Label, read: Arc<FileHashes>) -> Option<Self> {
        let span = label.blocks.or(rows_of(&read.blocks))?;
        let claimed = label.blocks;
        Some(Self {
            name,
            label,
            span,
            claimed,
            is_exclusive: false,
            read,
            unsure: BlockSet::default(),
            until: u64::MAX,
        })
    }

    /// What is not orphaned of its span. It may be empty.
    pub fn current(&self) -> BlockRange {
        BlockRange { end: self.span.end.min(self.until).max(self.span.start), ..self.span }
    }

    /// After the last block that it surely has.
    pub fn reach(&self) -> u64 {
        self.current().end.min(self.span.end - u64::from(self.is_exclusive))
    }

    /// The blocks in which it has every row of its series.
    pub fn claimed_alone(&self) -> Option<BlockRange> {
        self.claimed.filter(|_| !self.label.is_part)
    }

    /// Whether their names make them two shards of the same blocks.
    pub fn is_a_sibling_of(&self, other: &Self) -> bool {
        let (a, b) = (&self.label, &other.label);
        a.blocks.is_some() && (a.blocks, &a.series) == (b.blocks, &b.series) && a.shard != b.shard
    }

    pub fn is_whole(&self) -> bool {
        self.span.end <= self.until
    }

    pub fn may_be_a_copy_of(&self, other: &Self) -> bool {
        let [own, its] =
            [self, other].map(|it| (it.span, &it.label.series, &it.label.shard, &it.read.blocks));
        own == its
    }

    /// With those that are orphaned.
    pub fn hashes_from(&self, block: u64) -> impl DoubleEndedIterator<Item = (u64, Fingerprint)> {
        self.read.blocks.range(block..).map(|(block, hash)| (*block, *hash))
    }

    pub fn current_hashes(&self) -> impl Iterator<Item = (u64, Fingerprint)> {
        self.hashes_from(0).take_while(|it| it.0 < self.until)
    }

    /// Whether they share a hash from that block on, or one names such a hash of the other as its parent.
    pub fn is_joined(&self, other: &Self, from: u64) -> bool {
        let follows = |child: &Self, parent: &Self| {
            child.read.parent.is_some_and(|named| {
                let before = parent.read.blocks.range(..child.span.end).rev();
                let first = child.hashes_from(0).next().map_or(0, |it| it.0);
                let mut before = before.skip_while(|it| *it.0 >= first);
                before.next().is_some_and(|(block, hash)| *block >= from && *hash == named)
            })
        };
        let shared = self.hashes_from(from.max(other.span.start));
        let mut shared = shared.take_while(|it| it.0 < other.span.end);
        self.span.overlaps(other.span)
            && shared.any(|(block, hash)| other.read.blocks.get(&block) == Some(&hash))
            || follows(self, other)
            || follows(other, self)
    }

    /// Of what is not orphaned of them. Where files `may_be_shards`, a block that only one has shows nothing, unless
    /// both are named as the same share.
    pub fn fork(&self, other: &Self, may_be_shards: bool) -> Option<Fork> {
        let (own, its) = (self.current(), other.current());
        let shared = own.start.max(its.start)..own.end.min(its.end);
        if shared.is_empty() {
            return None;
        }
        let (a, b) = (&self.label, &other.label);
        let is_one_share = a.series == b.series && a.shard == b.shard;
        let are_alike = is_one_share || a.series == b.series && !(a.is_part || b.is_part);
        let are_alone = is_one_share || !(may_be_shards || a.is_share || b.is_share);
        let blocks = self.read.blocks.range(shared.clone()).merge(other.read.blocks.range(shared));
        let (mut first, mut proved) = (None, None);
        for block in blocks.map(|it| *it.0).dedup() {
            let (has, lacks) = match [self, other].map(|it| it.read.blocks.get(&block)) {
                // A hash covers all blocks before it.
                [own, its] if own == its => {
                    (first, proved) = (None, None);
                    continue;
                }
                [Some(_), Some(_)] => {
                    (first, proved) = (first.or(Some(block)), proved.or(Some(block)));
                    continue;
                }
                [Some(_), None] => (self, other),
                [None, _] => (other, self),
            };
            let is_claimed = lacks.claimed.is_some_and(|it| it.start <= block && block < it.end);
            let is_proof = are_alike && is_claimed && has.claimed.is_some();
            if !has.unsure.contains(block) && (is_proof || are_alone) {
                first = first.or(Some(block));
                proved = proved.or(is_proof.then_some(block));
            }
        }
        Some(Fork { first: first?, proved: proved? })
    }

    /// Whether their blocks overlap. Names with exclusive ends meet in one block.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (own, its) = (self.current(), other.current());
        let (start, end) = (own.start.max(its.start), own.end.min(its.end));
        start + 1 < end
            || start < end && [self, other].iter().all(|it| it.read.blocks.contains_key(&start))
    }

    /// Whether it has no rows of one of its blocks `before` that one, though `others` of its series have, and none
    /// are shards. That is no proof of a fork, but they may be orphans.
    pub fn lacks_rows_of(&self, others: &[Self], before: u64) -> bool {
        let alike = others.iter().filter(|it| it.label.series == self.label.series);
        let alike = alike.sorted_by_key(|it| it.span).collect_vec();
        let are_shards = alike.iter().chain([&self]).any(|it| it.label.is_shard)
            || alike.iter().tuple_windows().any(|(a, b)| a.overlaps(b));
        let end = before.min(self.reach());
        let mut theirs = alike.iter().flat_map(|it| {
            let own = it.hashes_from(self.span.start).map(|it| it.0).take_while(|it| *it < end);
            own.filter(|block| !it.unsure.contains(*block))
        });
        !are_shards && theirs.any(|it| !self.read.blocks.contains_key(&it))
    }

    /// Whether one has rows of a block that the other lacks, though they share a later hash.
    pub fn has_other_rows_than(&self, other: &Self) -> bool {
        let start = self.span.start.max(other.span.start);
        let is_shared = |it: &(u64, _)| other.read.blocks.get(&it.0) == Some(&it.1);
        let last = self.span.overlaps(other.span).then(|| self.hashes_from(start).rfind(is_shared));
        last.flatten().is_some_and(|(last, _)| {
            let [own, its] =
                [self, other].map(|it| it.read.blocks.range(start..last).map(|it| it.0));
            own.ne(its)
        })
    }
}

/// A name that ends where a later one of its series begins may leave out its last block.
pub fn doubt_last_blocks<'a>(files: impl Iterator<Item = &'a mut Extract>) {
    let files = files.collect_vec();
    let named = files.iter().filter_map(|it| Some((it.label.blocks?, it.label.series.clone())));
    let starts = BTreeSet::from_iter(
        named.filter(|it| it.0.start + 1 < it.0.end).map(|(blocks, series)| (blocks.start, series)),
    );
    for file in files {
        let Some(BlockRange { start, end }) = file.label.blocks else { continue };
        let is_doubted = start + 1 < end
            && !file.read.blocks.contains_key(&(end - 1))
            && starts.contains(&(end - 1, file.label.series.clone()));
        file.claimed.iter_mut().for_each(|it| it.end -= u64::from(is_doubted));
        // Among cryo's names, the later one is most likely an orphan's, and no file of that block will come.
        file.is_exclusive = is_doubted && !file.name.contains("_to_");
    }
}

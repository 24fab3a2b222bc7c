//! What a source's retractions tell of files that are imported again.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::table::FileMark;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, TableId};

use super::{Retraction, Retractions};
use crate::state::censuses::Stamps;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The files of a source's next version.
pub struct PresentFiles {
    pub marks: BTreeSet<FileMark>,
    /// Those that it is sure of.
    pub blocks: BlockSet,
    /// Those of the shards and partitions among them.
    pub shared: BlockSet,
    pub stamps: Stamps,
}

impl Retraction {
    /// What each one that stands from that `block` has [brought](Self::brought).
    pub fn brought_from(
        records: &dyn Records,
        source: TableId,
        block: u64,
    ) -> Result<Vec<Option<Vec<FileMark>>>> {
        let all = Retractions::load(records, source)?;
        Ok(all
            .declared()
            .filter(|it| it.blocks.start == block)
            .map(|it| it.brought.clone())
            .collect())
    }

    /// The block of the last `--from-block` that began no later than this one.
    pub fn last_seam(records: &dyn Records, source: TableId, block: u64) -> Result<Option<u64>> {
        let all = Retractions::load(records, source)?;
        Ok(all.declared().map(|it| it.blocks.start).filter(|it| *it <= block).last())
    }

    /// The blocks of those of the `passed` files that are not proved to be orphans. Hashes prove it, and so
    /// do `present` files of all the blocks of one that was no shard.
    pub fn unreplaced(
        (records, source): (&dyn Records, TableId),
        passed: &[FileMark],
        present: &PresentFiles,
    ) -> Result<BlockSet> {
        let (all, mut found) = (Retractions::load(records, source)?, Vec::new());
        let is_unlisted = |mark: &&FileMark| !present.marks.contains(mark);
        // A file that was added in part shares the fate of its latest copy.
        let copies: BTreeMap<_, _> = all.standing().flat_map(Self::copies).collect();
        let passed = passed.iter().filter(is_unlisted);
        let of_passed = passed.clone().filter_map(|it| *copies.get(it)?).filter(is_unlisted);
        let mut passed: BTreeSet<_> = passed.chain(of_passed).collect();
        for it in all.standing().rev() {
            let own = it.files.iter().filter(|mark| passed.remove(mark)).collect::<BTreeSet<_>>();
            if own.is_empty() {
                continue;
            }
            let fork = first_fork((records, source), [&it.former, &present.stamps])?;
            let alone = it.alone_beside(present);
            for (mark, &vacated) in zip(&it.files, &it.vacated) {
                let is_orphan = fork.is_some_and(|block| block < vacated.end);
                if !own.contains(mark) || it.added_in_part().contains(mark) || is_orphan {
                    continue;
                }
                let all = BlockRange { start: it.blocks.start, ..vacated };
                if alone.contains(mark) {
                    let blocks = if vacated.start < vacated.end { vacated } else { all };
                    found.extend(BlockSet::from(blocks).difference(&present.blocks).ranges());
                } else {
                    found.push(all);
                }
            }
        }
        let end = load::declarations(records, source)?.keep_from.unwrap_or(0);
        Ok(BlockSet::from(found).difference(&BlockRange { start: 0, end }.into()))
    }

    fn added_in_part(&self) -> &[FileMark] {
        &self.files[self.vacated.len()..]
    }

    /// Each file that had earlier rows, and the copy that it brought of any later ones.
    fn copies(&self) -> impl Iterator<Item = (&FileMark, Option<&FileMark>)> {
        let (all, brought) = (self.added_in_part(), self.brought.as_deref().unwrap_or_default());
        zip(all, 1..).map(move |(it, next)| (it, all.get(next).filter(|it| brought.contains(it))))
    }

    /// Where [`Self::alone`] was not recorded, shards and partitions show in files that ended together, or
    /// in those that the source has just before its blocks, or in them.
    fn alone_beside(&self, present: &PresentFiles) -> &[FileMark] {
        self.alone.as_deref().unwrap_or_else(|| {
            let near = BlockRange {
                start: self.blocks.start.saturating_sub(BUNDLE_BLOCKS),
                ..self.blocks
            };
            let is_shared =
                present.shared.overlaps(near) || !self.vacated.iter().map(|it| it.end).all_unique();
            if is_shared && self.vacated.len() > 1 { &[] } else { &self.files }
        })
    }
}

/// The block from which every chain of the `old` stamps is on another fork in the `new` ones.
fn first_fork(
    (records, import): (&dyn Records, TableId),
    [old, new]: [&Stamps; 2],
) -> Result<Option<u64>> {
    let mut forks = BTreeMap::<_, Option<u64>>::new();
    for bundle in old.bundles().iter() {
        let hashes = |stamps: &Stamps| match stamps.at(bundle) {
            Some(it) => records.find(&keys::block_hashes(import, it.census, bundle)),
            None => Ok(None),
        };
        let now = hashes(new)?.unwrap_or_default().0;
        for (chain, was) in hashes(old)?.unwrap_or_default().0 {
            let mut both = zip(was.unpack(), now.get(&chain).map_or([0; _], |it| it.unpack()));
            let place = both.position(|(was, now)| was != 0 && now != 0 && was != now);
            let first = forks.entry(chain).or_default();
            *first = first.or(place.map(|it| bundle.first_block() + it as u64));
        }
    }
    Ok(forks.into_values().reduce(|a, b| Some(a?.max(b?))).flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_files_are_shards_only_where_something_shows_it() {
        let alone = |ends: [u64; 2], shared: BlockSet| {
            let files = [1, 2].map(|bytes| FileMark { bytes, footer_crc: 0, chunks: 0 }).into();
            let vacated = ends.map(|end| BlockRange { start: end, end }).into();
            let old = Retraction {
                files,
                vacated,
                ..Retraction::of(BlockRange { start: 1005, end: 2000 })
            };
            let (marks, blocks, stamps) = Default::default();
            old.alone_beside(&PresentFiles { marks, blocks, shared, stamps }).len()
        };
        assert_eq!(alone([1010, 1020], BlockSet::default()), 2);
        assert_eq!(alone([1020, 1020], BlockSet::default()), 0);
        assert_eq!(alone([1010, 1020], BlockRange { start: 0, end: 1000 }.into()), 0);
    }
}

//! Decides a follower's next import from the folder and the source alone, so that it needs no state.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::chains::Fingerprint;
use rebundle_model::{BlockRange, BlockSet, BundleId};

/// What a file or the source says of the chain.
#[derive(Clone, Debug, Default)]
pub struct Claim {
    pub hashes: BTreeMap<u64, Fingerprint>,
    /// The blocks that names say it has every row of.
    pub named: BlockSet,
    /// From its first block to its last, by names or rows.
    pub span: Option<BlockRange>,
    /// It is a file that the source is not known to have. It may hold further rows of the source's blocks.
    pub is_untried: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Next {
    /// The places of the files to import.
    pub files: Vec<usize>,
    pub from_block: Option<u64>,
    /// The place of a file that waits, and the blocks that no file has before it.
    pub gap: Option<(usize, BlockRange)>,
    /// The places of those with a retracted hash.
    pub retracted: Vec<usize>,
}

impl Claim {
    /// The first block in which they are on different forks.
    fn fork(&self, other: &Self) -> Option<u64> {
        let (own, its) = self.span.zip(other.span).filter(|(a, b)| a.overlaps(*b))?;
        let shared = own.start.max(its.start)..own.end.min(its.end);
        let blocks = self
            .hashes
            .range(shared.clone())
            .merge(other.hashes.range(shared))
            .map(|it| *it.0)
            .dedup();
        let (mut first, mut is_proved) = (None, false);
        for block in blocks {
            let (own, its) = (self.hashes.get(&block), other.hashes.get(&block));
            // A hash covers all blocks before it.
            if own == its {
                (first, is_proved) = (None, false);
                continue;
            }
            first.get_or_insert(block);
            let speaks =
                |side: &Self, hash: Option<_>| hash.is_some() || side.named.contains(block);
            is_proved |= speaks(self, own) && speaks(other, its);
        }
        first.filter(|_| is_proved)
    }

    /// The first block that it would add to a `source`.
    fn first_beyond(&self, source: &Self) -> Option<u64> {
        let end = source.span.map_or(0, |it| it.end);
        let named = self
            .named
            .difference(&source.named)
            .intersection(&BlockRange { start: end, end: u64::MAX }.into());
        let hashed = self.hashes.keys().find(|it| !source.hashes.contains_key(it)).copied();
        hashed.into_iter().chain(named.hull().map(|it| it.start)).min()
    }
}

/// The `files` are in the order in which they were written. A reorg comes before any append, or the new
/// fork's later files would be retracted with the old one.
pub fn next(files: &[&Claim], source: &Claim, retracted: &BTreeSet<(u64, Fingerprint)>) -> Next {
    let is_retracted =
        |file: &Claim| file.hashes.iter().any(|(block, hash)| retracted.contains(&(*block, *hash)));
    let (passed, open): (Vec<_>, Vec<_>) =
        (0..files.len()).partition(|it| is_retracted(files[*it]));
    let mut next = Next { retracted: passed, ..Next::default() };
    // Where each has forked from an older file, and from where on a newer one has orphaned it.
    let (mut forks, mut orphaned_from, mut lowest) = (BTreeMap::new(), BTreeMap::new(), u64::MAX);
    for &at in open.iter().rev() {
        orphaned_from.insert(at, lowest);
        if let Some(block) = files[..at].iter().filter_map(|older| files[at].fork(older)).min() {
            forks.insert(at, block);
            lowest = lowest.min(block);
        }
    }
    let mut new = Vec::new();
    for at in open {
        let (file, is_in_force) = (files[at], |block: &u64| *block < orphaned_from[&at]);
        match file.fork(source) {
            // A file that only lacks rows may be from before those, whose own file has been deleted.
            Some(block)
                if is_in_force(&block)
                    && (forks.contains_key(&at) || file.hashes.range(block..).next().is_some()) =>
            {
                return Next { files: vec![at], from_block: Some(block), ..next };
            }
            Some(_) => {}
            None => {
                let whole = file.hashes.keys().next_back().copied().filter(|_| file.is_untried);
                let is_new = file.first_beyond(source).or(whole).is_some_and(|it| is_in_force(&it));
                new.extend(file.span.filter(|_| is_new).map(|it| (it, at)));
            }
        }
    }
    new.sort_by_key(|(span, at)| (span.start, *at));
    let (mut reach, mut is_exact) =
        (source.span.map(|it| it.end), source.span.is_some_and(|it| source.named.end() == it.end));
    for (place, &(span, at)) in new.iter().enumerate() {
        let is_named = !files[at].named.is_empty();
        let missing =
            reach.map(|start| BlockRange { start, end: span.start }).filter(|it| it.start < it.end);
        // Without names, blocks between two files may just be quiet, but a whole bundle cannot be told from a gap.
        let skips_a_bundle = |it: &BlockRange| {
            BundleId::of_block(it.end).0 > BundleId::of_block(it.start.saturating_sub(1)).0 + 1
        };
        if let Some(missing) = missing.filter(|it| is_named && is_exact || skips_a_bundle(it)) {
            next.gap = Some((at, missing));
            break;
        }
        // One that overlaps another is imported by itself, and the other is then judged against the source.
        let overlaps = reach.is_some_and(|it| span.start < it)
            || new.get(place + 1).is_some_and(|it| it.0.overlaps(span));
        if !overlaps || next.files.is_empty() {
            next.files.push(at);
        }
        if overlaps {
            break;
        }
        (reach, is_exact) = (Some(span.end), is_named);
    }
    next
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A named file with a hash in every tenth block. Forks differ from the block that is their number.
    fn file(start: u64, end: u64, fork: u64) -> Claim {
        let hash = |block: u64| (block, if block < fork { 1 } else { fork as u32 });
        let span = BlockRange { start, end };
        Claim {
            hashes: (start..end).step_by(10).map(hash).collect(),
            named: span.into(),
            span: Some(span),
            is_untried: false,
        }
    }

    fn decide(files: &[Claim], source: Claim) -> (Vec<usize>, Option<u64>, Option<usize>) {
        let next = next(&Vec::from_iter(files), &source, &BTreeSet::new());
        (next.files, next.from_block, next.gap.map(|it| it.0))
    }

    #[test]
    fn files_are_appended_up_to_a_gap() {
        let files = [file(100, 200, 999), file(0, 100, 999), file(300, 400, 999)];
        assert_eq!(decide(&files, Claim::default()), (vec![1, 0], None, Some(2)));
        assert_eq!(decide(&files, file(0, 200, 999)), (vec![], None, Some(2)));
    }

    #[test]
    fn the_file_written_last_wins_and_orphans_the_older_ones_from_there_on() {
        let files = [file(0, 100, 999), file(100, 200, 999), file(50, 100, 70), file(100, 150, 70)];
        assert_eq!(decide(&files, Claim::default()), (vec![0], None, None));
        assert_eq!(decide(&files, file(0, 100, 999)), (vec![2], Some(70), None));
        assert_eq!(decide(&files, file(0, 100, 70)), (vec![3], None, None));
        assert_eq!(decide(&files, file(0, 150, 70)), (vec![], None, None));
    }

    #[test]
    fn a_fork_may_only_add_or_lack_a_blocks_rows_if_names_show_that() {
        let whole = file(0, 100, 999);
        let mut fewer = whole.clone();
        fewer.hashes.remove(&90);
        let both = [whole.clone(), fewer.clone()];
        assert_eq!(decide(&both, whole.clone()), (vec![1], Some(90), None));
        assert_eq!(decide(&both[1..], whole.clone()), (vec![], None, None));
        assert_eq!(decide(&both[..1], fewer.clone()), (vec![0], Some(90), None));
        fewer.named = BlockSet::default();
        assert_eq!(decide(&[whole.clone(), fewer], whole), (vec![], None, None));
    }
}

//! Finds from which block on each file is orphaned.
//!
//! The files are replayed in the order in which they were written, after the source's own. The later of two that
//! disagree wins, and orphans the older files from that block on, but for those that may be of its own fork.

use std::time::SystemTime;

use itertools::Itertools;
use rebundle_model::BlockRange;

use super::extract::{Extract, Fork};
use super::folder::Standing;
use super::source::Source;

/// A file of the folder, or one of the source's own.
#[derive(Clone, Debug)]
pub struct File {
    pub extract: Extract,
    /// None for the source's own.
    pub written: Option<SystemTime>,
    pub standing: Standing,
    /// The source has its hashes and blocks.
    pub is_taken: bool,
    /// An import should see it even so, since it may have further rows.
    pub is_untried: bool,
    /// No import would add anything of it.
    pub is_futile: bool,
}

/// A block from which the source is on another fork than the folder.
#[derive(Clone, Copy, Debug)]
pub struct Reorg {
    pub from: u64,
    /// The place of the file that shows it.
    pub at: usize,
}

pub struct Replay {
    /// In the order in which they were written, after the source's own.
    pub files: Vec<File>,
    pub may_be_shards: bool,
    /// Those so far, in order.
    reorgs: Vec<Reorg>,
    /// For each file, the reorg that has orphaned it, and whether the two disagree.
    losses: Vec<Option<(Reorg, bool)>>,
    /// The places of two files of one time that disagree, and their first such block.
    ties: Vec<([usize; 2], u64)>,
}

impl Replay {
    pub fn new(mut files: Vec<File>, source: &Source, may_be_shards: bool) -> Self {
        date_by_later_blocks(&mut files);
        files.extend(source.files.iter().map(|it| File {
            extract: it.clone(),
            written: None,
            standing: Standing::Imported,
            is_taken: true,
            is_untried: false,
            is_futile: true,
        }));
        // Of two of one time, the one that the source has was there first.
        files.sort_by_key(|it| (it.written, !it.is_taken, it.extract.span));
        let (reorgs, losses, ties) = (Vec::new(), vec![None; files.len()], Vec::new());
        Self { files, may_be_shards, reorgs, losses, ties }
    }

    pub fn run(&mut self, source: &Source) {
        let taken = self.taken_reorgs(source);
        for at in self.files.iter().positions(|it| it.written.is_some()).collect_vec() {
            let mut side = self.restore(at, at, |_, _| true);
            let forks = (0..at).filter(|it| !side.contains(it)).filter_map(|older| {
                let forks = side.iter().filter_map(|it| self.fork(*it, older));
                Some((older, forks.min()?))
            });
            let losers = forks.collect_vec();
            let declared = taken.iter().filter(|it| it.at == at);
            let declared = declared.map(|it| Fork { first: it.from, proved: it.from });
            let Some(fork) = losers.iter().map(|it| it.1).chain(declared).min() else { continue };
            let losers = losers.into_iter().map(|it| it.0).collect_vec();
            side.extend(self.of_the_same_reorg(at, fork.first, &losers));
            self.add_joined(&mut side, at, fork.first, &losers);
            self.orphan(at, fork, &side, &losers);
        }
        // Another partition's exporter may have been spared as being ahead, and so vouches for what it follows.
        let folder = self.files.iter().positions(|it| it.written.is_some()).collect_vec();
        for at in folder {
            self.restore(at, self.files.len(), |it, has_lost| {
                !has_lost && it.written.is_some() && it.is_taken
            });
        }
    }

    fn fork(&self, a: usize, b: usize) -> Option<Fork> {
        let [a, b] = [a, b].map(|it| &self.files[it]);
        // What the source has together is no news.
        (!(a.is_taken && b.is_taken)).then(|| a.extract.fork(&b.extract, self.may_be_shards))?
    }

    /// The source's reorgs, each at the file that brought it. The files that it disagreed with may be gone.
    fn taken_reorgs(&self, source: &Source) -> Vec<Reorg> {
        let (mut found, mut lowest) = (Vec::new(), u64::MAX);
        for from in source.reorgs.iter().rev().map(|it| it.from) {
            let first = source.hashes.range(from..).next().map(|it| *it.0);
            let has_brought = |File { extract, written, is_taken, .. }: &File| {
                let is_its_own = !extract.label.is_share && extract.span.start <= from;
                written.is_some()
                    && *is_taken
                    && from < extract.current().end
                    && (is_its_own || first.is_some_and(|it| extract.read.blocks.contains_key(&it)))
            };
            let at = self.files.iter().position(has_brought).filter(|_| from < lowest);
            found.extend(at.map(|at| Reorg { from, at }));
            lowest = lowest.min(from);
        }
        found
    }

    /// A file vouches for the orphaned ones `before` that place whose hashes it has. Gives its place and theirs.
    /// Only those are tried that are `wanted`, given whether they have lost to a file that they disagree with.
    fn restore(
        &mut self,
        at: usize,
        before: usize,
        wanted: impl Fn(&File, bool) -> bool,
    ) -> Vec<usize> {
        let mut side = vec![at];
        let is_open =
            |it: &usize| self.losses[*it].is_some_and(|loss| wanted(&self.files[*it], loss.1));
        for older in (0..before).filter(|it| *it != at).filter(is_open).collect_vec() {
            let (own, its) = (&self.files[at].extract, &self.files[older].extract);
            let whole = || Extract { until: u64::MAX, ..its.clone() };
            if own.is_whole()
                && own.is_joined(its, its.until)
                && own.fork(&whole(), self.may_be_shards).is_none()
            {
                (self.files[older].extract.until, self.losses[older]) = (u64::MAX, None);
                side.push(older);
            }
        }
        side
    }

    /// The files of the last reorgs, if nothing shows that those began after this one, `from` that block. It may
    /// then be one reorg, whose files have come out of order. That is a guess, which later files can overturn.
    fn of_the_same_reorg(&self, at: usize, from: u64, losers: &[usize]) -> std::ops::Range<usize> {
        let is_the_same = |earlier: &&Reorg| {
            let is_later = |it: &File| {
                let first = it.extract.hashes_from(from).next();
                first.is_none_or(|(block, _)| earlier.from <= block)
            };
            from <= earlier.from
                && losers.iter().all(|it| *it < earlier.at)
                && self.files[earlier.at..at].iter().all(is_later)
        };
        self.reorgs.iter().rev().take_while(is_the_same).last().map_or(at, |it| it.at)..at
    }

    /// Adds the older files that hashes join to this `side` from that block on.
    fn add_joined(&self, side: &mut Vec<usize>, at: usize, from: u64, losers: &[usize]) {
        let is_open = |it: &usize| {
            from < self.files[*it].extract.current().end
                && !side.contains(it)
                && !losers.contains(it)
        };
        let (mut open, mut next) = ((0..at).filter(is_open).collect_vec(), 0);
        while let Some(own) = side.get(next).map(|it| &self.files[*it].extract) {
            side.extend(open.extract_if(.., |it| own.is_joined(&self.files[*it].extract, from)));
            next += 1;
        }
    }

    fn orphan(&mut self, at: usize, fork: Fork, spared: &[usize], losers: &[usize]) {
        let (reorg, winner) = (Reorg { from: fork.first, at }, self.files[at].clone());
        let series =
            losers.iter().chain([&at]).map(|it| self.files[*it].extract.label.series.clone());
        let series = series.collect_vec();
        for older in 0..at {
            let file = &self.files[older];
            let (has_lost, label) = (losers.contains(&older), &file.extract.label);
            let from = if has_lost || file.is_taken { fork.first } else { fork.proved };
            if file.extract.current().end <= from {
                continue;
            }
            let is_tied = file.written == winner.written && !file.is_taken;
            // Its own exporter may be ahead of the winner's. If it is behind, its next file will prove that.
            let is_a_partition = file.extract.claimed_alone().is_some()
                && (label.is_share || self.may_be_shards)
                && !series.contains(&label.series);
            let is_a_sibling = !file.is_taken && file.extract.is_a_sibling_of(&winner.extract);
            let is_apart = (is_a_partition || is_a_sibling)
                && (file.is_taken || !self.is_overtaken(older, at));
            let is_spared =
                spared.contains(&older) || is_tied || is_apart || file.is_taken && winner.is_taken;
            if has_lost || !is_spared {
                self.ties.extend(is_tied.then_some(([older, at], from)));
                self.losses[older] = Some((reorg, has_lost));
                self.files[older].extract.until = from;
            }
        }
        self.reorgs.push(reorg);
    }

    /// Whether a later file `before` that place disagrees with this one, though it may be orphaned by now itself.
    fn is_overtaken(&self, at: usize, before: usize) -> bool {
        let own = &self.files[at].extract;
        let later =
            self.files[at + 1..before].iter().filter(|it| it.extract.span.overlaps(own.span));
        let mut later = later.map(|it| Extract { until: u64::MAX, ..it.extract.clone() });
        later.any(|it| it.fork(own, self.may_be_shards).is_some())
    }

    /// The block from which the source's own files are orphaned.
    pub fn reorg(&self) -> Option<Reorg> {
        let own = self.files.iter().zip(&self.losses).filter(|it| it.0.written.is_none());
        let lost = own.filter_map(|(File { extract, .. }, loss)| {
            let (reorg, has_lost) = (*loss)?;
            (has_lost || extract.hashes_from(extract.until).next().is_some()).then_some(reorg)
        });
        lost.min_by_key(|it| it.from)
    }

    /// The folder's files in these `blocks` that a reorg orphans only by their times.
    pub fn presumed_orphans(&self, blocks: BlockRange) -> impl Iterator<Item = (&Extract, Reorg)> {
        self.files.iter().zip(&self.losses).filter_map(
            move |(File { extract, written, .. }, loss)| {
                let (reorg, has_lost) = (*loss)?;
                (!has_lost && written.is_some() && extract.span.overlaps(blocks))
                    .then_some((extract, reorg))
            },
        )
    }

    /// Each two files of one time that disagree, and between which no later one decides.
    pub fn ties(&self) -> impl Iterator<Item = ([&Extract; 2], u64)> {
        let is_undecided = |(both, from): &&([usize; 2], u64)| {
            let mut standing = both.iter().map(|it| &self.files[*it]);
            standing.any(|File { extract, written, .. }| {
                let mut later = self.files.iter().filter(|it| it.written > *written);
                *from < extract.until && !later.any(|it| it.extract.is_joined(extract, *from))
            })
        };
        let ties = self.ties.iter().filter(is_undecided);
        ties.map(|(both, from)| (both.map(|it| &self.files[it].extract), *from))
    }
}

/// A file that the source has is no newer than those of its later blocks, though it may have been sent again.
fn date_by_later_blocks(files: &mut [File]) {
    let has_rows = |it: &&mut File| it.extract.is_whole() && !it.extract.read.blocks.is_empty();
    let mut taken = files.iter_mut().filter(|it| it.is_taken).filter(has_rows).collect_vec();
    taken.sort_by_key(|it| std::cmp::Reverse((it.extract.span.end, it.written)));
    // Each block counts as it was last written, since a fork that has come back has files from both times.
    let times = taken.iter().flat_map(|file| {
        file.extract.read.blocks.keys().filter_map(|block| Some((*block, file.written?)))
    });
    let (last_written, mut earliest) = (times.into_grouping_map().max(), None);
    for file in taken {
        file.written = earliest.into_iter().chain(file.written).min();
        let own = file.extract.read.blocks.keys().filter_map(|it| last_written.get(it).copied());
        earliest = earliest.into_iter().chain(own).min();
    }
}

//! Sets aside the files that the source is known to have left, so that none of them passes for a reorg.

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::chains::{Fingerprint, TakenReorg};

use super::extract::Extract;
use super::folder::{Standing, ending};
use super::orphans::File;
use super::source::Source;

/// Why a file is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has a retracted hash, and another fork has taken its place.
    Retracted,
    /// It has a retracted hash at this block, and nothing shows yet whether that is an orphan.
    Unreplaced(u64),
    /// It has a retracted hash, but disagrees from this block with files that are gone or older. The chain may have
    /// gone back to its fork.
    MayBeBack(u64),
    /// It disagrees with a file that the source has, and that was written after it.
    Overtaken,
    /// It disagrees from this block with a file that is gone, so that times cannot decide.
    Undated(u64),
}

pub struct Judge<'a> {
    pub files: &'a [File],
    pub source: &'a Source,
    pub may_be_shards: bool,
}

impl Judge<'_> {
    /// For each file, with the block from which it is set aside.
    pub fn verdicts(&self) -> Vec<Option<(Verdict, u64)>> {
        let mut all = self.files.iter().map(|it| self.verdict(it)).collect_vec();
        // If the chain has gone back to a file's fork, then also to the earlier files that it follows.
        let is_back = |it: &Option<_>| matches!(it, Some((Verdict::MayBeBack(_), _)));
        let mut back = all.iter().positions(is_back).collect_vec();
        while let Some(at) = back.pop() {
            let Some((since @ Verdict::MayBeBack(block), _)) = all[at] else { continue };
            let later = &self.files[at].extract;
            for (at, (File { extract, .. }, verdict)) in zip(self.files, &mut all).enumerate() {
                if let Some((verdict @ Verdict::Retracted, _)) = verdict
                    && extract.span.start < later.span.start
                    && block < later.span.start
                    && extract.is_joined(later, block)
                    && extract.fork(later, self.may_be_shards).is_none()
                {
                    *verdict = since;
                    back.push(at);
                }
            }
        }
        all
    }

    fn verdict(&self, file: &File) -> Option<(Verdict, u64)> {
        if file.is_taken || file.written.is_none() {
            return None;
        }
        let fork = self.source.fork(&file.extract, self.may_be_shards).map(|it| it.first);
        let reorgs =
            self.source.reorgs.iter().filter(|it| self.retracted(file, it).next().is_some());
        let reorgs = reorgs.collect_vec();
        let from = reorgs.iter().map(|it| it.from).chain(fork).min()?;
        match fork {
            Some(fork) if !reorgs.is_empty() || file.standing == Standing::PassedOver => {
                // Its fork may have left the source's before its own first block.
                let first = reorgs.iter().filter_map(|it| self.first_new_hash(it));
                let first = first.chain(self.first_lacking(file)).fold(fork, u64::min);
                let is_back = self.may_be_back(file, fork);
                Some((if is_back { Verdict::MayBeBack(first) } else { Verdict::Retracted }, from))
            }
            Some(fork) => self.against_the_source(file, fork).map(|it| (it, fork)),
            None if reorgs.iter().all(|it| self.is_sound(file, it)) => None,
            None => {
                let first = reorgs.iter().flat_map(|it| self.retracted(file, it)).min()?.0;
                let start = from.max(file.extract.span.start);
                if first < self.source.end && self.may_be_back(file, start) {
                    return Some((Verdict::MayBeBack(start), from));
                }
                let is_replaced = first < self.source.end
                    || reorgs.iter().any(|it| self.first_new_hash(it).is_some())
                        && !self.is_written_again(file, from);
                Some((
                    if is_replaced { Verdict::Retracted } else { Verdict::Unreplaced(first) },
                    from,
                ))
            }
        }
    }

    /// The first block that it or another shard of its blocks would add.
    fn first_lacking(&self, file: &File) -> Option<u64> {
        let all = self.files.iter().filter(|it| it.written.is_some()).map(|it| &it.extract);
        let shards = all.filter(|it| it.is_a_sibling_of(&file.extract)).chain([&file.extract]);
        shards.filter_map(|it| self.source.first_lacking(it)).min()
    }

    /// Whether it has the source's next block, and is newer than all that the source has `from` a reorg on.
    fn is_written_again(&self, file: &File, from: u64) -> bool {
        file.extract.span.start <= self.source.end && self.taken_since(file, from).next().is_none()
    }

    /// Those of its hashes that a reorg has taken, and that the source does not have again.
    fn retracted(
        &self,
        file: &File,
        reorg: &TakenReorg,
    ) -> impl Iterator<Item = (u64, Fingerprint)> {
        let own = file.extract.hashes_from(reorg.from);
        own.filter(|it| reorg.hashes.binary_search(it).is_ok() && !self.source.has(*it))
    }

    /// The first block in which the source is known to be on another fork than before a reorg.
    fn first_new_hash(&self, reorg: &TakenReorg) -> Option<u64> {
        let mut since = self.source.hashes.range(reorg.from..).map(|(block, hash)| (*block, *hash));
        since.find(|it| reorg.hashes.binary_search(it).is_err()).map(|it| it.0)
    }

    /// Whether hashes show that a reorg took a file's blocks along, though they are of the present fork.
    fn is_sound(&self, file: &File, reorg: &TakenReorg) -> bool {
        let Some((last, _)) = self.retracted(file, reorg).last() else { return true };
        let new = self.first_new_hash(reorg).unwrap_or(u64::MAX);
        // The chain has gone back if the source has one of its hashes after one that a later reorg took.
        let mut later =
            self.source.reorgs.iter().skip_while(|it| !std::ptr::eq(*it, reorg)).skip(1);
        let is_back = later.any(|later| {
            let other = later
                .hashes
                .iter()
                .find(|it| reorg.from <= it.0 && reorg.hashes.binary_search(it).is_err());
            other.is_some_and(|(from, _)| {
                reorg.hashes.iter().any(|it| *from <= it.0 && self.source.has(*it))
            })
        });
        let is_confirmed = file.extract.hashes_from(new.min(last)).any(|it| self.source.has(it));
        // A file that has both old hashes and new ones shows where the forks part.
        let shows_the_fork = |it: &File| {
            let Some((kept, _)) = self.retracted(it, reorg).last() else { return false };
            let had = BTreeSet::from_iter(reorg.hashes.iter().map(|it| it.0));
            last <= kept
                && it.standing == Standing::Unknown
                && it.extract.hashes_from(kept + 1).any(|it| had.contains(&it.0))
                && it.extract.fork(&file.extract, self.may_be_shards).is_none()
        };
        // Rows may have moved to it from the share whose new file lacked them.
        let is_a_later_share = (self.may_be_shards || file.extract.label.is_share)
            && file.standing == Standing::Unknown
            && self.taken_since(file, reorg.from).next().is_none()
            && self.files.iter().any(|it| {
                it.is_taken
                    && it.written < file.written
                    && it.extract.span.start <= reorg.from
                    && last < it.extract.span.end
                    && it.extract.label.series == file.extract.label.series
            });
        is_confirmed
            || last < new && (is_back || is_a_later_share || self.files.iter().any(shows_the_fork))
    }

    /// The folder's files that disagree with this one before any hash of theirs that is retracted.
    fn rivals(&self, file: &File) -> impl Iterator<Item = &File> {
        self.files.iter().filter(|it| it.written.is_some()).filter(|it| {
            it.extract.fork(&file.extract, self.may_be_shards).is_some_and(|fork| {
                let mut retracted =
                    self.source.reorgs.iter().flat_map(|reorg| self.retracted(it, reorg));
                retracted.all(|it| fork.proved < it.0)
            })
        })
    }

    /// The files that the source has of that block or a later one, and that were written after this one.
    fn taken_since(&self, file: &File, block: u64) -> impl Iterator<Item = &File> {
        let later = self.files.iter().filter(|it| it.is_taken && it.written > file.written);
        later.filter(move |it| it.extract.hashes_from(block).next().is_some())
    }

    /// A late copy leaves the present fork's file where it is.
    fn may_be_back(&self, file: &File, fork: u64) -> bool {
        let is_refuted_by = |it: &File| {
            // One of later blocks may be a second reorg, of either fork.
            let mut hashes = it.extract.hashes_from(fork);
            (it.extract.span.start <= fork || hashes.any(|it| self.source.has(it)))
                && (it.written >= file.written || self.is_late(file, it, fork))
        };
        self.source.horizon() <= fork
            && self.taken_since(file, fork).next().is_none()
            && !self.rivals(file).any(is_refuted_by)
    }

    /// Whether a file that was written after its `rival` is shown to be a late copy. It has only hashes that the
    /// source had, and the chain has gone on from the source's fork: by a later file's hashes, or to blocks that
    /// no file disputes. An exporter whose chain goes back writes all blocks from there on again.
    fn is_late(&self, file: &File, rival: &File, fork: u64) -> bool {
        let Self { files, source, may_be_shards } = *self;
        let is_known = |hash: (u64, Fingerprint)| {
            self.source.has(hash)
                || self.source.reorgs.iter().any(|it| it.hashes.binary_search(&hash).is_ok())
        };
        let is_gone_on = |it: &File| {
            it.written > file.written
                && source.fork(&it.extract, may_be_shards).is_none()
                && source.files.iter().any(|own| it.extract.is_joined(own, fork))
        };
        let is_copy = |it: &File| it.extract.hashes_from(fork).all(is_known);
        let disputes = |it: &File, block: u64| {
            it.written > rival.written
                && block < it.extract.span.end
                && source.fork(&it.extract, may_be_shards).is_some_and(|it| it.first <= block)
                && !it.extract.hashes_from(fork).any(|it| source.has(it))
        };
        let mut last = vec![file];
        while last.iter().copied().all(is_copy) {
            let Some(end) = last.iter().map(|it| it.extract.span.end).max() else { return true };
            let Some((&next, _)) = source.hashes.range(end..).next() else { break };
            last = files.iter().filter(|it| disputes(it, next)).collect();
        }
        is_copy(file) && files.iter().any(is_gone_on)
    }

    /// For one that disagrees with the source. None if it may be a reorg.
    fn against_the_source(&self, file: &File, fork: u64) -> Option<Verdict> {
        let mut since = self.taken_since(file, fork);
        // The source may have only the earlier blocks of one, which a later reorg has cut.
        let has_its_start = |it: &&File| {
            let mut own =
                it.extract.hashes_from(fork).take_while(|it| it.0 < file.extract.span.end);
            it.is_taken || own.next().is_some_and(|it| self.source.has(it))
        };
        let rivals = self.rivals(file).filter(has_its_start).collect_vec();
        let is_gone_on =
            |later: &File| rivals.iter().any(|it| it.extract.is_joined(&later.extract, fork));
        if rivals.iter().any(|it| it.written > file.written) {
            return Some(Verdict::Overtaken);
        }
        let later = since.next()?;
        if fork < self.source.horizon() || is_gone_on(later) || since.any(is_gone_on) {
            return Some(Verdict::Overtaken);
        }
        // A reorg's copy of a file's later rows is named for those.
        let is_overwritten = |own: &Extract| {
            let Extract { name, label, span, .. } = &file.extract;
            let is_its_copy = label.series == own.label.series
                && label.blocks.is_some()
                && span.start < own.span.start
                && span.end == own.span.end;
            is_its_copy || ending(&own.name) == ending(name)
        };
        let is_dated = !rivals.is_empty() || self.source.files.iter().any(is_overwritten);
        (!is_dated).then_some(Verdict::Undated(fork))
    }
}

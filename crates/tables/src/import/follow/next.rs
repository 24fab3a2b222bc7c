//! Chooses the files of a follower's next import, from the folder and the source alone. The import judges them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet, BundleId};

use super::LONGEST_REORG;
use super::extract::{Extract, doubt_last_blocks};
use super::folder::Standing;
use super::gaps::Gaps;
use super::orphans::{File, Reorg, Replay};
use super::overlaps::Overlaps;
use super::refuted::{Judge, Verdict};
use super::remarks::Remark;
use super::repeats::Sightings;
use super::source::Source;

#[derive(Debug, Default)]
pub struct Next {
    /// Ways to import the same first file. Each is for the case that the import refuses those before it.
    pub attempts: Vec<Attempt>,
    pub remarks: Vec<Remark>,
    /// A file that forks from the source before its horizon, and the block.
    pub too_deep: Option<(String, u64)>,
    /// Other files may have further rows of any file's blocks.
    pub may_be_shards: bool,
    /// No file is left to import, but for any after a gap.
    pub is_caught_up: bool,
}

#[derive(Clone)]
pub struct Attempt {
    pub files: Vec<Extract>,
    pub from_block: Option<u64>,
    /// It may take rows from before a hash that stays.
    pub replaces: bool,
}

impl fmt::Debug for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.identity())
    }
}

impl Attempt {
    fn identity(&self) -> (Vec<String>, Option<u64>, bool) {
        (self.files.iter().map(|it| it.name.clone()).collect(), self.from_block, self.replaces)
    }

    /// Whether it keeps hashes that the source has after orphans, and loses only rows of files that another fork's
    /// disagree with. The new fork's later files have then been appended to the old, and their hashes cover nothing.
    fn unmixes(&self, source: &Source, may_be_shards: bool) -> bool {
        let holders = |files: &[Extract], (block, hash)| {
            files.iter().filter(|it| it.read.blocks.get(&block) == Some(&hash)).count()
        };
        let [new_rows, old_rows] = [&self.files, &source.files].map(|files| {
            let each = files.iter().flat_map(|it| zip(it.hashes_from(0), &it.read.rows));
            each.map(|(hash, rows)| (hash, u64::from(*rows))).into_grouping_map().sum()
        });
        let from = self.from_block.unwrap_or(u64::MAX);
        let loses_only_orphans = |own: &Extract| {
            let forks = self.files.iter().filter_map(|it| {
                let fork = it.fork(own, may_be_shards)?.first;
                // One that only has fewer rows may have been cut short.
                let mut hashes = it.hashes_from(fork);
                hashes
                    .any(|(block, hash)| own.read.blocks.get(&block) != Some(&hash))
                    .then_some(fork)
            });
            let fork = forks.fold(u64::MAX, u64::min);
            let mut sound = own.hashes_from(from).take_while(|it| it.0 < fork);
            sound.all(|it| {
                holders(&self.files, it) >= holders(&source.files, it)
                    && new_rows.get(&it) >= old_rows.get(&it)
            })
        };
        let mut hashes = self.files.iter().flat_map(|it| it.hashes_from(from));
        let is_lost = |it| holders(&self.files, it) == 0;
        hashes.any(|it| source.has(it))
            && source.files.iter().flat_map(|it| it.hashes_from(from)).any(is_lost)
            && source.files.iter().all(loses_only_orphans)
    }
}

pub fn next(mut files: Vec<File>, mut source: Source, sightings: &mut Sightings) -> Next {
    doubt_last_blocks(files.iter_mut().map(|it| &mut it.extract).chain(&mut source.files));
    sightings.add(&files, source.horizon());
    source.attribute_gone_hashes(&files.iter().map(|it| &it.extract).collect_vec());
    let may_be_shards = source.is_sharded() || are_shards(&files);
    for File { extract, is_taken, .. } in &mut files {
        *is_taken = source.first_lacking(extract).is_none()
            && source.fork(extract, may_be_shards).is_none();
    }
    let mut replay = Replay::new(files, &source, may_be_shards);
    let judge = Judge { files: &replay.files, source: &source, may_be_shards };
    let verdicts = judge.verdicts();
    let mut choice = Choice { source: &source, wait_from: u64::MAX, next: Next::default() };
    let mut undecided = Vec::new();
    for (File { extract, .. }, verdict) in replay.files.iter_mut().zip(verdicts) {
        let Some((verdict, from)) = verdict else { continue };
        extract.until = from;
        let (file, is_share) = (extract.name.clone(), extract.label.is_share || may_be_shards);
        let remark = Remark::SetAside { file, is_share, verdict };
        match verdict {
            Verdict::MayBeBack(block) | Verdict::Undated(block) => {
                undecided.push((block, remark, extract.span.start))
            }
            Verdict::Unreplaced(block) => {
                choice.wait_from = choice.wait_from.min(block + 1);
                choice.next.remarks.push(remark);
            }
            Verdict::Retracted | Verdict::Overtaken => choice.next.remarks.push(remark),
        }
    }
    replay.run(&source);
    let undecided = undecided.into_iter().min_by_key(|(block, _, start)| (*block, *start));
    let reorg =
        replay.reorg().filter(|reorg| undecided.as_ref().is_none_or(|it| reorg.from <= it.0));
    let ties = replay
        .ties()
        .map(|(both, block)| Remark::Tie { files: both.map(|it| it.name.clone()), block });
    let ties = ties.collect_vec();
    if !ties.is_empty() {
        choice.next.remarks.extend(ties);
    } else if let Some(reorg) = reorg {
        // It comes before any append, or the new fork's later files would be retracted with the old one.
        choice.take_reorg(&replay, reorg);
        let undecided = undecided.filter(|_| choice.next.attempts.is_empty());
        choice.next.remarks.extend(undecided.map(|it| it.1));
    } else if let Some((_, remark, _)) = undecided {
        choice.next.remarks.push(remark);
    } else {
        choice.append(&replay);
        choice.next.is_caught_up = choice.next.attempts.is_empty() && choice.wait_from == u64::MAX;
        if choice.next.is_caught_up {
            choice.end_doubts(&replay, &sightings.repeated());
        }
    }
    choice.next.may_be_shards = may_be_shards;
    let mut next = choice.next;
    next.attempts = next.attempts.into_iter().unique_by(Attempt::identity).collect();
    next
}

fn are_shards(files: &[File]) -> bool {
    let sorted = files.iter().map(|it| &it.extract).sorted_by_key(|it| it.span);
    sorted.tuple_windows().any(|(a, b)| a.has_other_rows_than(b))
}

struct Choice<'a> {
    source: &'a Source,
    /// No file is appended that begins here or later.
    wait_from: u64,
    next: Next,
}

impl Choice<'_> {
    fn take_reorg(&mut self, replay: &Replay, Reorg { from, at }: Reorg) {
        let (source, file) = (self.source, replay.files[at].extract.name.clone());
        if from < source.horizon() {
            self.next.too_deep = Some((file, from));
            return;
        }
        let winners = self.reaching(replay, from);
        let end = winners.iter().map(|it| it.reach()).fold(from, u64::max);
        // A late copy of an orphan looks the same, but is followed by no file.
        if let Some(last) = source.files.iter().map(|it| it.span.start).max()
            && end <= last.max(from)
        {
            self.next.remarks.push(Remark::ShortFork { file, from, end });
            return;
        }
        let is_rooted = |it: &&Extract| {
            let mut earlier = it.current_hashes().take_while(|it| it.0 < from);
            earlier.any(|it| source.has(it)) || it.read.parent.is_some() || from == 0
        };
        if !winners.iter().any(is_rooted) {
            self.next.remarks.push(Remark::MayBeDeeper { file, from });
        }
        // A late shard may have rows before the fork that the source lacks.
        let lacking = winners.iter().filter_map(|it| source.first_lacking(it)).fold(from, u64::min);
        let starts =
            winners.iter().map(|it| it.span.start.max(source.keep_from)).fold(from, u64::min);
        self.replace_lost(replay, from);
        // An import beside a deleted file would lose the sums by which that one's successor is checked.
        let before = BlockRange { start: BundleId::of_block(from).first_block(), end: from };
        if let Some(blocks) = source.lost.intersection(&before.into()).hull() {
            let is_waiting = self.next.attempts.is_empty();
            return self.next.remarks.extend(is_waiting.then_some(Remark::Deleted { blocks }));
        }
        for from in [from, lacking, starts] {
            self.replace_from(replay, from, None);
        }
        let mixed = self.next.attempts.iter().filter(|it| it.unmixes(source, replay.may_be_shards));
        let again = mixed.map(|it| Attempt { replaces: true, ..it.clone() }).collect_vec();
        self.next.attempts.extend(again);
    }

    /// An import from a block in doubt ends that, even with the same rows. Only the exporter can say that they are
    /// the new fork's, by writing them `again`.
    fn end_doubts(&mut self, replay: &Replay, again: &BlockSet) {
        let source = self.source;
        for &blocks in source.doubted.ranges().iter().filter(|it| source.horizon() <= it.start) {
            let remarks = self.next.remarks.len();
            if again.contains(blocks.start) {
                self.replace_from(replay, blocks.start, None);
                self.next.attempts.retain(|it| it.files.iter().any(|it| source.end <= it.span.end));
            }
            self.next.remarks.truncate(remarks);
            self.next
                .remarks
                .extend(self.next.attempts.is_empty().then_some(Remark::Doubted { blocks }));
        }
    }

    fn append(&mut self, replay: &Replay) {
        let source = self.source;
        let beyond = BlockRange { start: source.end, end: u64::MAX };
        self.next.remarks.extend(
            replay.presumed_orphans(beyond).map(|(file, reorg)| Remark::Presumed {
                file: file.name.clone(),
                from: reorg.from,
            }),
        );
        self.replace_lost(replay, u64::MAX);
        let unrefuted = Gaps { replay, source }.unrefuted_shares().collect_vec();
        // One import takes them all.
        let starts = unrefuted.iter().map(|it| it.span.start.max(it.until));
        let from = starts.fold(u64::MAX, u64::min).max(source.keep_from);
        for file in unrefuted {
            self.wait_from = self.wait_from.min(file.span.end);
            self.next.remarks.push(Remark::Unrefuted { file: file.name.clone(), from });
        }
        let mut new = replay.files.iter().filter(|it| self.is_new(it, replay)).collect_vec();
        new.retain(|it| it.extract.span.start < self.wait_from && !self.is_too_late(it, replay));
        new.sort_by_key(|it| (it.extract.span.start, Reverse(it.extract.current().end)));
        let mut files = new.iter().map(|it| &it.extract).collect_vec();
        let gaps = Gaps { replay, source };
        self.next.remarks.extend(gaps.end_at_the_first(&mut files, gaps.end_of_source()));
        let Some(&first) = new.first().filter(|_| !files.is_empty()) else { return };
        if first.standing != Standing::PassedOver {
            let is_appended = |it: &&&File| it.standing != Standing::PassedOver;
            files.truncate(new.iter().take_while(is_appended).count());
            // An empty file is not listed, so only its name can show that it had the block before these.
            let round = replay.files.iter().map(|it| &it.extract).filter(|it| {
                it.read.blocks.is_empty()
                    && it.label.has_round_end
                    && it.span.end + 1 == files[0].span.start
            });
            let round = round.take(1).cloned().collect_vec();
            let ways = [
                Overlaps::OfShards.choose(&files),
                vec![files[0].clone()],
                Overlaps::All.choose(&files),
            ];
            let ways = ways.map(|files| [round.clone(), files].concat());
            let ways = ways.map(|files| Attempt { files, from_block: None, replaces: false });
            self.next.attempts.extend(ways);
        }
        // An append cannot bring a retracted file back, nor take part of a block's rows once more.
        if !source.covered.is_empty() {
            let BlockRange { start, end } = first.extract.current();
            let seams = source.reorgs.iter().rev().map(|it| it.from);
            let seam = seams.into_iter().find(|it| start < *it && *it < end);
            let lacking = source.first_lacking(&first.extract).into_iter().chain(seam);
            for from in [lacking.fold(source.end, u64::min), start.min(source.end)] {
                let from = from.max(source.keep_from);
                if !first.extract.lacks_rows_of(&source.files, from) {
                    self.replace_from(replay, from, Some(&first.extract));
                }
            }
        }
    }

    fn is_new(&self, File { extract, is_untried, is_futile, .. }: &File, replay: &Replay) -> bool {
        let may_have_more = *is_untried
            && (extract.is_whole() || replay.may_be_shards)
            && extract.current_hashes().any(|it| it.0 >= self.source.keep_from);
        !is_futile && (may_have_more || self.source.first_lacking(extract).is_some())
    }

    /// Before the horizon, the files that would show this one to be an orphan may be forgotten. It is none if the
    /// chain was over a reorg's length ahead when it was written.
    fn is_too_late(&mut self, File { extract: file, written, .. }: &File, replay: &Replay) -> bool {
        let source = self.source;
        let was_ahead = |it: &File| {
            it.is_taken
                && it.written.is_some_and(|it| Some(it) < *written)
                && file.span.end + LONGEST_REORG <= it.extract.current().end
        };
        let beside = source.files.iter().filter(|it| it.span.overlaps(file.span)).collect_vec();
        let is_a_partition = file.claimed_alone().is_some()
            && !beside.is_empty()
            && beside.iter().all(|it| it.label.series != file.label.series);
        let is_late = file.span.end <= source.horizon()
            && !is_a_partition
            && file.current_hashes().any(|it| source.covered.contains(it.0))
            && !file.current_hashes().any(|it| source.has(it))
            && !replay.files.iter().any(was_ahead);
        self.next.remarks.extend(is_late.then(|| Remark::TooLate { file: file.name.clone() }));
        is_late
    }

    /// The folder's files that have that block or a later one, in order, and up to any gap.
    fn reaching<'a>(&mut self, replay: &'a Replay, from: u64) -> Vec<&'a Extract> {
        let all = replay.files.iter().rev().filter(|it| it.written.is_some()).map(|it| &it.extract);
        let all = all.filter(|it| from.max(it.span.start) < it.current().end);
        let mut all = all.filter(|it| it.span.start < self.wait_from).collect_vec();
        all.sort_by_key(|it| (it.span.start.max(from), Reverse(it.current().end)));
        self.next
            .remarks
            .extend(Gaps { replay, source: self.source }.end_at_the_first(&mut all, Some(from)));
        all
    }

    /// Adds the attempts to import from that block on, with a file that is `wanted`. None loses a hash that is not
    /// orphaned.
    fn replace_from(&mut self, replay: &Replay, from: u64, wanted: Option<&Extract>) {
        let all = self.reaching(replay, from);
        let own = replay.files.iter().filter(|it| it.written.is_none()).map(|it| &it.extract);
        for overlaps in [Overlaps::All, Overlaps::OfShards, Overlaps::None] {
            let files = overlaps.choose(&all);
            let kept = BTreeSet::from_iter(files.iter().flat_map(Extract::current_hashes));
            let is_lost =
                |it: &&Extract| it.current_hashes().any(|it| from <= it.0 && !kept.contains(&it));
            if let Some(lost) = own.clone().find(is_lost) {
                let remark = Remark::Gone { file: lost.name.clone(), from };
                let is_stuck = self.next.attempts.is_empty() && matches!(overlaps, Overlaps::All);
                self.next.remarks.extend(is_stuck.then_some(remark));
            } else if wanted.is_none_or(|wanted| files.iter().any(|it| it.may_be_a_copy_of(wanted)))
            {
                self.next.attempts.push(Attempt { files, from_block: Some(from), replaces: false });
            }
        }
    }

    /// The first block of the source's deleted files, if others have been written in their place.
    fn first_replaced(&self, replay: &Replay) -> Option<u64> {
        let is_replaced = |blocks: &&BlockRange| {
            let mut new = replay
                .files
                .iter()
                .filter(|it| it.written.is_some() && it.standing == Standing::Unknown);
            new.any(|it| it.extract.current().overlaps(**blocks))
        };
        self.source
            .lost
            .ranges()
            .iter()
            .find(is_replaced)
            .map(|it| it.start.max(self.source.keep_from))
    }

    /// An import that takes the place of deleted files comes first, since the source cannot be read until then.
    fn replace_lost(&mut self, replay: &Replay, before: u64) {
        let remarks = self.next.remarks.len();
        self.first_replaced(replay)
            .filter(|it| *it < before)
            .into_iter()
            .for_each(|it| self.replace_from(replay, it, None));
        self.next.remarks.truncate(remarks);
    }
}

//! Chooses the files of a follower's next import, from the folder and the source alone. The import judges them.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet, BundleId};

use super::attempt::Attempt;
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
    /// What it waits for if the import refuses every attempt.
    pub if_refused: Option<Remark>,
    /// A file that forks from the source before its horizon, and the block.
    pub too_deep: Option<(String, u64)>,
    /// Other files may have further rows of any file's blocks.
    pub may_be_shards: bool,
    /// No file is left to import, but for any after a gap.
    pub is_caught_up: bool,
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
        // An import of this file alone could not take the place of deleted or earlier ones.
        let needs_others = extract.label.is_share
            || may_be_shards
            || !source.lost.is_empty()
            || matches!(verdict, Verdict::MayBeBack(it) if extract.label.blocks.is_some_and(|own| it < own.start));
        let (file, end) = (extract.name.clone(), source.end);
        let remark = Remark::SetAside { file, needs_others, verdict, end };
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
            choice.end_doubts(&sightings.repeated());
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

/// Before the horizon, the files that would show this one to be an orphan may be forgotten.
fn is_too_late(file: &Extract, source: &Source) -> bool {
    let beside = source.files.iter().filter(|it| it.span.overlaps(file.span)).collect_vec();
    let is_a_partition = file.claimed_alone().is_some()
        && !beside.is_empty()
        && beside.iter().all(|it| it.label.series != file.label.series);
    file.span.end <= source.horizon()
        && !is_a_partition
        && file.current_hashes().any(|it| source.covered.contains(it.0))
        && !file.current_hashes().any(|it| source.has(it))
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
            let is_cut = !replay.files[at].extract.is_whole();
            self.next.remarks.push(Remark::ShortFork { file, from, end, is_cut });
            return self.name_presumed_orphans(replay, end);
        }
        let is_rooted = |it: &&Extract| {
            let mut earlier = it.current_hashes().take_while(|it| it.0 < from);
            earlier.any(|it| source.has(it)) || it.read.parent.is_some() || from == 0
        };
        if !winners.iter().any(is_rooted) {
            self.next.remarks.push(Remark::MayBeDeeper { file: file.clone(), from });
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
        let is_mixed = self.next.attempts.iter().any(|it| it.mends_a_mix(source));
        self.next.if_refused = is_mixed.then_some(Remark::Mixed { file, from });
    }

    /// Only the exporter can say that blocks without rows are the new fork's: by its next file, or by writing them
    /// `again`.
    fn end_doubts(&mut self, again: &BlockSet) {
        let Some(blocks) = self.source.doubted.hull() else { return };
        if again.contains(blocks.start) {
            self.next.attempts.push(Attempt::default());
            self.next.if_refused = Some(Remark::Doubted { blocks });
        } else {
            self.next.remarks.push(Remark::Doubted { blocks });
        }
    }

    fn name_presumed_orphans(&mut self, replay: &Replay, start: u64) {
        for (file, reorg) in replay.presumed_orphans(BlockRange { start, end: u64::MAX }) {
            self.next.remarks.push(Remark::Presumed { file: file.name.clone(), from: reorg.from });
        }
    }

    fn append(&mut self, replay: &Replay) {
        let source = self.source;
        self.name_presumed_orphans(replay, source.end);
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
        for File { extract, .. } in new.iter().filter(|it| is_too_late(&it.extract, source)) {
            self.next.remarks.push(Remark::TooLate { file: extract.name.clone() });
            self.wait_from = 0;
        }
        new.retain(|it| it.extract.span.start < self.wait_from);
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
            let ways = ways.map(|files| Attempt { files, from_block: None });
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
                self.next.attempts.push(Attempt { files, from_block: Some(from) });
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

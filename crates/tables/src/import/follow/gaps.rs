//! Finds the rows that a source would lack if a follower went on.

use itertools::Itertools;
use rebundle_model::{BlockRange, BundleId};

use super::extract::Extract;
use super::orphans::Replay;
use super::remarks::Remark;
use super::source::Source;

/// Between files without names, so many blocks in which another fork had rows are a gap.
const ORPHANS_IN_A_GAP: u64 = 8;

#[derive(Clone, Copy)]
pub struct Gaps<'a> {
    pub replay: &'a Replay,
    pub source: &'a Source,
}

impl<'a> Gaps<'a> {
    /// The source's own too.
    fn all(self) -> impl Iterator<Item = &'a Extract> {
        self.replay.files.iter().map(|it| &it.extract)
    }

    fn in_the_folder(self) -> impl Iterator<Item = &'a Extract> {
        self.replay.files.iter().filter(|it| it.written.is_some()).map(|it| &it.extract)
    }

    /// After the last block that it surely has. None if it has none.
    pub fn end_of_source(self) -> Option<u64> {
        let taken = self.replay.files.iter().filter(|it| it.is_taken).map(|it| &it.extract);
        let last = taken
            .filter(|it| it.is_whole() && it.span.end == self.source.end)
            .map(Extract::reach)
            .max();
        (!self.source.covered.is_empty()).then(|| last.unwrap_or(self.source.end))
    }

    /// For `files` in the order of their blocks, which follow those that `end` there. Gives the remarks on any gap.
    pub fn end_at_the_first(self, files: &mut Vec<&Extract>, mut end: Option<u64>) -> Vec<Remark> {
        for (at, file) in files.iter().enumerate() {
            let blocks = end.map(|start| BlockRange { start, end: file.span.start });
            end = end.max(Some(file.reach()));
            let Some(blocks) = blocks.filter(|it| it.start < it.end && self.is_a_gap(*it, file))
            else {
                continue;
            };
            let is_next = |it: &&Extract| {
                it.span.start <= blocks.start && Some(blocks.start) == self.end_of_source()
            };
            let could_fill = self.orphans_in(blocks).filter(is_next).map(|it| Remark::CouldFill {
                file: it.name.clone(),
                is_share: it.label.is_share || self.replay.may_be_shards,
                from: blocks.start,
            });
            let remarks =
                could_fill.chain([Remark::Gap { file: file.name.clone(), blocks }]).collect();
            files.truncate(at);
            return remarks;
        }
        Vec::new()
    }

    /// The folder's files there that are orphaned whole.
    fn orphans_in(self, blocks: BlockRange) -> impl Iterator<Item = &'a Extract> {
        self.in_the_folder().filter(move |it| it.span.overlaps(blocks) && it.until <= it.span.start)
    }

    /// For `blocks` that no file has, before the `next`.
    fn is_a_gap(self, blocks @ BlockRange { start, end }: BlockRange, next: &Extract) -> bool {
        let before = self.all().filter(|it| it.is_whole() && it.reach() == start).collect_vec();
        if start + 1 == end && before.iter().any(|it| it.label.has_round_end) {
            return false;
        }
        if before.iter().chain([&next]).all(|it| it.label.blocks.is_some()) {
            return true;
        }
        // Without names they may just be quiet, but a whole bundle cannot be told from a gap.
        let skips_a_bundle =
            BundleId::of_block(end).0 > BundleId::of_block(start.saturating_sub(1)).0 + 1;
        let in_files = self.all().flat_map(|it| it.hashes_from(start).take_while(|it| it.0 < end));
        let retracted = self.source.reorgs.iter().flat_map(|it| &it.hashes).copied();
        let had_rows =
            in_files.chain(retracted).map(|it| it.0).filter(|it| (start..end).contains(it));
        let had_rows = had_rows.unique().count() as u64;
        skips_a_bundle
            || had_rows >= ORPHANS_IN_A_GAP
            || had_rows == end - start && self.orphans_in(blocks).next().is_some()
    }

    /// The shards and partitions that are orphaned, though no current file disagrees with them. If one is of the
    /// present fork after all, the others cover its blocks, and no gap would show that.
    pub fn unrefuted_shares(self) -> impl Iterator<Item = &'a Extract> {
        let (source, may_be_shards) = (self.source, self.replay.may_be_shards);
        self.in_the_folder().filter(move |file| {
            let whole = || Extract { until: u64::MAX, ..(*file).clone() };
            let mut orphaned = file.hashes_from(file.until);
            (may_be_shards || file.label.is_share)
                && source.horizon() < file.span.end
                && orphaned.any(|it| !source.has(it) && it.0 < source.end)
                && self
                    .all()
                    .all(|it| it.name == file.name || it.fork(&whole(), may_be_shards).is_none())
        })
    }
}

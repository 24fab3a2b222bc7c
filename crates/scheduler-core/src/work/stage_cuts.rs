//! Divides a stage's places among tasks that each have about as much to read.
//!
//! The number of tasks follows the bytes and the slots, never the bundles. Each task of the next
//! stage reads a part of each one's file, so that bounds a shuffle's requests too.

use rebundle_model::stages::MAX_STAGE_JOBS;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange};

/// What opening a file costs, as the bytes that could be read in that time.
const FILE_BYTES: u64 = 256 << 10;
/// A task with less would spend most of its time starting.
const LEAST_TASK_BYTES: u64 = 1 << 20;
/// A task that is lost is done again whole, which for this much of a source takes seconds.
const SOURCE_BYTES_PER_TASK: u64 = 256 << 20;
/// About what a slot of 512 MiB merges without spilling.
const PARTIAL_BYTES_PER_TASK: u64 = 32 << 20;
/// Workers may be about to join, as after a restart.
const LEAST_SLOTS: u64 = 8;

/// The bytes in each unit of a range of places. A file's are spread evenly over its own.
pub(super) struct Load {
    places: BlockRange,
    unit: u64,
    /// How many more each unit has than the one before.
    steps: Vec<i128>,
    source_bytes: u64,
    partial_bytes: u64,
}

impl Load {
    /// Both ends of `places` are multiples of `unit`.
    pub fn new(places: BlockRange, unit: u64) -> Self {
        let steps = vec![0; ((places.end - places.start) / unit) as usize + 1];
        Self { places, unit, steps, source_bytes: 0, partial_bytes: 0 }
    }

    pub fn add_source(&mut self, places: BlockRange, bytes: u64) {
        self.source_bytes = self.source_bytes.saturating_add(self.add(places, bytes));
    }

    pub fn add_partial(&mut self, places: BlockRange, bytes: u64) {
        self.partial_bytes = self.partial_bytes.saturating_add(self.add(places, bytes));
    }

    fn add(&mut self, places: BlockRange, bytes: u64) -> u64 {
        let BlockRange { start, end } = self.places;
        let first = (places.start.clamp(start, end) - start) / self.unit;
        let past = (places.end.clamp(start, end) - start).div_ceil(self.unit);
        let bytes = bytes.saturating_add(FILE_BYTES);
        let each = i128::from(bytes.div_ceil((past - first).max(1)));
        self.steps[first as usize] += each;
        self.steps[past as usize] -= each;
        bytes
    }

    /// Ranges that tile the places. There is one even if nothing is to be read.
    pub fn cut(&self, slots: u64) -> Vec<BlockRange> {
        let units = self.steps.iter().scan(0, |bytes, step| {
            *bytes += step;
            Some(*bytes)
        });
        let needed =
            self.source_bytes / SOURCE_BYTES_PER_TASK + self.partial_bytes / PARTIAL_BYTES_PER_TASK;
        let worthwhile = self.source_bytes.saturating_add(self.partial_bytes) / LEAST_TASK_BYTES;
        let tasks = (needed + 1).next_multiple_of(slots.max(LEAST_SLOTS)).min(worthwhile);
        let (tasks, total) =
            (i128::from(tasks.clamp(1, MAX_STAGE_JOBS)), units.clone().sum::<i128>());

        let (mut cuts, mut start, mut so_far) = (Vec::new(), self.places.start, 0);
        for (unit, bytes) in (1..).zip(units) {
            so_far += bytes;
            let is_full = so_far * tasks >= total * (cuts.len() as i128 + 1);
            if bytes > 0 && so_far < total && is_full {
                let end = self.places.start + unit * self.unit;
                cuts.push(BlockRange { start, end });
                start = end;
            }
        }
        cuts.push(BlockRange { start, end: self.places.end });
        cuts
    }
}

/// Moves the ends of tasks to round numbers of bundles, by a sixth of a task at most. Workers keep the totals
/// of such ranges, and a later run finds them however it is cut.
pub(super) fn aligned(mut cut: Vec<BlockRange>) -> Vec<BlockRange> {
    let lengths = Vec::from_iter(cut.iter().map(|it| (it.end - it.start) / BUNDLE_BLOCKS));
    for at in 1..cut.len() {
        let unit = BUNDLE_BLOCKS << (lengths[at - 1].min(lengths[at]) / 3).max(1).ilog2();
        let end = (cut[at].start + unit / 2) / unit * unit;
        (cut[at - 1].end, cut[at].start) = (end, end);
    }
    cut
}

#[cfg(test)]
mod tests {
    use rebundle_model::BundleId;

    use super::*;

    fn bundles(sizes: impl Iterator<Item = u64> + Clone) -> Load {
        let end = (5 + sizes.clone().count() as u64) * 1000;
        let mut load = Load::new(BlockRange { start: 5000, end }, 1000);
        (5..).zip(sizes).for_each(|(it, bytes)| load.add_source(BundleId(it).blocks(), bytes));
        load
    }

    #[test]
    fn tasks_tile_the_places_and_follow_slots_and_bytes_but_not_bundles() {
        for (each, slots, tasks) in [(1000, 32, 64), (1000, 200, 200), (1 << 30, 32, 1000)] {
            let cuts = bundles(std::iter::repeat_n(each, 42_000)).cut(slots);
            assert_eq!((cuts.len(), cuts[0].start, cuts[tasks - 1].end), (tasks, 5000, 42_005_000));
            assert!(cuts.windows(2).all(|it| it[0].end == it[1].start && it[0].end % 1000 == 0));
        }
    }

    #[test]
    fn tasks_of_sources_end_at_round_numbers_unless_they_are_short() {
        let ends = |count| {
            let cut = aligned(bundles(std::iter::repeat_n(4 << 20, count)).cut(8));
            Vec::from_iter(cut.iter().map(|it| it.end / 1000))
        };
        assert_eq!(ends(400), [48, 112, 160, 208, 256, 304, 352, 405]);
        assert_eq!(ends(16), [7, 9, 11, 13, 15, 17, 19, 21]);
    }

    #[test]
    fn a_heavy_bundle_has_a_task_of_its_own() {
        let cuts = bundles([1 << 30, 1 << 30, 0, 0].into_iter()).cut(8);
        assert_eq!(cuts[..2], [BundleId(5).blocks(), BundleId(6).blocks()]);
    }

    #[test]
    fn one_key_or_none_has_one_task() {
        let all = BlockRange { start: 0, end: 1000 };
        let mut load = Load::new(all, 1);
        assert_eq!(load.cut(32), [all]);
        load.add_partial(BlockRange { start: 0, end: 1 }, 1 << 30);
        assert_eq!(load.cut(32), [all]);
    }
}

//! How far apart the blocks with rows are, in each part of a source. Chains get denser with time.

use itertools::Itertools;
use rebundle_model::BlockRange;

/// The steps, from one block with rows to the next, that are summed up together.
const STEPS_A_STAGE: usize = 256;
/// Fewer steps say nothing about how long one can be.
const STEPS_NEEDED: usize = 32;

struct Stage {
    start: u64,
    steps: usize,
    /// The two longest stretches without rows, the longer one last.
    longest: [u64; 2],
    /// Three quarters of them are no longer. A few holes do not change that.
    usual: u64,
}

pub struct Spacing(Vec<Stage>);

pub fn length(blocks: BlockRange) -> u64 {
    blocks.end - blocks.start
}

impl Spacing {
    /// `quiet` has the blocks between each block with rows and the next, in order. Most are empty.
    pub fn of(quiet: impl Iterator<Item = BlockRange>) -> Self {
        let stage = |quiet: Vec<BlockRange>| {
            let lengths = quiet.iter().copied().map(length).sorted_unstable().collect_vec();
            let last = lengths.len() - 1;
            Stage {
                start: quiet[0].start,
                steps: lengths.len(),
                longest: [last.checked_sub(1).map_or(0, |it| lengths[it]), lengths[last]],
                usual: lengths[last * 3 / 4],
            }
        };
        Self(quiet.chunks(STEPS_A_STAGE).into_iter().map(|it| stage(it.collect())).collect())
    }

    pub fn can_judge(&self) -> bool {
        self.0.first().is_some_and(|stage| stage.steps >= STEPS_NEEDED)
    }

    fn around(&self, block: u64) -> &[Stage] {
        let next = self.0.partition_point(|stage| stage.start <= block);
        &self.0[next.saturating_sub(2)..self.0.len().min(next + 1)]
    }

    /// The usual stretch without rows around this block.
    pub fn usual(&self, block: u64) -> u64 {
        let stages = self.around(block).iter();
        let telling = stages.filter(|stage| stage.steps >= STEPS_NEEDED || self.0.len() == 1);
        telling.map(|stage| stage.usual).max().unwrap_or(0)
    }

    /// The longest stretch around `quiet`, but for that one itself if it `is_counted`.
    pub fn longest_beside(&self, quiet: BlockRange, is_counted: bool) -> Option<u64> {
        let lengths = self.around(quiet.start).iter().flat_map(|stage| stage.longest);
        let mut lengths = lengths.sorted_unstable().collect_vec();
        lengths.pop_if(|longest| is_counted && *longest == length(quiet));
        lengths.pop().filter(|_| self.can_judge())
    }
}

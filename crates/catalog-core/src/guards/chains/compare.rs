//! Compares the block hashes of two inputs.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use itertools::izip;
use rebundle_model::chains::{BlockHashes, ChainName, Fingerprint};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, TableId};

use super::Check;
use super::input::Input;
use crate::Result;
use crate::lineage::chains;
use crate::state::censuses::CensusId;

/// No [`Stretch`] crosses a multiple of this, so that runs over different blocks share most of theirs.
const STRETCH_BLOCKS: u64 = 250 * BUNDLE_BLOCKS;
/// The memo starts over beyond this.
const MEMO_BYTES: usize = 64 << 20;
/// How often two chains may look like one, by fingerprints that are equal by chance.
const MAX_CHANCE: f64 = 1e-5;

/// Of the blocks that both inputs have a hash for.
#[derive(Clone, Default)]
pub struct Tally {
    compared: u64,
    equal: u64,
    /// In each bundle, from the first block that differs to the last.
    pub differing: Vec<BlockRange>,
}

impl Tally {
    pub fn of(bundle: BundleId, [a, b]: [BlockHashes; 2]) -> Self {
        let (mut tally, mut span) = (Self::default(), None);
        for (block, a, b) in izip!(bundle.first_block().., a.unpack(), b.unpack()) {
            if a != 0 && b != 0 {
                tally.compared += 1;
                tally.equal += u64::from(a == b);
                if a != b {
                    span.get_or_insert(BlockRange { start: block, end: 0 }).end = block + 1;
                }
            }
        }
        Self { differing: Vec::from_iter(span), ..tally }
    }

    pub fn add(&mut self, other: &Self) {
        self.compared += other.compared;
        self.equal += other.equal;
        self.differing.extend(&other.differing);
    }

    /// Whether they agree on any block. One equal fingerprint shows that among up to 42,000 blocks,
    /// and five do among 500 million.
    pub fn shows_one_chain(&self) -> bool {
        let expected = self.compared as f64 / f64::from(Fingerprint::MAX);
        let chance: f64 = (1..=self.equal.min(32)).map(|count| expected / count as f64).product();
        chance < MAX_CHANCE
    }
}

/// Bundles in which each of two inputs has one census.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Stretch {
    blocks: BlockRange,
    sides: [(TableId, CensusId, ChainName); 2],
}

/// What earlier comparisons have found. Recorded hashes never change, so neither does that, and only
/// the first run over two imports reads all of theirs.
#[derive(Default)]
pub struct Memo(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    tallies: BTreeMap<Stretch, Tally>,
    bytes: usize,
}

impl Memo {
    fn lock(&self) -> MutexGuard<'_, Remembered> {
        self.0.lock().expect("no holder panics")
    }

    fn insert(&self, stretch: Stretch, tally: Tally) {
        let mut memo = self.lock();
        if memo.bytes > MEMO_BYTES {
            *memo = Remembered::default();
        }
        memo.bytes += size_of::<(Stretch, Tally)>() + size_of_val(&*tally.differing);
        memo.tallies.insert(stretch, tally);
    }
}

impl Check<'_> {
    /// Goes through these `bundles` in order, until the tally is `enough`.
    pub(super) fn compare(
        &self,
        inputs: [&Input; 2],
        bundles: &BundleSet,
        enough: fn(&Tally) -> bool,
    ) -> Result<Tally> {
        let (mut total, mut unread, mut blocks) = (Tally::default(), Vec::new(), 0);
        for stretch in stretches(inputs, bundles) {
            if let Some(known) = self.memo.lock().tallies.get(&stretch) {
                total.add(known);
            } else {
                blocks += stretch.blocks.end - stretch.blocks.start;
                unread.push(stretch);
            }
            if blocks >= STRETCH_BLOCKS {
                self.read(inputs, std::mem::take(&mut unread), &mut total)?;
                blocks = 0;
            }
            if enough(&total) {
                return Ok(total);
            }
        }
        self.read(inputs, unread, &mut total)?;
        Ok(total)
    }

    fn read(&self, inputs: [&Input; 2], stretches: Vec<Stretch>, total: &mut Tally) -> Result<()> {
        let bundles = BundleSet::covering(stretches.iter().map(|it| it.blocks));
        let mut found =
            chains::hashes(self.records, inputs.map(|it| &it.chain), &bundles)?.into_iter();
        for stretch in stretches {
            let mut tally = Tally::default();
            for (bundle, both) in found.by_ref().take(stretch.blocks.bundles().count()) {
                if let [Some(a), Some(b)] = both {
                    tally.add(&Tally::of(bundle, [a, b]));
                }
            }
            total.add(&tally);
            if inputs.iter().all(|it| it.is_counted) {
                self.memo.insert(stretch, tally);
            }
        }
        Ok(())
    }
}

fn stretches([a, b]: [&Input; 2], bundles: &BundleSet) -> Vec<Stretch> {
    let bundles = bundles.intersection(&a.with_hashes).intersection(&b.with_hashes);
    let mut all = Vec::new();
    for (blocks, of_a) in a.stamps.within(&bundles).iter() {
        for (BlockRange { mut start, end }, of_b) in b.stamps.overlapping(blocks) {
            let mut sides = [(a, of_a), (b, of_b)]
                .map(|(it, stamp)| (it.import, stamp.census, it.label.clone()));
            sides.sort();
            while start < end {
                let blocks = BlockRange {
                    start,
                    end: end.min((start + 1).next_multiple_of(STRETCH_BLOCKS)),
                };
                all.push(Stretch { blocks, sides: sides.clone() });
                start = blocks.end;
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fingerprints_that_may_be_equal_by_chance_show_nothing() {
        let shows =
            |equal, compared| Tally { compared, equal, differing: Vec::new() }.shows_one_chain();
        assert!(
            shows(1, 1) && shows(1, 42_000) && shows(5, 540_000_000) && shows(1 << 29, 1 << 29)
        );
        assert!(!shows(0, 0) && !shows(0, 1) && !shows(3, 540_000_000));
    }
}

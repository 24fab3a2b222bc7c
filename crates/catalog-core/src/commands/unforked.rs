//! Which blocks of a declared reorg the hashes show to be on the old fork.
//!
//! A block's hash covers all before it, even those that have no rows left to show theirs. So a chain is
//! unforked up to the last block that keeps its hash before its first orphan, whatever the files' names say.
//! A source that agrees again after an orphan has mixed forks, and may have other orphans there.
//! It may also have mixed them at a *seam*, where an earlier `--from-block` began, so no proof crosses one.

use std::collections::BTreeMap;

use itertools::{Itertools, izip};
use rebundle_model::chains::{BlockHashes, BundleChains, ChainName, ChainsByBundle};
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet};

use super::block_hashes::BUNDLES_PER_CHANGE;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::{Records, Result};

/// Compares these `bundles` of a source with its version that has the `next` stamps, and whose blocks name
/// these `parents`.
pub fn blocks(
    records: &dyn Records,
    source: &Table,
    (next, parents): (&Stamps, &ChainsByBundle),
    bundles: &BundleSet,
) -> Result<BlockSet> {
    let former = Stamps::load(records, source.id, source.version)?;
    let mut chains = Chains::default();
    for page in &former.bundles().intersection(bundles).iter().chunks(lowered(BUNDLES_PER_CHANGE)) {
        let page = page.collect_vec();
        let hashes = |stamps: &Stamps| -> Result<ChainsByBundle> {
            let stamped = page.iter().filter_map(|it| Some((*it, stamps.at(*it)?.census)));
            let keys = stamped.clone().map(|it| keys::block_hashes(source.id, it.1, it.0));
            let found = stamped.zip(records.find_many(keys)?);
            Ok(found.filter_map(|((bundle, _), it)| Some((bundle, it?))).collect())
        };
        let now = hashes(next)?;
        for (bundle, was) in hashes(&former)? {
            chains.add(bundle, &was, [&now, parents].map(|it| it.get(&bundle)));
        }
    }
    let retractions = Retractions::load(records, source.id)?;
    Ok(chains.unforked(&retractions.declared().map(|it| it.blocks.start).collect_vec()))
}

/// One chain's hashes say nothing of another's blocks.
#[derive(Default)]
struct Chains(BTreeMap<ChainName, Fates>);

/// What becomes of a chain's blocks that had hashes.
#[derive(Default)]
struct Fates {
    kept: Vec<BlockRange>,
    orphaned: Vec<BlockRange>,
    /// No row gives their hashes any more.
    absent: Vec<BlockRange>,
}

impl Chains {
    /// Bundles come in order.
    fn add(&mut self, bundle: BundleId, was: &BundleChains, next: [Option<&BundleChains>; 2]) {
        for (chain, own) in &was.0 {
            let [now, as_parent] = next
                .map(|it| it.and_then(|it| it.0.get(chain)).map_or([0; _], BlockHashes::unpack));
            let fates = self.0.entry(chain.clone()).or_default();
            let blocks = izip!(bundle.first_block().., own.unpack(), now, as_parent);
            for (block, was, now, as_parent) in blocks.filter(|it| it.1 != 0) {
                if now == 0 {
                    push(&mut fates.absent, block);
                }
                if now == was || (now == 0 && as_parent == was) {
                    push(&mut fates.kept, block);
                } else if now != 0 {
                    push(&mut fates.orphaned, block);
                }
            }
        }
    }

    /// Rows are compared by block, not by chain. So a block that chains share counts if none of them may have
    /// forked there, or if one that has not has lost it.
    fn unforked(self, seams: &[u64]) -> BlockSet {
        let (mut proved, mut open, mut lost) = <(BlockSet, BlockSet, BlockSet)>::default();
        let mut covered = Vec::new();
        for Fates { kept, orphaned, absent } in self.0.into_values() {
            let fork = orphaned.first().map_or(u64::MAX, |it| it.start);
            let end = kept.iter().map(|it| it.end).take_while(|it| *it <= fork).last().unwrap_or(0);
            let before_seams = seams.iter().map(|&end| {
                let last = kept[..kept.partition_point(|it| it.start < end)].last();
                BlockRange { start: last.map_or(0, |it| it.end), end }
            });
            let own =
                before(end).difference(&before_seams.filter(|it| it.start < it.end).collect());
            let [kept, orphaned, absent] = [kept, orphaned, absent].map(BlockSet::from);
            let unforked = kept.union(&own);
            lost = lost.union(&absent.intersection(&unforked));
            open = open.union(&orphaned).union(&absent.difference(&unforked));
            proved = proved.union(&kept);
            covered.push(own);
        }
        let covered = covered.into_iter().reduce(|all, own| all.intersection(&own));
        proved.difference(&open).union(&lost).union(&covered.unwrap_or_default())
    }
}

fn before(end: u64) -> BlockSet {
    BlockSet::from_iter((end > 0).then_some(BlockRange { start: 0, end }))
}

fn push(ranges: &mut Vec<BlockRange>, block: u64) {
    match ranges.last_mut() {
        Some(last) if last.end == block => last.end += 1,
        _ => ranges.push(BlockRange { start: block, end: block + 1 }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter is a block's hash, and a dot a block without one. Each chain has a word, and a bar is a seam.
    fn chains(text: &str) -> BundleChains {
        let chain = |(at, word): (usize, &str)| {
            let hash =
                |at| word.as_bytes().get(at).copied().filter(|it| *it != b'.').map_or(0, u32::from);
            (ChainName(at.to_string()), BlockHashes::pack(&std::array::from_fn(hash)))
        };
        BundleChains(text.split(' ').enumerate().map(chain).collect())
    }

    #[test]
    fn a_chain_is_unforked_up_to_the_last_hash_that_it_keeps_before_an_orphan() {
        for (was, now, parents, expected) in [
            ("abcde", "a.cDE", "", "+++--"),
            ("abcde", "ab.DE", "", "++---"),
            ("abcde", "ab.DE", "a.cD", "+++--"),
            ("abcde", "ab.DE", "a.CD", "++---"),
            ("abcde", "aB.d.", "", "+--+-"),
            ("a...e", "....e", "", "+++++"),
            ("abcde", "", "", "-----"),
            ("abcde vwxyz", "aB..E vwxyz", "", "+----"),
            ("abcde vwxyz", "aBCDE vw.yz", "", "+-+--"),
            ("ab... ..xyz", ".B... ...yz", "", "--+++"),
            ("abc|DE", "a..DE", "", "+--++"),
            ("abc|DE", ".b..E", "", "++-++"),
            ("abc|de", "a.cde", "", "+++++"),
        ] {
            let (seams, was) = (was.find('|').map(|it| it as u64), &was.replace('|', ""));
            let mut all = Chains::default();
            all.add(
                BundleId::of_block(0),
                &chains(was),
                [Some(&chains(now)), Some(&chains(parents))],
            );
            let unforked = all.unforked(seams.as_slice());
            let found =
                String::from_iter((0..5).map(|it| if unforked.contains(it) { '+' } else { '-' }));
            assert_eq!(found, expected, "{was} to {now}");
        }
    }
}

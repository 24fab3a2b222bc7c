//! Rows of a later fork do not give way to those of an earlier one.
//!
//! An import's present version says which fork it is on. Where that does not decide, the fork that was
//! imported later is the later one.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleSet, Problem, list_ranges};

use super::input::Input;
use super::{Check, Kinship, at_stake};
use crate::Result;
use crate::state::keys;
use crate::state::store::Typed;

/// About 2 MB of hashes.
const BUNDLES_AT_ONCE: usize = 250;

impl Check<'_> {
    /// For rows of the `old` inputs that would give way to the `new` ones' in these `bundles`.
    pub(super) fn refuse_orphans(
        &self,
        old: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<()> {
        for old in old {
            let stake = at_stake(old, new, bundles).intersection(&old.with_hashes);
            for new in new {
                let blocks = self.orphans([old, new], &stake.intersection(&new.with_hashes))?;
                if blocks.is_empty() {
                    continue;
                }
                let (old, new, blocks) = (&old.name, &new.name, list_ranges(blocks.ranges()));
                let way_on = match new.table == new.import {
                    true => format!("import those blocks of {new} again, with `--from-block`"),
                    false => format!("make `{}` again for those blocks first", new.table),
                };
                return Err(Problem::conflict(format!(
                    "{new} is on an earlier fork than {old} in blocks {blocks}, and would put \
                     orphaned rows back"
                ))
                .hint(format!("{way_on}, or pass `--allow-other-chain` if its fork is meant")));
            }
        }
        Ok(())
    }

    /// The blocks in which the `new` input is on a fork that the `old` one's has followed.
    fn orphans(&self, pair @ [old, new]: [&Input; 2], stake: &BundleSet) -> Result<BlockSet> {
        if stake.is_empty() || old.chain.has_other_id_than(&new.chain) {
            return Ok(BlockSet::default());
        }
        let (old_now, new_now) = (old.present(self.records)?, new.present(self.records)?);
        let mut earlier = stake.intersection(&new.recorded_before(old));
        if let Some(now) = &old_now {
            earlier = earlier.difference(&self.sides_with_present(now, [new, old], &earlier)?);
        }
        let mut dropped = BlockSet::default();
        if let Some(now) = &new_now {
            earlier = earlier.union(&self.sides_with_present(now, pair, stake)?);
            if old.is(new) {
                dropped = self.dropped(pair, &stake.intersection(&old.shared_with(now)))?;
            }
        }
        let forked = self.differing(pair, &earlier)?;
        let is_fork = !forked.is_empty() && self.kinship(pair, &earlier)? == Kinship::OneChain;
        Ok(if is_fork { forked.union(&dropped) } else { dropped })
    }

    /// Those of `bundles` in which an import as it is `now` has left the fork of what was read of it,
    /// for one that the `other` input may be on.
    fn sides_with_present(
        &self,
        now: &Input,
        [other, read]: [&Input; 2],
        bundles: &BundleSet,
    ) -> Result<BundleSet> {
        let left = self.differing([read, now], bundles)?.bundles();
        Ok(left.difference(&self.differing([other, now], &left)?.bundles()))
    }

    fn differing(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let apart = bundles.difference(&a.shared_with(b));
        Ok(self.memo.compare(self.records, pair, &apart, |_| false)?.differing.into())
    }

    /// The blocks that an earlier version of an import has rows in, and its present one has none in.
    /// A reorg can take a sparse source's row without giving any other a new hash.
    fn dropped(&self, pair @ [now, _]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let mut blocks = Vec::new();
        for bundles in &bundles.iter().chunks(BUNDLES_AT_ONCE) {
            let bundles = bundles.collect_vec();
            let keys = bundles.iter().cartesian_product(pair).map(|(bundle, it)| {
                let stamp = it.stamps.at(*bundle).expect("it has hashes");
                keys::block_hashes(it.import, stamp.census, *bundle)
            });
            let found = self.records.find_many(keys)?.into_iter();
            let found = found.map(|it| Some(it?.0.get(&now.chain)?.unpack()));
            for (bundle, (now, was)) in zip(bundles, found.tuples()) {
                let both = now.zip(was).into_iter().flat_map(|(now, was)| zip(now, was));
                let both = zip(bundle.first_block().., both);
                blocks.extend(both.filter(|(_, (now, was))| *now == 0 && *was != 0).map(|it| it.0));
            }
        }
        Ok(BlockSet::of_blocks(blocks))
    }
}

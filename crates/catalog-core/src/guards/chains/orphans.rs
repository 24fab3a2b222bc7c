//! Rows of a later fork do not give way to those of an earlier one.
//!
//! An import's present version says which fork it is on, and its retractions which it has left. Two
//! imports have no order, so where neither has left the other's fork, only the user may exchange them.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleSet, Problem, list_ranges};

use super::input::Input;
use super::{Check, Kinship, at_stake};
use crate::Result;
use crate::lineage::{ancestry, provenance, retracted};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::thresholds::lowered;
use crate::state::{keys, load};

/// About 2 MB of hashes.
const BUNDLES_AT_ONCE: usize = 250;

impl Check<'_> {
    /// For a `target`'s rows of the `old` inputs that would give way to the `new` ones' in these `bundles`.
    pub(super) fn refuse_orphans(
        &self,
        target: &Table,
        old: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<()> {
        // Finding what is stale takes long, and is seldom needed.
        self.refuse_orphans_of(target, old, new, bundles).or_else(|_| {
            self.refuse_orphans_of(target, old, &self.through_fresh_tables(new)?, bundles)
        })
    }

    fn refuse_orphans_of(
        &self,
        target: &Table,
        old: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<()> {
        for old in old {
            let stake = at_stake(old, new, bundles).intersection(&old.with_hashes);
            if stake.is_empty() {
                continue;
            }
            let rivals = new.iter().filter(|it| !old.chain.has_other_id_than(&it.chain));
            let mut heirs = Vec::new();
            for new in rivals.clone() {
                if self.succeeds(target, [old, new])? {
                    heirs.push(new);
                }
            }
            for new in rivals {
                let [orphans, unordered] =
                    self.orphans([old, new], &heirs, &stake.intersection(&new.with_hashes))?;
                let (blocks, which, would) = match orphans.is_empty() {
                    false => (orphans, "an earlier", "would"),
                    true if unordered.is_empty() => continue,
                    true => (unordered, "another", "may"),
                };
                let (old, new, blocks) = (&old.name, &new.name, list_ranges(blocks.ranges()));
                let way_on = match new.table == new.import {
                    true => format!("import those blocks of {new} again, with `--from-block`"),
                    false => format!("make `{}` again for those blocks first", new.table),
                };
                return Err(Problem::conflict(format!(
                    "{new} is on {which} fork than {old} in blocks {blocks}, and {would} put \
                     orphaned rows back"
                ))
                .hint(format!("{way_on}, or pass `--allow-other-chain` if its fork is meant")));
            }
        }
        Ok(())
    }

    /// Whether the user has put the `new` input in the `old` one's place: under its import's name, or
    /// in a table that the `target` was made from, and whose own run was judged.
    fn succeeds(&self, target: &Table, [old, new]: [&Input; 2]) -> Result<bool> {
        let id_of = |name| load::find_table(self.records, name).map(|it| it.map(|it| it.id));
        if old.import == new.import || id_of(&old.name.import)? == Some(new.import) {
            return Ok(true);
        }
        let Some(between) = id_of(&new.name.table)?.filter(|it| *it != new.import) else {
            return Ok(false);
        };
        let (pin, all) = ((target.id, target.version), every_bundle());
        Ok(!ancestry::of(self.records, target)?.made_from(between).is_empty()
            || provenance::of_run(self.records, &[pin], pin.0, &all)?.sizes.contains_key(&between))
    }

    /// The blocks in which the `new` input is on a fork that the `old` one's has followed, and those in
    /// which nothing shows which has followed the other. The `heirs` [succeed](Self::succeeds) the old one.
    fn orphans(
        &self,
        pair @ [old, new]: [&Input; 2],
        heirs: &[&Input],
        stake: &BundleSet,
    ) -> Result<[BlockSet; 2]> {
        if stake.is_empty() {
            return Ok(Default::default());
        }
        let (old_now, new_now) = (old.present(self.records)?, new.present(self.records)?);
        let mut dropped = BlockSet::default();
        if let Some(now) = new_now.as_ref().filter(|_| old.is(new)) {
            dropped = self.dropped(pair, &stake.intersection(&old.shared_with(now)))?;
        }
        let disputed = self.differing(pair, stake)?;
        let stake = disputed.bundles();
        if stake.is_empty() || self.kinship(pair, &stake)? != Kinship::OneChain {
            return Ok([dropped, BlockSet::default()]);
        }
        let (mut earlier, mut unordered) = (BundleSet::default(), BundleSet::default());
        if old.import == new.import {
            earlier = stake.intersection(&new.recorded_before(old));
        } else {
            for former in old.before_reorgs(self.records, &stake)? {
                earlier = earlier.union(&self.has_left_for(&former, [new, old], &stake)?);
            }
            unordered =
                retracted::unforked(self.records, (old.import, &old.stamps), &disputed)?.bundles();
            if let Some(now) = &old_now {
                unordered = unordered.union(&self.differing([new, now], &stake)?.bundles());
            }
            for heir in heirs {
                unordered = unordered.difference(&self.has_left_for(heir, [new, old], &stake)?);
            }
        }
        if let Some(now) = &old_now {
            let followed = self.has_left_for(now, [new, old], &stake)?;
            (earlier, unordered) = (earlier.difference(&followed), unordered.difference(&followed));
        }
        if let Some(now) = &new_now {
            earlier = earlier.union(&self.has_left_for(now, pair, &stake)?);
        }
        let [earlier, unordered] =
            [earlier, unordered].map(|it| disputed.intersection(&(&it).into()));
        Ok([earlier.union(&dropped), unordered])
    }

    /// Those of `bundles` in which a `version` is not on the fork that was `read`, but on one that the
    /// `other` input may be on.
    fn has_left_for(
        &self,
        version: &Input,
        [other, read]: [&Input; 2],
        bundles: &BundleSet,
    ) -> Result<BundleSet> {
        let left = self.differing([read, version], bundles)?.bundles();
        Ok(left.difference(&self.differing([other, version], &left)?.bundles()))
    }

    fn differing(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let apart = bundles.difference(&a.shared_with(b));
        Ok(self.memo.compare(self.records, pair, &apart, |_| false)?.differing.into())
    }

    /// The blocks that an earlier version of an import has rows in, and its present one has none in.
    /// A reorg can take a sparse source's row without giving any other a new hash.
    fn dropped(&self, pair @ [now, _]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let mut blocks = Vec::new();
        for bundles in &bundles.iter().chunks(lowered(BUNDLES_AT_ONCE)) {
            let bundles = bundles.collect_vec();
            let keys = bundles.iter().cartesian_product(pair).map(|(bundle, it)| {
                let stamp = it.stamps.at(*bundle).expect("it has hashes");
                keys::block_hashes(it.import, stamp.census, *bundle)
            });
            let found = self.records.find_many(keys)?.into_iter();
            let found = found.map(|it| Some(it?.0.get(&now.label)?.unpack()));
            for (bundle, (now, was)) in zip(bundles, found.tuples()) {
                let both = now.zip(was).into_iter().flat_map(|(now, was)| zip(now, was));
                let both = zip(bundle.first_block().., both);
                blocks.extend(both.filter(|(_, (now, was))| *now == 0 && *was != 0).map(|it| it.0));
            }
        }
        Ok(BlockSet::of_blocks(blocks))
    }
}

//! Rows of a later fork do not give way to those of an earlier one.
//!
//! An import's present version says which fork it is on, and its retractions which it has left. Two
//! imports have no order, so where neither has left the other's fork, only the user may exchange them.

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleSet, Problem, list_ranges};

use super::input::Input;
use super::occupants::{Occupants, at_stake, censuses, censuses_at_stake};
use super::{Check, Kinship, Source};
use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::pages;
use crate::lineage::{chains, retracted};
use crate::state::load;
use crate::state::summaries::every_bundle;

impl Check<'_> {
    /// Of the `bundles` that are asked for, those that would be `written` may not go back to an earlier fork.
    /// Gives the censuses behind the rows that it has judged.
    pub(super) fn refuse_earlier_forks(
        &self,
        target: &Pinned,
        read: &[Source],
        [bundles, written]: [&BundleSet; 2],
    ) -> Result<Vec<u64>> {
        let load = |imports: &_| self.load(&target.name, imports);
        // Finding what is stale takes long, and is seldom needed.
        let refuse = |old: &[_], new: &[_], bundles: &_| {
            let again = |_| {
                self.refuse_orphans(target, old, &self.through_fresh_tables(read, new)?, bundles)
            };
            self.refuse_orphans(target, old, new, bundles).or_else(again)
        };
        let (new, mut judged) =
            (read.iter().flat_map(|it| it.gives()[0].clone()).collect_vec(), Vec::new());
        if !new.is_empty() {
            let all = Occupants::of(target, &every_bundle())?;
            let (old, with_rows) = (load(&all.imports())?, all.bundles());
            refuse(&old, &new, &written.intersection(&with_rows))?;
            // Of two states of an import, the open may count only the later.
            let new = if new.len() > 1 { &[][..] } else { &new };
            judged = censuses_at_stake(&old, new, &bundles.intersection(&with_rows));
        }

        // A row that was made from a whole table rests on all of that table's blocks, wherever the row lies.
        let (held, all) = (Occupants::of(target, &target.scope(written))?, &every_bundle());
        let others = read.iter().filter(|it| it.is_whole || it.table.id() != target.id());
        let others = others.sorted_by_key(|it| !it.is_whole).collect_vec();
        for (old, its) in held.spanned() {
            judged.extend(censuses(old));
            let spanned = |it: &&Source| match it.is_whole {
                true => Ok(it.gives().concat()),
                false => self.load(&it.table.name, &it.table.provenance(its)?.spanned),
            };
            let (old, new) =
                (load(old)?, others.iter().map(spanned).flatten_ok().collect::<Result<Vec<_>>>()?);
            // What both rest on is neither lost nor put back.
            let [gone, fresh] = [(&old, &new), (&new, &old)].map(|(own, others)| {
                own.iter().map(|it| it.within(&at_stake(it, others, all))).collect_vec()
            });
            refuse(&gone, &fresh, all)?;
        }

        // An import may also be read whole in the place of one that was read by the bundle, or the reverse.
        let whole = others
            .iter()
            .flat_map(|it| if it.is_whole { it.all_inputs() } else { it.whole.clone() });
        let (whole, was_whole) = (whole.collect_vec(), load(&held.whole(target))?);
        if !whole.is_empty() || !was_whole.is_empty() {
            let (mut old, mut bundles) = (load(&held.imports())?, held.bundles());
            for input in was_whole {
                // Its rows went into every bundle, wherever they lay.
                let with_rows = input.stamps.bundles();
                bundles = bundles.union(&with_rows);
                old.push_mut(input.widened(self.records, &with_rows)?).chain.with_rows =
                    with_rows.clone();
            }
            refuse(&old, &[new, whole].concat(), &bundles)?;
        }
        Ok(judged.into_iter().sorted().dedup().collect())
    }

    /// Each of these `inputs` as its import is now, if it is `read` through a table of which nothing is stale.
    fn through_fresh_tables(&self, read: &[Source], inputs: &[Input]) -> Result<Vec<Input>> {
        let each = inputs.chunk_by(|a, b| a.source.table == b.source.table).map(|its| {
            let source = read.iter().rfind(|it| it.table.name == its[0].source.table);
            match self.stale_in(source.expect("it is behind one"))? {
                none if none.is_empty() => self.as_now(its, &none),
                _ => Ok(its.to_vec()),
            }
        });
        each.flatten_ok().collect()
    }

    /// For a `target`'s rows of the `old` inputs that would give way to the `new` ones' in these `bundles`.
    fn refuse_orphans(
        &self,
        target: &Pinned,
        old: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<()> {
        for old in old {
            let stake = at_stake(old, new, bundles).intersection(&old.with_hashes);
            if stake.is_empty() {
                continue;
            }
            let rivals = new.iter().filter(|it| !old.name.has_other_id_than(&it.name));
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
                let (old, new, blocks) = (&old.source, &new.source, list_ranges(blocks.ranges()));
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
    fn succeeds(&self, target: &Pinned, [old, new]: [&Input; 2]) -> Result<bool> {
        let id_of = |name| load::find_table(self.records, name).map(|it| it.map(|it| it.id));
        if old.import == new.import || id_of(&old.source.import)? == Some(new.import) {
            return Ok(true);
        }
        let Some(between) = id_of(&new.source.table)?.filter(|it| *it != new.import) else {
            return Ok(false);
        };
        Ok(!target.rows(&every_bundle())?.ancestry()?.made_from(between).is_empty()
            || target.provenance(&every_bundle())?.sizes.contains_key(&between))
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
            // The new rows' import has had the old ones' hashes, and has retracted them for those that it has now.
            if let Some(now) = new_now.as_ref().filter(|_| !unordered.is_empty()) {
                let present = unordered.difference(&self.differing([new, now], &stake)?.bundles());
                for former in new.before_reorgs(self.records, &present)? {
                    unordered = unordered.difference(&self.has_left_for(&former, pair, &present)?);
                }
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

    /// Those of `these` bundles in which a `version` is not on the fork that was read, but on one that the other
    /// of a `pair` may be on.
    fn has_left_for(
        &self,
        version: &Input,
        pair: [&Input; 2],
        these: &BundleSet,
    ) -> Result<BundleSet> {
        let [other, read] = pair;
        let left = self.differing([read, version], these)?.bundles();
        Ok(left.difference(&self.differing([other, version], &left)?.bundles()))
    }

    fn differing(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let apart = bundles.difference(&a.shared_with(b));
        Ok(self.compare(pair, &apart, |_| false)?.differing.into())
    }

    /// The blocks that an earlier version of an import has rows in, and its present one has none in.
    /// A reorg can take a sparse source's row without giving any other a new hash.
    fn dropped(&self, [now, was]: [&Input; 2], bundles: &BundleSet) -> Result<BlockSet> {
        let mut blocks = Vec::new();
        for page in pages(bundles, chains::MAX_BUNDLES) {
            let found = chains::hashes(self.records, [now, was], &page)?;
            let both = chains::by_block(found.into_iter().filter(|it| it.1[0].is_some()));
            blocks.extend(both.filter(|(_, now, was)| *now == 0 && *was != 0).map(|it| it.0));
        }
        Ok(BlockSet::of_blocks(blocks))
    }
}

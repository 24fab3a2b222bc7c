//! Finds an input of a table whose place would go to one of another chain. Each search gives the cause
//! of a refusal.

use itertools::Itertools;
use rebundle_model::{BundleSet, list_ranges};

use super::input::Input;
use super::{Check, Kinship, at_stake};
use crate::Result;

impl Check<'_> {
    /// An `old` input whose chain is no longer read at all, while another is.
    pub(super) fn left_out(
        &self,
        old: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let all = new.iter().collect_vec();
        let causes = old.iter().map(|old| {
            let lost = self.without_successor(old, &[], &all, at_stake(old, new, bundles))?;
            self.newcomer(old, &[], &all, &lost)
        });
        causes.flatten_ok().next().transpose()
    }

    /// One that goes without a successor while another chain comes, as in a join that was copied for a
    /// second chain and half edited. That is asked among the inputs of its own kind, and among all.
    pub(super) fn displaced(
        &self,
        had: &[Input],
        new: &[Input],
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let causes = had.iter().cartesian_product([false, true]).map(|(old, of_any_kind)| {
            let lost = at_stake(old, new, bundles);
            let [had, new] = [had, new]
                .map(|all| all.iter().filter(|it| of_any_kind || it.is_like(old)).collect_vec());
            self.displacer(old, &had, &new, lost)
        });
        causes.flatten_ok().next().transpose()
    }

    /// A chain's blocks are no successor to its logs. One has the `old` input's columns or counts, or
    /// the newcomer's columns, as the arms of a union do.
    fn displacer(
        &self,
        old: &Input,
        had: &[&Input],
        new: &[&Input],
        stake: BundleSet,
    ) -> Result<Option<String>> {
        let like = |one: &Input| new.iter().copied().filter(|it| it.is_like(one)).collect_vec();
        let mut stake = self.without_successor(old, had, &like(old), stake)?;
        for &new in new.iter().filter(|it| !it.is_like(old)) {
            if !stake.is_empty() && new.counts_like(old, self.records, &stake)? {
                stake = self.without_successor(old, had, &[new], stake)?;
            }
        }
        if stake.is_empty() {
            return Ok(None);
        }
        let causes = new.iter().map(|&new| {
            let lost = self.without_successor(old, had, &like(new), stake.clone())?;
            self.newcomer(old, had, &[new], &lost)
        });
        causes.flatten_ok().next().transpose()
    }

    /// Those of the bundles at `stake` in which no `new` input of its chain follows the `old` one.
    /// Another that the table `had` already has its own place to fill.
    pub(super) fn without_successor(
        &self,
        old: &Input,
        had: &[&Input],
        new: &[&Input],
        mut stake: BundleSet,
    ) -> Result<BundleSet> {
        // Its own import is the likeliest to be of its chain, which spares comparing the others.
        for new in new.iter().sorted_by_key(|it| (it.import != old.import, it.chain != old.chain)) {
            let mut reach = stake.intersection(&new.stamps.bundles());
            for earlier in had.iter().filter(|it| it.is(new) && new.import != old.import) {
                reach = reach.difference(&earlier.stamps.bundles());
            }
            if !reach.is_empty() && self.kinship([old, new], &reach)? == Kinship::OneChain {
                stake = stake.difference(&reach);
            }
        }
        Ok(stake)
    }

    /// A `new` input in these `bundles` that is of another chain than the `old` one, and than any that
    /// the table `had` there.
    pub(super) fn newcomer(
        &self,
        old: &Input,
        had: &[&Input],
        new: &[&Input],
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        for new in new {
            let mut reach = bundles.intersection(&new.stamps.bundles());
            if reach.is_empty() {
                continue;
            }
            let Kinship::TwoChains(sign) = self.kinship([old, new], &reach)? else { continue };
            for earlier in had {
                let both = reach.intersection(&earlier.stamps.bundles());
                if !both.is_empty() && self.sides_with(earlier, [old, new], &both)? {
                    reach = reach.difference(&both);
                }
            }
            if !reach.is_empty() {
                let blocks = list_ranges(reach.ranges());
                return Ok(Some(format!(
                    "{} would lose its rows of blocks {blocks} to {}, which is of another chain: \
                     their {sign} differ",
                    old.name, new.name
                )));
            }
        }
        Ok(None)
    }

    /// Whether `input` is of the `new` one's chain, or may be and is not of the `old` one's. A patch
    /// need share no block with the import whose hole it fills.
    fn sides_with(
        &self,
        input: &Input,
        [old, new]: [&Input; 2],
        bundles: &BundleSet,
    ) -> Result<bool> {
        Ok(match self.kinship([input, new], bundles)? {
            Kinship::OneChain => true,
            Kinship::TwoChains(_) => false,
            Kinship::Unknown => {
                matches!(self.kinship([input, old], bundles)?, Kinship::TwoChains(_))
            }
        })
    }
}

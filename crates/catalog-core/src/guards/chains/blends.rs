//! Some functions of two chains do not show whose rows they return: one in Python, a join with only
//! totals, an upsert. An edit of one has the same records as its flip. So its rows replace only those of
//! the same function, and give way only to those or to a union of both chains.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, Problem, RunId, TableId, list_ranges};

use super::input::Input;
use super::overwrites::members;
use super::rows::Side;
use super::whole::at_risk;
use super::{Check, inputs_of, makers};
use crate::Result;
use crate::state::keys;
use crate::state::provenance::{Blend, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::writers::is_one_function;

/// A [`Blend`] whose sides have no chain in common.
struct OfTwoChains {
    digest: String,
    sides: [Vec<Input>; 2],
    bundles: BundleSet,
}

impl Check<'_> {
    /// The runs of a replay's `steps`, unless two chains may have changed places in one. A replay has no plan,
    /// but its function is theirs.
    pub(super) fn replayed_alike(
        &mut self,
        steps: &[(RunId, Vec<(TableId, TableVersion)>)],
    ) -> Result<Vec<RunId>> {
        for (run, tables) in steps {
            let sources: Vec<_> = tables.iter().map(|it| self.source(*it)).try_collect()?;
            let new = inputs_of(&sources);
            let Some(first) = new.first() else { continue };
            let Provenance { read, whole, .. } = Provenance::of_run(self.records, run)?;
            let name = &sources[0].table.name;
            let old = [self.load(name, &read)?, self.load(name, &whole)?].concat();
            let are_imports =
                sources.iter().all(|it| matches!(it.table.kind, TableKind::Imported(_)));
            let are_known = new.iter().all(|new| old.iter().any(|it| it.is(new)));
            if !(are_known && (are_imports || self.is_only(first, &new, false)?)) {
                return Ok(Vec::new());
            }
        }
        Ok(steps.iter().map(|it| it.0.clone()).collect())
    }

    /// The `same` runs are known to have had the `new` function.
    pub(super) fn refuse_other_blends(
        &mut self,
        target: &Table,
        new: Side,
        same: &[RunId],
        bundles: &BundleSet,
    ) -> Result<()> {
        let mut others = Vec::new();
        for (run, its) in makers(self.records, target, bundles)? {
            if same.contains(&run) {
                continue;
            }
            // Of a run with no record of its plan, only the function is known.
            if !(Provenance::of_run(self.records, &run)?.bases.is_empty()
                && self
                    .records
                    .find(&keys::run(&run))?
                    .is_some_and(|it| new.1.is_made_by(&it.digest)))
            {
                others.push((run, its));
            }
        }
        let stake = BundleSet::covering(others.iter().flat_map(|it| it.1.ranges()).copied());
        let (inputs, givers) = self.behind(target, &others)?;
        let (had, has) = (
            self.of_two_chains(&inputs, givers.blends())?,
            self.of_two_chains(new.0, new.1.blends())?,
        );
        for blend in &has {
            blend.refuse(target, &stake.intersection(&self.without_equal(blend, &had)?))?;
        }
        for blend in &had {
            let stake = self.without_equal(blend, &has)?;
            for own in blend.sides.iter().flatten().filter(|_| !stake.is_empty()) {
                let mut lost = stake.clone();
                for arm in &new.1.bases() {
                    if self.is_only(own, &members(new.0, arm), false)? {
                        lost = lost.difference(arm.1);
                    }
                }
                blend.refuse(target, &lost)?;
            }
        }
        Ok(())
    }

    /// Any function that reads two chains whole is a blend, but for a total of their union. The
    /// `new` ones are among these `inputs`.
    pub(super) fn refuse_other_whole_blends(
        &mut self,
        target: &Table,
        (inputs, new): (&[Input], BTreeSet<Blend>),
        bundles: &BundleSet,
    ) -> Result<()> {
        let everywhere = |all: BTreeSet<Blend>| all.into_iter().map(|it| (it, every_bundle()));
        let has = self.of_two_chains(inputs, everywhere(new))?;
        if has.is_empty() {
            return Ok(());
        }
        let bundles = &at_risk(target, bundles);
        for (run, its) in makers(self.records, target, bundles)? {
            let old = Provenance::of_run(self.records, &run)?;
            let inputs = self.load(&target.name, &old.spanned)?;
            let had = self.of_two_chains(&inputs, everywhere(old.whole_blends))?;
            for blend in &has {
                blend.refuse(target, &its.intersection(&self.without_equal(blend, &had)?))?;
            }
        }
        Ok(())
    }

    fn of_two_chains(
        &self,
        inputs: &[Input],
        blends: impl IntoIterator<Item = (Blend, BundleSet)>,
    ) -> Result<Vec<OfTwoChains>> {
        let mut found = Vec::new();
        for (Blend { digest, sides }, bundles) in blends {
            let sides = [0, 1].map(|at| members(inputs, (&sides[at], &bundles)));
            let each = sides[0].iter().map(|it| self.is_only(it, &sides[1], true));
            if each.process_results(|mut each| each.all_equal_value() == Ok(true))? {
                found.push(OfTwoChains { digest, sides, bundles });
            }
        }
        Ok(found)
    }

    /// Its bundles in which none of the `others` is by its function, with each chain on the same side.
    fn without_equal(&self, blend: &OfTwoChains, others: &[OfTwoChains]) -> Result<BundleSet> {
        let mut left = blend.bundles.clone();
        for other in others.iter().filter(|it| is_one_function(&it.digest, &blend.digest)) {
            let differs = |at: usize| self.is_only(&blend.sides[at][0], &other.sides[at], true);
            if !differs(0)? && !differs(1)? {
                left = left.difference(&other.bundles);
            }
        }
        Ok(left)
    }
}

impl OfTwoChains {
    fn refuse(&self, Table { name, .. }: &Table, bundles: &BundleSet) -> Result<()> {
        if bundles.is_empty() {
            return Ok(());
        }
        let ([a, b], blocks) =
            (self.sides.each_ref().map(|it| &it[0].name.import), list_ranges(bundles.ranges()));
        Err(Problem::conflict(format!(
            "`{name}` may lose one chain's rows of blocks {blocks} to another chain: the function \
             that combines `{a}` with `{b}` would change, and does not show whose rows it returns"
        ))
        .hint("see its rows with `--dry-run --allow-other-chain`, and pass `--allow-other-chain` if they are the ones that you mean"))
    }
}

//! A table whose rows are a chain's goes on having that chain's rows. To read the chain is not enough,
//! since a join may take only columns from it.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::flow::Part;
use rebundle_model::schema::Columns;
use rebundle_model::{BundleSet, RunId};

use super::input::Input;
use super::overwrites::members;
use super::{Check, Kinship, at_stake, makers};
use crate::Result;
use crate::lineage::givers::{Givers, Groups};
use crate::state::provenance::{Imports, Provenance};
use crate::state::records::Table;

/// The inputs behind some rows, and what each gave them.
pub(super) type Side<'a> = (&'a [Input], &'a Givers);

impl Check<'_> {
    /// Why the `new` rows are not of each chain that the `target`'s are of.
    pub(super) fn demoted(
        &mut self,
        target: &Table,
        new: Side,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let makers = makers(self.records, target, bundles)?;
        let (inputs, givers) = self.behind(target, &makers)?;
        let bases = all_members(new.0, &new.1.bases());
        for group in &givers.bases() {
            let arm = members(&inputs, group);
            if let Some(cause) = self.lost(&arm, &bases, group.1)? {
                return Ok(Some(cause));
            }
            for old in &arm {
                if let Some(cause) = self.exchanged(target, old, (&inputs, &givers), new)? {
                    return Ok(Some(cause));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn behind(
        &mut self,
        target: &Table,
        makers: &[(RunId, BundleSet)],
    ) -> Result<(Vec<Input>, Givers)> {
        let mut imports = Imports::default();
        for (run, its) in makers {
            imports.inherit(&Provenance::of_run(self.records, run)?, its);
        }
        Ok((self.load(&target.name, &imports)?, Givers::of_makers(self.records, makers)?))
    }

    /// For what at least one of the `old` inputs gave: no `new` one is of their chains, and one is of
    /// another.
    fn lost(&self, old: &[Input], new: &[Input], bundles: &BundleSet) -> Result<Option<String>> {
        let mut lost = bundles.clone();
        for (old, new) in old.iter().cartesian_product(new).filter(|(old, new)| old.is(new)) {
            lost = lost.difference(&old.stamps.bundles().intersection(&new.stamps.bundles()));
        }
        let all = new.iter().collect_vec();
        for old in old {
            lost = self.without_successor(old, &[], &all, lost)?;
        }
        let causes =
            old.iter().map(|old| self.newcomer(old, &[], &all, &at_stake(old, new, &lost)));
        causes.flatten_ok().next().transpose()
    }

    /// The rows of an inner join are of both sides, so only its columns show that the sides have changed
    /// places. The `own` input's chain loses a column to another, and either takes one of theirs or keeps
    /// no column and no arm to itself.
    fn exchanged(
        &self,
        target: &Table,
        own: &Input,
        old: Side,
        new: Side,
    ) -> Result<Option<String>> {
        let pin = target.pin();
        let Columns::Target(columns) = pin.columns else { return Ok(None) };
        let parts = columns.into_iter().map(|it| it.name).filter(|it| *it != pin.block_column);
        let cases = parts.map(Part::Column).map(|it| [old.1.of(&it), new.1.of(&it)]);
        let cases = cases.fold(Vec::new(), |mut all, it| {
            all.extend(Some(it).filter(|it| !all.contains(it)));
            all
        });
        let alone = BTreeSet::from([own.import]);
        let mut cause = None;
        for [had, has] in &cases {
            if let (None, Some(bundles)) = (&cause, had.get(&alone)) {
                cause = self.lost(&[own.within(bundles)], &all_members(new.0, has), bundles)?;
            }
        }
        if cause.is_none() || self.strangers(own, new.0)?.iter().all(|it| *it) {
            // A chain that is no longer read has been judged by its rows.
            return Ok(None);
        }
        let (mut keeps, mut takes) = (false, false);
        for arm in &new.1.bases() {
            keeps |= self.is_only(own, &members(new.0, arm), false)?;
        }
        for [had, has] in &cases {
            if self.is_only(own, &all_members(new.0, has), false)? {
                keeps = true;
                takes |= self.is_only(own, &all_members(old.0, had), true)?;
            }
        }
        Ok(cause.filter(|_| takes || !keeps))
    }

    /// Whether there are `inputs`, and all are of another chain than the `own` one, or none is.
    pub(super) fn is_only(
        &self,
        own: &Input,
        inputs: &[Input],
        are_strangers: bool,
    ) -> Result<bool> {
        Ok(self.strangers(own, inputs)?.into_iter().all_equal_value() == Ok(are_strangers))
    }

    fn strangers(&self, own: &Input, inputs: &[Input]) -> Result<Vec<bool>> {
        let is_stranger = |it: &Input| {
            Ok(!it.is(own)
                && matches!(self.kinship([own, it], &own.with_rows)?, Kinship::TwoChains(_)))
        };
        inputs.iter().map(is_stranger).collect()
    }
}

pub(super) fn all_members(inputs: &[Input], groups: &Groups) -> Vec<Input> {
    groups.iter().flat_map(|it| members(inputs, it)).collect()
}

//! The tables that a run reads whole, and those that were read whole to make its sources.

use itertools::Itertools;
use rebundle_model::chains::ChainQuestion;
use rebundle_model::{BundleSet, Problem, list_ranges};

use super::input::Input;
use super::{Check, Source, inputs_of, makers, occupants, spanned};
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// The inputs behind the tables that a run reads whole.
#[derive(Default)]
pub(super) struct Whole {
    /// In each block, those that show the tables' own chain and fork there.
    inputs: Vec<Input>,
    /// All that any of their rows rests on.
    pub spanned: Vec<Input>,
}

impl Source {
    pub(super) fn all_inputs(&self) -> Vec<Input> {
        [&self.inputs[..], &self.whole].concat()
    }
}

impl Check<'_> {
    /// Any bundle may need any of their rows, so a fork in any block is a refusal, and no gap.
    pub(super) fn read_whole(
        &mut self,
        question: &ChainQuestion,
        sources: &[Source],
    ) -> Result<Whole> {
        let whole: Vec<_> = question.whole.iter().map(|it| self.source(*it)).try_collect()?;
        for (at, one) in whole.iter().enumerate() {
            // A table that is read in both ways has no quarrel with itself.
            for other in sources.iter().chain(&whole[..at]).filter(|it| it.table.id != one.table.id)
            {
                let mut forks = self.forks([one, other], &every_bundle())?.into_iter();
                if let Some(fork) =
                    forks.find(|it| !(it.is_presumed() && question.allow_other_chain))
                {
                    let ([own, its], blocks) = (&fork.inputs, list_ranges(fork.blocks.ranges()));
                    return Err(Problem::invalid(format!(
                        "the function reads {own} whole, and that and {its} are on different \
                         forks, as their block hashes differ in blocks {blocks}"
                    ))
                    .hint(fork.way_on()));
                }
            }
        }
        let spanned =
            whole.iter().flat_map(|it| it.inputs.iter().chain(&it.spanned)).cloned().collect();
        Ok(Whole { inputs: whole.iter().flat_map(Source::all_inputs).collect(), spanned })
    }

    /// As [`Self::refuse_earlier_forks`], with what was and would be read `whole` among the inputs.
    pub(super) fn refuse_earlier_whole_forks(
        &mut self,
        target: &Table,
        (sources, whole): (&[Source], &Whole),
        bundles: &BundleSet,
    ) -> Result<Vec<u64>> {
        let bundles = &at_risk(target, bundles);
        let made = spanned::read_for(self.records, target, bundles)?;
        let censuses = made.iter().flat_map(|it| spanned::censuses(&it.0)).collect();
        self.refuse_earlier_spanned_forks(target, (sources, &whole.spanned), &made)?;
        let imports = read_for(self.records, target, bundles)?;
        // No record says which columns they gave, so an update may overwrite them all.
        let others = sources.iter().filter(|it| it.table.id != target.id);
        let whole = others.flat_map(|it| &it.whole).chain(&whole.inputs).cloned().collect_vec();
        let was_whole = self.load(&target.name, &imports)?;
        if whole.is_empty() && was_whole.is_empty() {
            return Ok(censuses);
        }
        let (imports, with_rows) = occupants(self.records, target, bundles)?;
        let bundles = was_whole.iter().fold(with_rows, |all, it| all.union(&it.stamps.bundles()));
        let mut old = self.load(&target.name, &imports)?;
        for input in was_whole {
            // Its rows went into every bundle, wherever they lay.
            let with_rows = input.stamps.bundles();
            let mut input = input.widened(self.records, &with_rows)?;
            input.with_rows = with_rows;
            old.push(input);
        }
        let new = [inputs_of(sources), whole].concat();
        self.refuse_orphans(target, &old, &new, &bundles)?;
        Ok(censuses)
    }
}

/// A table without blocks has one bundle, which is made from all.
pub(super) fn at_risk(target: &Table, bundles: &BundleSet) -> BundleSet {
    if target.pin().is_lookup() { every_bundle() } else { bundles.clone() }
}

/// The imports that were read whole for a target's rows in these `bundles`, or are being.
fn read_for(records: &dyn Records, target: &Table, bundles: &BundleSet) -> Result<Imports> {
    let makers = makers(records, target, bundles)?;
    let behind = records.find_many(makers.iter().map(|it| keys::provenance(&it.0)))?;
    let (mut imports, has_blocks) = (Imports::default(), !target.pin().is_lookup());
    let all = every_bundle();
    for ((_, own), behind) in makers.iter().zip(behind).filter(|it| !it.0.1.is_empty()) {
        imports.extend(&behind.unwrap_or_default().whole, if has_blocks { own } else { &all });
    }
    Ok(imports)
}

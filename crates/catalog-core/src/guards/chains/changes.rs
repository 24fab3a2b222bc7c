//! Where a known chain would come to a table's rows, or be left out of them.
//!
//! So it is where an update reads only some of its table's chains. Either takes two chains which are known to differ. An import that shows no chain is neither.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::chains::ChainChanges;
use rebundle_model::{BundleSet, Problem, TableName, list_ranges};

use super::input::Input;
use super::{Check, Kinship, Source};
use crate::Result;
use crate::lineage::making::{self, Made, Making};
use crate::state::censuses::Stamps;
use crate::state::provenance::Provenance;
use crate::state::records::{Table, TableKind};
use crate::state::summaries::every_bundle;
use crate::state::{imports, load};

/// An input, and the bundles of the target whose rows rest on it.
#[derive(Clone)]
struct Behind {
    input: Input,
    with_rows: BundleSet,
    /// With those in which its import has only other rows, or none.
    read: BundleSet,
}

impl Behind {
    fn all(by_bundle: &[Input], whole: &[Input]) -> Vec<Self> {
        let own = by_bundle.iter().map(|it| Self {
            input: it.clone(),
            with_rows: it.with_rows.clone(),
            read: it.stamps.bundles(),
        });
        let whole = whole.iter().map(|it| Self {
            input: it.clone(),
            with_rows: every_bundle(),
            read: every_bundle(),
        });
        own.chain(whole).collect()
    }
}

impl Check<'_> {
    /// If rows that are made from these `sources`, and from `whole` inputs, were to replace some `bundles` of
    /// the `target`. To leave a chain out is refused, with that hint, unless it `is_allowed`.
    pub(super) fn changes(
        &mut self,
        (target, bundles): (&Table, &BundleSet),
        (sources, whole): (&[Source], &[Input]),
        (is_allowed, hint): (bool, &str),
    ) -> Result<ChainChanges> {
        let spanned = sources.iter().flat_map(|it| &it.spanned).chain(whole).cloned().collect_vec();
        let new = Behind::all(&super::inputs_of(sources), &spanned);
        let still_read = new.iter().map(|it| it.input.import);
        let still_read =
            BTreeSet::from_iter(still_read.chain(sources.iter().map(|it| it.table.id)));
        let mut changes = ChainChanges { is_allowed, ..ChainChanges::default() };
        for (run, own) in making::makers(self.records, target, bundles)? {
            let held = Provenance::of_run(self.records, &run)?;
            changes.compared.extend(held.all_imports().map(|it| it.0));
            let old = self.behind(&target.name, &held, &own)?;
            let both = [&old[..], &new].concat();
            let (mut gone, mut came) = (Vec::new(), Vec::new());
            for it in &old {
                let mut own = own.clone();
                // An arm of a union that has got shorter is still read.
                if still_read.contains(&it.input.import)
                    && let Some(now) = load::whole_table(self.records, it.input.import)?
                {
                    own = own
                        .intersection(&Stamps::load(self.records, now.id, now.version)?.bundles());
                }
                gone.extend(self.alone(it, &new, &both, &own)?);
            }
            for it in &new {
                came.extend(self.alone(it, &old, &both, &own)?);
            }
            let overwritten = self.beside_an_update((target, &own), &old, (sources, whole))?;
            changes.bundles = changes.bundles.union(&overwritten);
            if gone.is_empty() && came.is_empty() {
                continue;
            }
            // What the table's own sources have changed has been judged there.
            for made in Made::by(self.records, &run)? {
                let (own, sources) =
                    (own.intersection(&made.bundles), made.sources_now(self.records, target.id)?);
                let now = match &sources {
                    Some(it) => making::behind(self.records, it, &Making::default(), &own)?,
                    None => held.clone(),
                };
                let now = self.behind(&target.name, &now, &own)?;
                for Alone { behind, bundles, .. } in &came {
                    let bundles = self.lacking(behind, &now, bundles.intersection(&own))?;
                    changes.bundles = changes.bundles.union(&bundles);
                }
                for it @ Alone { behind, bundles, .. } in &gone {
                    let mut bundles = bundles.intersection(&own);
                    if sources.iter().flatten().all(|it| it.id != behind.input.import) {
                        bundles =
                            bundles.difference(&self.lacking(behind, &now, bundles.clone())?);
                    }
                    if !bundles.is_empty() && !is_allowed {
                        return Err(it.refusal(target, &bundles).hint(hint));
                    }
                    changes.bundles = changes.bundles.union(&bundles);
                }
            }
        }
        Ok(changes)
    }

    /// Those of `bundles` in which an update of the `target` reads rows of only some of its `old` chains. Chains
    /// share block numbers and indexes, so an upsert that was written for one takes the others' rows.
    fn beside_an_update(
        &mut self,
        (target, bundles): (&Table, &BundleSet),
        old: &[Behind],
        (sources, whole): (&[Source], &[Input]),
    ) -> Result<BundleSet> {
        let mut found = BundleSet::default();
        let each = old.iter().map(|it| self.alone(it, &[], old, bundles));
        if !each.process_results(|mut it| it.any(|it| it.is_some()))? {
            return Ok(found);
        }
        let (own, others): (Vec<_>, Vec<_>) =
            sources.iter().partition(|it| it.table.id == target.id);
        let mut updates = Vec::new();
        if !own.is_empty() {
            let spanned =
                others.iter().flat_map(|it| &it.spanned).chain(whole).cloned().collect_vec();
            updates.push(Behind::all(&super::inputs_of(others.iter().copied()), &spanned));
        }
        // It may have been staged in another table.
        for staged in
            others.iter().map(|it| &it.table).filter(|it| matches!(it.kind, TableKind::Target(_)))
        {
            for (run, _) in making::makers(self.records, staged, bundles)? {
                for made in Made::by(self.records, &run)? {
                    let mut read = made.sources_now(self.records, staged.id)?.unwrap_or_default();
                    if read.extract_if(.., |it| it.id == target.id).count() > 0 {
                        let read =
                            making::behind(self.records, &read, &Making::default(), bundles)?;
                        updates.push(self.behind(&staged.name, &read, bundles)?);
                    }
                }
            }
        }
        for (read, it) in updates.iter().cartesian_product(old) {
            found = self
                .alone(it, read, read, bundles)?
                .iter()
                .fold(found, |all, it| all.union(&it.bundles));
        }
        Ok(found)
    }

    fn behind(
        &mut self,
        table: &TableName,
        run: &Provenance,
        bundles: &BundleSet,
    ) -> Result<Vec<Behind>> {
        Ok(Behind::all(&self.load(table, &run.within(bundles))?, &self.load(table, &run.spanned)?))
    }

    /// Where none of the `others` is of its chain, if any of `all` is known to be of another.
    fn alone<'b>(
        &self,
        behind: &'b Behind,
        others: &[Behind],
        all: &[Behind],
        bundles: &BundleSet,
    ) -> Result<Option<Alone<'b>>> {
        let bundles = self.lacking(behind, others, bundles.intersection(&behind.with_rows))?;
        // The newest is the likeliest to have taken its place.
        for other in all.iter().rev().filter(|it| it.read.intersects(&bundles)) {
            if let Kinship::TwoChains(sign) = self.kinship_of([&behind.input, &other.input])? {
                let (other, bundles) = (other.input.clone(), bundles.intersection(&other.read));
                return Ok(Some(Alone { behind, bundles, other, sign }));
            }
        }
        Ok(None)
    }

    /// Those of `bundles` in which none of the `others` is of the chain that is `behind` them.
    fn lacking(
        &self,
        behind: &Behind,
        others: &[Behind],
        mut bundles: BundleSet,
    ) -> Result<BundleSet> {
        let own = &behind.input;
        // Its own import is the likeliest to be of its chain, which spares comparing the others.
        for other in others.iter().sorted_by_key(|it| !it.input.is(own)) {
            if !other.read.intersects(&bundles) {
                continue;
            }
            let replaces = |new: &Input, old: &Input| {
                imports::replaced_by(self.records, new.import).map(|it| it.contains(&old.import))
            };
            let is_same = match self.kinship_of([own, &other.input])? {
                Kinship::OneChain => true,
                Kinship::TwoChains(_) => false,
                Kinship::Unknown => {
                    own.is(&other.input)
                        || replaces(own, &other.input)?
                        || replaces(&other.input, own)?
                }
            };
            if is_same {
                bundles = bundles.difference(&other.read);
            }
        }
        Ok(bundles)
    }

    /// Two readings of the same files need no hashes.
    fn kinship_of(&self, pair @ [a, b]: [&Input; 2]) -> Result<Kinship> {
        let both = a.stamps.bundles().intersection(&b.stamps.bundles());
        match both.difference(&a.shared_with(b)) {
            apart if apart.is_empty() && a.is(b) => Ok(Kinship::OneChain),
            apart => self.kinship(pair, if apart.is_empty() { &both } else { &apart }),
        }
    }
}

/// A chain that only the old rows have behind them, or only the new ones.
struct Alone<'a> {
    behind: &'a Behind,
    bundles: BundleSet,
    /// It is of another chain, by this `sign`.
    other: Input,
    sign: &'static str,
}

impl Alone<'_> {
    fn refusal(&self, target: &Table, bundles: &BundleSet) -> Problem {
        let blocks = match target.pin().is_lookup() {
            true => String::new(),
            false => format!(" in blocks {}", list_ranges(bundles.ranges())),
        };
        let Self { behind, other, sign, .. } = self;
        Problem::conflict(format!(
            "`{}` would lose the chain of `{}`{blocks}, and {} is of another chain: their {sign} differ",
            target.name, behind.input.name.import, other.name
        ))
    }
}

//! Where a known chain would come to a table's rows, be left out of them, or no longer give any.
//!
//! So it is where an update reads only some of its table's chains. Either takes two chains which are known to differ. An import that shows no chain is neither.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};
use rebundle_model::chains::ChainChanges;
use rebundle_model::{BundleSet, Problem, TableId, TableName, list_ranges};

use super::input::Input;
use super::{Check, Kinship, Source};
use crate::Result;
use crate::lineage::bases;
use crate::lineage::making::{self, Made, Making};
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::united;
use crate::state::ancestry::unite;
use crate::state::provenance::Provenance;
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
    fn all([by_bundle, whole]: [Vec<Input>; 2]) -> Vec<Self> {
        let own = by_bundle.into_iter().map(|it| Self {
            with_rows: it.with_rows.clone(),
            read: it.stamps.bundles(),
            input: it,
        });
        let whole = whole.into_iter().map(|input| Self {
            input,
            with_rows: every_bundle(),
            read: every_bundle(),
        });
        own.chain(whole).collect()
    }

    /// Those of these `givers`. They count in every bundle, also where they are quiet or have ended.
    fn giving(all: &[Self], givers: &BTreeSet<TableId>) -> Vec<Self> {
        let own = all.iter().filter(|it| givers.contains(&it.input.import));
        own.map(|it| Self { read: every_bundle(), ..it.clone() }).collect()
    }

    fn of<'s>(read: impl IntoIterator<Item = &'s Source<'s>>) -> Vec<Self> {
        let (own, whole): (Vec<_>, Vec<_>) = read.into_iter().map(|it| it.gives().into()).unzip();
        Self::all([own.concat(), whole.concat()])
    }
}

impl Check<'_> {
    /// If rows that are made from what is `read` were to replace some `bundles` of
    /// the `target`. To leave a chain out is refused, with that hint, unless it `is_allowed`. The `givers` are the
    /// imports whose rows the new ones are, as far as that is known.
    pub(super) fn changes(
        &self,
        (target, bundles): (&Pinned, &BundleSet),
        (read, givers): (&[Source], &BTreeSet<TableId>),
        (is_allowed, hint): (bool, &str),
    ) -> Result<ChainChanges> {
        let new = Behind::of(read);
        let sources = read.iter().filter(|it| !it.is_whole).map(|it| it.table.id());
        let still_read = BTreeSet::from_iter(new.iter().map(|it| it.input.import).chain(sources));
        let mut changes = ChainChanges { is_allowed, ..ChainChanges::default() };
        for (run, own) in making::makers(target, bundles)? {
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
                    own = own.intersection(&Pinned::now(self.records, &now).stamps()?.bundles());
                }
                gone.extend(self.alone(it, &new, &both, &own)?);
            }
            for it in &new {
                came.extend(self.alone(it, &old, &both, &own)?);
            }
            let mut changed = self.beside_an_update((target, &own), &old, read)?;
            let flipped = self.flipped((&held, &own), &old, &Behind::giving(&new, givers))?;
            let is_kept = gone.is_empty() && came.is_empty() && (is_allowed || flipped.is_empty());
            // What the table's own sources have changed has been judged there.
            for made in if is_kept { Vec::new() } else { Made::by(self.records, &run)? } {
                let (own, sources) =
                    (own.intersection(&made.bundles), made.sources_now(self.records, target.id())?);
                let now = match &sources {
                    Some(it) => making::behind(self.records, it, &Making::default(), &own)?,
                    None => held.clone(),
                };
                let now = self.behind(&target.name, &now, &own)?;
                for Alone { behind, bundles, .. } in &came {
                    let bundles = self.lacking(behind, &now, bundles.intersection(&own))?;
                    changed.push((*behind, bundles));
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
                    changed.push((behind, bundles));
                }
                for it in flipped.iter().filter(|it| !is_allowed && it.bundles.intersects(&own)) {
                    let tables =
                        sources.iter().flatten().map(|it| load::whole_table(self.records, it.id));
                    let tables = tables.flatten_ok().map_ok(|it| Pinned::now(self.records, &it));
                    let givers = bases::givers(&tables.collect::<Result<Vec<_>>>()?, &own)?;
                    let lacking =
                        self.lacking(it.behind, &Behind::giving(&now, &givers), own.clone())?;
                    if sources.is_none() || lacking.is_empty() {
                        return Err(it.refusal(target, &it.bundles.intersection(&own)).hint(hint));
                    }
                }
            }
            for (it, bundles) in changed.iter().filter(|it| !it.1.is_empty()) {
                changes.bundles = changes.bundles.union(bundles);
                let staying = both
                    .iter()
                    .filter(|other| other.input.import == it.input.import)
                    .map(|other| {
                        let its = changed.iter().filter(|it| it.0.input.is(&other.input));
                        other.with_rows.difference(&united(its.map(|it| it.1.clone())))
                    });
                unite(&mut changes.imports, it.input.import, &bundles.difference(&united(staying)));
            }
        }
        Ok(changes)
    }

    pub(super) fn has_two_chains(&self, read: &[Source]) -> Result<bool> {
        let all = Behind::of(read);
        let each = all.iter().skip(1).map(|it| self.kinship_of([&all[0].input, &it.input]));
        each.process_results(|mut all| all.any(|it| matches!(it, Kinship::TwoChains(_))))
    }

    /// The arms of the `held` rows of which no chain is `giving` rows any more, while another is.
    fn flipped<'b>(
        &self,
        (held, bundles): (&Provenance, &BundleSet),
        old: &'b [Behind],
        giving: &[Behind],
    ) -> Result<Vec<Alone<'b>>> {
        let mut found = Vec::new();
        for (arm, its) in bases::meant(held) {
            let (own, its) =
                (old.iter().filter(|it| arm.contains(&it.input.import)), its.intersection(bundles));
            let each: Option<Vec<_>> = own
                .map(|it| self.alone(it, giving, giving, &its))
                .try_collect::<_, Vec<_>, _>()?
                .into_iter()
                .collect();
            found.extend(each.into_iter().flatten().next());
        }
        Ok(found)
    }

    /// Each of the `old` chains, with the `bundles` in which an update of the `target` reads only others. Chains
    /// share block numbers and indexes, so an upsert that was written for one takes the others' rows.
    fn beside_an_update<'b>(
        &self,
        (target, bundles): (&Pinned, &BundleSet),
        old: &'b [Behind],
        read: &[Source],
    ) -> Result<Vec<(&'b Behind, BundleSet)>> {
        let each = old.iter().map(|it| self.alone(it, &[], old, bundles));
        if !each.process_results(|mut it| it.any(|it| it.is_some()))? {
            return Ok(Vec::new());
        }
        let (own, others): (Vec<_>, Vec<_>) =
            read.iter().partition(|it| !it.is_whole && it.table.id() == target.id());
        let mut updates =
            Vec::from_iter((!own.is_empty()).then(|| Behind::of(others.iter().copied())));
        // It may have been staged in another table.
        for staged in others.iter().filter(|it| !it.is_whole && !it.table.table.is_import()) {
            for (run, _) in making::makers(&staged.table, bundles)? {
                for made in Made::by(self.records, &run)? {
                    let mut read =
                        made.sources_now(self.records, staged.table.id())?.unwrap_or_default();
                    if read.extract_if(.., |it| it.id == target.id()).count() > 0 {
                        let read =
                            making::behind(self.records, &read, &Making::default(), bundles)?;
                        updates.push(self.behind(&staged.table.name, &read, bundles)?);
                    }
                }
            }
        }
        let each = iproduct!(&updates, old).map(|(read, it)| self.alone(it, read, read, bundles));
        each.flatten_ok().map_ok(|it| (it.behind, it.bundles)).collect()
    }

    fn behind(&self, of: &TableName, run: &Provenance, within: &BundleSet) -> Result<Vec<Behind>> {
        Ok(Behind::all([self.load(of, &run.within(within))?, self.load(of, &run.spanned)?]))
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
    fn lacking(&self, behind: &Behind, others: &[Behind], bundles: BundleSet) -> Result<BundleSet> {
        let (own, mut bundles) = (&behind.input, bundles);
        // Its own import is the likeliest to be of its chain, which spares comparing the others.
        for Behind { input: its, read, .. } in others.iter().sorted_by_key(|it| !it.input.is(own)) {
            if !read.intersects(&bundles) {
                continue;
            }
            let replaces = |new: &Input, old: &Input| {
                imports::replaced_by(self.records, new.import).map(|it| it.contains(&old.import))
            };
            let is_same = match self.kinship_of([own, its])? {
                Kinship::OneChain => true,
                Kinship::TwoChains(_) => false,
                Kinship::Unknown => own.is(its) || replaces(own, its)? || replaces(its, own)?,
            };
            if is_same {
                bundles = bundles.difference(read);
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
    fn refusal(&self, target: &Pinned, bundles: &BundleSet) -> Problem {
        let blocks = match target.is_lookup {
            true => String::new(),
            false => format!(" in blocks {}", list_ranges(bundles.ranges())),
        };
        let Self { behind, other, sign, .. } = self;
        Problem::conflict(format!(
            "`{}` would lose the chain of `{}`{blocks}, and {} is of another chain: their {sign} differ",
            target.name, behind.input.source.import, other.source
        ))
    }
}

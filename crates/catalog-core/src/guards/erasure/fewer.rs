//! A derived source may not [lack](Counted::lacks) rows of an import that a bundle had, unless the import itself
//! gave them up.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleId, TableId};

use super::reasons::Remedy;
use super::rule::Replacement;
use crate::lineage::counted::Counted;
use crate::lineage::making::Source;
use crate::lineage::retracted;
use crate::lineage::sets::united;
use crate::state::provenance::State;
use crate::state::survey::Lag;
use crate::{Records, Result};

#[derive(Clone)]
pub struct Fewer {
    pub remedy: Remedy,
    pub blocks: BlockSet,
}

impl Replacement {
    pub fn fewer(&self, records: &dyn Records, bundle: BundleId) -> Result<Option<Fewer>> {
        let held = self.recorded.states().chain(self.recorded.spanned.states()).collect_vec();
        let lags = self.new.behind.survey.lags.iter().filter(|it| it.bundles.contains(bundle));
        let found = lags.map(|lag| self.fewer_in(records, lag, &held, bundle)).flatten_ok();
        self.fewer_of_whole.clone().map(Ok).into_iter().chain(found).next().transpose()
    }

    /// In any bundle of an import that both the old rows and the new ones have read whole.
    pub fn fewer_of_whole(&self, records: &dyn Records) -> Result<Option<Fewer>> {
        let held = &self.recorded.spanned.states().collect_vec();
        let each = self.new.behind.survey.lags.iter().filter(|it| it.is_whole).flat_map(|lag| {
            let own = held.iter().filter(|it| self.are_one(lag.import, it.0));
            let other =
                united(own.map(|it| it.1.bundles().difference(&it.1.shared_with(&lag.stamps))));
            let bundles = other.intersection(&lag.bundles).iter().collect_vec();
            bundles.into_iter().map(move |bundle| self.fewer_in(records, lag, held, bundle))
        });
        each.flatten_ok().next().transpose()
    }

    /// Than the `held` states have in that `bundle` of the import.
    fn fewer_in(
        &self,
        records: &dyn Records,
        lag: &Lag,
        held: &[State],
        bundle: BundleId,
    ) -> Result<Option<Fewer>> {
        let own = lag.stamps.at(bundle).map(|it| it.census);
        // The bundle may have had more rows by another way than this source, as it will again.
        let has_place_among = |all: &BTreeSet<Source>| {
            let mut read =
                self.new.behind.all_imports().filter(|it| self.are_one(it.0, lag.import));
            all.iter().any(|it| it.id == lag.source)
                && (self.new.making.keeps_sources(all)
                    || read.any(|it| it.3.at(bundle).is_some_and(|it| Some(it.census) != own)))
        };
        let has_its_place = self.sources.as_ref().is_some_and(has_place_among);
        if has_its_place && !lag.outdated.contains(bundle) {
            return Ok(None);
        }
        let only = &[bundle].into_iter().collect();
        let count = |it: State| Counted::load(records, it, only).map(|mut it| it.remove(0));
        let has = own.map_or(Ok(Some(Counted::default())), |_| count((lag.import, &lag.stamps)))?;
        let compared = |state: State, by: fn(&Counted, BundleId, &Counted) -> BlockSet| match state
            .1
            .at(bundle)
        {
            Some(it) if Some(it.census) != own => {
                Ok(match has.as_ref().zip(count(state)?) {
                    Some((has, other)) => by(has, bundle, &other),
                    // Files that were never counted may have had any rows.
                    None => bundle.blocks().into(),
                })
            }
            Some(_) | None => Result::Ok(BlockSet::default()),
        };
        let states =
            held.iter().filter(|it| self.are_one(lag.import, it.0) && it.1.at(bundle).is_some());
        // No record says which state came through this source. If it has not changed, that was the least.
        // But an edit may give it the part of another source.
        let mut pins = self.new.making.sources.iter().filter(|it| it.0.id == lag.source);
        let is_as_before = self.is_unchanged
            && pins.all(|(source, version)| self.read_before.get(source) == Some(version));
        let combine =
            if has_its_place && is_as_before { BlockSet::intersection } else { BlockSet::union };
        // The guard of forks answers for other values after a reorg, and so does the option that lifts it.
        let lacks = match self.new.behind.chains.is_allowed {
            true => Counted::lacks_on_its_fork,
            false => Counted::lacks,
        };
        let each = states.clone().map(|it| compared(*it, lacks));
        let mut blocks =
            each.process_results(|it| it.reduce(|a, b| combine(&a, &b)))?.unwrap_or_default();
        if let Some((import, stamps)) = lag.present.as_ref().filter(|_| !blocks.is_empty()) {
            blocks = blocks.intersection(&compared((*import, stamps), Counted::gained_by)?);
        }
        // Its own source may have followed one reorg, and not yet what came next, also if it has had a run undone.
        // Nothing shows that of another.
        if !blocks.is_empty() && has_place_among(&self.former_sources(records)?) {
            let others = states.filter(|it| it.1.at(bundle).map(|it| it.census) != own);
            let each = others.map(|it| retracted::since(records, [*it], &blocks.bundles()));
            let from_all = each.process_results(|it| it.reduce(|a, b| a.intersection(&b)))?;
            blocks = blocks.difference(&from_all.unwrap_or_default());
        }
        Ok(blocks.hull().map(|it| Fewer { remedy: self.remedy(lag), blocks: it.into() }))
    }

    /// Those of the old rows, or the tables that were published over them.
    fn former_sources(&self, records: &dyn Records) -> Result<BTreeSet<Source>> {
        self.read_before.keys().map(|it| it.successor(records)).collect()
    }

    /// Whether an import that is behind the `new` rows is the `old` one, or is declared to be.
    fn are_one(&self, new: TableId, old: TableId) -> bool {
        let stand_in = self.stand_in(new);
        new == old || stand_in == old || self.imports[&stand_in].replaces.contains(&old)
    }

    pub fn remedy(&self, lag: &Lag) -> Remedy {
        let import = self.imports[&self.stand_in(lag.import)].name.clone();
        Remedy { source: lag.source_name.clone(), import, is_read: lag.is_followed }
    }
}

//! A derived source may not give fewer of an import's rows than a bundle had, unless the import itself gave
//! them up. A source that the bundle was made from cannot, since its own rows were judged.

use rebundle_model::{BlockSet, BundleId, BundleSet, TableId};

use super::import::Standing;
use super::reasons::Remedy;
use super::rule::Replacement;
use crate::lineage::retracted;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::survey::Lag;
use crate::{Records, Result};

#[derive(Clone)]
pub struct Fewer {
    pub remedy: Remedy,
    pub blocks: BlockSet,
}

type State<'a> = (TableId, &'a Stamps);

impl Replacement {
    pub fn fewer(&self, records: &dyn Records, bundle: BundleId) -> Result<Option<Fewer>> {
        if self.fewer_of_whole.is_some() {
            return Ok(self.fewer_of_whole.clone());
        }
        for lag in self.new.behind.survey.lags.iter().filter(|it| it.bundles.contains(bundle)) {
            let held = self.recorded.all_imports().map(|it| (it.0, it.3)).collect::<Vec<_>>();
            if let Some(found) = self.fewer_in(records, lag, &held, bundle)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// In any bundle of an import that both the old rows and the new ones have read whole.
    pub fn fewer_of_whole(&self, records: &dyn Records) -> Result<Option<Fewer>> {
        let held = self.recorded.spanned.iter().map(|it| (it.0, it.3)).collect::<Vec<_>>();
        for lag in self.new.behind.survey.lags.iter().filter(|it| it.is_whole) {
            let own = held.iter().filter(|it| self.are_one(lag.import, it.0));
            let other = own.map(|it| it.1.bundles().difference(&it.1.shared_with(&lag.stamps)));
            let other = other.fold(BundleSet::default(), |all, it| all.union(&it));
            for bundle in other.intersection(&lag.bundles).iter() {
                if let Some(found) = self.fewer_in(records, lag, &held, bundle)? {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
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
        if let Some(sources) =
            self.sources.as_ref().filter(|all| all.iter().any(|it| it.id == lag.source))
        {
            // Only a source that is left out can have given more.
            let mut states =
                self.new.behind.all_imports().filter(|it| self.are_one(it.0, lag.import));
            if self.new.making.keeps_sources(sources)
                || states.any(|it| it.3.at(bundle).is_some_and(|it| Some(it.census) != own))
            {
                return Ok(None);
            }
        }
        let census = |import, id| records.find(&keys::census(import, id, bundle));
        let has = own.map_or(Ok(Some(Default::default())), |it| census(lag.import, it))?;
        for &(import, stamps) in held.iter().filter(|it| self.are_one(lag.import, it.0)) {
            let Some(stamp) = stamps.at(bundle).filter(|it| Some(it.census) != own) else {
                continue;
            };
            let mut blocks = match has.as_ref().zip(census(import, stamp.census)?) {
                Some((has, had)) => has.fewer_than(bundle, &had),
                // Files that were never counted may have had any rows.
                None => bundle.blocks().into(),
            };
            if !blocks.is_empty() {
                let gone = retracted::since(
                    records,
                    held.iter().copied(),
                    &BundleSet::from_iter([bundle]),
                )?;
                blocks = blocks.difference(&gone);
            }
            if let Some(blocks) = blocks.hull() {
                return Ok(Some(Fewer { remedy: self.remedy(lag), blocks: blocks.into() }));
            }
        }
        Ok(None)
    }

    /// Whether an import that is behind the `new` rows is the `old` one, or is declared to be.
    fn are_one(&self, new: TableId, old: TableId) -> bool {
        let stand_in = self.stand_in(new);
        new == old || stand_in == old || self.imports[&stand_in].replaces.contains(&old)
    }

    pub fn remedy(&self, lag: &Lag) -> Remedy {
        let import = self.stand_in(lag.import);
        let its = &self.imports[&import];
        let is_read = its.standing == Standing::Named
            && (import == lag.import || its.name == self.imports[&lag.import].name);
        Remedy { source: lag.source_name.clone(), import: its.name.clone(), is_read }
    }
}

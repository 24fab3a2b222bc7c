//! What a run reads. Its submit and its open ask the same questions of that.

use itertools::{Itertools, chain};
use rebundle_model::ends::Ends;
use rebundle_model::flow::Flow;
use rebundle_model::table::TablePin;
use rebundle_model::{BlockSet, BundleSet};

use crate::lineage::coverage;
use crate::lineage::pinned::Pinned;
use crate::state::provenance::Holes;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

pub(crate) struct RunInput<'a> {
    pub records: &'a dyn Records,
    /// Those that it reads by the bundle.
    pub sources: Vec<Pinned<'a>>,
    pub whole: Vec<Pinned<'a>>,
    pub bundles: &'a BundleSet,
    pub ends: &'a Ends,
}

impl<'a> RunInput<'a> {
    pub fn of(
        records: &'a dyn Records,
        pins: [&[TablePin]; 2],
        bundles: &'a BundleSet,
        ends: &'a Ends,
    ) -> Result<Self> {
        let [sources, whole] =
            pins.map(|all| all.iter().map(|it| Pinned::of(records, it)).try_collect());
        Ok(Self { records, sources: sources?, whole: whole?, bundles, ends })
    }

    /// Each with whether it is read whole.
    pub fn tables(&self) -> impl Iterator<Item = (&Pinned<'a>, bool)> {
        chain(self.sources.iter().map(|it| (it, false)), self.whole.iter().map(|it| (it, true)))
    }

    /// What its bundles will lack: whatever any of its sources does.
    pub fn holes(&self) -> Result<Holes> {
        let (partial, mut holes) =
            (BlockSet::from(&coverage::ends(self.bundles)), Holes::default());
        // A shortened source may end before all of them.
        let read = if self.ends.kept_until.is_some() { &every_bundle() } else { self.bundles };
        for source in &self.sources {
            let has = coverage::at(self.records, &source.table, source.version, read)?;
            let has = self.ends.coverage(source.id(), &has);
            holes.missing = holes.missing.union(&has.missing().intersection(&partial));
            holes.unsure = holes.unsure.union(&has.unsure().intersection(&self.bundles.into()));
        }
        Ok(holes)
    }

    /// Whether new input can take none of the rows of a run with this `flow`, here or in any of its tables.
    pub fn only_grows(&self, flow: Option<&Flow>) -> Result<bool> {
        let made = self.tables().map(|it| it.0.made(&every_bundle())).flatten_ok();
        Ok(flow.is_some_and(|it| it.only_grows)
            && made.process_results(|mut all| all.all(|it| it.0.only_grows))?)
    }
}

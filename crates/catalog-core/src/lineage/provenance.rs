//! Puts together the [`Provenance`] of rows that are about to be read.

pub(crate) mod followed;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::{BundleSet, RunId, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::united;
use crate::lineage::stale;
use crate::state::censuses::Stamps;
use crate::state::long_reads::long_read;
use crate::state::provenance::{Dataset, Imports, Provenance};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent, every_bundle};
use crate::state::{keys, load};
use crate::{Records, Result};

/// The provenance of each run that made these extents, with its own bundles of them.
pub(crate) fn by_maker(
    records: &dyn Records,
    held: &[Extent],
) -> Result<Vec<(Arc<Provenance>, BundleSet)>> {
    of_runs(records, summaries::by_maker(held))
}

pub(crate) fn of_runs<'a>(
    records: &dyn Records,
    runs: impl IntoIterator<Item = (&'a RunId, BundleSet)>,
) -> Result<Vec<(Arc<Provenance>, BundleSet)>> {
    let (keys, own): (Vec<_>, Vec<_>) =
        runs.into_iter().map(|it| (keys::provenance(it.0), it.1)).unzip();
    Ok(records.find_shared(keys)?.into_iter().map(Option::unwrap_or_default).zip(own).collect())
}

impl Pinned<'_> {
    /// Of these `bundles`, with their imports as the `kept` ones. It reads one record for each run that made them.
    pub fn provenance(&self, bundles: &BundleSet) -> Result<Provenance> {
        let mut all = Provenance::default();
        all.kept = self.add_to(&mut all, bundles)?;
        Ok(all)
    }

    /// Those that any of its bundles were made from, bundle by bundle.
    pub fn imports(&self) -> Result<Imports> {
        Ok(self.provenance(&every_bundle())?.kept)
    }

    /// Gives the imports of these `bundles`, and adds all else that is known of them to a `run`'s provenance.
    fn add_to(&self, run: &mut Provenance, bundles: &BundleSet) -> Result<Imports> {
        let (table, mut imports) = (&self.table, Imports::default());
        if table.is_import() {
            imports.add(table.id, &table.name, Dataset::of(table), self.stamps()?.within(bundles));
        }
        for (behind, its) in self.made(&self.scope(bundles))? {
            imports.inherit(&behind, &its);
            run.whole.extend(&behind.whole, if self.is_lookup { bundles } else { &its });
            run.spanned.extend(&behind.spanned, &every_bundle());
            run.unread.extend(&behind.unread.within(&(&its).into()));
            run.voids.extend(&behind.voids.within(&(&its).into()));
            run.sizes.extend(behind.sizes.clone());
        }
        Ok(imports)
    }

    /// Those of `bundles` in which a target has the rows that the `present` states of its imports would give it.
    pub(super) fn fresh(&self, bundles: &BundleSet, present: impl Debug) -> Result<BundleSet> {
        let (pin, bundles) = (self.pin(), bundles.clone());
        if bundles.is_empty() {
            return Ok(bundles);
        }
        let subject = ("fresh", pin, xxh3_128(format!("{present:?} {bundles:?}").as_bytes()));
        long_read(self.records, bundles.len(), subject, move |records| {
            let is_present = |it: &Table| it.version == pin.1 && !it.is_import();
            let Some(table) = load::table_with_id(records, pin.0)?.filter(is_present) else {
                return Ok(BundleSet::default());
            };
            let found = bundles.difference(&stale::through_any(records, &table)?);
            Ok(if found.is_empty() {
                found
            } else {
                found.difference(&followed::parted(records, &table)?)
            })
        })
    }
}

impl RunInput<'_> {
    /// For the rows that it gives a `target`.
    pub fn provenance(&self, target: TableId) -> Result<Provenance> {
        let (mut all, mut by_source, every) = (Provenance::default(), Vec::new(), every_bundle());
        for source in &self.sources {
            match source.add_to(&mut all, self.bundles)? {
                own if source.id() == target => all.kept.extend(&own, &every),
                imports => by_source.push((source, imports)),
            }
        }
        all.read = reconciled(self.records, &by_source)?;
        for table in &self.whole {
            let Provenance { kept, spanned, .. } = table.provenance(&every)?;
            [kept, spanned].iter().for_each(|it| all.spanned.extend(it, &every));
        }
        Ok(all)
    }
}

/// The imports behind all these sources. A bundle is not made again while its input has the same rows, and so names
/// an earlier state than another source may. Unless it is stale, it counts as made from the present one too.
fn reconciled(records: &dyn Records, sources: &[(&Pinned, Imports)]) -> Result<Imports> {
    let (mut all, mut present) = (Imports::default(), BTreeMap::new());
    sources.iter().for_each(|it| all.extend(&it.1, &every_bundle()));
    for id in all.iter().map(|it| it.0).duplicates() {
        if let Some(import) = load::table_with_id(records, id)?.filter(|it| it.retired.is_none()) {
            let now = Stamps::load(records, id, import.version)?;
            let twice = united(all.states_of(id).skip(1).map(|it| it.1.bundles()));
            let read = united(all.states_of(id).map(|it| it.1.shared_with(&now)));
            present.insert(id, now.within(&read.intersection(&twice)));
        }
    }
    let mut found = Imports::default();
    for (source, imports) in sources {
        for (id, name, dataset, stamps) in imports.iter() {
            let now = present.get(&id).map(|it| it.within(&stamps.bundles())).unwrap_or_default();
            let same =
                source.fresh(&now.bundles().difference(&now.shared_with(stamps)), &present)?;
            found.add(id, name, dataset, stamps.within(&stamps.bundles().difference(&same)));
        }
    }
    Ok(found)
}

//! Keeps the blocks that an arm of a union did not read out of a run's provenance.

use std::collections::BTreeMap;

use rebundle_model::ends::Ends;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, TableId};

use crate::lineage::provenance;
use crate::state::provenance::{Imports, Provenance, Voids};
use crate::{Records, Result};

/// For a `run` over these `bundles` of its `sources`. An import is unread where none of them gives it.
pub(crate) fn record(
    records: &dyn Records,
    sources: &[(TableId, TableVersion)],
    (ends, bundles): (&Ends, &BundleSet),
    run: &mut Provenance,
) -> Result<()> {
    if ends.spans.is_empty() && (run.unread.is_empty() || sources.len() < 2) {
        return Ok(());
    }
    let mut read = BTreeMap::<TableId, BlockSet>::new();
    for &pin in sources {
        let behind = provenance::of_run(records, &[pin], pin.0, bundles)?;
        for (import, .., stamps) in behind.imports() {
            let mut own =
                BlockSet::from(&stamps.bundles()).difference(&behind.unread.of(&[import]));
            if let Some(span) = ends.spans.get(&pin.0) {
                own = own.intersection(&(*span).into());
            }
            let all = read.entry(import).or_default();
            *all = all.union(&own);
        }
    }
    let (mut imports, mut unread) = (Imports::default(), Voids::default());
    for (import, name, dataset, stamps) in run.read.iter() {
        let bundles = read.get(&import).map(BlockSet::bundles).unwrap_or_default();
        imports.add(import, name, dataset, stamps.within(&bundles));
    }
    read.iter().for_each(|(import, its)| unread.add(*import, &its.widened().difference(its)));
    (run.read, run.unread) = (imports, unread);
    Ok(())
}

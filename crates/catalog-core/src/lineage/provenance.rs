//! Puts together the [`Provenance`] of rows that are about to be read.

use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, TableId};

use crate::lineage::coverage::retained;
use crate::state::censuses::Stamps;
use crate::state::provenance::{Dataset, Provenance};
use crate::state::records::TableKind;
use crate::state::summaries;
use crate::{Records, Result};

/// Of a run over these `bundles` of its `sources`. It reads one record for each run that made them.
pub fn of_run(
    records: &dyn Records,
    sources: &[(TableId, TableVersion)],
    target: TableId,
    bundles: &BundleSet,
) -> Result<Provenance> {
    let mut all = Provenance::default();
    for &(id, version) in sources {
        let source = retained(records, id, version)?;
        let imports = if id == target { &mut all.kept } else { &mut all.read };
        if matches!(source.kind, TableKind::Imported(_)) {
            imports.add(
                id,
                &source.name,
                Dataset::of(&source),
                Stamps::load(records, id, version)?.within(bundles),
            );
            continue;
        }
        for (maker, its) in summaries::by_maker(&summaries::at(records, &source, version, bundles)?)
        {
            imports.inherit(&Provenance::of_run(records, maker)?, &its);
        }
    }
    Ok(all)
}

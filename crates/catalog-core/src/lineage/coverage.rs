//! Which blocks of its bundles a table has.
//!
//! A source's holes are gaps, which no run writes. So only a run's first and last bundles can be
//! partial, but any can have blocks that its sources were unsure of. One record for the run says
//! which. A bundle finds it by the job that made its rows, which a rollback keeps.

use rebundle_model::table::{Listing, TableVersion};
use rebundle_model::{BundleSet, Coverage, TableId};

use crate::state::censuses::{Stamps, Trust};
use crate::state::provenance::Holes;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent, every_bundle};
use crate::state::{keys, listings, versions};
use crate::{Records, Result};

pub(crate) fn ends(bundles: &BundleSet) -> BundleSet {
    bundles.iter().next().into_iter().chain(bundles.iter().next_back()).collect()
}

/// What the import said, and what any late count has found since.
pub(crate) fn recorded(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<Coverage> {
    let covered = records.require(&keys::imported_bundles(table, version))?;
    let holes = records.require(&keys::imported_holes(table, version))?;
    Ok(Coverage::of(&covered, &holes.missing, &holes.unsure))
}

/// It is also unsure of the bundles whose files nobody has yet been able to search for holes.
pub(crate) fn of_import(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<Coverage> {
    let mut coverage = recorded(records, table, version)?;
    if records.find(&keys::uncounted(table))?.is_some_and(|it| it.unjudged.contains(&version)) {
        let unread = Stamps::load(records, table, version)?.with_trust(Trust::Uncounted);
        coverage.known = coverage.known.difference(&(&unread).into());
    }
    Ok(coverage)
}

/// The table with this ID, unless that version of it has expired.
pub(crate) fn retained(records: &dyn Records, id: TableId, version: TableVersion) -> Result<Table> {
    let table = records.find(&keys::table(id))?.filter(|it| it.retains(version));
    table.ok_or_else(|| versions::expired(version))
}

/// Of the table's current version.
pub fn of(records: &dyn Records, table: &Table) -> Result<Coverage> {
    match table.is_import() {
        true => of_import(records, table.id, table.version),
        false => at(records, table, table.version, &every_bundle()),
    }
}

/// As recorded, so an import has no rows where it is unsure. Of a target, it reads only what is in
/// `bundles`.
pub(crate) fn at(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Coverage> {
    if matches!(table.kind, TableKind::Imported(_)) {
        return recorded(records, table.id, version);
    }
    of_extents(records, &summaries::at(records, table, version, bundles)?)
}

/// Of what a target has `held`.
pub(crate) fn of_extents(records: &dyn Records, held: &[Extent]) -> Result<Coverage> {
    let (mut missing, mut unsure) = (Vec::new(), Vec::new());
    let by_maker = held.chunk_by(|a, b| a.maker() == b.maker());
    let all = records.find_shared(by_maker.clone().map(|it| keys::run_holes(it[0].maker())))?;
    for (made, holes) in by_maker.zip(all) {
        if let Some(holes) = holes.filter(|it| **it != Holes::default()) {
            let holes = holes.within(&made.iter().map(|it| it.blocks).collect());
            missing.extend(holes.missing.ranges());
            unsure.extend(holes.unsure.ranges());
        }
    }
    let covered = BundleSet::covering(held.iter().map(|it| it.blocks));
    Ok(Coverage::of(&covered, &missing.into(), &unsure.into()))
}

pub(crate) fn import_listing(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<Listing> {
    let coverage = of_import(records, id, version)?;
    let files = listings::files(records, id, version)?;
    Ok(Listing { files, ..Listing::new(&coverage, Vec::new()) })
}

//! Until format 6, imports were not counted. Each retained version gets stamps that say so, and workers
//! count its files afterwards.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, TableId};

use super::{Next, Visit};
use crate::Result;
use crate::lineage::inputs;
use crate::state::censuses::{CensusId, Stamp, Stamps, Trust, Uncounted};
use crate::state::marks::MarkMap;
use crate::state::provenance::Holes;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, listings};

/// One version at a time.
pub fn stamps(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let (import, version) = (table.id, TableVersion(table.oldest.0 + visit.part));
    if !matches!(table.kind, TableKind::Imported(_)) || !table.retains(version) {
        return Ok(Next::Record);
    }
    if txn.find(&keys::imported_holes(import, version))?.is_none() {
        from_format_1(txn, import, version)?;
    }
    let untried = Uncounted { import, was_tried: false, unjudged: [].into() };
    let mut uncounted = txn.find(&keys::uncounted(import))?.unwrap_or(untried);
    // Since 0.3.0, an import has looked for holes inside its files, and left an empty record here.
    // Any other is of a later look, which may have taken a file that it could not read for a hole.
    let doubts = txn.take::<BlockSet>(format!("in/{import}/doubts/{:020}", version.0))?;
    if doubts.is_none_or(|it| !it.is_empty()) {
        uncounted.unjudged.insert(version);
    }
    txn.put(keys::uncounted(import), &uncounted);
    let stamps = of_marks(&inputs::import_marks(txn, import, version)?);
    stamps.store(txn, import, version)?;
    Ok(Next::Part(visit.part + 1))
}

/// The counts take the place of what formats 4 and 5 had found in older files.
pub fn forget_survey(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    txn.take::<serde::de::IgnoredAny>(format!("survey/{}", visit.id::<String>(txn)?))?;
    Ok(Next::Record)
}

/// A bundle's census is named for its mark, which is all that runs recorded of it.
pub(super) fn of_marks(marks: &MarkMap) -> Stamps {
    let stamp = |mark| Stamp { census: CensusId(mark), trust: Trust::Uncounted };
    marks
        .iter()
        .map(|(it, &mark)| (BlockRange { start: it.start, end: it.end }, stamp(mark)))
        .collect()
}

/// It recorded only bundles, and the blocks between its files may be those of one that was missing.
fn from_format_1(txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
    let spans = listings::files(txn, import, version)?.iter().map(|file| file.blocks).collect();
    let covered = BlockSet::from(&txn.require(&keys::imported_bundles(import, version))?);
    let holes = Holes { unsure: covered.difference(&spans), ..Holes::default() };
    txn.put(keys::imported_holes(import, version), &holes);
    Ok(())
}

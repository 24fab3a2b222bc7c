//! Until format 6, imports were not counted. Each retained version gets stamps that say so, and workers
//! count its files afterwards.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, TableId};

use super::{Next, Visit};
use crate::Result;
use crate::records::imports::{self, Holes, Stamps, Uncounted};
use crate::records::tables::Table;
use crate::records::{keys, listings};
use crate::txn::Txn;

/// One version at a time.
pub fn stamps(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let (import, version) = (table.id, TableVersion(table.oldest.0 + visit.part));
    if !table.is_import() || !table.retains(version) {
        return Ok(Next::Record);
    }
    if !txn.has(&keys::imported_holes(import, version))? {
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
    Stamps::of_marks(&imports::marks(txn, import, version)?).store(txn, import, version)?;
    Ok(Next::Part(visit.part + 1))
}

/// It recorded only bundles, and the blocks between its files may be those of one that was missing.
fn from_format_1(txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
    let spans = listings::files(txn, import, version)?.iter().map(|file| file.blocks).collect();
    let covered = BlockSet::from(&imports::bundles(txn, import, version)?);
    let holes = Holes { unsure: covered.difference(&spans), ..Holes::default() };
    txn.put(keys::imported_holes(import, version), &holes);
    Ok(())
}

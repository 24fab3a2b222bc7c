//! Parts a large source's last files from the pages before them.

use rebundle_model::api::tables::Import;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN};
use rebundle_model::{BUNDLE_BLOCKS, TableName};

use crate::lineage::coverage;
pub use crate::state::listings::{PageRef, files_beneath};
use crate::state::records::{Table, TableKind};
use crate::state::retractions::Retractions;
use crate::state::{listings, load};
use crate::{Records, Result};

/// A source with fewer is read whole.
const MIN_FILES: u64 = 256;
/// The tip has at least so many files, and those of so many blocks.
const TIP: (u64, u64) = (64, 4 * BUNDLE_BLOCKS);

/// The source with only its last files, and the pages of the others. None unless it has such pages.
pub fn split(
    records: &dyn Records,
    name: &TableName,
) -> Result<Option<(Table, Import, Vec<PageRef>)>> {
    let is_large = |it: &Table| it.totals.files >= MIN_FILES && it.block_column != NO_BLOCK_COLUMN;
    let Some(table) = load::find_table(records, name)?.filter(is_large) else { return Ok(None) };
    let TableKind::Imported(columns) = table.kind.clone() else { return Ok(None) };
    let (pages, files) = listings::split(records, table.id, table.version, TIP)?;
    let listing = Listing {
        files,
        passed_over: Retractions::load(records, table.id)?.files(),
        keep_from: load::declarations(records, table.id)?.keep_from,
        ..Listing::new(&coverage::of_import(records, table.id, table.version)?, Vec::new())
    };
    let import = Import { columns, block_column: table.block_column.clone(), listing };
    Ok((!pages.is_empty()).then_some((table, import, pages)))
}

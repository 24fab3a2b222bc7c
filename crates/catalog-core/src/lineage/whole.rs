//! The tables that a run reads whole. Each of its bundles rests on all of their rows.
//!
//! They give a run no blocks, so the rules on gaps pass them over.

pub mod unwritten;

use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet};

use crate::lineage::inputs;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::state::marks::Input;
use crate::state::provenance::{Provenance, Size};
use crate::state::summaries::every_bundle;
use crate::state::{listings, load};
use crate::{Records, Result};

/// The bundles whose marks stand for all rows of that version. Refused if a run has left any unwritten.
pub(crate) fn bundles(table: &Pinned) -> Result<BundleSet> {
    unwritten::refuse(table)?;
    Ok(if table.is_lookup {
        BundleSet::from_iter([BundleId(0)])
    } else {
        table.blocks()?.bundles()
    })
}

/// Adds to a `run`'s provenance the size of each of these tables, and the imports that show its chain and fork.
pub(crate) fn record(input: &RunInput, run: &mut Provenance) -> Result<()> {
    // A table without blocks has no source that is read by the bundle.
    let shown = if input.sources.is_empty() { &every_bundle() } else { input.bundles };
    for it @ Pinned { table, name, .. } in &input.whole {
        let Provenance { kept, whole, .. } = it.provenance(shown)?;
        [kept, whole].iter().for_each(|it| run.whole.extend(it, shown));
        let is_lookup = it.is_lookup && table.is_import();
        let rows = match is_lookup {
            true => {
                listings::files(it.records, table.id, it.version)?.iter().map(|it| it.rows).sum()
            }
            false => table.totals.rows,
        };
        run.sizes.insert(table.id, Size { name: name.clone(), rows, is_lookup });
    }
    Ok(())
}

/// What a replay reads in the place of a table that was read whole, under the name that it had. If
/// that has other rows, the replay's digests show whether it matters.
pub(crate) fn readable(records: &dyn Records, then: &Input) -> Result<Option<TablePin>> {
    let pin = match load::whole_table(records, then.id)? {
        // The present version has the repaired files.
        Some(table) if inputs::marks(records, &table)? == then.marks.map() => Some(table.pin()),
        Some(table) if table.retains(then.version) => {
            Some(TablePin { version: then.version, ..table.pin() })
        }
        Some(_) | None => then.table_now(records)?.map(|it| it.pin()),
    };
    Ok(pin.map(|pin| TablePin { name: then.name.clone(), ..pin }))
}

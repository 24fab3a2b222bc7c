//! The tables that a run reads whole. Each of its bundles rests on all of their rows.
//!
//! They give a run no blocks, so the rules on gaps pass them over.

pub mod unwritten;

use std::collections::BTreeMap;

use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BundleId, BundleSet, TableId};

use crate::lineage::{coverage, inputs, provenance};
use crate::state::marks::Input;
use crate::state::provenance::{Imports, Provenance, Size};
use crate::state::records::TableKind;
use crate::state::store::Typed;
use crate::state::{keys, listings, summaries};
use crate::{Records, Result};

/// The bundles whose marks stand for all rows of that version. Refused if a run has left any unwritten.
pub(crate) fn bundles(records: &dyn Records, pin: &TablePin) -> Result<BundleSet> {
    let table = coverage::retained(records, pin.id, pin.version)?;
    unwritten::refuse(records, &table, pin)?;
    if pin.is_lookup() {
        return Ok([BundleId(0)].into_iter().collect());
    }
    Ok(coverage::at(records, &table, pin.version, &summaries::every_bundle())?.blocks.bundles())
}

/// Adds to `imports` those behind these tables. A run's own `bundles` of them show their chain and fork.
pub(crate) fn add_imports(
    records: &dyn Records,
    pins: &[TablePin],
    bundles: &BundleSet,
    imports: &mut Imports,
) -> Result<()> {
    for pin in pins {
        let behind = provenance::of_run(records, &[(pin.id, pin.version)], pin.id, bundles)?;
        imports.extend(&behind.kept, bundles);
        imports.extend(&behind.whole, bundles);
    }
    Ok(())
}

/// Adds to a `run`'s provenance all bundles of the imports behind these tables.
pub(crate) fn add_spanned(
    records: &dyn Records,
    pins: impl IntoIterator<Item = (TableId, TableVersion)>,
    run: &mut Provenance,
) -> Result<()> {
    let all = summaries::every_bundle();
    for pin in pins {
        let behind = provenance::of_table(records, pin, &all)?;
        run.spanned.extend(&behind.kept, &all);
        run.spanned.extend(&behind.spanned, &all);
    }
    Ok(())
}

/// Notes how many rows each of these tables has.
pub(crate) fn add_sizes(
    records: &dyn Records,
    pins: &[TablePin],
    sizes: &mut BTreeMap<TableId, Size>,
) -> Result<()> {
    for pin in pins {
        let table = coverage::retained(records, pin.id, pin.version)?;
        let is_lookup = pin.is_lookup() && matches!(table.kind, TableKind::Imported(_));
        let rows = match is_lookup {
            true => listings::files(records, pin.id, pin.version)?.iter().map(|it| it.rows).sum(),
            false => table.totals.rows,
        };
        sizes.insert(pin.id, Size { name: pin.name.clone(), rows, is_lookup });
    }
    Ok(())
}

/// What a replay reads in the place of a table that was read whole, under the name that it had. If
/// that has other rows, the replay's digests show whether it matters.
pub(crate) fn readable(records: &dyn Records, then: &Input) -> Result<Option<TablePin>> {
    let pin = match records.find(&keys::table(then.id))?.filter(|it| it.retains(it.version)) {
        // The present version has the repaired files.
        Some(table) if inputs::marks(records, &table)? == then.marks.map() => Some(table.pin()),
        Some(table) if table.retains(then.version) => {
            Some(TablePin { version: then.version, ..table.pin() })
        }
        Some(_) | None => then.table_now(records)?.map(|it| it.pin()),
    };
    Ok(pin.map(|pin| TablePin { name: then.name.clone(), ..pin }))
}

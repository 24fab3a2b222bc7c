//! The tables that a run reads whole. Each of its bundles rests on all of their rows.
//!
//! They give a run no blocks, so the rules on gaps pass them over, and erasure has a rule of its own.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BundleId, BundleSet, TableId};

use crate::lineage::{coverage, inputs, provenance};
use crate::state::marks::Input;
use crate::state::provenance::{Blend, Imports};
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// The bundles whose marks stand for all rows of that version.
pub(crate) fn bundles(records: &dyn Records, pin: &TablePin) -> Result<BundleSet> {
    if pin.is_lookup() {
        return Ok([BundleId(0)].into_iter().collect());
    }
    let table = coverage::retained(records, pin.id, pin.version)?;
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

/// Adds to `imports` all bundles of those behind these tables.
pub(crate) fn add_spanned(
    records: &dyn Records,
    pins: &[TablePin],
    imports: &mut Imports,
) -> Result<()> {
    let all = summaries::every_bundle();
    for pin in pins {
        let behind = provenance::of_run(records, &[(pin.id, pin.version)], pin.id, &all)?;
        imports.extend(&behind.kept, &all);
        imports.extend(&behind.spanned, &all);
    }
    Ok(())
}

/// Those behind these `tables`, and those of the function with this `digest`, which reads them whole.
pub(crate) fn blends(
    records: &dyn Records,
    tables: impl IntoIterator<Item = (TableId, TableVersion)>,
    digest: &str,
) -> Result<BTreeSet<Blend>> {
    let (mut all, mut sides) = (BTreeSet::new(), Vec::new());
    for pin in tables {
        let behind = provenance::of_run(records, &[pin], pin.0, &summaries::every_bundle())?;
        sides.push(BTreeSet::from_iter(
            behind.imports().chain(behind.spanned.iter()).map(|it| it.0),
        ));
        all.extend(behind.whole_blends);
    }
    let pairs = sides.into_iter().filter(|it| !it.is_empty()).unique().combinations(2);
    all.extend(pairs.map(|sides| Blend { digest: digest.into(), sides }));
    Ok(all)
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

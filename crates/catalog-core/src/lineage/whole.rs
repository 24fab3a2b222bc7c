//! The tables that a run reads whole. Each of its bundles rests on all of their rows.
//!
//! They give a run no blocks, so the rules on gaps pass them over, and erasure has a rule of its own.

pub mod unwritten;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::Flow;
use rebundle_model::table::{NO_BLOCK_COLUMN, TablePin, TableVersion};
use rebundle_model::{BundleId, BundleSet, TableId};

use crate::lineage::{coverage, inputs, provenance};
use crate::state::marks::Input;
use crate::state::provenance::{Blend, Imports, Provenance, Size};
use crate::state::records::TableKind;
use crate::state::roles::Roles;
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
    pins: &[TablePin],
    run: &mut Provenance,
) -> Result<()> {
    let all = summaries::every_bundle();
    for pin in pins {
        let behind = provenance::of_run(records, &[(pin.id, pin.version)], pin.id, &all)?;
        run.spanned.extend(&behind.kept, &all);
        run.spanned.extend(&behind.spanned, &all);
        behind.columns_read.iter().for_each(|(id, it)| run.add_columns(*id, it.as_ref()));
        for (id, is_joined) in behind.joined_between {
            *run.joined_between.entry(id).or_insert(true) &= is_joined;
        }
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

/// Of the `bundles` of a table without blocks, whose `flow` is of the first of these `pins`.
pub(crate) fn roles(
    records: &dyn Records,
    pins: &[TablePin],
    flow: &Flow,
    bundles: &BundleSet,
) -> Result<Roles> {
    let read = pins.iter().map(|it| (it.id, it.version)).collect_vec();
    let all = summaries::every_bundle();
    Ok(provenance::roles(records, &read, flow, NO_BLOCK_COLUMN, &all)?.pooled(bundles))
}

/// Those behind these `tables`, and those of the function with this `digest`, which reads them whole.
/// It blends no two whose rows stay `apart`.
pub(crate) fn blends(
    records: &dyn Records,
    tables: impl IntoIterator<Item = (TableId, TableVersion)>,
    apart: &[[TableId; 2]],
    digest: &str,
) -> Result<BTreeSet<Blend>> {
    let (mut all, mut sides) = (BTreeSet::new(), Vec::new());
    for pin in tables {
        let behind = provenance::of_run(records, &[pin], pin.0, &summaries::every_bundle())?;
        let imports = behind.imports().chain(behind.spanned.iter()).map(|it| it.0);
        sides.push((pin.0, BTreeSet::from_iter(imports)));
        all.extend(behind.whole_blends);
    }
    let is_apart = |pair: &[BTreeSet<TableId>]| {
        let [a, b] =
            [0, 1].map(|at| sides.iter().filter(move |it| it.1 == pair[at]).map(|it| it.0));
        a.cartesian_product(b).all(|(a, b)| apart.contains(&[a, b]) || apart.contains(&[b, a]))
    };
    let pairs =
        sides.iter().map(|it| it.1.clone()).filter(|it| !it.is_empty()).unique().combinations(2);
    all.extend(
        pairs.filter(|it| !is_apart(it)).map(|sides| Blend { digest: digest.into(), sides }),
    );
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

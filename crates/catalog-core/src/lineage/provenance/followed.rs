//! The imports that a table follows now, through any others.
//!
//! Its provenance may name earlier ones, since it is not made again when a source moves to an equal export.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::{BundleSet, TableId};

use crate::lineage::pinned::Pinned;
use crate::lineage::stale;
use crate::state::ancestry::unite;
use crate::state::censuses::Stamps;
use crate::state::records::{Dependence, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::{keys, load};
use crate::{Records, Result};

/// Each import, with the bundles that follow it.
type Followed = BTreeMap<TableId, BundleSet>;

pub(crate) fn by_any(records: &dyn Records, tables: &[TableId]) -> Result<BTreeSet<TableId>> {
    let (mut found, mut known) = (BTreeSet::new(), BTreeMap::new());
    for &id in tables {
        if let Some(table) = load::whole_table(records, id)? {
            found.extend(walk(records, &table, &mut known)?.into_keys());
        }
    }
    Ok(found)
}

/// The bundles of a target that name an import which they no longer follow, and which has changed there.
pub(crate) fn parted(records: &dyn Records, table: &Table) -> Result<BundleSet> {
    let (followed, mut found) = (walk(records, table, &mut BTreeMap::new())?, BundleSet::default());
    for (behind, its) in Pinned::now(records, table).made(&every_bundle())? {
        for (id, stamps) in behind.states() {
            let read =
                stamps.within(&followed.get(&id).map_or(its.clone(), |it| its.difference(it)));
            if !read.bundles().is_empty()
                && let Some(import) = load::whole_table(records, id)?
            {
                let same = Stamps::load(records, id, import.version)?.shared_with(&read);
                found = found.union(&read.bundles().difference(&same));
            }
        }
    }
    Ok(found)
}

fn walk(
    records: &dyn Records,
    table: &Table,
    known: &mut BTreeMap<TableId, Followed>,
) -> Result<Followed> {
    if table.is_import() {
        return Ok([(table.id, summaries::every_bundle())].into());
    } else if let Some(found) = known.get(&table.id) {
        return Ok(found.clone());
    }
    // That ends a cycle.
    known.insert(table.id, Followed::new());
    let inherited =
        records.all(keys::all_inherited(table.id))?.into_iter().flat_map(|it| it.inputs);
    let mut found = Followed::new();
    for Dependence { bundles, input, is_whole } in
        stale::direct_of(records, table)?.into_iter().chain(inherited)
    {
        let Some(source) = input.table_now(records)? else { continue };
        for (import, its) in walk(records, &source, known)? {
            let own = if is_whole { bundles.clone() } else { bundles.intersection(&its) };
            unite(&mut found, import, &own);
        }
    }
    known.insert(table.id, found.clone());
    Ok(found)
}

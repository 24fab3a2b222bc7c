//! A target's bundles as a few ranges: who made them, who changed them, and which blocks they have.
//!
//! It follows from one version of the table, so the stored copy is only a short cut. The server
//! stores one after each run, off the commit path, and a reader adds the swaps since.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, Coverage, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::{self, Marks};
use crate::records::{Content, Held, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::writers::Writers;
use crate::{Records, Result, coverage, keys, read};

/// So many bundles are read about as quickly one by one as a scan begins.
const FEW_BUNDLES: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outline {
    pub table: TableId,
    version: TableVersion,
    /// The run whose function made each bundle's rows.
    pub(crate) makers: Marks,
    /// The run that last changed them.
    pub(crate) changes: Marks,
    pub(crate) coverage: Coverage,
}

/// Of the table's current version.
pub fn of(records: &dyn Records, table: &Table) -> Result<Outline> {
    let is_near =
        |it: &Outline| table.retains(it.version) && table.version.0 - it.version.0 <= FEW_BUNDLES;
    let Some(old) = records.find(&keys::outline(table.id))?.filter(is_near) else {
        let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
        return of_bundles(records, table, &held);
    };
    if old.version == table.version {
        return Ok(old);
    }
    let swapped = read::changed_since(records, table, old.version)?;
    let held = records.find_many(swapped.iter().map(|it| keys::partition(table.id, *it)))?;
    let new = of_bundles(records, table, &held.into_iter().flatten().collect::<Vec<_>>())?;
    let swapped = BlockSet::from(&swapped.into_iter().collect::<BundleSet>());
    let kept = Coverage {
        blocks: old.coverage.blocks.difference(&swapped),
        known: old.coverage.known.difference(&swapped),
    };
    Ok(Outline {
        makers: old.makers.patched(&swapped, &new.makers),
        changes: old.changes.patched(&swapped, &new.changes),
        coverage: kept.union(&new.coverage),
        ..new
    })
}

fn of_bundles(records: &dyn Records, table: &Table, held: &[Held]) -> Result<Outline> {
    let writers = Writers::load(records, table.id)?;
    Ok(Outline {
        table: table.id,
        version: table.version,
        makers: Marks::of(&lineage::makers(&writers, held)),
        changes: Marks::of(&lineage::marks_by(&writers, held, Content::changed_by)),
        coverage: coverage::of_bundles(records, held)?,
    })
}

/// Whether the table is a large target whose current outline is not stored.
pub fn is_due(records: &dyn Records, table: &Table) -> Result<bool> {
    let is_target = matches!(table.kind, TableKind::Target(_)) && table.retired.is_none();
    if !is_target || table.totals.bundles <= FEW_BUNDLES {
        return Ok(false);
    }
    Ok(records.find(&keys::outline(table.id))?.is_none_or(|it| it.version < table.version))
}

pub(crate) fn store(txn: &mut Txn, outline: &Outline) -> Result<()> {
    // A purge that had passed its key would leave it behind.
    if txn.find(&keys::purged(outline.table))?.is_none() {
        txn.put(keys::outline(outline.table), outline);
    }
    Ok(())
}

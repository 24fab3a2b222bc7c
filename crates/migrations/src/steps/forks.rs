//! Format 7 guessed in two ways that an import had no fork, and the step to format 8 kept those verdicts.
//! They are taken back where a table has yet to follow the reorg. Otherwise every old one would block a join.

use rebundle_model::TableId;
use rebundle_model::table::TableVersion;
use serde::Deserialize;
use serde_json::Value;

use super::{Next, Visit};
use crate::Result;
use crate::records::keys;
use crate::records::runs::{Recipe, Remake, Writer};
use crate::records::tables::{Edit, EditKind, Table};
use crate::txn::{Txn, under};

/// It took rows that differed only in a column named like a stamp for the same. Nothing shows which release
/// compared them, and the verdict has a say only in rows that were made before the retraction.
pub fn of_retractions(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let mut all: Vec<Value> = visit.record(txn)?;
    let retractions = all.iter_mut().filter_map(|it| it["retraction"].as_object_mut());
    if retractions.filter_map(|it| it.remove("same_until")).count() > 0 {
        txn.put(visit.key.into(), &all);
    }
    Ok(Next::Record)
}

#[derive(Deserialize)]
struct Doubt {
    taken_by: (TableId, TableVersion),
    /// Since format 8.
    from: Option<u64>,
    blocks: Vec<Value>,
}

/// It counted a sparse import's overlap, which changed no rows, as having taken another's later reorg.
pub fn of_doubts(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let import = TableId(visit.id(txn)?);
    let (doubts, mut stored) = (visit.record::<Vec<Doubt>>(txn)?, visit.record::<Vec<Value>>(txn)?);
    for (Doubt { taken_by: (raiser, version), from, blocks }, record) in
        doubts.iter().zip(&mut stored)
    {
        if from.is_some() || blocks.is_empty() || record["cleared"][0].is_null() {
            continue;
        }
        let Some(reorg) = revision(txn, *raiser, *version)? else { continue };
        let raised = txn.find::<Vec<Doubt>>(&format!("witnessed/{raiser}"))?.unwrap_or_default();
        if !has_reader_before(txn, *raiser, *version)? {
            continue;
        }
        let mut kept = Vec::new();
        for cleared in record["cleared"].as_array().into_iter().flatten() {
            let own = TableVersion(cleared[0].as_u64().unwrap_or_default());
            let was_a_reorg =
                raised.iter().any(|it| it.taken_by == (import, own) && !it.blocks.is_empty());
            if was_a_reorg || revision(txn, import, own)? > Some(reorg) {
                kept.push(cleared.clone());
            }
        }
        record["cleared"] = kept.into();
    }
    txn.put(visit.key.into(), &stored);
    Ok(Next::Record)
}

/// Of the edit that made this version of an import, while the log has it.
fn revision(txn: &Txn, import: TableId, version: TableVersion) -> Result<Option<u64>> {
    let Some(table) = txn.find::<Table>(&keys::table(import))? else { return Ok(None) };
    let has_made = |it: &Edit| {
        it.table == import
            && matches!(it.kind, EditKind::Imported { before } if before.0 + 1 == version.0)
    };
    Ok(Edit::all(txn, &table.name)?.into_iter().find(has_made).map(|it| it.revision))
}

/// Whether some table has read only versions of an import before this one.
fn has_reader_before(txn: &Txn, import: TableId, version: TableVersion) -> Result<bool> {
    for Table { id, .. } in
        txn.all::<Table>(under("table"))?.iter().filter(|it| it.retired.is_none())
    {
        let writers = txn.all::<Writer>(under(&format!("writer/{id}")))?;
        let last_read = |recipes: &mut dyn Iterator<Item = &Recipe>| {
            let inputs = recipes.flat_map(|it| it.inputs.iter().chain(&it.whole));
            inputs.filter(|it| it.id == import).map(|it| it.version).max()
        };
        if last_read(&mut writers.iter().filter_map(Writer::recipe)).is_some_and(|it| it < version)
        {
            let remakes = txn.all::<Remake>(under(&format!("remake/{id}")))?;
            if last_read(&mut remakes.iter().flat_map(|it| &it.steps).map(|it| &it.1))
                < Some(version)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

//! Finds a table that has moved to another import after an edit, its own or one above it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::{RunSeq, TableId};

use crate::state::store::Typed;
use crate::state::writers::is_one_function;
use crate::state::{keys, succession};
use crate::{Records, Result};

/// What is true of a table, or of any that it has read.
#[derive(Clone, Copy, Default)]
struct Trail {
    is_edited: bool,
    has_comer: bool,
    has_moved_after_an_edit: bool,
}

/// Whether one of the `comers` has come behind these `sources` of a `reader` in that way, `since` a run.
pub fn follow_an_edit(
    records: &dyn Records,
    (reader, since): (TableId, RunSeq),
    sources: impl Iterator<Item = TableId>,
    comers: &BTreeSet<TableId>,
) -> Result<bool> {
    let comer = Trail { has_comer: true, ..Trail::default() };
    let mut known = BTreeMap::from_iter(comers.iter().map(|it| (*it, comer)));
    known.insert(reader, Trail::default());
    let trails =
        sources.filter(|_| !comers.is_empty()).map(|it| trail(records, it, since, &mut known));
    trails.process_results(|mut all| all.any(|it| it.has_moved_after_an_edit))
}

fn trail(
    records: &dyn Records,
    table: TableId,
    since: RunSeq,
    known: &mut BTreeMap<TableId, Trail>,
) -> Result<Trail> {
    if let Some(known) = known.get(&table) {
        return Ok(*known);
    }
    let mut writers = Vec::new();
    for table in succession::line(records, table)? {
        // Updates and publishes lead back to it.
        known.entry(table).or_default();
        writers.extend(records.all(keys::writers_after(table, RunSeq(0)))?);
    }
    let (mut own, mut last) = (Trail::default(), None);
    for (seq, recipe) in writers.iter().filter_map(|it| Some((it.seq, it.recipe()?))) {
        if recipe.is_repair {
            continue;
        }
        let (before, was_edited) = (last.replace(recipe).filter(|_| seq > since), own.is_edited);
        own.is_edited |= before.is_some_and(|it| !is_one_function(&it.digest, &recipe.digest));
        for input in recipe.tables() {
            let its = trail(records, input.id, since, known)?;
            let is_new = before.is_some_and(|it| it.tables().all(|it| it.id != input.id));
            own.has_moved_after_an_edit |=
                its.has_moved_after_an_edit || was_edited && is_new && its.has_comer;
            own.is_edited |= its.is_edited;
            own.has_comer |= its.has_comer;
        }
    }
    known.insert(table, own);
    Ok(own)
}

//! In format 6, a run that ended with one of its sources did not record whether the table's earlier sources went on.

use rebundle_model::{BlockRange, BlockSet, BundleSet, TableId};

use super::{Next, Visit};
use crate::Result;
use crate::records::history::History;
use crate::records::imports::{self, Holes};
use crate::records::marks::onwards;
use crate::records::runs::{Ask, Recipe, Remake, Run, Writer};
use crate::records::tables::Table;
use crate::records::{keys, succession, summaries};
use crate::txn::{Txn, under};

/// It stopped short if the table had gone further by then, or if only its own source has not done so since.
pub fn of_writer(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let writer: Writer = visit.record(txn)?;
    let Some(recipe) = writer.recipe() else { return Ok(Next::Record) };
    let is_open = |it: &Ask| it.blocks.overlaps(onwards(u64::MAX / 2));
    if recipe.edges.is_some() || !recipe.is_at_tip || recipe.asked.as_ref().is_none_or(is_open) {
        return Ok(Next::Record);
    }
    let (table, end) =
        (Run::load(txn, &writer.run)?.opened.table, BlockSet::from(&writer.bundles).end());
    let (history, next) = (History::load(txn, table)?, BlockRange { start: end, end: end + 1 });
    let (mut earlier, mut had_more) = (Vec::new(), false);
    for (older, its) in history.standing_before(writer.seq) {
        had_more |= older.bundles.overlaps(next);
        if its.asked.as_ref().is_none_or(|it| it.blocks.overlaps(next)) {
            earlier.push(its);
            if !its.is_update {
                break;
            }
        }
    }
    let was_read =
        |id| id == table || earlier.iter().flat_map(|it| &it.inputs).any(|it| it.id == id);
    if recipe.inputs.iter().all(|it| was_read(it.id)) || !can_pass(txn, table, earlier, end)? {
        return Ok(Next::Record);
    }
    let remakes = txn.all::<Remake>(under(&format!("remake/{table}")))?;
    for run in txn.find_many::<Run>(remakes.iter().map(|it| keys::run(&it.run)))?.iter().flatten() {
        had_more |= run.opened.seq < writer.seq && run.bundles.overlaps(next);
    }
    if had_more && !recipe.gone.overlaps(next) || !can_pass(txn, table, [recipe], end)? {
        Writer::set(txn, visit.key.into(), "stops_short", true)?;
    }
    Ok(Next::Record)
}

/// Whether these functions of a `table` have sources, and all of those now go beyond that `end`.
fn can_pass<'a>(
    txn: &Txn,
    table: TableId,
    recipes: impl IntoIterator<Item = &'a Recipe>,
    end: u64,
) -> Result<bool> {
    let mut has_source = false;
    for input in recipes.into_iter().flat_map(|it| &it.inputs).filter(|it| it.id != table) {
        match succession::table_now(txn, input)? {
            Some(source) if goes_on(txn, &source, end)? => has_source = true,
            Some(_) | None => return Ok(false),
        }
    }
    Ok(has_source)
}

fn goes_on(txn: &Txn, table: &Table, end: u64) -> Result<bool> {
    if table.is_import() {
        return Ok(imports::coverage(txn, table.id, table.version)?.blocks.end() > end);
    }
    let later = summaries::at(txn, table.id, table.version, &BundleSet::covering([onwards(end)]))?;
    for (run, made) in summaries::by_maker(&later) {
        let holes: Holes = txn.find(&keys::run_holes(run))?.unwrap_or_default();
        if !BlockSet::from(&made).difference(&holes.missing).is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

//! In format 6, a run that ended with one of its sources did not record whether the table's earlier sources went on.

use rebundle_model::{BlockRange, BlockSet};

use super::{Next, Visit};
use crate::Result;
use crate::lineage::asks::{can_pass, is_open};
use crate::lineage::history::History;
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Writer};

/// It stopped short if the table had gone further by then, or if only its own source has not done so since.
pub(super) fn of_writer(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let mut writer: Writer = visit.record(txn)?;
    let Act::Function(recipe) = &mut writer.act else { return Ok(Next::Record) };
    if recipe.edges.is_some() || !recipe.is_at_tip || recipe.asked.as_ref().is_none_or(is_open) {
        return Ok(Next::Record);
    }
    let (table, end) =
        (txn.require(&keys::run(&writer.run))?.opened.table, BlockSet::from(&writer.bundles).end());
    let (history, next) = (History::load(txn, table)?, BlockRange { start: end, end: end + 1 });
    let (mut earlier, mut had_more) = (Vec::new(), false);
    for older in history.standing_before(writer.seq) {
        let its = history.recipe(older.seq);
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
    let remakes = txn.all(keys::remakes(table))?;
    for run in txn.find_many(remakes.iter().map(|it| keys::run(&it.run)))?.iter().flatten() {
        had_more |= run.opened.seq < writer.seq && run.bundles.overlaps(next);
    }
    if had_more && !recipe.gone.overlaps(next) || !can_pass(txn, table, [&*recipe], end)? {
        recipe.stops_short = true;
        txn.put(keys::writer(table, writer.seq), &writer);
    }
    Ok(Next::Record)
}

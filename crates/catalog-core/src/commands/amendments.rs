//! The changes that a refresh makes without a run. A removal or a choice is outdated once its table has moved on.

use rebundle_model::refresh::Amendment;
use rebundle_model::{Problem, RunId, RunSeq};

use crate::Result;
use crate::commands::removal;
use crate::state::records::TableKind;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Act;
use crate::state::{keys, load};

pub fn amend(txn: &mut Txn, amendment: &Amendment) -> Result<()> {
    match amendment {
        Amendment::Removal(it) => removal::remove(txn, it),
        Amendment::OnlyStamps(run) => clear_clock(txn, run),
        Amendment::Choice { name, table, turn, choice } => {
            let table = load::find_table(txn, name)?.filter(|it| it.id == *table);
            let mut table = table.ok_or_else(|| Problem::outdated(name))?;
            match &mut table.kind {
                TableKind::Target(target) if target.turn == *turn => target.turn += 1,
                TableKind::Target(_) | TableKind::Imported(_) => {
                    return Err(Problem::outdated(name));
                }
            }
            txn.put(keys::choice(table.id, *turn), choice);
            txn.put(keys::table(table.id), &table);
            Ok(())
        }
    }
}

/// For its redos too.
fn clear_clock(txn: &mut Txn, id: &RunId) -> Result<()> {
    let run = load::run(txn, id)?;
    for mut writer in txn.all(keys::writers_after(run.opened.table, RunSeq(0)))? {
        if let Act::Function(recipe) = &mut writer.act
            && recipe.may_read_clock == Some(true)
            && (recipe.digest == run.digest || recipe.redo_of == Some(run.opened.seq))
        {
            recipe.may_read_clock = Some(false);
            txn.put(keys::writer(run.opened.table, writer.seq), &writer);
        }
    }
    Ok(())
}

//! The changes that a refresh makes without a run. Each is outdated once its table has moved on.

use rebundle_model::Problem;
use rebundle_model::refresh::Amendment;

use crate::Result;
use crate::commands::removal;
use crate::state::records::TableKind;
use crate::state::txn::Txn;
use crate::state::{keys, load};

pub fn amend(txn: &mut Txn, amendment: &Amendment) -> Result<()> {
    match amendment {
        Amendment::Removal(it) => removal::remove(txn, it),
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

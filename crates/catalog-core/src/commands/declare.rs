//! Records what a user says of an import. Like an import, that is an edit which `restore` undoes.

mod chain;
pub mod prune;
mod replaces;

use rebundle_model::api::revisions::Collection;
use rebundle_model::declarations::{Declarations, Declare};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{Problem, RunSeq, TableName};

use crate::Result;
use crate::commands::{decimals, restore};
use crate::guards::revisions;
use crate::state::records::{EditKind, Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};

/// Gives all that is declared of the import afterwards.
pub(crate) fn declare(
    txn: &mut Txn,
    name: &TableName,
    (request, pruning): (&Declare, Option<&prune::Pruning>),
    seen: u64,
) -> Result<Declarations> {
    if !revisions::claim(txn, &[keys::name_revision(name)], seen)? {
        return Err(Collection::Tables.changed_meanwhile(format_args!("`{name}`")));
    }
    let table = load::table(txn, name)?;
    let TableKind::Imported(columns) = &table.kind else {
        return Err(Problem::invalid(format!("`{name}` is a target, which runs write")).hint(
            format!("declare the imports behind it; `rebundle table {name}` shows its inputs"),
        ));
    };
    if *request == Declare::default() {
        return Err(Problem::invalid("there is nothing to declare")
            .hint("`rebundle declare --help` lists the options"));
    }
    pruning.map_or(Ok(()), |it| it.refuse_beside_an_undo(txn))?;
    let before = load::declarations(txn, table.id)?;
    let mut after = before.clone();
    after.complete |= request.complete || request.replaces.is_some();
    after.intact |= request.intact;
    if let Some(old) = &request.replaces {
        after.replaces.extend(replaces::declare(txn, old, table.id, request.replaces_anothers)?);
    }
    for column in request.stamps.iter().chain(&request.decimal) {
        check_column(&table, columns, column)?;
    }
    after.stamps.extend(request.stamps.iter().cloned());
    after.decimal.extend(request.decimal.iter().cloned());
    if let Some(id) = &request.chain {
        after.chain = Some(chain::check(txn, &table, id)?);
    }
    let mut pruned = None;
    if let Some(pruning) = pruning {
        after.keep_from = request.keep_from;
        pruned =
            (prune::apply(txn, &table, pruning)?.version != table.version).then_some(table.version);
    }
    decimals::declare(txn, name, &request.decimal)?;
    if (after.complete, &after.replaces) != (before.complete, &before.replaces) {
        txn.put(keys::declared_seq(table.id), &txn.find(&keys::last_seq())?.unwrap_or(RunSeq(0)));
    }
    if after != before {
        txn.put(keys::declarations(table.id), &after);
        restore::append(txn, name, table.id, EditKind::Declared { before, pruned })?;
    }
    Ok(after)
}

pub(super) fn undo(txn: &mut Txn, table: Table, before: &Declarations) -> Result<Table> {
    let table = decimals::undo(txn, table, before)?;
    txn.put(keys::declarations(table.id), before);
    Ok(table)
}

fn check_column(table: &Table, columns: &[SourceColumn], name: &str) -> Result<()> {
    if name == table.block_column {
        return Err(Problem::invalid(format!("`{name}` is the block column of `{}`", table.name))
            .hint("name other columns"));
    }
    if columns.iter().any(|it| it.name == name) {
        return Ok(());
    }
    Err(Problem::invalid(format!("`{}` has no column `{name}`", table.name))
        .hint(format!("`rebundle table {}` lists them", table.name))
        .suggest(name, columns.iter().map(|it| it.name.clone())))
}

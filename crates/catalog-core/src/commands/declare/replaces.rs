//! `--replaces`: an import counts as the same as those that have or had a name.

use std::collections::BTreeMap;

use rebundle_model::{Problem, TableId, TableName};

use crate::Result;
use crate::state::imports;
use crate::state::txn::Txn;

/// Gives those that the `new` one replaces. If they are `anothers`, their own tables take no notice.
pub(super) fn declare(
    txn: &mut Txn,
    name: &TableName,
    new: TableId,
    anothers: bool,
) -> Result<BTreeMap<TableId, TableName>> {
    let mut all = imports::named(txn, name)?;
    all.remove(&new);
    if all.is_empty() {
        return Err(Problem::not_found(format!("no other import has had the name `{name}`"))
            .hint("give `--replaces` the name of the import that tables were made from"));
    }
    all.iter().filter(|_| !anothers).try_for_each(|old| imports::note_replacer(txn, *old, new))?;
    Ok(all.into_iter().map(|id| (id, name.clone())).collect())
}

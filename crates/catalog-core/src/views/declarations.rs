//! Plans a declaration. A pruning is tried on a snapshot, and refused if it would block a table that reads the import.

use std::collections::VecDeque;

use rebundle_model::declarations::Declare;
use rebundle_model::{Problem, TableName, UnixMillis};

use crate::commands::declare::{self, prune};
use crate::commands::requests::Edit;
use crate::state::load;
use crate::state::txn::Txn;
use crate::views::refresh;
use crate::{Records, Result};

/// The edit that carries it out.
pub fn plan(records: &dyn Records, name: TableName, request: Declare) -> Result<Edit> {
    let edit = prune::plan(records, name, request)?;
    let Edit::Prune(name, request, pruning) = &edit else { return Ok(edit) };
    let in_flight = VecDeque::new();
    let mut trial = Txn::new(UnixMillis::default(), records, &in_flight);
    declare::declare(&mut trial, name, (request, Some(pruning)), load::revision(records)?)?;
    let readers = pruning.readers.iter().map(|it| it.name.clone()).collect();
    let Some(stranded) = refresh::stranded(&trial, readers)? else { return Ok(edit) };
    let (table, flaw) = (&stranded.table, stranded.flaw());
    Err(Problem::conflict(format!("`{name}` cannot be pruned yet: {flaw}")).hint(format!(
        "no refresh could mend that afterwards, so first `rebundle refresh {name} --downstream`. If \
         `{table}` is no longer needed, `rebundle drop {table}`"
    )))
}

//! Until format 9, a table that its stage had retired was followed by whatever took its staged name.
//!
//! Such a table has lost its name without a logged drop, in a namespace that has been a stage.

use rebundle_model::{TableId, TableName};

use super::{Next, Visit};
use crate::Result;
use crate::records::succession::Successor;
use crate::records::tables::Table;
use crate::txn::Txn;

const NOBODY: &str = "nobody";

pub fn of_retained(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    if table.is_import() || txn.has(&Successor::key(table.id))? {
        return Ok(Next::Record);
    }
    end_succession(txn, table.id)
}

pub fn of_purged(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (successor, table): (serde_json::Value, _) = (visit.record(txn)?, TableId(visit.id(txn)?));
    if successor == NOBODY { Ok(Next::Record) } else { end_succession(txn, table) }
}

fn end_succession(txn: &mut Txn, table: TableId) -> Result<Next> {
    if let Some(Successor::Name(name, None)) = Successor::find(txn, table)?
        && was_in_a_stage(txn, &name)?
    {
        txn.put(Successor::key(table), &NOBODY);
    }
    Ok(Next::Record)
}

fn was_in_a_stage(txn: &Txn, name: &TableName) -> Result<bool> {
    txn.has(&format!("stage-revision/{}", name.namespace()))
}

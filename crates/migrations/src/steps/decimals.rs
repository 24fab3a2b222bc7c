//! Until format 8, an import guessed from its values that a column's digits are decimal. Now only a
//! declaration says so, and the functions that read such a column go on working.

use serde_json::json;

use super::{Next, Visit};
use crate::Result;
use crate::records::tables::Table;
use crate::txn::Txn;

pub fn declare(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let columns = table.imported_columns().into_iter().flatten();
    let decimal = columns.filter(|it| it.kind.as_deref() == Some("decimal_text"));
    let names = Vec::from_iter(decimal.map(|it| &it.name));
    if !names.is_empty() {
        txn.put(format!("declared/{}", table.id), &json!({ "decimal": names }));
    }
    Ok(Next::Record)
}

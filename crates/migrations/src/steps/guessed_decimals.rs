//! The step to format 8 declared each column decimal that had only had digits so far, and no user could
//! take that back. A declaration that no edit made is withdrawn. The column keeps its kind until another value comes.

use serde_json::Value;

use super::{Next, Visit};
use crate::records::tables::Table;
use crate::txn::{Txn, under};
use crate::{Records, Result};

pub fn withdraw(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let key = format!("declared/{}", table.id);
    let Some(mut present) = txn.find::<Value>(&key)?.filter(|it| it.get("decimal").is_some())
    else {
        return Ok(Next::Record);
    };
    // Oldest first, each with what had been declared before it.
    let mut edits = Vec::new();
    for (key, value) in txn.scan(under(&format!("edit/{}", table.name)), usize::MAX)? {
        let edit: Value = txn.decode(&key, &value)?;
        if edit["table"] == table.id.to_string() && edit.pointer(BEFORE).is_some() {
            edits.push((key, edit));
        }
    }
    // Declarations only add, so the earliest state has all that no edit made.
    let earliest = edits.first().and_then(|(_, edit)| edit.pointer(BEFORE)).unwrap_or(&present);
    let guessed = earliest["decimal"].as_array().cloned().unwrap_or_default();
    let withdraw = |declared: &mut Value| {
        if let Some(Value::Array(columns)) = declared.get_mut("decimal") {
            columns.retain(|it| !guessed.contains(it));
        }
    };
    for (key, mut edit) in edits {
        edit.pointer_mut(BEFORE).into_iter().for_each(withdraw);
        txn.put(key, &edit);
    }
    withdraw(&mut present);
    txn.put(key, &present);
    Ok(Next::Record)
}

const BEFORE: &str = "/kind/declared/before";

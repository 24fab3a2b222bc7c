//! Up to format 8, nothing marked the text of a number that was padded to a word's length, so a cast read it as hex.
//! Where a function may have padded some, its unmarked text gets the mark. That only makes such a cast fail, and
//! lasts until those rows are made again.

use serde_json::Value;

use super::same_rows::Spec;
use super::{Next, Visit};
use crate::Result;
use crate::records::runs::Run;
use crate::records::{keys, specs};
use crate::txn::Txn;

pub fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let spec = specs::function::<Value>(txn, &visit.id(txn)?)?.unwrap_or_default();
    let Some(spec) = Spec::of(&spec).filter(|it| it.function.may_pad_digits()) else {
        return Ok(Next::Record);
    };
    let key = keys::table(visit.record::<Run>(txn)?.opened.table);
    let Some(mut table) = txn.find::<Value>(&key)? else { return Ok(Next::Record) };
    let schemas = table.pointer_mut("/kind/target/schemas").and_then(Value::as_array_mut);
    let columns = schemas.and_then(|it| it.last_mut()?["columns"].as_array_mut());
    for column in columns.into_iter().flatten() {
        let is_its = spec.columns.iter().any(|it| column["name"] == it.name);
        if is_its && column["type"] == "string" && column.get("number").is_none() {
            column["number"] = "padded_digits".into();
        }
    }
    txn.put(key, &table);
    Ok(Next::Record)
}

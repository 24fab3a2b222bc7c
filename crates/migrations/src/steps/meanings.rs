//! Format 8 changed what some SQL means, but stored the same meaning as format 7. Only it recorded a
//! function's arms, so those tell its rows from older ones. It recorded no dialect.
//!
//! Its rows get format 9's meaning where their function is [proven](super::same_rows) to give the same.

use rebundle_model::{RunSeq, TableId};
use serde_json::Value;

use super::same_rows::Spec;
use super::{Next, Visit};
use crate::records::runs::Writer;
use crate::records::{keys, specs};
use crate::txn::Txn;
use crate::{Records, Result};

const STORED_BY_BOTH: u32 = 6;
const OF_FORMAT_8: u32 = 7;
const OF_FORMAT_9: u32 = 9;

pub fn of_writer(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (writer, mut record) = (visit.record::<Writer>(txn)?, visit.record::<Value>(txn)?);
    if let Some(recipe) = record["act"].get_mut("function").filter(|it| is_of_format_8(it)) {
        // Without its spec, nothing can run the function again.
        let spec = specs::function::<Value>(txn, &writer.run)?.unwrap_or_default();
        raise(recipe, Spec::of(&spec).is_some_and(|it| it.has_same_rows()), &spec["function"]);
        txn.put(visit.key.into(), &record);
    }
    Ok(Next::Record)
}

/// A step has the arms of the run that it replays. So that of an older run keeps the older meaning.
pub fn of_remake(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table = visit.key.split('/').nth(1).and_then(|it| it.parse().ok()).map(TableId);
    let table = table.ok_or_else(|| txn.damaged(format!("`{}` names no table", visit.key)))?;
    let mut record = visit.record::<Value>(txn)?;
    let mut has_changed = false;
    for step in record["steps"].as_array_mut().into_iter().flatten() {
        if let Some(run) = step[0].as_u64().filter(|_| is_of_format_8(&step[1])) {
            let origin = txn.find::<Value>(&keys::writer(table, RunSeq(run)))?.unwrap_or_default();
            let origin = &origin["act"]["function"];
            raise(&mut step[1], origin["meaning"] == OF_FORMAT_9, origin);
            has_changed = true;
        }
    }
    if has_changed {
        txn.put(visit.key.into(), &record);
    }
    Ok(Next::Record)
}

fn is_of_format_8(recipe: &Value) -> bool {
    recipe.get("arms").is_some()
}

/// It takes the dialect of `function`.
fn raise(recipe: &mut Value, has_same_rows: bool, function: &Value) {
    if recipe["meaning"] == STORED_BY_BOTH {
        recipe["meaning"] = if has_same_rows { OF_FORMAT_9 } else { OF_FORMAT_8 }.into();
    }
    if let Some(dialect) = function.get("dialect") {
        recipe["dialect"] = dialect.clone();
    }
}

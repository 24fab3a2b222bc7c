//! Until format 6, no run recorded whether it read the clock. SQL that names one may have, until a
//! refresh has checked it.

use serde_json::Value;

use super::{Next, Visit};
use crate::Result;
use crate::records::runs::{Run, Writer};
use crate::records::specs;
use crate::txn::Txn;

const CLOCKS: [&str; 4] = ["now(", "today(", "current_date", "current_time"];

pub fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let key = visit.record::<Run>(txn)?.writer_key();
    if let Some(writer) = txn.find::<Writer>(&key)?
        && writer.recipe().is_some_and(|it| it.asked.is_none())
        && let Some(spec) = specs::function::<Value>(txn, &writer.run)?
        && names_a_clock(&spec["function"])
    {
        Writer::set(txn, key, "may_read_clock", true)?;
    }
    Ok(Next::Record)
}

fn names_a_clock(function: &Value) -> bool {
    let sql = function["text"].as_str().filter(|_| function["language"] == "sql");
    let sql = sql.unwrap_or_default().to_lowercase().replace(char::is_whitespace, "");
    CLOCKS.iter().any(|it| sql.contains(it))
}

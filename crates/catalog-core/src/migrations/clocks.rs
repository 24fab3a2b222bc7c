//! Until format 6, no run recorded whether it read the clock. SQL that names one may have, until a
//! refresh has checked it.

use serde_json::Value;

use super::{Next, SCHEDULERS, Visit, runner};
use crate::Result;
use crate::state::keys;
use crate::state::records::Run;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Act;

const CLOCKS: [&str; 4] = ["now(", "today(", "current_date", "current_time"];

pub(super) fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (id, run): (String, Run) = (visit.id(txn)?, visit.record(txn)?);
    let key = keys::writer(run.opened.table, run.opened.seq);
    if let Some(mut writer) = txn.find(&key)?
        && let Act::Function(recipe) = &mut writer.act
        && recipe.asked.is_none()
        && let Some(spec) = runner::find::<Value>(txn, &format!("{SCHEDULERS}run/{id}/spec"))?
        && names_a_clock(&spec["purpose"]["function"]["function"])
    {
        recipe.may_read_clock = Some(true);
        txn.put(key, &writer);
    }
    Ok(Next::Record)
}

fn names_a_clock(function: &Value) -> bool {
    let sql = function["text"].as_str().filter(|_| function["language"] == "sql");
    let sql = sql.unwrap_or_default().to_lowercase().replace(char::is_whitespace, "");
    CLOCKS.iter().any(|it| sql.contains(it))
}

//! Until format 7, only the scheduler knew which runs were `--per-bundle`.

use serde_json::Value;

use super::{Next, Visit};
use crate::Result;
use crate::records::runs::Writer;
use crate::records::specs;
use crate::txn::Txn;

pub fn of_writer(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let writer: Writer = visit.record(txn)?;
    if writer.recipe().is_some()
        && let Some(spec) = specs::function::<Value>(txn, &writer.run)?
        && let Some(per_bundle) = spec["per_bundle"].as_bool()
    {
        // It has a say only in SQL that cannot be cut.
        let has_sql = spec["function"]["language"] == "sql" || spec["has_query"] == true;
        let had_a_say = per_bundle && has_sql && spec["splitting"] == "never";
        Writer::set(txn, visit.key.into(), "per_bundle", had_a_say)?;
    }
    Ok(Next::Record)
}

//! Until format 7, only the scheduler knew which runs were `--per-bundle`.

use rebundle_model::plan::{Function, Splitting};
use serde::Deserialize;

use super::{Next, Visit, specs};
use crate::Result;
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Writer};

#[derive(Deserialize)]
struct FunctionSpec {
    function: Function,
    splitting: Splitting,
    #[serde(default)]
    has_query: bool,
    per_bundle: Option<bool>,
}

pub(super) fn of_writer(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let mut writer: Writer = visit.record(txn)?;
    if let Act::Function(recipe) = &mut writer.act
        && let Some(FunctionSpec { function, splitting, has_query, per_bundle }) =
            specs::function(txn, &writer.run)?
    {
        recipe.per_bundle =
            per_bundle.map(|it| it && splitting.minds_bundles(function.language, has_query));
        let table = txn.require(&keys::run(&writer.run))?.opened.table;
        txn.put(keys::writer(table, writer.seq), &writer);
    }
    Ok(Next::Record)
}

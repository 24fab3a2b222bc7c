//! Until format 7, an ancestry forgot its paths past a table without a name, and did not say so. Where
//! such a table has its name back, or can get it back, they are traced again, oldest run first.

use std::collections::BTreeSet;

use rebundle_model::state::Change;
use rebundle_model::{RunId, TableId};

use super::{Next, Visit, runner};
use crate::Result;
use crate::lineage::history::History;
use crate::lineage::makers;
use crate::state::marks::Input;
use crate::state::records::Run;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Recipe};
use crate::state::{keys, load};

pub const IN_ORDER: &str = "upgrade-paths/";
/// The tables past which a path was forgotten. Later runs have copied that lack.
pub const FORGOTTEN: &str = "upgrade-forgotten/";

pub(super) fn line_up(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (id, run): (RunId, Run) = (visit.id(txn)?, visit.record(txn)?);
    let (epoch, serial) = (run.submit.epoch.0, run.submit.serial);
    txn.write(Change::put(format!("{IN_ORDER}{epoch:020}-{serial:020}-{id}"), &id));
    Ok(Next::Record)
}

pub(super) fn trace_again(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let run = txn.require(&keys::run(&visit.record(txn)?))?;
    let (table, seq) = (run.opened.table, run.opened.seq);
    if let Some(mut writer) = txn.find(&keys::writer(table, seq))? {
        if let Act::Function(recipe) = &mut writer.act
            && complete(txn, &run, [recipe])?
        {
            txn.put(keys::writer(table, seq), &writer);
        }
    } else if let Some(mut remake) = txn.find(&keys::remake(table, seq))?
        && complete(txn, &run, remake.steps.iter_mut().map(|it| &mut it.1))?
    {
        txn.put(keys::remake(table, seq), &remake);
    }
    runner::delete(txn, visit)
}

/// Whether any lacked a path.
fn complete<'a>(
    txn: &mut Txn,
    run: &Run,
    recipes: impl IntoIterator<Item = &'a mut Recipe>,
) -> Result<bool> {
    let mut has_changed = false;
    for input in recipes.into_iter().flat_map(|it| it.inputs.iter_mut().chain(&mut it.whole)) {
        let nameless = may_have_been_nameless(txn, run, input)?;
        if !nameless.is_empty() {
            let (history, bundles) =
                (History::load(txn, input.id)?, input.ancestry.made_from(input.id));
            let traced = makers::ancestry(txn, run, &history, input, &bundles)?;
            for table in
                nameless.into_iter().filter(|it| input.ancestry.add_paths_past(*it, &traced))
            {
                txn.write(Change::put(format!("{FORGOTTEN}{table}"), &table));
                has_changed = true;
            }
        }
    }
    Ok(has_changed)
}

fn may_have_been_nameless(txn: &Txn, run: &Run, input: &Input) -> Result<BTreeSet<TableId>> {
    let behind =
        Vec::from_iter(input.ancestry.tables().map(|it| it.0).filter(|it| *it != input.id));
    let mut found = BTreeSet::new();
    // A path leads past one table to another.
    for &id in behind.iter().filter(|_| behind.len() > 1) {
        if let Some(table) = load::whole_table(txn, id)?
            && (table.retired.is_some()
                || runner::find::<TableId>(txn, &format!("{FORGOTTEN}{id}"))?.is_some()
                || txn.find(&keys::name_seq(&table.name))? >= Some(run.opened.seq))
        {
            found.insert(id);
        }
    }
    Ok(found)
}

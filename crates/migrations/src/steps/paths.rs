//! Until format 7, an ancestry forgot its paths past a table without a name, and did not say so. Where
//! such a table has its name back, or can get it back, they are traced again, oldest run first.

use std::collections::BTreeSet;

use rebundle_model::{RunId, RunSeq, TableId};
use serde_json::{Value, json};

use super::{Next, Visit};
use crate::records::history::History;
use crate::records::keys;
use crate::records::marks::Input;
use crate::records::runs::{Act, Recipe, Remake, Run, Writer};
use crate::records::tables::Table;
use crate::txn::Txn;
use crate::{Result, runner};

pub const IN_ORDER: &str = "upgrade-paths/";
/// The tables past which a path was forgotten. Later runs have copied that lack.
pub const FORGOTTEN: &str = "upgrade-forgotten/";

pub fn line_up(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (id, run): (RunId, Run) = (visit.id(txn)?, visit.record(txn)?);
    txn.put(run.key_in_order(IN_ORDER, &id), &id);
    Ok(Next::Record)
}

pub fn trace_again(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let run = Run::load(txn, &visit.record(txn)?)?;
    let remake = keys::remake(run.opened.table, run.opened.seq);
    if let Some(Writer { act, .. }) = txn.find(&run.writer_key())? {
        if let Act::Function(mut recipe) = act
            && complete(txn, &run, &mut recipe)?
        {
            txn.edit(run.writer_key(), |it| set_inputs(&mut it["act"]["function"], &recipe))?;
        }
    } else if let Some(Remake { steps, .. }) = txn.find(&remake)? {
        for (place, (_, mut recipe)) in steps.into_iter().enumerate() {
            if complete(txn, &run, &mut recipe)? {
                txn.edit(remake.clone(), |it| set_inputs(&mut it["steps"][place][1], &recipe))?;
            }
        }
    }
    runner::delete(txn, visit)
}

fn set_inputs(stored: &mut Value, recipe: &Recipe) {
    stored["inputs"] = json!(recipe.inputs);
    if !recipe.whole.is_empty() {
        stored["whole"] = json!(recipe.whole);
    }
}

/// Whether it lacked a path.
fn complete(txn: &mut Txn, run: &Run, recipe: &mut Recipe) -> Result<bool> {
    let mut has_changed = false;
    for input in recipe.inputs.iter_mut().chain(&mut recipe.whole) {
        let nameless = may_have_been_nameless(txn, run, input)?;
        if !nameless.is_empty() {
            let (history, bundles) =
                (History::load(txn, input.id)?, input.ancestry.made_from(input.id));
            let traced = history.trace(txn, run, input, &bundles)?;
            for table in
                nameless.into_iter().filter(|it| input.ancestry.add_paths_past(*it, &traced))
            {
                txn.put(format!("{FORGOTTEN}{table}"), &table);
                has_changed = true;
            }
        }
    }
    Ok(has_changed)
}

fn may_have_been_nameless(txn: &Txn, run: &Run, input: &Input) -> Result<BTreeSet<TableId>> {
    let behind = Vec::from_iter(input.ancestry.tables().filter(|it| *it != input.id));
    let mut found = BTreeSet::new();
    // A path leads past one table to another.
    for &id in behind.iter().filter(|_| behind.len() > 1) {
        if let Some(table) = Table::find_whole(txn, id)?
            && (table.retired.is_some()
                || txn.has(&format!("{FORGOTTEN}{id}"))?
                || txn.find::<RunSeq>(&format!("name-seq/{}", table.name))? >= Some(run.opened.seq))
        {
            found.insert(id);
        }
    }
    Ok(found)
}

//! Records a run's [`Ingredients`] at its open, from those of the runs whose rows it reads.

use rebundle_model::catalog_link::Open;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunId, TableId};

use crate::lineage::pinned::Pinned;
use crate::state::ingredients::Ingredients;
use crate::state::marks::Input;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Recipe;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// A run that recorded none is an ingredient itself.
pub(crate) fn of_run(records: &dyn Records, run: &RunId) -> Result<Ingredients> {
    Ok(records.find_copy(keys::ingredients(run))?.unwrap_or_else(|| {
        let mut own = Ingredients::default();
        own.add(run.as_str(), &summaries::every_bundle());
        own
    }))
}

/// A remake's `recipe` has the inputs of all its steps.
pub(crate) fn record(txn: &mut Txn, request: &Open, recipe: &Recipe) -> Result<()> {
    let (mut all, bundles) = (Ingredients::default(), &request.bundles);
    if let Some(remaking) = request.remaking() {
        for step in &remaking.steps {
            let writer = txn.require(&keys::writer(remaking.table, step.run))?;
            writer.recipe().iter().for_each(|it| all.add(function(&writer.run, it), bundles));
        }
    } else {
        all.add(function(&request.run, recipe), bundles);
    }
    for input in &recipe.inputs {
        all.inherit(&behind(txn, input, bundles)?, bundles);
    }
    for input in &recipe.whole {
        all.inherit_whole(&behind(txn, input, &summaries::every_bundle())?, bundles);
    }
    txn.put(keys::ingredients(&request.run), &all);
    Ok(())
}

/// For a version that does more than append or retract.
pub(crate) fn note_replacement(txn: &mut Txn, import: TableId, version: TableVersion) {
    txn.put(keys::last_replacement(import), &version.0);
}

/// To go back to an `earlier` version than the last replacement is one too.
pub(crate) fn note_restore(txn: &mut Txn, import: &Table, earlier: TableVersion) -> Result<()> {
    if txn.find(&keys::last_replacement(import.id))?.is_some_and(|it| it > earlier.0) {
        note_replacement(txn, import.id, import.version);
    }
    Ok(())
}

/// An update gives other rows each time that it is applied.
fn function<'a>(run: &'a RunId, recipe: &'a Recipe) -> &'a str {
    if recipe.is_update { run.as_str() } else { &recipe.digest }
}

fn behind(records: &dyn Records, input: &Input, bundles: &BundleSet) -> Result<Ingredients> {
    let (&Input { id, version, .. }, mut all) = (input, Ingredients::default());
    let source = Pinned::load(records, (id, version))?;
    for (maker, its) in summaries::by_maker(&source.held(bundles)?) {
        all.inherit(&of_run(records, maker)?, &its);
    }
    if source.table.is_import() {
        let replaced = records.find(&keys::last_replacement(id))?.unwrap_or(0);
        let state = if source.is_lookup { version.0 } else { replaced.min(version.0) };
        all.add(&format!("{id} {state}"), bundles);
    }
    Ok(all)
}

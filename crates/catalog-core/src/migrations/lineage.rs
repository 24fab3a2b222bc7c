//! Gives each old function run its inputs and their whole ancestry, oldest first.
//!
//! The scheduler has always kept the name, ID and version of each source that a run pinned. A bundle
//! whose state at that version is still on record gets its exact mark. Any other is *unknown*: it has
//! no mark, and the ancestry of every run that could have made it, so it counts as changed.

use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunId, TableId, TableName};
use serde::Deserialize;

use super::writers::Lack;
use super::{Next, Visit, runner, specs};
use crate::lineage::history::History;
use crate::lineage::{inputs, makers};
use crate::state::ancestry::Ancestry;
use crate::state::marks::{Input, MarkMap, Marks};
use crate::state::records::{Run, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::txn::Txn;
use crate::state::writers::Act;
use crate::state::{keys, load, marks, summaries};
use crate::{Records, Result};

#[derive(Deserialize)]
struct FunctionSpec {
    sources: Vec<Pin>,
}

#[derive(Deserialize)]
struct Pin {
    name: TableName,
    id: TableId,
    version: TableVersion,
}

pub fn complete(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let id: RunId = visit.record(txn)?;
    let Some(lack) = runner::find(txn, &Lack::key(&id))? else { return Ok(Next::Record) };
    let run = txn.require(&keys::run(&id))?;
    let key = keys::writer(run.opened.table, run.opened.seq);
    let mut writer = txn.require(&key)?;
    let Act::Function(recipe) = &mut writer.act else { panic!("an undo lacks no input") };
    if lack == Lack::Inputs {
        let spec = specs::function::<FunctionSpec>(txn, &id)?;
        let pins = spec.map_or_else(Vec::new, |it| it.sources);
        for &source in &run.sources {
            let pin = pins.iter().find(|it| it.id == source);
            recipe.inputs.push(input(txn, &run, source, pin)?);
        }
    } else {
        for input in &mut recipe.inputs {
            if may_lack_some(txn, lack, &input.ancestry)? {
                let history = History::load(txn, input.id)?;
                let traced = makers::ancestry(txn, &run, &history, input, &run.bundles)?;
                input.ancestry = input.ancestry.amended(traced, &run.bundles);
            }
        }
    }
    txn.put(key, &writer);
    Ok(Next::Record)
}

fn may_lack_some(records: &dyn Records, lack: Lack, recorded: &Ancestry) -> Result<bool> {
    for (table, ..) in recorded.tables() {
        if lack == Lack::Paths
            || runner::find::<Lack>(records, &Lack::key_of_table(table))?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(lack == Lack::Ancestry)
}

/// A scheduler's state that was restored may have no `pin`.
fn input(records: &dyn Records, run: &Run, id: TableId, pin: Option<&Pin>) -> Result<Input> {
    let history = History::load(records, id)?;
    let name = match (pin, load::table_with_id(records, id)?) {
        (Some(pin), _) => pin.name.clone(),
        (None, Some(table)) => table.name,
        (None, None) => format!("purged_{}", id.0.simple()).parse()?,
    };
    let known = pin.map(|it| marks(records, run, &history, it.version)).transpose()?.flatten();
    let (mut marks, mut unknown) = known.unwrap_or_else(|| (MarkMap::new(), run.bundles.clone()));
    if id == run.opened.table {
        // A rollback must have one run beneath an update. The order of a table's own runs says which.
        let standing = history.standing_before(run.opened.seq);
        marks.extend(makers::newest(records, standing, &std::mem::take(&mut unknown))?);
    }
    let (version, marks) = (pin.map(|it| it.version).unwrap_or_default(), Marks::of(&marks));
    let input = Input { name, id, version, marks, ancestry: Ancestry::default() };
    let ancestry = |input: &Input, bundles: BundleSet| {
        makers::ancestry(records, run, &history, input, &bundles).map(|it| (it, bundles))
    };
    let mut parts = vec![ancestry(&input, run.bundles.clone())?];
    for earlier in history.functions_before(run.opened.seq) {
        let bundles = earlier.bundles.intersection(&unknown);
        if !bundles.is_empty() {
            let marks = Marks::of(&marks::marked(&bundles, earlier.seq));
            parts.push(ancestry(&Input { marks, ..input.clone() }, bundles)?);
        }
    }
    Ok(Input { ancestry: Ancestry::joined(records, &parts)?, ..input })
}

/// The marks of a run's bundles at `version` of a table, and the bundles whose marks are unknown.
/// None if all are.
fn marks(
    records: &dyn Records,
    run: &Run,
    history: &History,
    version: TableVersion,
) -> Result<Option<(MarkMap, BundleSet)>> {
    let Some(table) = load::whole_table(records, history.table)? else { return Ok(None) };
    let by = if table.id == run.opened.table { Extent::maker } else { Extent::changed_by };
    match table.kind {
        TableKind::Imported(_) if table.retains(version) => {
            let marks = inputs::import_marks(records, table.id, version)?;
            Ok(Some((marks::within(&marks, &run.bundles), BundleSet::default())))
        }
        TableKind::Target(_) if table.retains(version) => {
            let held = summaries::at(records, &table, version, &run.bundles)?;
            Ok(Some((history.marks(&held, by), BundleSet::default())))
        }
        TableKind::Target(_) if version < table.oldest => {
            let held =
                records.find_many(run.bundles.iter().map(|it| keys::partition(table.id, it)))?;
            let (then, later): (Vec<_>, _) =
                held.iter().flatten().partition(|it| it.version <= version);
            let marks = history.marks(&Vec::from_iter(then.into_iter().map(Extent::of)), by);
            Ok(Some((marks, later.iter().map(|it| it.job.bundle).collect())))
        }
        TableKind::Imported(_) | TableKind::Target(_) => Ok(None),
    }
}

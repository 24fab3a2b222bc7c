//! Gives each old function run its inputs and their whole ancestry, oldest first.
//!
//! The scheduler has always kept the name, ID and version of each source that a run pinned. A bundle
//! whose state at that version is still on record gets its exact mark. Any other is *unknown*: it has
//! no mark, and the ancestry of every run that could have made it, so it counts as changed.

use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunId, TableId, TableName};
use serde::Deserialize;

use super::writers::Lack;
use super::{Next, Visit};
use crate::Result;
use crate::records::ancestry::Ancestry;
use crate::records::history::History;
use crate::records::marks::{self, Input, MarkMap, Marks};
use crate::records::runs::{Act, Run, Writer};
use crate::records::summaries::{self, Extent, Held};
use crate::records::tables::{Table, purged_name};
use crate::records::{imports, keys, specs};
use crate::txn::Txn;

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
    let Some(lack) = txn.find(&Lack::key(&id))? else { return Ok(Next::Record) };
    let run = Run::load(txn, &id)?;
    let Writer { act: Act::Function(mut recipe), .. } = txn.require(&run.writer_key())? else {
        panic!("an undo lacks no input")
    };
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
                let traced = history.trace(txn, &run, input, &run.bundles)?;
                input.ancestry = input.ancestry.amended(traced, &run.bundles);
            }
        }
    }
    Writer::set(txn, run.writer_key(), "inputs", recipe.inputs)?;
    Ok(Next::Record)
}

fn may_lack_some(txn: &Txn, lack: Lack, recorded: &Ancestry) -> Result<bool> {
    for table in recorded.tables() {
        if lack == Lack::Paths || txn.has(&Lack::key_of_table(table))? {
            return Ok(true);
        }
    }
    Ok(lack == Lack::Ancestry)
}

/// A scheduler's state that was restored may have no `pin`.
fn input(txn: &Txn, run: &Run, id: TableId, pin: Option<&Pin>) -> Result<Input> {
    let history = History::load(txn, id)?;
    let name = match (pin, Table::find(txn, id)?) {
        (Some(pin), _) => pin.name.clone(),
        (None, Some(table)) => table.name,
        (None, None) => purged_name(id)?,
    };
    let known = pin.map(|it| marks(txn, run, &history, it)).transpose()?.flatten();
    let (mut marks, mut unknown) = known.unwrap_or_else(|| (MarkMap::new(), run.bundles.clone()));
    if id == run.opened.table {
        // A rollback must have one run beneath an update. The order of a table's own runs says which.
        marks.extend(history.newest(txn, run.opened.seq, &std::mem::take(&mut unknown))?);
    }
    let (version, marks) = (pin.map(|it| it.version).unwrap_or_default(), Marks(marks));
    let input = Input { name, id, version, marks, ancestry: Ancestry::default() };
    let ancestry = |input: &Input, bundles: BundleSet| {
        history.trace(txn, run, input, &bundles).map(|it| (it, bundles))
    };
    let mut parts = vec![ancestry(&input, run.bundles.clone())?];
    for (earlier, _) in history.functions_before(run.opened.seq) {
        let bundles = earlier.bundles.intersection(&unknown);
        if !bundles.is_empty() {
            let marks = Marks(marks::marked(&bundles, earlier.seq.0));
            parts.push(ancestry(&Input { marks, ..input.clone() }, bundles)?);
        }
    }
    Ok(Input { ancestry: Ancestry::joined(txn, &parts)?, ..input })
}

/// The marks of a run's bundles in the version that it pinned, and the bundles whose marks are unknown.
/// None if all are.
fn marks(
    txn: &Txn,
    run: &Run,
    history: &History,
    pin: &Pin,
) -> Result<Option<(MarkMap, BundleSet)>> {
    let &Pin { id, version, .. } = pin;
    let Some(table) = Table::find_whole(txn, id)? else { return Ok(None) };
    let marks_of = |held: &[Extent]| {
        if id == run.opened.table { history.makers(held) } else { history.marks(held) }
    };
    if table.retains(version) {
        let marks = match table.is_import() {
            true => marks::within(&imports::marks(txn, id, version)?, &run.bundles),
            false => marks_of(&summaries::at(txn, id, version, &run.bundles)?),
        };
        Ok(Some((marks, BundleSet::default())))
    } else if !table.is_import() && version < table.oldest {
        let held = txn.find_many::<Held>(run.bundles.iter().map(|it| keys::partition(id, it)))?;
        let (then, later): (Vec<_>, _) =
            held.iter().flatten().partition(|it| it.version <= version);
        let marks = marks_of(&Vec::from_iter(then.into_iter().filter_map(Held::extent)));
        Ok(Some((marks, later.iter().map(|it| it.job.bundle).collect())))
    } else {
        Ok(None)
    }
}

//! What a redo reads in the place of each table that its run read. It never reads its own change.

use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::Open;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, RunId, TableName};

use crate::guards::double_apply::Change;
use crate::guards::redo::{ANOTHER_RUN, redone};
use crate::lineage::inputs;
use crate::state::marks::Input;
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::writers::hashes;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The table that a redo's function means by a `name`, pinned under that name.
pub(crate) fn source(records: &dyn Records, redo: &Redo, name: &TableName) -> Result<TablePin> {
    let table = match input_of(records, &redone(records, redo)?, name)? {
        Some(then) => in_place_of(records, &redo.run, &then)?,
        None => load::table(records, name)?,
    };
    Ok(TablePin { name: name.clone(), ..table.pin() })
}

/// The table that a run's function would now read, where it read that one `then`.
pub(crate) fn in_place_of(records: &dyn Records, run: &RunId, then: &Input) -> Result<Table> {
    if let Some(table) = then.in_stage(records)? {
        return Ok(table);
    }
    match (then.living(records)?, load::find_table(records, &then.name)?) {
        (Some(read), Some(now)) if read.id != now.id => Err(Problem::conflict(format!(
            "the `{}` that run `{run}` read is `{}` now, and another table has its name",
            then.name, read.name
        ))
        .hint("give `rebundle run` the function, with the source that you mean")),
        (read, now) => read.or(now).map_or_else(|| load::table(records, &then.name), Ok),
    }
}

/// What a redo reads of a source. Refused if that has its origin's change already.
pub(crate) fn input(
    records: &dyn Records,
    redo: &Redo,
    other_digests: &[String],
    pin: &TablePin,
    request: &Open,
) -> Result<Input> {
    let (origin, name) = (&redone(records, redo)?, &pin.name);
    let then = input_of(records, origin, name)?;
    let now = inputs::input(records, pin, request)?;
    let hashes = hashes(&origin.digest).chain(other_digests.iter().map(String::as_str)).collect();
    let change = Change { records, origin, name, then: then.as_ref(), hashes };
    // An update's own change is found in the basis.
    if (pin.id == origin.opened.table && !origin.builds_on_target())
        || change.is_in(&now, &request.bundles)?
    {
        return Err(Problem::conflict(format!(
            "`{name}` now comes from what run `{}` made, or a run like it, and may have its change \
             already, so a redo would apply its function twice",
            redo.run
        ))
        .hint(ANOTHER_RUN));
    }
    Ok(now)
}

/// What a run read under this name.
fn input_of(records: &dyn Records, run: &Run, name: &TableName) -> Result<Option<Input>> {
    let writer = records.find(&keys::writer(run.opened.table, run.opened.seq))?;
    Ok(writer.and_then(|it| it.recipe()?.tables().find(|it| it.name == *name).cloned()))
}

//! A lookup has no census, and its import refuses a version with fewer rows. Another table under its
//! name has passed no such check, so it is made here.

use itertools::iproduct;
use rebundle_model::{BundleSet, Problem, TableName};

use crate::state::provenance::Provenance;
use crate::state::records::Table;
use crate::state::summaries;
use crate::{Records, Result};

/// If these `bundles` of the `target` were to give way to rows with the `new` provenance.
pub(super) fn refuse_smaller_namesakes(
    records: &dyn Records,
    (target, bundles): (&Table, &BundleSet),
    new: &Provenance,
) -> Result<()> {
    if new.sizes.is_empty() {
        return Ok(());
    }
    let mut held = summaries::at(records, target, target.version, bundles)?;
    // A total may move here from a bundle that the run leaves alone.
    if held.iter().all(|it| it.rows == 0) {
        held = summaries::current(records, target)?;
    }
    held.retain(|it| it.rows > 0);
    for maker in summaries::by_maker(&held).into_keys() {
        refuse(&target.name, &Provenance::of_run(records, maker)?, new)?;
    }
    Ok(())
}

fn refuse(target: &TableName, old: &Provenance, new: &Provenance) -> Result<()> {
    let added = new.sizes.iter().filter(|(id, _)| !old.sizes.contains_key(id)).map(|(_, it)| it);
    let mut pairs = iproduct!(old.sizes.values(), added).filter(|(was, is)| was.name == is.name);
    match pairs.find(|(was, is)| (was.is_lookup || is.is_lookup) && is.rows < was.rows) {
        None => Ok(()),
        Some((was, is)) => Err(Problem::conflict(format!(
            "`{target}` was made from another `{}`, which had {} rows where this one has {}",
            was.name, was.rows, is.rows
        ))
        .hint(format!(
            "import all of `{}`, or pass `--allow-shrink` if `{target}` is meant to lose what the \
             other rows gave",
            is.name
        ))),
    }
}

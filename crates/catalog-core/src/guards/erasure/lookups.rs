//! A lookup has no census, and its import refuses a version with fewer rows. Another table under its
//! name has passed no such check, so it is made here.

use itertools::iproduct;
use rebundle_model::{BundleSet, Problem, TableName};

use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::provenance;
use crate::state::provenance::Provenance;
use crate::state::summaries::every_bundle;

/// If these `bundles` of the `target` were to give way to rows with the `new` provenance.
pub(super) fn refuse_smaller_namesakes(
    target: &Pinned,
    bundles: &BundleSet,
    new: &Provenance,
) -> Result<()> {
    if new.sizes.is_empty() {
        return Ok(());
    }
    let mut held = target.held(bundles)?;
    // A total may move here from a bundle that the run leaves alone.
    if held.iter().all(|it| it.rows == 0) {
        held = target.held(&every_bundle())?;
    }
    held.retain(|it| it.rows > 0);
    provenance::by_maker(target.records, &held)?
        .iter()
        .try_for_each(|old| refuse(&target.name, &old.0, new))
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

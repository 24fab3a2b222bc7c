//! A lookup has no census, and its import refuses a version with fewer rows. Another table under its
//! name has passed no such check, so it is made here.

use itertools::iproduct;
use rebundle_model::{Problem, TableName};

use crate::Result;
use crate::state::provenance::Provenance;

/// If rows of the `target` with that `old` provenance were to give way to ones with the `new`.
pub(super) fn refuse_smaller_namesake(
    target: &TableName,
    old: &Provenance,
    new: &Provenance,
) -> Result<()> {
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

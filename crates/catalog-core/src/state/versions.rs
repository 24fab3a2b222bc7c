//! Reads a target's earlier versions, from its undo log.

use rebundle_model::Problem;
use rebundle_model::table::TableVersion;

use crate::state::keys;
use crate::state::paged::SCANNED_PER_LOOKUP;
use crate::state::records::{Held, Step, StepKind, Table};
use crate::state::store::Typed;
use crate::{Records, Result};

pub(crate) fn expired(version: TableVersion) -> Problem {
    Problem::conflict(format!("version {} of the table has expired", version.0))
        .hint("try again, to use the current version")
}

/// What the bundles of these `later` swaps held at `version`, in any order. It reads only those
/// bundles' own steps, however much else has changed.
pub(crate) fn rewind(
    records: &dyn Records,
    table: &Table,
    mut later: Vec<TableVersion>,
    version: TableVersion,
) -> Result<Vec<Held>> {
    if !table.retains(version) {
        return Err(expired(version));
    }
    let mut found = Vec::new();
    while !later.is_empty() {
        for step in steps(records, table, std::mem::take(&mut later))? {
            match step.kind {
                StepKind::Swap { replaced: Some(held), .. } if held.version > version => {
                    later.push(held.version);
                }
                StepKind::Swap { replaced, .. } => found.extend(replaced),
                _ => panic!("a bundle of {} names step {}, no swap", table.id, step.version.0),
            }
        }
    }
    Ok(found)
}

fn steps(records: &dyn Records, table: &Table, mut wanted: Vec<TableVersion>) -> Result<Vec<Step>> {
    wanted.sort_unstable();
    let (before, last) = (TableVersion(wanted[0].0 - 1), wanted[wanted.len() - 1]);
    let mut steps = if last.0 - before.0 <= wanted.len() as u64 * SCANNED_PER_LOOKUP {
        records.all(keys::steps(table.id, before, last))?
    } else {
        let steps = records.find_many(wanted.iter().map(|it| keys::step(table.id, *it)))?;
        steps.into_iter().flatten().collect()
    };
    steps.retain(|step| wanted.binary_search(&step.version).is_ok());
    assert_eq!(steps.len(), wanted.len(), "{} lacks steps of versions that it retains", table.id);
    Ok(steps)
}

//! Whether the tables between have judged a move or a new join, so that a table below need not.
//!
//! Each did so apart from the fixes and appends that followed, unless it had no rows to compare.

use itertools::Itertools;
use rebundle_model::TableId;
use rebundle_model::inspection::Leeway;

use super::output::{Ground, Watch};
use super::rivals::Stake;
use crate::state::provenance::Provenance;
use crate::state::records::{Content, Run, TableKind};
use crate::state::store::Typed;
use crate::state::{keys, succession};
use crate::{Records, Result};

/// False if it is of no column.
fn mind_only_nulls(stake: &mut Stake) -> bool {
    let Stake::Values { column, heirs, leeway, .. } = stake else { return false };
    *leeway = if heirs.contains(column) { Leeway::AnyButNulls } else { Leeway::Dropped };
    true
}

/// Settles the `watches` of a `run` that reads no new import itself. An edit may read a column that no table
/// between has judged, so it is spared only the comparison of a move's values.
pub(super) fn review(
    records: &dyn Records,
    (run, behind): (&Run, &Provenance),
    held: &Content,
    watches: &mut Vec<Watch>,
) -> Result<()> {
    if watches.iter().all(|it| it.ground == Ground::Other) {
        return Ok(());
    }
    let job = held.made_by();
    let Some(maker) = records.find(&keys::run(&job.run))? else { return Ok(()) };
    let is_edit = run.remakes.is_none() && maker.digest != run.digest;
    let lines = maker.sources.iter().map(|it| succession::line(records, *it));
    let known: Vec<TableId> = lines.flatten_ok().try_collect()?;
    let mut is_made_anew = false;
    for table in records.find_many(run.sources.iter().map(|it| keys::table(*it)))?.iter().flatten()
    {
        match (&table.kind, known.contains(&table.id)) {
            (TableKind::Imported(_), true) => {}
            (TableKind::Imported(_), false) => return Ok(()),
            (TableKind::Target(_), false) => is_made_anew = true,
            (TableKind::Target(target), true) => {
                let is_whole = behind.sizes.contains_key(&table.id);
                is_made_anew |= target.cleared.iter().any(|(by, blocks)| {
                    *by > maker.opened.seq && (is_whole || blocks.overlaps(job.bundle.blocks()))
                });
            }
        }
    }
    if !is_made_anew {
        watches.retain_mut(|it| match it.ground {
            Ground::Move => is_edit && mind_only_nulls(&mut it.stake),
            Ground::Choice | Ground::Rejoin => is_edit,
            Ground::Other => true,
        });
    } else if !is_edit {
        // A filter here hides the nulls of a column that the old export did not have.
        let moves = watches.iter().filter(|it| it.ground == Ground::Move).map(|it| &it.shortfall);
        let rows =
            moves.map(|it| Watch::over(&it.import, Stake::Rows, &it.import, it.blocks.clone()));
        watches.extend(rows.map(|it| it.on(Ground::Move)).dedup().collect_vec());
    }
    Ok(())
}

//! Tables keep the bundles that they made from an import's pruned blocks. Those are *frozen*: never due again.
//!
//! That follows from what each bundle read and from the import's `keep_from`. So it ends with a restore of the
//! import, or once the bundle is made from another.

pub(crate) mod functions;

use itertools::Itertools;
use rebundle_model::{BundleSet, Problem, TableId};

use super::{Heights, LowerChain, Source, Target};
use crate::lineage::applied::Applied;
use crate::lineage::drift;
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::sets::{onwards, try_united, united};
use crate::lineage::stale::{self, Sources};
use crate::state::load;
use crate::state::marks::Input;
use crate::state::records::{Dependence, Table};
use crate::{Records, Result};

/// The bundles of a table that one import's pruning has frozen.
pub(crate) struct Frozen {
    pub import: Table,
    pub keep_from: u64,
    pub bundles: BundleSet,
    /// What they read of it.
    pub read: Vec<Dependence>,
}

impl Frozen {
    pub fn among(rows: &Rows) -> Result<Vec<Self>> {
        Self::of(rows.records, rows.table.id, &rows.applied()?)
    }

    /// Of a `table` with these functions behind its rows.
    pub fn of(records: &dyn Records, table: TableId, applied: &[Applied]) -> Result<Vec<Self>> {
        let (sources, mut all) = (Sources::new(records), Vec::<Self>::new());
        for read in stale::direct(table, applied).iter().filter(|it| !it.is_whole) {
            let read = read.within(&pruned_since(&sources, &read.input)?);
            let Some(import) = sources.table(&read.input)?.filter(|_| !read.bundles.is_empty())
            else {
                continue;
            };
            match all.iter_mut().find(|it| it.import.id == import.id) {
                Some(known) => known.read.push(read),
                None => {
                    let (keep_from, bundles) =
                        (kept_from(records, import.id)?, BundleSet::default());
                    all.push(Self { import, keep_from, bundles, read: vec![read] });
                }
            }
        }
        all.iter_mut().for_each(|it| it.bundles = united(it.read.iter().map(|it| &it.bundles)));
        Ok(all)
    }
}

/// 0 for a target, and for an import that has all its blocks.
pub(crate) fn kept_from(records: &dyn Records, table: TableId) -> Result<u64> {
    Ok(load::declarations(records, table)?.keep_from.unwrap_or(0))
}

/// The block before which a function of these `sources` writes nothing. In a union of chains, a pruned
/// arm is just empty there, unless the `target` has rows of it.
pub(crate) fn start(
    records: &dyn Records,
    sources: &[Source],
    target_of_union: Option<Option<&Target>>,
) -> Result<Option<u64>> {
    let mut start = 0;
    for Source { pin: (id, _), .. } in sources {
        let from = kept_from(records, *id)?;
        if target_of_union.is_none_or(|it| it.is_some_and(|it| it.has_read(*id, from))) {
            start = start.max(from);
        }
    }
    Ok((start > 0).then_some(start))
}

/// The bundles that these functions made from blocks which have since been pruned.
pub(crate) fn made_from(sources: &Sources, applied: &[Applied]) -> Result<BundleSet> {
    let inputs =
        applied.iter().flat_map(|it| it.recipe.inputs.iter().map(|own| (own, &it.bundles)));
    try_united(inputs.map(|(it, bundles)| Ok(pruned_since(sources, it)?.intersection(bundles))))
}

/// Those of the bundles that were read of an `input` which have been pruned.
fn pruned_since(sources: &Sources, input: &Input) -> Result<BundleSet> {
    let pruned = sources.pruned(input)?;
    if pruned.is_empty() {
        return Ok(pruned);
    }
    Ok(pruned.intersection(&input.bundles()).intersection(&BundleSet::covering([input.read()])))
}

/// By its bundles from the `first_kept` block on, if it has any. Of frozen ones, an earlier release may have recorded
/// no proof, and no refresh adds one.
pub(crate) fn moves_rows_from(table: &Pinned, first_kept: u64) -> Result<bool> {
    let all = table.blocks()?.bundles();
    let later = all.intersection(&onwards(first_kept));
    drift::has_moving_rows_in(table, if later.is_empty() { &all } else { &later })
}

/// Whether later blocks of what it reads whole may take rows from these `frozen` bundles, and no fix has ended that.
pub(crate) fn has_moving_rows(table: &Pinned, frozen: &BundleSet) -> Result<bool> {
    let Some(last) = frozen.ranges().last() else { return Ok(false) };
    Ok(drift::has_failed_proof_in(table, frozen)? && moves_rows_from(table, last.end)?)
}

pub(super) fn refuse_to_read_whole(Pinned { records, table, .. }: &Pinned) -> Result<()> {
    match kept_from(*records, table.id)? {
        0 => Ok(()),
        from => Err(Problem::invalid(format!(
            "the function reads `{}` whole, and its blocks before {from} have been pruned",
            table.name
        ))
        .hint("read a table that was made from it. A new copy has only the later blocks")),
    }
}

/// For a run that writes nothing before `start`. The next rows of such a chain could not reach the table.
pub(super) fn refuse_lower_chain(sources: &[Pinned], start: Option<u64>) -> Result<()> {
    let Some(start) = start else { return Ok(()) };
    let heights: Vec<_> = sources.iter().map(Heights::of).try_collect()?;
    let Some(LowerChain { table, end }) = Heights::lower_chain(&heights, start)? else {
        return Ok(());
    };
    Err(Problem::invalid(format!(
        "a chain of `{table}` ends at block {end}, and the table's bundles before {start} cannot be \
         made again, since another source has been pruned"
    ))
    .hint("write a new table, from the union of this one and that source"))
}

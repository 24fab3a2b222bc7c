//! Tables keep the bundles that they made from an import's pruned blocks. Those are never due again.

use itertools::Itertools;
use rebundle_model::{BundleSet, Problem, TableId};

use super::{Source, Target};
use crate::lineage::applied::Applied;
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::try_united;
use crate::lineage::stale::Sources;
use crate::state::load;
use crate::{Records, Result};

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
    try_united(inputs.map(|(it, bundles)| {
        Ok(sources.pruned(it)?.intersection(bundles).intersection(&it.bundles()))
    }))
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

/// For a union of chains that writes nothing before `start`. No row of such a source could reach the table.
pub(super) fn refuse_lower_chain(
    records: &dyn Records,
    sources: &[Source],
    start: u64,
) -> Result<()> {
    let Some(source) = sources.iter().find(|it| it.blocks.end() < start) else { return Ok(()) };
    let name = load::table_with_id(records, source.pin.0)?.map(|it| it.name).into_iter().join("");
    Err(Problem::invalid(format!(
        "`{name}` ends at block {}, and the table's bundles before {start} cannot be made again, since \
         another source has been pruned",
        source.blocks.end()
    ))
    .hint("write a new table, from the union of this one and that source"))
}

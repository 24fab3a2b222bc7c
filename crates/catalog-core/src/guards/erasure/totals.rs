//! No bundle is replaced by one that was made from fewer of its blocks. The one bundle of a table without a block
//! column has all [that were totalled](crate::lineage::totalled), in each chain and of each source.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, chain};
use rebundle_model::{BlockSet, Problem, TableId, TableName, list_ranges};

use crate::lineage::pinned::Pinned;
use crate::lineage::sets::blocks_before;
use crate::lineage::{chains, retracted, totalled};
use crate::state::provenance::{Provenance, Totalled};
use crate::state::summaries::{self, every_bundle};
use crate::state::{imports, load};
use crate::{Records, Result};

/// If the rows of the `target` were to give way to some with the `new` provenance.
pub(super) fn refuse_fewer_blocks(target: &Pinned, new: &Provenance) -> Result<()> {
    if !target.is_lookup {
        return Ok(());
    }
    let mut held = target.held(&every_bundle())?;
    held.retain(|it| it.rows > 0);
    for (maker, _) in summaries::by_maker(&held) {
        let old = Provenance::of_run(target.records, maker)?;
        refusal(target.records, &target.name, [&old, new])?.map_or(Ok(()), Err)?;
    }
    Ok(())
}

/// None if the `new` rows have all blocks of the `old` ones that no reorg or pruning has taken.
pub(super) fn refusal(
    records: &dyn Records,
    target: &TableName,
    [old, new]: [&Provenance; 2],
) -> Result<Option<Problem>> {
    let (was, is) = (totalled::recorded(records, old)?, totalled::recorded(records, new)?);
    if was == is {
        return Ok(None);
    }
    let mut known = BTreeMap::<_, Vec<_>>::new();
    for (import, stamps) in chain(old.spanned.states(), new.spanned.states()) {
        known.entry(import).or_default().extend(chains::of(records, import, stamps)?);
    }
    // Each chain is judged once, and so are the imports that may be of any.
    let (key, mut seen) = (|it| (!known[&it].is_empty()).then_some(it), BTreeSet::new());
    for (import, name, ..) in old.spanned.iter().unique_by(|it| key(it.0)) {
        if key(import).is_some_and(|it| seen.contains(&it)) {
            continue;
        }
        let mut kin = BTreeSet::new();
        for (other, its) in &known {
            kin.extend((!chains::all_differ(records, its, &known[&import])?).then_some(*other));
        }
        seen.extend(kin.iter().copied().filter(|_| key(import).is_some()));
        // A source may give rows outside the blocks that all have, as the left side of a join does.
        let each =
            was.iter().flatten().map(|it| Ok((vec![vec![it.clone()]], heirs(records, it, &is)?)));
        for pair in each.chain([Result::Ok((was.clone(), is.clone()))]) {
            let (was, is) = pair?;
            let had = totalled::in_chain(&was, &kin, |source, it| it.intersection(&source.known));
            // The guard of chains answers for one that goes.
            let Some((had, has)) = had.zip(totalled::in_chain(&is, &kin, |_, it| it.clone()))
            else {
                continue;
            };
            let lacking = standing(records, [old, new], &kin, had.difference(&has))?;
            if lacking.is_empty() {
                continue;
            }
            let is_short = |id: &TableId| {
                let its = totalled::in_chain(&is, &[*id].into(), |_, it| it.clone());
                kin.contains(id) && its.is_some_and(|it| !lacking.difference(&it).is_empty())
            };
            let short = new.spanned.iter().find(|it| is_short(&it.0)).map_or(name, |it| it.1);
            let blocks = list_ranges(lacking.ranges());
            let problem = Problem::conflict(format!(
                "`{target}` was made from blocks {blocks}, and its new rows would lack those of `{short}`"
            ));
            return Ok(Some(problem.hint(format!(
                "import those blocks for every source and refresh any table between, or pass \
                 `--allow-shrink` if `{target}` is meant to do without them"
            ))));
        }
    }
    Ok(None)
}

/// The `new` sources that have an import of the `old` one, or one that is declared to replace that. Each is a group.
fn heirs(
    records: &dyn Records,
    old: &Totalled,
    new: &[Vec<Totalled>],
) -> Result<Vec<Vec<Totalled>>> {
    let mut found = Vec::new();
    for source in new.iter().flatten() {
        let mut own = BTreeSet::from_iter(source.imports.keys().copied());
        for import in source.imports.keys().filter(|it| !old.imports.contains_key(it)) {
            own.extend(imports::replaced_by(records, *import)?);
        }
        found.extend(old.imports.keys().any(|it| own.contains(it)).then(|| vec![source.clone()]));
    }
    Ok(found)
}

/// Those of the `old` rows' `blocks` that none of these `imports` has retracted or pruned.
fn standing(
    records: &dyn Records,
    [old, new]: [&Provenance; 2],
    imports: &BTreeSet<TableId>,
    mut blocks: BlockSet,
) -> Result<BlockSet> {
    if blocks.is_empty() {
        return Ok(blocks);
    }
    for state in old.spanned.states().filter(|it| imports.contains(&it.0)) {
        let pruned = blocks_before(load::declarations(records, state.0)?.keep_from.unwrap_or(0));
        let retracted = retracted::since(records, [state], &blocks.bundles())?;
        blocks = blocks.difference(&pruned.union(&retracted));
    }
    let (sides, sources) = ([&old.spanned, &new.spanned], new.sizes.keys().copied().collect_vec());
    let of_heirs = retracted::behind_heirs(records, sides, &sources, &blocks.bundles())?;
    Ok(blocks.difference(&of_heirs.of(imports)))
}

//! The blocks that a table without a block column was made from, which its one bundle does not show.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::{BlockSet, TableId};

use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::{coverage, retracted};
use crate::state::provenance::{Provenance, Totalled};
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// For [`Provenance::totalled`]. Beside a source with blocks, another total is only a lookup.
pub(crate) fn of_run(input: &RunInput) -> Result<Vec<Vec<Totalled>>> {
    let own: Vec<_> = input.whole.iter().filter(|it| !it.is_lookup).map(of_source).try_collect()?;
    if !own.is_empty() {
        return Ok(vec![own]);
    }
    let mut all = Vec::new();
    for table in &input.whole {
        for (made, _) in table.made(&every_bundle())? {
            for group in recorded(input.records, &made)? {
                all.extend((!all.contains(&group)).then_some(group));
            }
        }
    }
    Ok(all)
}

fn of_source(source: &Pinned) -> Result<Totalled> {
    let (made, has) = (source.provenance(&every_bundle())?, source.coverage()?);
    let read = |it| has.blocks.intersection(&made.blocks_of(it)).difference(&made.voids.of(&[it]));
    let imports = made.kept.ids().into_iter().map(|it| (it, read(it))).collect();
    Ok(Totalled { imports, known: has.known.hull().into_iter().collect() })
}

/// Releases before 0.8.0 recorded only the imports, so each of those counts as a source.
pub(crate) fn recorded(records: &dyn Records, run: &Provenance) -> Result<Vec<Vec<Totalled>>> {
    if !run.totalled.is_empty() {
        return Ok(run.totalled.clone());
    }
    let mut sources = Vec::new();
    for import in run.spanned.ids() {
        let bundles = run.spanned.bundles_of(import);
        let mut known = BlockSet::from(&bundles);
        for state in run.spanned.states_of(import) {
            for end in coverage::ends(&bundles).intersection(&state.1.bundles()).iter() {
                let census = retracted::census(records, state, end)?;
                known = known.difference(&census.map_or(end.blocks().into(), |it| it.unsure));
            }
        }
        sources.push(Totalled { imports: [(import, (&bundles).into())].into(), known });
    }
    Ok(vec![sources])
}

/// Of the chain that these imports may be of: the blocks that all sources of some group have. None if no source has
/// that chain. `has` says which of an import's blocks count.
pub(crate) fn in_chain(
    groups: &[Vec<Totalled>],
    chain: &BTreeSet<TableId>,
    has: impl Fn(&Totalled, &BlockSet) -> BlockSet,
) -> Option<BlockSet> {
    let of_source = |source: &Totalled| {
        let own = source.imports.iter().filter(|it| chain.contains(it.0));
        own.map(|it| has(source, it.1)).reduce(|a, b| a.union(&b))
    };
    let of_group =
        |it: &Vec<Totalled>| it.iter().filter_map(&of_source).reduce(|a, b| a.intersection(&b));
    groups.iter().filter_map(of_group).reduce(|a, b| a.union(&b))
}

//! Whose rows a table's are, through any tables. A reorg of one arm of a union then leaves the others.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::Flow;
use rebundle_model::{BundleSet, TableId};

use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::state::ancestry::unite;
use crate::state::provenance::{Blend, Provenance};
use crate::state::records::Table;
use crate::state::summaries::every_bundle;

/// Those of some bundles of a table, as in a [`Provenance`].
#[derive(Default)]
struct Arms {
    bases: BTreeMap<BTreeSet<TableId>, BundleSet>,
    blends: BTreeMap<Blend, BundleSet>,
}

/// Adds them to what is `behind` a run. None are needed for one import.
pub(crate) fn record(
    input: &RunInput,
    target: &Table,
    flow: &Flow,
    behind: &mut Provenance,
) -> Result<()> {
    if imports(behind).len() < 2 {
        return Ok(());
    }
    let RunInput { sources, bundles, .. } = input;
    let read: Vec<_> = sources.iter().map(|it| Arms::of(it, bundles)).try_collect()?;
    let rows = read.iter().map(|it| BTreeSet::from_iter(it.bases.keys().flatten().copied()));
    let rows = rows.collect_vec();
    let through = |arms: &BTreeSet<BTreeSet<usize>>| {
        let mut all = Arms::default();
        for (arm, &source) in arms.iter().flat_map(|arm| arm.iter().map(move |it| (arm, it))) {
            // An arm of one source is still an arm after a join, and its rows may then be the others' too.
            let others = arm.iter().filter(|it| **it != source).flat_map(|it| &rows[*it]);
            let (others, Arms { bases, blends }) = (others.copied().collect(), &read[source]);
            bases.iter().for_each(|(group, its)| unite(&mut all.bases, group | &others, its));
            blends.iter().for_each(|(blend, its)| unite(&mut all.blends, blend.clone(), its));
        }
        all
    };
    let mut all = through(&flow.arms(read.len()));
    behind.query_bases = Vec::from_iter(through(&flow.query_bases).bases);
    for (a, b) in flow.blends(&target.block_column) {
        if rows[a].is_disjoint(&rows[b]) && [a, b].iter().all(|it| sources[*it].id() != target.id) {
            let sides = vec![rows[a].clone(), rows[b].clone()];
            unite(&mut all.blends, Blend { sides }, bundles);
        }
    }
    (behind.bases, behind.blends) = (Vec::from_iter(all.bases), Vec::from_iter(all.blends));
    Ok(())
}

/// The imports whose rows these `tables` have in some `bundles`. Others only give them values, or choose among them.
pub(crate) fn givers<'a>(
    tables: impl IntoIterator<Item = &'a Pinned<'a>>,
    bundles: &BundleSet,
) -> Result<BTreeSet<TableId>> {
    let mut all = BTreeSet::new();
    for table in tables.into_iter().unique_by(|it| it.pin()) {
        all.extend(table.table.is_import().then(|| table.id()));
        for (behind, made) in table.made(bundles)? {
            let arms = meant(&behind).into_iter().filter(|(_, its)| its.intersects(&made));
            all.extend(arms.flat_map(|(group, _)| group));
        }
    }
    Ok(all)
}

/// As [`of`], but a Python function counts as its `SOURCE`. That is only fit to refuse a change of chains.
pub(crate) fn meant(run: &Provenance) -> Vec<(BTreeSet<TableId>, BundleSet)> {
    if run.query_bases.is_empty() { of(run) } else { run.query_bases.clone() }
}

/// Those of a run. Without any, all its imports count as one arm.
pub(crate) fn of(run: &Provenance) -> Vec<(BTreeSet<TableId>, BundleSet)> {
    if run.bases.is_empty() { vec![(imports(run), every_bundle())] } else { run.bases.clone() }
}

impl Arms {
    /// It reads one record for each run that made these `bundles`.
    fn of(source: &Pinned, bundles: &BundleSet) -> Result<Self> {
        let mut all = Self::default();
        if source.table.is_import() {
            unite(&mut all.bases, [source.id()].into(), bundles);
        }
        for (behind, made) in source.made(bundles)? {
            // Where a run has no record of its plan, any of its imports may have met.
            if behind.bases.is_empty() {
                let imports = imports(&behind);
                for [a, b] in imports.iter().array_combinations() {
                    unite(&mut all.blends, Blend { sides: vec![[*a].into(), [*b].into()] }, &made);
                }
            }
            for (group, its) in of(&behind) {
                unite(&mut all.bases, group, &its.intersection(&made));
            }
            for (blend, its) in &behind.blends {
                unite(&mut all.blends, blend.clone(), &its.intersection(&made));
            }
        }
        Ok(all)
    }
}

fn imports(behind: &Provenance) -> BTreeSet<TableId> {
    behind.imports().map(|it| it.0).collect()
}

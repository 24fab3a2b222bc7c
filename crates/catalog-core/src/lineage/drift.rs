//! What further blocks cannot change in a run's rows: its plan's [`Proof`], checked against what the
//! runs behind its tables have recorded.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::flow::proof::{Claim, Given, Proof, Stays};
use rebundle_model::flow::{Drift, Flow};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{BundleSet, TableId};

use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::state::provenance::Drifts;
use crate::state::records::Table;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// One of a run's tables.
struct Input<'a> {
    table: &'a Pinned<'a>,
    /// It has blocks, and is read whole.
    grows: bool,
    /// As in [`of_table`].
    made: Vec<Drifts>,
}

/// None if neither the run nor any behind it reads a table with blocks whole, so that further blocks change nothing.
pub(crate) fn of_run(
    run: &RunInput,
    flow: Option<&Flow>,
    block_column: &str,
) -> Result<Option<Drifts>> {
    let (mut inputs, all) = (Vec::new(), every_bundle());
    for (table, is_whole) in run.tables() {
        if is_whole || run.whole.iter().all(|it| it.id() != table.id()) {
            let made = of_table(table, if is_whole { &all } else { run.bundles })?;
            inputs.push(Input { table, grows: is_whole && !table.is_lookup, made });
        }
    }
    let changing = inputs.iter().filter(|it| it.drift(&Stays::Everything) != Drift::Fixed);
    let changing = BTreeSet::from_iter(changing.map(|it| it.table.id()));
    if changing.is_empty() {
        return Ok(None);
    }
    let mut drifts = match flow.and_then(|it| it.proof.as_deref()) {
        Some(proof) => check(proof, block_column, &inputs, &changing),
        None => Drifts { movers: changing.clone(), ..Drifts::default() },
    };
    let tables = drifts.movers.clone();
    for input in inputs.iter().filter(|it| changing.contains(&it.table.id())) {
        for (import, end) in input.ends()? {
            drifts.movers.extend(tables.contains(&input.table.id()).then_some(import));
            drifts.ends.entry(import).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
    }
    Ok(Some(drifts))
}

/// Further blocks can change only the `changing` ones of these `inputs`.
fn check(
    Proof { rows, columns, .. }: &Proof,
    block_column: &str,
    inputs: &[Input],
    changing: &BTreeSet<TableId>,
) -> Drifts {
    let check = |Claim { looks_back, premises }: &Claim| {
        let mut found =
            (if *looks_back { Drift::Falls } else { Drift::Fixed }, BTreeSet::<TableId>::new());
        for Given { table, stays } in premises {
            // The steps of a recipe may have known two tables by one name.
            let named = || inputs.iter().filter(|it| it.table.name.to_string() == *table);
            let drift = named().map(|it| it.drift(stays)).max();
            match drift {
                None => found.1.extend(changing),
                Some(it) if it > Drift::Falls => found.1.extend(named().map(|it| it.table.id())),
                Some(_) => {}
            }
            let drift = drift.unwrap_or(Drift::Unknown);
            found.0 = found.0.max(drift);
        }
        found
    };
    // A row whose block changes has left its block.
    let (rows, movers): (_, BTreeSet<TableId>) = match columns.get(block_column) {
        Some(block) => check(&rows.clone().and(block)),
        None if block_column == NO_BLOCK_COLUMN => check(rows),
        None => (Drift::Unknown, changing.clone()),
    };
    let columns = columns.iter().map(|(name, it)| (name.clone(), check(it).0));
    let columns = columns.filter(|it| it.1 <= Drift::Falls).collect();
    Drifts { rows, columns, movers, ends: BTreeMap::new() }
}

/// One for each run behind these `bundles` whose rows further blocks may change.
fn of_table(table: &Pinned, bundles: &BundleSet) -> Result<Vec<Drifts>> {
    Ok(table.made(bundles)?.iter().filter_map(|it| it.0.drifts()).collect())
}

/// Whether later blocks may take rows from any that a table has now.
pub(crate) fn has_moving_rows(records: &dyn Records, table: &Table) -> Result<bool> {
    has_moving_rows_in(&Pinned::now(records, table), &every_bundle())
}

pub(crate) fn has_moving_rows_in(table: &Pinned, bundles: &BundleSet) -> Result<bool> {
    Ok(of_table(table, bundles)?.iter().any(|it| it.rows > Drift::Falls))
}

/// Likewise, but not for rows that are only older than proofs.
pub(crate) fn has_failed_proof_in(table: &Pinned, bundles: &BundleSet) -> Result<bool> {
    Ok(table.made(bundles)?.iter().flat_map(|it| &it.0.proven).any(|it| it.rows > Drift::Falls))
}

impl Input<'_> {
    /// Where the imports end that were read whole for it, or that are behind it if it is read whole itself.
    fn ends(&self) -> Result<Vec<(TableId, u64)>> {
        let (behind, mut ends) = (self.table.provenance(&every_bundle())?, Vec::new());
        for made in &self.made {
            let imports = behind.spanned.iter().map(|it| it.0);
            let own = imports.filter(|it| made.ends.is_empty() || made.ends.contains_key(it));
            ends.extend(own.map(|it| (it, made.end_of(it))));
        }
        if self.grows {
            let end = self.table.blocks()?.end();
            // In a union of chains, the table ends with the longest.
            ends.extend(
                behind.kept.ids().into_iter().map(|it| (it, end.min(behind.blocks_of(it).end()))),
            );
        }
        Ok(ends)
    }

    fn drift(&self, stays: &Stays) -> Drift {
        let each = self.made.iter().map(|it| match stays {
            Stays::Rows => it.rows,
            Stays::Column(name) => it.columns.get(name).copied().unwrap_or_default(),
            Stays::Blocks | Stays::Everything => Drift::Unknown,
        });
        let grows = self.grows && *stays == Stays::Everything;
        each.fold(if grows { Drift::Unknown } else { Drift::Fixed }, Ord::max)
    }
}

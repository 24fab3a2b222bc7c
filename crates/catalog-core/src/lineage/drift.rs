//! What further blocks cannot change in a run's rows: its plan's [`Proof`], checked against what the
//! runs behind its tables have recorded.

use std::collections::{BTreeMap, BTreeSet};

use itertools::chain;
use rebundle_model::flow::proof::{Claim, Given, Proof, Stays};
use rebundle_model::flow::{Drift, Flow};
use rebundle_model::table::{NO_BLOCK_COLUMN, TablePin, TableVersion};
use rebundle_model::{BlockSet, BundleSet, TableId};

use crate::lineage::{coverage, provenance};
use crate::state::provenance::{Drifts, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::summaries::{self, every_bundle};
use crate::{Records, Result};

/// One of a run's tables.
struct Input<'a> {
    pin: &'a TablePin,
    /// It has blocks, and is read whole.
    grows: bool,
    /// As in [`of_table`].
    made: Vec<Drifts>,
}

/// For a run over these `bundles` of its `sources`. None if neither it nor any run behind it reads a table
/// with blocks whole, so that further blocks change nothing.
pub(crate) fn of_run(
    records: &dyn Records,
    [sources, whole]: [&[TablePin]; 2],
    bundles: &BundleSet,
    (flow, block_column): (Option<&Flow>, &str),
) -> Result<Option<Drifts>> {
    let (mut inputs, all) = (Vec::new(), every_bundle());
    let own = sources.iter().filter(|own| whole.iter().all(|it| it.id != own.id));
    for (pin, is_whole) in chain(own.map(|it| (it, false)), whole.iter().map(|it| (it, true))) {
        let table = coverage::retained(records, pin.id, pin.version)?;
        let made = of_table(records, &table, pin.version, if is_whole { &all } else { bundles })?;
        inputs.push(Input { pin, grows: is_whole && !pin.is_lookup(), made });
    }
    let changing = inputs.iter().filter(|it| it.drift(&Stays::Everything) != Drift::Fixed);
    let changing = BTreeSet::from_iter(changing.map(|it| it.pin.id));
    if changing.is_empty() {
        return Ok(None);
    }
    let mut drifts = match flow.and_then(|it| it.proof.as_deref()) {
        Some(proof) => check(proof, block_column, &inputs, &changing),
        None => Drifts { movers: changing.clone(), ..Drifts::default() },
    };
    let tables = drifts.movers.clone();
    for input in inputs.iter().filter(|it| changing.contains(&it.pin.id)) {
        for (import, end) in input.ends(records)? {
            drifts.movers.extend(tables.contains(&input.pin.id).then_some(import));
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
            let named = || inputs.iter().filter(|it| it.pin.name.to_string() == *table);
            let drift = named().map(|it| it.drift(stays)).max();
            match drift {
                None => found.1.extend(changing),
                Some(it) if it > Drift::Falls => found.1.extend(named().map(|it| it.pin.id)),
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
pub(crate) fn of_table(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Vec<Drifts>> {
    let mut all = Vec::new();
    if matches!(table.kind, TableKind::Target(_)) {
        let held = summaries::at(records, table, version, bundles)?;
        for maker in summaries::by_maker(&held).into_keys() {
            all.extend(Provenance::of_run(records, maker)?.drifts());
        }
    }
    Ok(all)
}

/// Whether later blocks may take rows from any that a table has now.
pub(crate) fn has_moving_rows(records: &dyn Records, table: &Table) -> Result<bool> {
    let made = of_table(records, table, table.version, &every_bundle())?;
    Ok(made.iter().any(|it| it.rows > Drift::Falls))
}

impl Input<'_> {
    /// Where the imports end that were read whole for it, or that are behind it if it is read whole itself.
    fn ends(&self, records: &dyn Records) -> Result<Vec<(TableId, u64)>> {
        let (&TablePin { id, version, .. }, all) = (self.pin, every_bundle());
        let behind = provenance::of_run(records, &[(id, version)], id, &all)?;
        let mut ends = Vec::new();
        for made in &self.made {
            let imports = behind.spanned.iter().map(|it| it.0);
            let own = imports.filter(|it| made.ends.is_empty() || made.ends.contains_key(it));
            ends.extend(own.map(|it| (it, made.end_of(it))));
        }
        if self.grows {
            let has =
                coverage::at(records, &coverage::retained(records, id, version)?, version, &all)?;
            let end = has.blocks.hull().map_or(0, |it| it.end);
            // In a union of chains, the table ends with the longest.
            ends.extend(behind.kept.iter().map(|(import, ..)| {
                let read = BlockSet::from(&behind.kept.bundles_of(import));
                (import, end.min(read.difference(&behind.unread.of([&import])).end()))
            }));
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

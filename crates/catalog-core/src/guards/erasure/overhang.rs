//! A table that is read whole is never cut, but a run writes only its target's blocks. Where an import
//! behind such a table has changed outside those, a row that leaves a block may have nowhere to go.
//!
//! So every row must then stay, unless the [plans prove](crate::lineage::drift) that none has left for that reason.
//! Counts would not show it, since the same run may add others.

use std::collections::BTreeSet;
use std::slice;

use itertools::{Itertools, chain};
use rebundle_model::flow::{Drift, Flow};
use rebundle_model::inspection::Unproven;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::{BlockSet, BundleSet, RunId, RunSeq, TableName, list_ranges};

use super::rule::NewRows;
use crate::lineage::applied::{self, Applied};
use crate::lineage::ends::Reach;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::{blocks_before, blocks_from, try_united};
use crate::lineage::{coverage, drift, recipes, retracted};
use crate::state::censuses::Stamps;
use crate::state::load;
use crate::state::provenance::{Drifts, Holes, Provenance};
use crate::state::records::{Run, Table};
use crate::state::summaries::{self, every_bundle};
use crate::{Records, Result};

/// The `blocks` of an `import` that rows may have moved to, and that the table will not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overhang {
    import: TableName,
    blocks: BlockSet,
    /// The table may lose its rows of these all the same.
    pub excused: BlockSet,
    /// The columns that later blocks cannot change.
    settled: BTreeSet<String>,
    /// For a run, the one that does the same work, and may lose rows.
    pub command: String,
}

/// A run that is to replace rows.
struct Writing<'a> {
    records: &'a dyn Records,
    provenance: &'a Provenance,
    drifts: &'a Drifts,
    /// Of what it reads by the bundle.
    reach: Reach<'a>,
    /// The blocks that the target will have, and those that it was never meant to.
    has: BlockSet,
}

impl Overhang {
    /// For a `run`, with its ID and provenance, that replaces rows with the `old` provenance.
    pub fn of(
        target @ &Pinned { records, .. }: &Pinned,
        run: &Run,
        (id, provenance): (&RunId, &Provenance),
        old: &Provenance,
    ) -> Result<Option<Self>> {
        let is_guarded = !run.may_shrink && run.repairs.is_none() && !target.is_lookup;
        let Some(drifts) = provenance.drifts().filter(|it| is_guarded && it.rows > Drift::Fixed)
        else {
            return Ok(None);
        };
        let steps = applied::by(records, target.id(), run.opened.seq)?;
        let recipes = steps.iter().map(|it| &it.recipe).collect_vec();
        // An update of only its own table reads nothing that has changed.
        if recipes.iter().flat_map(|it| it.tables()).all(|it| it.id == target.id()) {
            return Ok(None);
        }
        // A later step's own table is the output of the one before.
        let later = recipes[1..].iter().flat_map(|it| &it.inputs).filter(|it| it.id != target.id());
        let sources = chain(&recipes[0].inputs, later).map(|it| (it.id, it.version)).collect_vec();
        let (sources, holes) = (Pinned::all(records, &sources)?, Holes::of_run(records, id)?);
        let mut new = Writing::of(target, (provenance, &drifts), &sources, (&run.bundles, &holes))?;
        let mut command = format!("rebundle redo {id} --allow-shrink");
        if let Some(terms) = &run.remakes {
            let others = of_other_passes(records, &target.table, &terms.remade.recipe)?;
            new.has = new.has.union(&(&others.difference(&run.bundles)).into());
            command = format!("rebundle refresh {} --allow-shrink", target.name);
        }
        let found = new.by(&steps, (old, &run.bundles))?;
        Ok(found.map(|it| Self { command, ..it }))
    }

    /// Those of the `old` table's bundles, if the `new` one were published over it. Each function behind that is
    /// judged as if it had written the old one.
    pub fn of_publish(new: &Pinned, old: &Pinned) -> Result<Vec<(BundleSet, Self)>> {
        let (records, mut found) = (new.records, Vec::new());
        for (maker, own) in summaries::by_maker(&new.held(&every_bundle())?) {
            let provenance = Provenance::of_run(records, maker)?;
            let drifts = provenance.drifts().filter(|it| it.rows > Drift::Fixed && !old.is_lookup);
            let Some(drifts) = drifts else { continue };
            let steps = applied::by(records, new.id(), load::run(records, maker)?.opened.seq)?;
            let written = (&own, &Holes::of_run(records, maker)?);
            let mut rows = Writing::of(new, (&provenance, &drifts), slice::from_ref(new), written)?;
            for (old, its) in old.made(&own)? {
                found.extend(rows.by(&steps, (&*old, &its))?.map(|it| (its, it)));
            }
        }
        Ok(found)
    }

    /// Whether a row with another value there is another row. Later blocks may change a price or an average
    /// at every refresh, and no row is known by one.
    pub fn tells_rows_apart(&self, column: &Column) -> bool {
        use ColumnType::{Decimal, Double, Float};
        let is_fraction = matches!(column.ty, Float | Double | Decimal { scale: 1.., .. });
        !is_fraction || self.settled.contains(&column.name)
    }

    /// Why the `target` may lose no rows.
    pub fn why(&self, target: &TableName) -> Unproven {
        let (import, beyond) = (&self.import, list_ranges(self.blocks.ranges()));
        let cause = format!(
            "rows may have moved to blocks {beyond}: `{import}` has those, but another source or the \
             table's `--blocks` leaves them out"
        );
        let way_on = format!(
            "import them for every source and refresh, or total a table that ends where `{target}` \
             does, or run the function without `--blocks`, or with a `WHERE` that leaves them out"
        );
        Unproven { cause, way_on }
    }
}

impl<'a> Writing<'a> {
    fn of(
        target: &Pinned<'a>,
        (provenance, drifts): (&'a Provenance, &'a Drifts),
        sources: &[Pinned],
        (bundles, holes): (&BundleSet, &Holes),
    ) -> Result<Self> {
        let Pinned { records, table, version, .. } = target;
        let others = coverage::at(*records, table, *version, &every_bundle().difference(bundles))?;
        let has = others.blocks.union(&BlockSet::from(bundles).difference(&holes.missing));
        Ok(Self {
            records: *records,
            provenance,
            drifts,
            reach: Reach::of(*records, sources)?,
            has,
        })
    }

    /// If these `steps` make its rows, which replace `bundles` with the `old` provenance.
    fn by(
        &mut self,
        steps: &[Applied],
        (old, bundles): (&Provenance, &BundleSet),
    ) -> Result<Option<Overhang>> {
        let asked = steps[0].recipe.asked.as_ref().and_then(|it| it.blocks.ranges().first());
        self.has = self.has.union(&blocks_before(asked.map_or(0, |it| it.start)));
        let Some((import, blocks)) = self.overhang(old)? else { return Ok(None) };
        // Even a retracted block's total may count blocks that still stand.
        let excused = match steps.iter().any(|it| can_move_rows(&it.recipe)) {
            true => BlockSet::default(),
            false => retracted::behind(self.records, old, bundles)?,
        };
        let settled = self.drifts.columns.keys().cloned().collect();
        Ok(Some(Overhang { import, blocks, excused, settled, command: String::new() }))
    }

    /// The first import with blocks that the target will not have, and that the `old` rows may move to.
    fn overhang(&self, old: &Provenance) -> Result<Option<(TableName, BlockSet)>> {
        for (id, name, _, stamps) in self.provenance.spanned.iter() {
            let then = || old.spanned.states_of(id);
            let shared = |all: BundleSet, its: &Stamps| all.difference(&stamps.shared_with(its));
            let changed =
                then().next().map(|_| then().map(|it| it.1).fold(stamps.bundles(), shared));
            let changed = BlockSet::from(&changed.unwrap_or_default());
            if changed.is_empty() && !self.drifts.is_moved_by(id) {
                continue;
            }
            let Some(has) = self.reach.in_chain_of((id, stamps), &self.has)? else { continue };
            let read = BlockSet::from(&stamps.bundles())
                .intersection(&blocks_before(self.drifts.end_of(id)));
            let (outside, later) = (read.difference(&has), blocks_from(has.end()));
            // Sources often begin at different blocks, so only new files count before the end.
            let mut blocks = outside.intersection(&changed).difference(&later);
            // Even old blocks may draw rows, after an edit or a fix of any table between.
            if self.drifts.is_moved_by(id) {
                blocks = blocks.union(&outside.intersection(&later));
            }
            if !blocks.is_empty() {
                let lacking = blocks.bundles().difference(&has.bundles());
                return Ok(Some((name.clone(), blocks.union(&(&lacking).into()))));
            }
        }
        Ok(None)
    }
}

/// The bundles that a run would replace, if it may have an overhang.
pub(super) fn watched(
    target: &Pinned,
    input: &RunInput,
    flow: &Flow,
    new: &NewRows,
) -> Result<BundleSet> {
    let drifts = drift::of_run(input, Some(flow), &target.table.block_column)?;
    let reads_others = input.tables().any(|it| it.0.id() != target.id());
    let Some(drifts) = drifts.filter(|it| reads_others && it.rows > Drift::Fixed) else {
        return Ok(BundleSet::default());
    };
    let new =
        Writing::of(target, (&new.behind, &drifts), &input.sources, (input.bundles, &new.holes))?;
    let held = target.made(input.bundles)?.into_iter();
    try_united(held.map(|(old, its)| Ok(new.overhang(&old)?.map(|_| its).unwrap_or_default())))
}

/// The bundles that a refresh can make with other recipes than its pass's `own`.
fn of_other_passes(records: &dyn Records, table: &Table, own: &[RunSeq]) -> Result<BundleSet> {
    let (history, mut all) = (History::load(records, table.id)?, BundleSet::default());
    for (runs, claimed) in recipes::of(records, &history)?.bundles.iter().filter(|it| it.0 != own) {
        let mut covered = Vec::new();
        for input in runs.iter().flat_map(|it| history.recipe(*it).tables()) {
            match input.table_now(records)? {
                Some(it) if it.id == table.id || it.is_lookup() => {}
                Some(it) => covered.push(coverage::of(records, &it)?.blocks),
                None => covered.push(BlockSet::default()),
            }
        }
        let any = covered.iter().fold(BlockSet::default(), |any, it| any.union(it));
        let lags = covered.iter().map(|it| any.difference(it).bundles());
        all = all
            .union(&lags.fold(claimed.intersection(&any.bundles()), |due, it| due.difference(&it)));
    }
    Ok(all)
}

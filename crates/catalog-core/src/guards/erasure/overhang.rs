//! A table that is read whole is never cut, but a run writes only its target's blocks. Where an import
//! behind such a table has changed outside those, a row that leaves a block may have nowhere to go.
//!
//! So every row must then stay, unless the [plans prove](crate::lineage::drift) that none has left for that reason.
//! Counts would not show it, since the same run may add others.

use std::collections::BTreeSet;

use itertools::chain;
use rebundle_model::census::ForecastQuestion;
use rebundle_model::flow::Drift;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{
    BlockRange, BlockSet, BundleSet, RunId, RunSeq, TableId, TableName, list_ranges,
};

use crate::lineage::ends::Reach;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::recipes::{self, onwards};
use crate::lineage::whole::add_spanned;
use crate::lineage::{applied, coverage, drift, provenance, retracted};
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::provenance::{Drifts, Holes, Provenance};
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::writers::Recipe;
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
    /// It does the same work, and may lose rows.
    pub command: String,
}

/// A run that is to replace rows.
struct NewRows<'a> {
    provenance: &'a Provenance,
    drifts: &'a Drifts,
    /// What it reads by the bundle.
    sources: Vec<(TableId, TableVersion)>,
    /// Whether it reads any table but its target.
    reads_others: bool,
    /// The blocks that it writes.
    written: BlockSet,
    /// The target's others, and those that it was never meant to have.
    elsewhere: BlockSet,
}

impl Overhang {
    /// For a `run` that replaces the rows of that `maker`.
    pub fn of(
        records: &dyn Records,
        target: &Table,
        run: &Run,
        maker: &RunId,
    ) -> Result<Option<Self>> {
        if run.may_shrink || run.repairs.is_some() || target.pin().is_lookup() {
            return Ok(None);
        }
        let id = applied::marker(records, target.id, run.opened.seq)?.expect("it has a function");
        let provenance = Provenance::of_run(records, &id)?;
        let Some(drifts) = provenance.drifts().filter(|it| it.rows > Drift::Fixed) else {
            return Ok(None);
        };
        let recipes = recipes_of(records, run)?;
        // A later step's own table is the output of the one before.
        let later = recipes[1..].iter().flat_map(|it| &it.inputs).filter(|it| it.id != target.id);
        let asked = recipes[0].asked.as_ref().and_then(|it| it.blocks.ranges().first());
        let mut elsewhere = other_blocks(records, target, &run.bundles)?
            .union(&BlockRange { start: 0, end: asked.map_or(0, |it| it.start) }.into());
        if let Some(terms) = &run.remakes {
            let others = of_other_passes(records, target, &terms.remade.recipe)?;
            elsewhere = elsewhere.union(&(&others.difference(&run.bundles)).into());
        }
        let new = NewRows {
            provenance: &provenance,
            drifts: &drifts,
            sources: chain(&recipes[0].inputs, later).map(|it| (it.id, it.version)).collect(),
            reads_others: recipes.iter().flat_map(Recipe::tables).any(|it| it.id != target.id),
            written: BlockSet::from(&run.bundles).difference(&Holes::of_run(records, &id)?.missing),
            elsewhere,
        };
        let Some((import, blocks)) = new.overhang(records, maker)? else { return Ok(None) };
        // Even a retracted block's total may count blocks that still stand.
        let excused = match recipes.iter().any(can_move_rows) {
            true => BlockSet::default(),
            false => {
                retracted::behind(records, &Provenance::of_run(records, maker)?, &run.bundles)?
            }
        };
        let command = match run.remakes {
            Some(_) => format!("rebundle refresh {} --allow-shrink", target.name),
            None => format!("rebundle redo {id} --allow-shrink"),
        };
        let settled = drifts.columns.into_keys().collect();
        Ok(Some(Self { import, blocks, excused, settled, command }))
    }

    /// Whether a row with another value there is another row. Later blocks may change a price or an average
    /// at every refresh, and no row is known by one.
    pub fn tells_rows_apart(&self, column: &Column) -> bool {
        use ColumnType::{Decimal, Double, Float};
        let is_fraction = matches!(column.ty, Float | Double | Decimal { scale: 1.., .. });
        !is_fraction || self.settled.contains(&column.name)
    }

    /// Why the `target` may not have that `loss`.
    pub fn reason(&self, target: &TableName, loss: &str) -> String {
        let Self { import, command, .. } = self;
        let beyond = list_ranges(self.blocks.ranges());
        format!(
            "`{target}` would lose {loss}, and rows may have moved to blocks {beyond}: \
             `{import}` has those, but another source or the table's `--blocks` leaves them out; import \
             them for every source and refresh, or total a table that ends where `{target}` does, or run \
             the function without `--blocks`, or with a `WHERE` that leaves them out. A fix that is meant \
             to drop or change rows needs `--allow-shrink`: `{command}`"
        )
    }
}

impl NewRows<'_> {
    /// The first import with blocks that the target will not have, and that the rows of that `maker` may move to.
    fn overhang(
        &self,
        records: &dyn Records,
        maker: &RunId,
    ) -> Result<Option<(TableName, BlockSet)>> {
        // An update of only its own table reads nothing that has changed.
        if !self.reads_others {
            return Ok(None);
        }
        let (old, reach) =
            (Provenance::of_run(records, maker)?.spanned, Reach::of(records, &self.sources)?);
        let has = self.written.union(&self.elsewhere);
        for (id, name, _, stamps) in self.provenance.spanned.iter() {
            let then = || old.iter().filter(|it| it.0 == id);
            let shared = |all: BundleSet, its: &Stamps| all.difference(&stamps.shared_with(its));
            let changed =
                then().next().map(|_| then().map(|it| it.3).fold(stamps.bundles(), shared));
            let changed = BlockSet::from(&changed.unwrap_or_default());
            if changed.is_empty() && !self.drifts.is_moved_by(id) {
                continue;
            }
            let Some(has) = reach.in_chain_of(id, stamps, &has)? else { continue };
            let read = BlockRange { start: 0, end: self.drifts.end_of(id) };
            let outside =
                BlockSet::from(&stamps.bundles()).intersection(&read.into()).difference(&has);
            let later = BlockSet::from(&onwards(0)).difference(&up_to_the_end(&has));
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
    records: &dyn Records,
    ForecastQuestion { reads, whole, flow, ends, .. }: &ForecastQuestion,
    target: &Table,
) -> Result<BundleSet> {
    let pin = |&(id, version): &(TableId, TableVersion)| {
        Ok(TablePin { version, ..coverage::retained(records, id, version)?.pin() })
    };
    let sources = reads.sources.iter().map(pin).collect::<Result<Vec<_>>>()?;
    let plan = (Some(flow), &*target.block_column);
    let drifts = drift::of_run(records, [&sources, whole], &reads.bundles, plan)?;
    let Some(drifts) = drifts.filter(|it| it.rows > Drift::Fixed) else {
        return Ok(BundleSet::default());
    };
    let mut provenance = provenance::of_run(records, &reads.sources, target.id, &reads.bundles)?;
    add_spanned(records, whole.iter().map(|it| (it.id, it.version)), &mut provenance)?;
    let missing = coverage::of_run(records, &reads.sources, &reads.bundles, ends)?.missing;
    let new = NewRows {
        provenance: &provenance,
        drifts: &drifts,
        sources: reads.sources.clone(),
        reads_others: chain(&sources, whole).any(|it| it.id != target.id),
        written: BlockSet::from(&reads.bundles).difference(&missing),
        elsewhere: other_blocks(records, target, &reads.bundles)?,
    };
    let held = summaries::at(records, target, target.version, &reads.bundles)?;
    let mut watched = BundleSet::default();
    for (maker, bundles) in summaries::by_maker(&held) {
        if new.overhang(records, maker)?.is_some() {
            watched = watched.union(&bundles);
        }
    }
    Ok(watched)
}

fn up_to_the_end(blocks: &BlockSet) -> BlockSet {
    BlockRange { start: 0, end: blocks.hull().map_or(0, |it| it.end) }.into()
}

/// Those that a `table` has outside these `bundles`.
fn other_blocks(records: &dyn Records, table: &Table, bundles: &BundleSet) -> Result<BlockSet> {
    let others = every_bundle().difference(bundles);
    Ok(coverage::at(records, table, table.version, &others)?.blocks.difference(&bundles.into()))
}

/// The bundles that a refresh can make with other recipes than its pass's `own`.
fn of_other_passes(records: &dyn Records, table: &Table, own: &[RunSeq]) -> Result<BundleSet> {
    let (history, mut all) = (History::load(records, table.id)?, BundleSet::default());
    for (runs, claimed) in recipes::of(records, &history)?.bundles.iter().filter(|it| it.0 != own) {
        let mut covered = Vec::new();
        for input in runs.iter().flat_map(|it| history.recipe(*it).tables()) {
            match input.table_now(records)? {
                Some(it) if it.id == table.id || it.pin().is_lookup() => {}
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

/// Oldest first.
fn recipes_of(records: &dyn Records, run: &Run) -> Result<Vec<Recipe>> {
    let (table, seq) = (run.opened.table, run.opened.seq);
    Ok(match records.find(&keys::remake(table, seq))? {
        Some(remake) => remake.steps.into_iter().map(|it| it.1).collect(),
        None => Vec::from_iter(records.require(&keys::writer(table, seq))?.recipe().cloned()),
    })
}

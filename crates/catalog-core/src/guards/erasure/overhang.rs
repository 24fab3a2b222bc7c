//! A table that is read whole is never cut, but a run writes only its target's blocks. Where an import
//! behind such a table has changed outside those, a row that leaves a block may have nowhere to go.
//!
//! So no block may then lose rows, unless the [plans prove](crate::lineage::drift) that none has left for that reason.

use std::collections::BTreeSet;

use itertools::{Itertools, chain, iproduct};
use rebundle_model::census::ForecastQuestion;
use rebundle_model::flow::Drift;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{
    BlockRange, BlockSet, BundleSet, RunId, RunSeq, TableId, TableName, list_ranges,
};

use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::recipes::{self, onwards};
use crate::lineage::whole::add_spanned;
use crate::lineage::{applied, chains, coverage, drift, provenance, retracted};
use crate::state::censuses::Stamps;
use crate::state::provenance::{Drifts, Holes, Imports, Provenance};
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::writers::Recipe;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The `blocks` of an `import` that rows may have moved to, and that the table will not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overhang {
    import: TableName,
    blocks: BlockSet,
    /// The table may lose its rows of these all the same.
    excused: BlockSet,
    /// It does the same work, and may lose rows.
    pub command: String,
}

/// A run that is to replace rows.
struct NewRows<'a> {
    provenance: &'a Provenance,
    drifts: &'a Drifts,
    /// All that it reads, but for its target.
    tables: Vec<(TableId, TableVersion)>,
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
        let tables = recipes.iter().flat_map(Recipe::tables).map(|it| (it.id, it.version));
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
            tables: tables.filter(|it| it.0 != target.id).collect(),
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
        Ok(Some(Self { import, blocks, excused, command }))
    }

    /// Why the `target` may not have `fewer_rows` of those blocks.
    pub fn reason(&self, target: &TableName, fewer_rows: &BlockSet) -> Option<String> {
        let blocks = fewer_rows.difference(&self.excused).hull()?;
        let Self { import, command, .. } = self;
        let beyond = list_ranges(self.blocks.ranges());
        Some(format!(
            "`{target}` would lose rows of blocks {blocks}, which may have moved to blocks {beyond}: \
             `{import}` has those, but another source or the table's `--blocks` leaves them out; import \
             them for every source and refresh, or total a table that ends where `{target}` does, or run \
             the function without `--blocks`, or with a `WHERE` that leaves them out. A fix that is meant \
             to drop rows needs `--allow-shrink`: `{command}`"
        ))
    }
}

impl NewRows<'_> {
    /// The first import that has changed since that `maker` read it, in blocks that the target will not have.
    fn overhang(
        &self,
        records: &dyn Records,
        maker: &RunId,
    ) -> Result<Option<(TableName, BlockSet)>> {
        let (old, new) = (Provenance::of_run(records, maker)?.spanned, &self.provenance.spanned);
        // An edit that brings in such a table is meant to choose other rows. An update of only its own
        // table reads nothing that has changed.
        if old.is_empty() || self.tables.is_empty() {
            return Ok(None);
        }
        let changed = |id, stamps: &Stamps| {
            let then = old.iter().filter(|it| it.0 == id);
            then.fold(stamps.bundles(), |all, it| all.difference(&stamps.shared_with(it.3)))
        };
        // Nothing says in which blocks a fix of a table between has changed it.
        let is_fix = new.iter().all(|it| changed(it.0, it.3).is_empty())
            && self.has_changed_between(records, maker)?;
        for (id, name, _, stamps) in new.iter() {
            let changed = if is_fix { stamps.bundles() } else { changed(id, stamps) };
            if changed.is_empty() {
                continue;
            }
            let Some(written) = self.written_in_chain_of(records, id, stamps)? else { continue };
            let has = written.union(&self.elsewhere);
            let read = BlockRange { start: 0, end: self.drifts.end_of(id) };
            let outside = BlockSet::from(&changed).intersection(&read.into()).difference(&has);
            let later = BlockSet::from(&onwards(0)).difference(&up_to_the_end(&has));
            let mut blocks = BlockSet::default();
            if self.drifts.is_moved_by(id) {
                blocks = outside.intersection(&later);
            }
            // Sources often begin at different blocks, so only new files count before the end.
            if !is_fix && old.iter().any(|it| it.0 == id) {
                blocks = blocks.union(&outside.difference(&later));
            }
            if !blocks.is_empty() {
                let lacking = blocks.bundles().difference(&has.bundles());
                return Ok(Some((name.clone(), blocks.union(&(&lacking).into()))));
            }
        }
        Ok(None)
    }

    /// Whether it reads another version than that `maker` of a target that may move its rows.
    fn has_changed_between(&self, records: &dyn Records, maker: &RunId) -> Result<bool> {
        let old = recipes_of(records, &load::run(records, maker)?)?;
        let is_import = |id| self.provenance.spanned.iter().any(|it| it.0 == id);
        Ok(iproduct!(old.iter().flat_map(Recipe::tables), &self.tables).any(|(then, now)| {
            then.id == now.0
                && then.version != now.1
                && self.drifts.is_moved_by(then.id)
                && !is_import(then.id)
        }))
    }

    /// The blocks that it writes of an `import`'s chain. None if all its rows are of other chains, whose
    /// heights say nothing of that one's.
    fn written_in_chain_of(
        &self,
        records: &dyn Records,
        import: TableId,
        stamps: &Stamps,
    ) -> Result<Option<BlockSet>> {
        let its = chains::of(records, import, stamps)?;
        let mut own = Imports::default();
        for (id, name, dataset, stamps) in self.provenance.imports() {
            own.add(id, name, dataset, stamps.clone());
        }
        let all = BTreeSet::from_iter(own.iter().map(|it| it.0));
        let mut same = all.clone();
        let known = chains::behind(records, &own)?.into_iter().filter(|_| !its.is_empty());
        for (id, chains) in known.into_group_map_by(|it| it.import) {
            let differ = iproduct!(&chains, &its).map(|(a, b)| chains::differ(records, a, b));
            if differ.process_results(|mut it| it.all(|it| it))? {
                same.remove(&id);
            }
        }
        if same == all {
            return Ok(Some(self.written.clone()));
        }
        // An arm of a union ends with its own sources.
        let mut written = (!same.is_empty()).then(|| self.written.clone());
        for id in same {
            let mut has = BlockSet::from(&own.bundles_of(id));
            if let Some(table) = load::table_with_id(records, id)?.filter(|it| it.retired.is_none())
            {
                has = has.intersection(&coverage::of(records, &table)?.blocks);
            }
            written = written.map(|it| it.intersection(&has));
        }
        Ok(written)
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
    let tables = chain(&sources, whole).map(|it| (it.id, it.version));
    let new = NewRows {
        provenance: &provenance,
        drifts: &drifts,
        tables: tables.filter(|it| it.0 != target.id).collect(),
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

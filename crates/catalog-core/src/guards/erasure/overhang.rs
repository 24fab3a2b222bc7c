//! A run reads all of a source whose rows it groups or orders, but writes only its table's blocks.
//! Where that source has changed beyond them, a row that leaves a block may have nowhere to go.
//! So it is where another table moves the rows, and a source that lags ends the run before their new blocks.

mod lag;

use std::iter::repeat;

use rebundle_model::census::ForecastQuestion;
use rebundle_model::flow::Drift;
use rebundle_model::{BlockSet, BundleSet, RunId, RunSeq, TableName, list_ranges};

use crate::lineage::history::History;
use crate::lineage::recipes::{self, onwards};
use crate::lineage::{coverage, retracted};
use crate::state::marks::{self, Input};
use crate::state::provenance::Provenance;
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::writers::{Recipe, is_one_function};
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// The `blocks` of a `source` that rows may have moved to, and that the table will not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overhang {
    source: TableName,
    blocks: BlockSet,
    /// The table may lose its rows of these all the same.
    excused: BlockSet,
}

impl Overhang {
    /// For a `run` that replaces the rows of that `maker`.
    pub fn of(
        records: &dyn Records,
        target: &Table,
        run: &Run,
        maker: &RunId,
    ) -> Result<Option<Self>> {
        if run.repairs.is_some() || target.pin().is_lookup() {
            return Ok(None);
        }
        let (new, old) =
            (recipes_of(records, run)?, recipes_of(records, &load::run(records, maker)?)?);
        // Even a retracted block's total may count blocks that still stand.
        if let Some((source, bundles)) = of_own_total(records, (target, run), [&old, &new])? {
            return Ok(Some(Self {
                source,
                blocks: (&bundles).into(),
                excused: BlockSet::default(),
            }));
        }
        let held = Provenance::of_run(records, maker)?;
        let Some(mut found) = lag::of_run(records, run, [&old, &new], &held)? else {
            return Ok(None);
        };
        let retracted = retracted::behind(records, &held, &run.bundles)?;
        found.excused = found.excused.union(&retracted);
        Ok(Some(found))
    }

    /// Why the `target` may not have `fewer_rows` of those blocks.
    pub fn reason(&self, target: &TableName, fewer_rows: &BlockSet) -> Option<String> {
        let blocks = fewer_rows.difference(&self.excused).hull()?;
        let (source, beyond) = (&self.source, list_ranges(self.blocks.ranges()));
        Some(format!(
            "`{target}` would lose rows of blocks {blocks}, which may have moved to blocks {beyond}: \
             `{source}` has those, but another source or the table's `--blocks` leaves them out; import them \
             for every source and refresh, or run the function without `--blocks`, or with a `WHERE` that \
             leaves them out. An edit that is meant to drop rows needs `--allow-shrink`"
        ))
    }
}

/// The functions of the held rows, and of the new ones.
type Functions<'a> = [&'a [Recipe]; 2];

/// The changed bundles of a source that a function also reads whole.
fn of_own_total(
    records: &dyn Records,
    (target, run): (&Table, &Run),
    [old, new]: Functions,
) -> Result<Option<(TableName, BundleSet)>> {
    for (recipe, input) in new.iter().flat_map(|it| repeat(it).zip(moving_inputs(it))) {
        let (read, mut unchanged) = (old.iter().flat_map(moving_inputs), run.bundles.clone());
        let then = read.clone().find(|it| it.id == input.id);
        if is_edit(run, old, recipe) {
            if read.clone().next().is_none() || may_shrink(records, run)? {
                continue;
            }
            // The marks of two tables cannot be compared.
            for other in read.filter(|_| then.is_none()) {
                unchanged = unchanged.union(&marks::bundles_of(&other.marks.map()));
            }
        }
        let then = then.map(|it| marks::by_mark(&it.marks.map())).unwrap_or_default();
        let mut changed = Vec::new();
        for (mark, its) in marks::by_mark(&input.marks.map()) {
            changed.extend(then.get(&mark).map_or(its.clone(), |it| its.difference(it)).ranges());
        }
        let changed = BundleSet::covering(changed).difference(&unchanged);
        // The table was never meant to have the rows before its `--blocks`.
        let asked = recipe.asked.as_ref().and_then(|it| it.blocks.ranges().first());
        let mut changed = changed.intersection(&onwards(asked.map_or(0, |it| it.start)));
        if let (Drift::Falls, Some(last)) = (recipe.drift, run.bundles.ranges().last()) {
            changed = changed.difference(&onwards(last.end));
        }
        let mut bundles = lacking(records, target, &changed)?;
        if let Some(terms) = run.remakes.as_ref().filter(|_| !bundles.is_empty()) {
            bundles = bundles.difference(&of_other_passes(records, target, &terms.remade.recipe)?);
        }
        if !bundles.is_empty() {
            return Ok(Some((input.name.clone(), bundles)));
        }
    }
    Ok(None)
}

fn is_edit(run: &Run, old: &[Recipe], new: &Recipe) -> bool {
    run.remakes.is_none()
        && new.redo_of.is_none()
        && !old.iter().any(|it| is_one_function(&it.digest, &new.digest))
}

/// For a user's run.
fn may_shrink(records: &dyn Records, run: &Run) -> Result<bool> {
    let writer = records.require(&keys::writer(run.opened.table, run.opened.seq))?;
    Ok(records.require(&keys::progress(&writer.run))?.guard.is_none())
}

/// The bundles that a run would replace, if it may have one.
pub(super) fn watched(
    records: &dyn Records,
    question @ ForecastQuestion { reads, whole, .. }: &ForecastQuestion,
    target: &Table,
) -> Result<BundleSet> {
    let replaced = || Ok(reads.bundles.difference(&lacking(records, target, &reads.bundles)?));
    if reads.sources.iter().all(|it| it.0 != target.id) && lag::is_possible(records, question)? {
        return replaced();
    }
    for &(id, version) in reads.sources.iter().filter(|own| whole.iter().any(|it| it.id == own.0)) {
        let source = coverage::retained(records, id, version)?;
        let has = coverage::at(records, &source, version, &summaries::every_bundle())?.blocks;
        if !lacking(records, target, &has.bundles().difference(&reads.bundles))?.is_empty() {
            return replaced();
        }
    }
    Ok(BundleSet::default())
}

fn lacking(records: &dyn Records, table: &Table, bundles: &BundleSet) -> Result<BundleSet> {
    let held = summaries::at(records, table, table.version, bundles)?;
    Ok(bundles.difference(&BundleSet::covering(held.iter().map(|it| it.blocks))))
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

/// The tables that give a function its blocks, and that it reads whole too, if that can move rows.
fn moving_inputs(recipe: &Recipe) -> impl Iterator<Item = &Input> + Clone {
    let whole = recipe.whole.iter().filter(|_| recipe.drift >= Drift::Falls);
    whole.filter(|it| recipe.inputs.iter().any(|own| own.id == it.id))
}

/// Oldest first.
fn recipes_of(records: &dyn Records, run: &Run) -> Result<Vec<Recipe>> {
    let (table, seq) = (run.opened.table, run.opened.seq);
    Ok(match records.find(&keys::remake(table, seq))? {
        Some(remake) => remake.steps.into_iter().map(|it| it.1).collect(),
        None => Vec::from_iter(records.require(&keys::writer(table, seq))?.recipe().cloned()),
    })
}

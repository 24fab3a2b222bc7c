//! A run reads all of a source whose rows it groups or orders, but writes only its table's blocks.
//! Where that source has changed beyond them, a row that leaves a block may have nowhere to go.

use std::iter::repeat;

use rebundle_model::census::ShortfallQuestion;
use rebundle_model::{BlockSet, BundleSet, RunId, RunSeq, TableName, list_ranges};

use crate::lineage::coverage;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::recipes::{self, onwards};
use crate::state::marks::{self, Input};
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::writers::{Recipe, is_one_function};
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// The `bundles` of a `source` that have changed, and that the table will not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overhang {
    source: TableName,
    bundles: BundleSet,
}

impl Overhang {
    /// For a `run` that makes the rows of that `maker` again. Another function may have other rows.
    pub fn of(
        records: &dyn Records,
        target: &Table,
        run: &Run,
        maker: &RunId,
    ) -> Result<Option<Self>> {
        let mut new = moving(records, run)?;
        if new.is_empty() {
            return Ok(None);
        }
        let old = moving(records, &load::run(records, maker)?)?;
        let is_rerun = |it: &Recipe| {
            it.redo_of.is_some() || old.iter().any(|old| is_one_function(&old.digest, &it.digest))
        };
        new.retain(|it| run.remakes.is_some() || !it.is_repair && is_rerun(it));
        for (recipe, input) in new.iter().flat_map(|it| repeat(it).zip(moving_inputs(it))) {
            let then = old.iter().flat_map(moving_inputs).find(|it| it.id == input.id);
            let then = then.map(|it| marks::by_mark(&it.marks.map())).unwrap_or_default();
            let mut changed = Vec::new();
            for (mark, its) in marks::by_mark(&input.marks.map()) {
                changed
                    .extend(then.get(&mark).map_or(its.clone(), |it| its.difference(it)).ranges());
            }
            let changed = BundleSet::covering(changed).difference(&run.bundles);
            // The table was never meant to have the rows before its `--blocks`.
            let asked = recipe.asked.as_ref().and_then(|it| it.blocks.ranges().first());
            let changed = changed.intersection(&onwards(asked.map_or(0, |it| it.start)));
            let mut bundles = lacking(records, target, &changed)?;
            if let Some(terms) = run.remakes.as_ref().filter(|_| !bundles.is_empty()) {
                bundles =
                    bundles.difference(&of_other_passes(records, target, &terms.remade.recipe)?);
            }
            if !bundles.is_empty() {
                return Ok(Some(Self { source: input.name.clone(), bundles }));
            }
        }
        Ok(None)
    }

    /// Why the `target` may not lose its rows of these `blocks`.
    pub fn reason(&self, target: &TableName, blocks: &BlockSet) -> String {
        let [blocks, beyond] = [blocks.ranges(), self.bundles.ranges()].map(list_ranges);
        format!(
            "`{target}` would lose rows of blocks {blocks}, which may have moved to blocks {beyond}: \
             `{}` has those, but another source or the table's `--blocks` leaves them out; import them \
             for every source and refresh, or run the function without `--blocks`, or with a `WHERE` that \
             leaves them out",
            self.source
        )
    }
}

/// The bundles that a run would replace, if it may have one.
pub(super) fn watched(
    records: &dyn Records,
    ShortfallQuestion { reads, whole, .. }: &ShortfallQuestion,
    target: &Table,
) -> Result<BundleSet> {
    for &(id, version) in reads.sources.iter().filter(|own| whole.iter().any(|it| it.id == own.0)) {
        let source = coverage::retained(records, id, version)?;
        let has = coverage::at(records, &source, version, &summaries::every_bundle())?.blocks;
        if !lacking(records, target, &has.bundles().difference(&reads.bundles))?.is_empty() {
            return Ok(reads.bundles.difference(&lacking(records, target, &reads.bundles)?));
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

/// The tables that give a function its blocks, and that it reads whole too.
fn moving_inputs(recipe: &Recipe) -> impl Iterator<Item = &Input> {
    recipe.whole.iter().filter(|it| recipe.inputs.iter().any(|own| own.id == it.id))
}

/// Those of a run's functions whose rows can move.
fn moving(records: &dyn Records, run: &Run) -> Result<Vec<Recipe>> {
    let (table, seq) = (run.opened.table, run.opened.seq);
    let recipes: Vec<Recipe> = match records.find(&keys::remake(table, seq))? {
        Some(remake) => remake.steps.into_iter().map(|it| it.1).collect(),
        None => Vec::from_iter(records.require(&keys::writer(table, seq))?.recipe().cloned()),
    };
    Ok(recipes.into_iter().filter(|it| can_move_rows(it) && !it.keeps_blocks).collect())
}

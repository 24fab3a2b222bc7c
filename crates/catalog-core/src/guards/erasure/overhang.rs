//! A refresh reads all of a source whose rows it groups or orders, but writes only its table's blocks.
//! Where that source has changed beyond them, a row that leaves a block may have nowhere to go.

use rebundle_model::census::ShortfallQuestion;
use rebundle_model::{BlockSet, BundleSet, RunId, TableName, list_ranges};

use crate::lineage::coverage;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::state::marks::{self, Input};
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::writers::Recipe;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// The `bundles` of a `source` that have changed, and that the table will not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overhang {
    source: TableName,
    bundles: BundleSet,
}

impl Overhang {
    /// For a `run` that replaces the rows of that `maker`. A user's own run has chosen its blocks.
    pub fn of(
        records: &dyn Records,
        target: &Table,
        run: &Run,
        maker: &RunId,
    ) -> Result<Option<Self>> {
        if run.remakes.is_none() {
            return Ok(None);
        }
        let new = moving_inputs(records, run)?;
        if new.is_empty() {
            return Ok(None);
        }
        let old = moving_inputs(records, &load::run(records, maker)?)?;
        for input in new {
            let then = old.iter().find(|it| it.id == input.id);
            let then = then.map(|it| marks::by_mark(&it.marks.map())).unwrap_or_default();
            let mut changed = Vec::new();
            for (mark, its) in marks::by_mark(&input.marks.map()) {
                changed
                    .extend(then.get(&mark).map_or(its.clone(), |it| its.difference(it)).ranges());
            }
            let changed = BundleSet::covering(changed).difference(&run.bundles);
            let bundles = lacking(records, target, &changed)?;
            if !bundles.is_empty() {
                return Ok(Some(Self { source: input.name, bundles }));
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
             for every source and refresh again, or run the function again with the blocks that you want",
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

/// The tables that give a function run its blocks, and that it reads whole too.
fn moving_inputs(records: &dyn Records, run: &Run) -> Result<Vec<Input>> {
    let (table, seq) = (run.opened.table, run.opened.seq);
    let recipes: Vec<Recipe> = match records.find(&keys::remake(table, seq))? {
        Some(remake) => remake.steps.into_iter().map(|it| it.1).collect(),
        None => Vec::from_iter(records.require(&keys::writer(table, seq))?.recipe().cloned()),
    };
    let of = |Recipe { inputs, mut whole, .. }| {
        whole.retain(|it: &Input| inputs.iter().any(|own| own.id == it.id));
        whole
    };
    Ok(recipes.into_iter().filter(can_move_rows).flat_map(of).collect())
}

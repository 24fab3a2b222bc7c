//! The bundles that a refresh should make, and cannot, since a source has been pruned.
//!
//! They block their table. A pruning that would leave any is refused, so they come only of what happens later.

use itertools::Itertools;
use rebundle_model::{
    BlockRange, BlockSet, BundleSet, Problem, RunId, RunSeq, TableName, list_ranges,
};

use super::assess::{Assessor, Growth};
use super::graph::Node;
use crate::lineage::applied::Applied;
use crate::lineage::ends::pruned::functions;
use crate::lineage::ends::{Heights, Source, pruned};
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::{blocks_before, united};
use crate::lineage::{retracted, stale};
use crate::state::marks;
use crate::state::pruned::Pruned;
use crate::state::records::Dependence;
use crate::state::retractions::Retractions;
use crate::{Records, Result};

#[derive(Clone)]
pub(crate) struct Stranded {
    pub table: TableName,
    /// The pruned one.
    pub import: TableName,
    pub bundles: BundleSet,
    reason: Reason,
}

#[derive(Clone)]
enum Reason {
    Unmade,
    /// That run claims them, and they have older functions' rows.
    Unfixed(RunId),
    /// A pruning that let that pass in production `may_stand` on its user's word.
    Outdated {
        may_stand: bool,
    },
    Retracted,
    Moved,
}

impl Stranded {
    /// As `stale` lists it.
    pub(super) fn cause(&self) -> String {
        format!("it is due, but the source `{}` has been pruned", self.import)
    }

    /// What is wrong with the table.
    pub fn flaw(&self) -> String {
        let (table, blocks) = (&self.table, list_ranges(self.bundles.ranges()));
        match &self.reason {
            Reason::Unmade => format!("`{table}` lacks rows of blocks {blocks}"),
            Reason::Unfixed(run) => {
                format!("`{table}` lacks the function of run `{run}` in blocks {blocks}")
            }
            Reason::Outdated { .. } => {
                format!("`{table}` has rows of an earlier `{}` in blocks {blocks}", self.import)
            }
            Reason::Retracted => format!("`{table}` has retracted rows in blocks {blocks}"),
            Reason::Moved => format!("rows of `{table}` may have moved in blocks {blocks}"),
        }
    }

    pub(super) fn refusal(&self) -> Problem {
        let import = &self.import;
        let rerun = match self.reason {
            Reason::Unmade => "To go on without those rows, run the table's function again",
            Reason::Unfixed(_) => {
                "To keep those rows as they are, run the table's function again. If that run was \
                 an update, run it on those `--blocks`"
            }
            Reason::Outdated { may_stand: true } => {
                "To keep those rows as they are, run the table's function again"
            }
            Reason::Outdated { may_stand: false } | Reason::Retracted | Reason::Moved => {
                "Or write a new table, which has only the later blocks"
            }
        };
        Problem::conflict(format!("{}, which have been pruned from `{import}`", self.flaw())).hint(
            format!(
                "`rebundle restore {import}` undoes its changes one by one, back to the pruning. If \
                 that has expired, import all its blocks as NEW, `rebundle declare NEW --replaces \
                 {import}`, and run the function on that. {rerun}"
            ),
        )
    }
}

/// The blocks that a recipe claims and cannot write.
pub(super) struct Unwritable<'a> {
    pub blocks: BlockSet,
    /// Those before this one had been pruned when its function was run, and so were not asked for.
    pub asked_from: u64,
    pub skips_gaps: bool,
    /// All that it reads by the bundle.
    pub sources: &'a [Source],
}

impl Unwritable<'_> {
    /// Those that its sources have or had rows for, and its table does not.
    pub fn unmade(&self, records: &dyn Records, node: &Node) -> Result<BundleSet> {
        if self.blocks.is_empty() {
            return Ok(BundleSet::default());
        }
        let (mut had, mut heights) = (Vec::new(), Vec::new());
        // Without a record, the import is taken to have had all that the table has not passed over.
        let start = node.has.hull().map(|it| if self.skips_gaps { it.end } else { it.start });
        for Source { pin, blocks } in self.sources {
            let (from, record) =
                (pruned::kept_from(records, pin.0)?, Pruned::load(records, pin.0)?);
            let end = record.recorded_from.min(from);
            let unrecorded = start.filter(|it| *it < end).map(|start| BlockRange { start, end });
            let gone = record.blocks.intersection(&blocks_before(from));
            had.push(blocks.union(&gone).union(&unrecorded.into_iter().collect()));
            heights.push(Heights::of(&Pinned::load(records, *pin)?)?);
        }
        let asked = self.blocks.difference(&blocks_before(self.asked_from));
        let lacking = Growth::of(&had, &asked).sound.difference(&node.has);
        let gained =
            Heights::gained(&heights, &Pinned::now(records, &node.table), self.blocks.end())?;
        Ok(lacking.union(&gained.intersection(&self.blocks)).bundles())
    }
}

impl Node {
    /// The blocks before this one had been pruned when the functions of a `recipe` were run.
    pub(super) fn asked_from(&self, recipe: &[RunSeq]) -> u64 {
        recipe.iter().filter_map(|it| self.history.recipe(*it).pruned_until).max().unwrap_or(0)
    }

    /// The bundles that the runs which claim them have said they leave as they are.
    fn spared(&self) -> BundleSet {
        let each = self.recipes.bundles.iter();
        united(
            each.map(|(runs, its)| {
                its.intersection(&blocks_before(self.asked_from(runs)).bundles())
            }),
        )
    }
}

impl Assessor<'_> {
    /// Among the bundles that a table has `kept` from pruned blocks, and those that are `unmade` there.
    pub(super) fn stranded(
        &self,
        records: &dyn Records,
        (node, applied): (&Node, &[Applied]),
        [kept, unmade]: [&BundleSet; 2],
    ) -> Result<Option<Stranded>> {
        let imports = node.imports().unique_by(|it| it.id);
        let imports = imports.map(|it| Result::Ok((pruned::kept_from(records, it.id)?, it)));
        let imports: Vec<_> = imports.filter_ok(|it| it.0 > 0).try_collect()?;
        let Some(&(until, highest)) = imports.iter().max_by_key(|it| it.0) else { return Ok(None) };
        let stranded = |import: &TableName, bundles: BundleSet, reason| {
            let (table, import) = (node.table.name.clone(), import.clone());
            (!bundles.is_empty()).then_some(Stranded { table, import, bundles, reason })
        };
        let (whole, read): (Vec<_>, Vec<_>) =
            stale::direct(node.table.id, applied).into_iter().partition(|it| it.is_whole);
        for &(from, import) in &imports {
            let record = Pruned::load(records, import.id)?;
            let (last, unchecked) =
                (record.marks.map(), blocks_before(record.recorded_from.min(from)).bundles());
            let recorded = marks::bundles_of(&last)
                .intersection(&blocks_before(from).bundles())
                .difference(&node.spared().intersection(&unchecked));
            let own = read.iter().filter(|it| node.source(&it.input) == Some(import));
            let outdated = own.map(|it| {
                let own =
                    it.within(&recorded.intersection(&BundleSet::covering([it.input.read()])));
                if it.input.id == import.id { own.changed(&last) } else { own.bundles }
            });
            let outdated = united(outdated);
            let may_stand = outdated.difference(&unchecked).is_empty();
            if let Some(found) = stranded(&import.name, outdated, Reason::Outdated { may_stand }) {
                return Ok(Some(found));
            }
        }
        let (mut sources, mut changed) = (self.sources(records), [Vec::new(), Vec::new()]);
        let (name, rows) = (&highest.name, (&node.history, &node.bases));
        if let Some((run, bundles)) =
            functions::owed(records, rows, &node.recipes, kept)?.pop_last()
        {
            return Ok(stranded(name, bundles, Reason::Unfixed(node.history.get(run).run.clone())));
        }
        if !whole.is_empty() && pruned::has_moving_rows(&Pinned::now(records, &node.table), kept)? {
            let mut moved = BundleSet::default();
            for it in whole.iter().map(|it| it.within(kept)).filter(|it| !it.bundles.is_empty()) {
                let source = node.source(&it.input).map(|it| &self.assessed[&it.id]);
                let is_stale = source.is_some_and(|it| !it.stale.is_empty());
                let changed = if is_stale { it.bundles } else { sources.changed_since(&it)? };
                moved = moved.union(&changed);
            }
            if !moved.is_empty() {
                return Ok(stranded(name, moved, Reason::Moved));
            }
        }
        for it in read.iter().map(|it| it.within(kept)).filter(|it| !it.bundles.is_empty()) {
            let Dependence { bundles, input, .. } = &it;
            let Some(source) = node.source(input) else { continue };
            let stale = self.assessed[&source.id].stale.intersection(bundles);
            changed[usize::from(source.is_import())]
                .push(sources.changed_since(&it)?.union(&stale));
        }
        let [in_tables, in_imports] = changed.map(united);
        let changed = in_tables.union(&in_imports);
        if changed.is_empty() {
            return Ok(stranded(name, unmade.clone(), Reason::Unmade));
        } else if pruned::moves_rows_from(&Pinned::now(records, &node.table), until)? {
            return Ok(stranded(name, changed, Reason::Moved));
        }
        let mut orphaned = BlockSet::default();
        for state in Pinned::now(records, &node.table).provenance(&changed)?.states() {
            // A table between may have come through an old reorg with the same rows, and changed for another reason.
            let retractions = Retractions::load(records, state.0)?;
            let recent = retractions.standing().map(|it| it.blocks).filter(|it| it.end >= until);
            let suspect = in_tables.intersection(&BundleSet::covering(recent)).union(&in_imports);
            let suspect = BlockSet::from(&suspect);
            orphaned = orphaned
                .union(&suspect.difference(&retracted::unchanged(records, state, &suspect)?));
        }
        Ok(stranded(name, orphaned.bundles(), Reason::Retracted)
            .or_else(|| stranded(name, unmade.clone(), Reason::Unmade)))
    }
}

//! What a refresh makes of a table while other runs are at work on it, or on tables above it.
//!
//! It makes the new blocks at once, and leaves the other bundles that those runs will change until they have
//! ended. A rerun at work claims only the bundles that it has written, so new ones get the standing function.
//! Where new blocks cannot be made by themselves, the whole table waits.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::refresh::Deferral;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId};

use super::assess::Assessment;
use super::graph::Node;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::{Bases, History};
use crate::lineage::recipes::{self, Recipes, onwards};
use crate::lineage::retracted;
use crate::state::keys;
use crate::state::provenance::Provenance;
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::thresholds::lowered;
use crate::{Records, Result};

/// Another refresh's run of at most so many bundles will soon have ended, and is waited for.
const SHORT_REMAKE: u64 = 100;

/// The runs at work on each table.
#[derive(Default)]
pub(super) struct AtWork {
    by_table: BTreeMap<TableId, Writers>,
    pub unopened: BTreeSet<RunId>,
}

#[derive(Clone, Default)]
pub(super) struct Writers(BTreeMap<RunId, Run>);

impl AtWork {
    /// A stopped run may be open too, so only the scheduler knows which `runs` are at work.
    pub fn load(records: &dyn Records, runs: &BTreeSet<RunId>) -> Result<Self> {
        let found = records.find_many(runs.iter().map(keys::run))?;
        let progress = records.find_many(runs.iter().map(keys::progress))?;
        let mut all = Self::default();
        for (id, both) in runs.iter().zip(found.into_iter().zip(progress)) {
            let (Some(run), Some(progress)) = both else {
                all.unopened.insert(id.clone());
                continue;
            };
            if !progress.closed && progress.settled < run.bundles.len() {
                all.by_table.entry(run.opened.table).or_default().0.insert(id.clone(), run);
            }
        }
        Ok(all)
    }

    pub fn on(&self, table: TableId) -> Writers {
        self.by_table.get(&table).cloned().unwrap_or_default()
    }
}

impl Writers {
    /// Users' runs that replace their bundles' rows without reading them.
    pub fn reruns(&self) -> BTreeSet<RunSeq> {
        self.0.values().filter(|it| it.is_rerun()).map(|it| it.opened.seq).collect()
    }

    /// Those of the table without its reruns, but for the bundles that have their rows.
    pub fn recipes(
        &self,
        records: &dyn Records,
        history: &History,
        bases: &Bases,
    ) -> Result<Recipes> {
        let reruns = self.reruns();
        let mut recipes = recipes::without(records, history, &reruns)?;
        for run in reruns {
            let mut own = bases.bundles(&every_bundle(), |basis| basis[basis.len() - 1] == run);
            for (recipe, its) in &mut recipes.bundles {
                match recipe[recipe.len() - 1] < run {
                    true => *its = its.difference(&own),
                    false => own = own.difference(its),
                }
            }
            recipes.unknown.iter_mut().for_each(|it| it.bundles = it.bundles.difference(&own));
            recipes.bundles.insert(vec![run], own);
            recipes.unfinished.insert(run);
        }
        recipes.bundles.retain(|_, its| !its.is_empty());
        recipes.unknown.retain(|it| !it.bundles.is_empty());
        Ok(recipes)
    }
}

/// How runs at work bear on a table.
#[derive(Default)]
pub(super) struct Company {
    /// Those on it and above it that its passes may go beside.
    pub runs: BTreeMap<RunId, RunSeq>,
    /// The bundles that are yet to change, by those runs or for what was left until later above it.
    owed: BundleSet,
    /// Those of its stale bundles that are left until later.
    pub deferred: BundleSet,
    pub deferral: Option<Deferral>,
}

/// A table that it reads, and whether it reads that whole.
pub(super) type Above<'a> = (&'a Table, &'a Company, bool);

impl Company {
    /// With `only_new`, all but the new bundles are left, whatever is at work.
    pub fn of(
        (node, found): (&Node, &Assessment),
        above: &[Above],
        only_new: bool,
        new: impl FnOnce() -> Result<BundleSet>,
    ) -> Result<Self> {
        let above = above.iter().filter(|it| !it.1.owed.is_empty()).collect_vec();
        let is_whole = node.table.pin().is_lookup() || node.has_recipe(can_move_rows);
        let only_new = only_new && !is_whole;
        if node.writers.0.is_empty() && above.is_empty() && !only_new {
            return Ok(Self::default());
        }
        let new = new()?;
        let mut own = Self {
            owed: if only_new { every_bundle() } else { BundleSet::default() },
            ..Self::default()
        };
        let is_long = |it: &BundleSet| it.len() > lowered(SHORT_REMAKE);
        for (id, Run { bundles, opened, remakes, .. }) in &node.writers.0 {
            if remakes.is_none()
                || is_long(&bundles.difference(&new)) && !is_long(&bundles.intersection(&new))
            {
                own.runs.insert(id.clone(), opened.seq);
                own.owed = own.owed.union(bundles);
            }
        }
        for (_, its, _) in &above {
            own.runs.extend(its.runs.clone());
            own.owed = own.owed.union(&its.owed);
        }
        if own.owed.is_empty() {
            return Ok(own);
        }
        let waits = |(table, its, is_read_whole): &&Above| match its.deferral {
            Some(Deferral::All(_)) => Some(format!("its source `{}` does", table.name)),
            _ => is_read_whole.then(|| format!("it reads `{}` whole", table.name)),
        };
        let why = is_whole.then(|| MOVING.into()).or_else(|| above.iter().find_map(waits));
        let why = why.or_else(|| own.obstacle(node, found).map(Into::into));
        let awaited = match own.runs.keys().map(|it| format!("`{it}`")).collect_vec()[..] {
            [] => "an earlier refresh".into(),
            [ref run] => format!("run {run}"),
            ref runs => format!("runs {}", runs.join(", ")),
        };
        own.deferral = Some(match why {
            Some(why) => {
                (own.owed, own.deferred) = (every_bundle(), found.stale.clone());
                Deferral::All(format!("it waits for {awaited}, since {why}"))
            }
            None => {
                own.deferred = found.stale.intersection(&own.owed).difference(&new);
                Deferral::AllButNew(format!("it waits for {awaited}"))
            }
        });
        Ok(own)
    }

    /// Why no new block can be made beside its runs.
    fn obstacle(&self, node: &Node, found: &Assessment) -> Option<&'static str> {
        let Node { history, recipes, writers, .. } = node;
        if writers.0.values().any(|it| it.remakes.is_none() && !it.is_rerun()) {
            return Some("an update or an undo builds on the rows that the table has");
        } else if !found.surplus.is_empty() && !self.runs.is_empty() {
            return Some(REMOVAL);
        }
        let (reruns, has) = (writers.reruns(), node.bases.bundles(&every_bundle(), |_| true));
        // Without the reruns, a later run that has stopped may seem the first to have asked for their blocks.
        let stands = |run| !recipes.unfinished.contains(run) || Some(run) < reruns.first();
        let claims = recipes.bundles.iter().filter(|it| stands(&it.0[0])).map(|it| it.1);
        let claimed = BundleSet::covering(claims.flat_map(BundleSet::ranges).copied());
        let end = has.ranges().last().map_or(0, |it| it.end);
        reruns.iter().find_map(|&run| {
            let recipe = history.recipe(run);
            let asked = recipe.asked.as_ref().map(|it| it.blocks.intersection(&onwards(end)));
            let is_built_on = history.standing().any(|(it, its)| it.seq > run && its.is_update)
                || recipes.chosen.iter().any(|it| it.0.recipe.contains(&run));
            if can_move_rows(recipe) {
                Some(MOVING)
            } else if !recipe.left_behind.is_empty() {
                Some(REMOVAL)
            } else if claimed.is_empty()
                || asked.is_none_or(|it| !it.difference(&claimed).is_empty())
            {
                Some("no finished run has given the table a function for new blocks")
            } else {
                is_built_on.then_some("a later command builds on its function")
            }
        })
    }
}

const MOVING: &str = "rows can move between its bundles";
const REMOVAL: &str = "bundles are to be removed";

/// Those that got their rows beside a rerun, and whose recipe has since come to have its function.
pub(super) fn unfixed(node: &Node) -> BundleSet {
    let mut found = BundleSet::default();
    for (run, made) in node.bases.made_beside() {
        let claims = node.recipes.bundles.iter().filter(|it| it.0.contains(run));
        found = claims.fold(found, |all, it| all.union(&it.1.intersection(made)));
    }
    found
}

/// Those of these `bundles` that were made from blocks which have been retracted since.
pub(super) fn reorganised(
    records: &dyn Records,
    table: &Table,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let mut found = BundleSet::default();
    for (maker, its) in summaries::by_maker(&summaries::held(records, table.id, bundles)?) {
        let behind = Provenance::of_run(records, maker)?;
        found = found.union(&retracted::behind(records, &behind, &its)?.bundles());
    }
    Ok(found)
}

/// The standing runs that asked for bundles which a refresh has made beside them.
pub(crate) fn made_beside(history: &History, bases: &Bases) -> Vec<RunId> {
    let runs = history.standing().filter(|(writer, recipe)| {
        let both = bases.made_beside().get(&writer.seq).zip(recipe.asked.as_ref());
        both.is_some_and(|(made, asked)| made.intersects(&asked.blocks))
    });
    runs.map(|it| it.0.run.clone()).collect()
}

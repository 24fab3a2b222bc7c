//! The functions behind some rows, each with what it read: as a user's run, or in a remake.

use rebundle_model::{BundleSet, RunId, RunSeq, TableId, UnixMillis};

use crate::lineage::history::{Bases, History};
use crate::state::records::{Table, TableKind};
use crate::state::remakes::Remake;
use crate::state::store::Typed;
use crate::state::writers::Recipe;
use crate::state::{keys, summaries};
use crate::{Records, Result};

pub(crate) struct Applied {
    /// The user's run whose function it is.
    pub run: RunSeq,
    pub recipe: Recipe,
    pub bundles: BundleSet,
    /// The remake that applied it, as which of its steps, and with which `now()`.
    pub remake: Option<(RunId, usize, UnixMillis)>,
}

impl Applied {
    /// The `now()` that had a say in its rows, if any is known to.
    pub fn clock(&self) -> Option<UnixMillis> {
        clock(&self.recipe, self.remake.as_ref().map(|it| it.2))
    }
}

/// Likewise, for a user's run or for a step of a remake with that time.
pub(crate) fn clock(recipe: &Recipe, remade_at: Option<UnixMillis>) -> Option<UnixMillis> {
    match &recipe.asked {
        Some(asked) => asked.clock.map(|own| remade_at.unwrap_or(own)),
        None => remade_at.filter(|_| recipe.may_read_clock == Some(true)),
    }
}

/// Likewise, for any step of a remake.
pub(crate) fn clock_of(remake: &Remake) -> Option<UnixMillis> {
    remake.steps.iter().find_map(|it| clock(&it.1, Some(remake.at)))
}

/// Those behind a table's present rows. An import has none.
pub(crate) fn present(records: &dyn Records, table: &Table) -> Result<Vec<Applied>> {
    if matches!(table.kind, TableKind::Imported(_)) {
        return Ok(Vec::new());
    }
    let history = History::load(records, table.id)?;
    of(records, &history, &history.bases(&summaries::current(records, table)?))
}

/// In each bundle, in the order in which they were applied.
pub(crate) fn of(records: &dyn Records, history: &History, bases: &Bases) -> Result<Vec<Applied>> {
    let (runs, remade): (Vec<_>, Vec<_>) =
        bases.by_maker().into_iter().partition(|(run, _)| history.find(*run).is_some());
    let remakes = records.find_many(remade.iter().map(|it| keys::remake(history.table, it.0)))?;
    let mut all = Vec::new();
    // A remake reads no rows of its own table, so it is the lowest.
    for ((seq, bundles), remake) in remade.into_iter().zip(remakes) {
        let Remake { run: id, at, steps } = remake.unwrap_or_else(|| panic!("no run {seq}"));
        all.extend(steps.into_iter().enumerate().map(|(step, (run, recipe))| Applied {
            run,
            recipe,
            bundles: bundles.clone(),
            remake: Some((id.clone(), step, at)),
        }));
    }
    let own = |(run, bundles)| Applied {
        run,
        recipe: history.recipe(run).clone(),
        bundles,
        remake: None,
    };
    all.extend(runs.into_iter().map(own));
    Ok(all)
}

/// The run or remake that a mark in a table stands for. None in an import.
pub(crate) fn marker(records: &dyn Records, table: TableId, mark: RunSeq) -> Result<Option<RunId>> {
    Ok(match records.find(&keys::writer(table, mark))? {
        Some(writer) => Some(writer.run),
        None => records.find(&keys::remake(table, mark))?.map(|it| it.run),
    })
}

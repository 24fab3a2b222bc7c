//! The functions behind some rows, each with what it read: as a user's run, or in a remake.

use std::ops::Deref;
use std::sync::Arc;

use rebundle_model::{BundleSet, RunId, RunSeq, TableId, UnixMillis};

use crate::lineage::history::{Bases, History};
use crate::state::keys;
use crate::state::remakes::Remake;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::writers::{Recipe, Writer};
use crate::{Records, Result};

pub(crate) struct Applied {
    /// The user's run whose function it is.
    pub run: RunSeq,
    /// That run, or the remake that applied it.
    pub by: RunId,
    pub recipe: AppliedRecipe,
    pub bundles: BundleSet,
    /// That remake again, as which of its steps, and with which `now()`.
    pub remake: Option<(RunId, usize, UnixMillis)>,
}

pub(crate) enum AppliedRecipe {
    OfRun(Box<Recipe>),
    /// A plan has one for each earlier refresh, so it is not copied.
    OfRemake {
        remake: Arc<Remake>,
        step: usize,
    },
}

impl Deref for AppliedRecipe {
    type Target = Recipe;

    fn deref(&self) -> &Recipe {
        match self {
            Self::OfRun(recipe) => recipe,
            Self::OfRemake { remake, step } => &remake.steps[*step].1,
        }
    }
}

impl Applied {
    fn of_run(writer: &Writer, bundles: BundleSet) -> Option<Self> {
        let recipe = AppliedRecipe::OfRun(Box::new(writer.recipe()?.clone()));
        Some(Self { run: writer.seq, by: writer.run.clone(), recipe, bundles, remake: None })
    }

    fn of_remake(remake: Arc<Remake>, bundles: BundleSet) -> impl Iterator<Item = Self> {
        (0..remake.steps.len()).map(move |step| Self {
            run: remake.steps[step].0,
            by: remake.run.clone(),
            recipe: AppliedRecipe::OfRemake { remake: remake.clone(), step },
            bundles: bundles.clone(),
            remake: Some((remake.run.clone(), step, remake.at)),
        })
    }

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

/// Those of the run or remake that a `mark` in a table stands for, oldest first. An undo has none.
pub(crate) fn by(records: &dyn Records, table: TableId, mark: RunSeq) -> Result<Vec<Applied>> {
    if let Some(writer) = records.find(&keys::writer(table, mark))? {
        return Ok(Vec::from_iter(Applied::of_run(&writer, writer.bundles.clone())));
    }
    let remake = records.find_shared([keys::remake(table, mark)])?;
    Ok(remake.into_iter().flatten().flat_map(|it| Applied::of_remake(it, every_bundle())).collect())
}

/// In each bundle, in the order in which they were applied.
pub(crate) fn of(records: &dyn Records, history: &History, bases: &Bases) -> Result<Vec<Applied>> {
    let (runs, remade): (Vec<_>, Vec<_>) =
        bases.by_maker().into_iter().partition(|(run, _)| history.find(*run).is_some());
    let remakes = records.find_shared(remade.iter().map(|it| keys::remake(history.table, it.0)))?;
    let mut all = Vec::new();
    // A remake reads no rows of its own table, so it is the lowest.
    for ((seq, bundles), remake) in remade.into_iter().zip(remakes) {
        let remake = remake.unwrap_or_else(|| panic!("no run {seq}"));
        all.extend(Applied::of_remake(remake, bundles));
    }
    all.extend(runs.into_iter().filter_map(|(run, its)| Applied::of_run(history.get(run), its)));
    Ok(all)
}

/// The run or remake that a mark in a table stands for. None in an import.
pub(crate) fn marker(records: &dyn Records, table: TableId, mark: RunSeq) -> Result<Option<RunId>> {
    Ok(match records.find(&keys::writer(table, mark))? {
        Some(writer) => Some(writer.run),
        None => records.find(&keys::remake(table, mark))?.map(|it| it.run),
    })
}

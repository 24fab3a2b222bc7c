//! The record of each run that has written a target. [`crate::lineage::history`] says what they add up to.

use std::collections::BTreeMap;

use rangemap::RangeMap;
use rebundle_model::plan::Meanings;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::inputs::Input;
use crate::state::keys::{self, Key};
use crate::state::records::Run;

/// One run in its target's history. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Writer {
    pub run: RunId,
    pub seq: RunSeq,
    pub bundles: BundleSet,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Function(Recipe),
    /// Undoes that run. If it was a rollback or a restore, that brings back what it undid.
    Rollback(RunSeq),
    /// Undoes all that has happened since that run.
    Restore(RunSeq),
}

/// What a function run makes its rows with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recipe {
    pub digest: String,
    /// It reads its own target, so its rows rest on those that they replace.
    pub is_update: bool,
    /// Empty for a run of format 1, which recorded none.
    pub inputs: Vec<Input>,
    /// The run of this table whose function it applies again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo_of: Option<RunSeq>,
    /// The run that it redoes, if that wrote another table. None before format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo_from: Option<RunId>,
    /// False under formats 1 and 2, which did not tell a redo from another run of its function.
    #[serde(default)]
    pub tells_origin: bool,
    /// It makes that run's damaged rows again, and so its own are no newer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repair: bool,
    /// None before format 4.
    #[serde(default)]
    pub meanings: Option<Meanings>,
    /// False before format 5, when an ancestry had no more than the records behind it said.
    #[serde(default)]
    pub is_traced: bool,
}

impl Recipe {
    /// Whether one text would surely give both runs the same rows.
    pub(crate) fn shares_meaning(&self, other: &Self) -> bool {
        let meanings = |it: &Self| {
            // Format 3 came with meaning 1.
            let own = it.tells_origin.into();
            it.meanings.unwrap_or(Meanings { oldest: own, own })
        };
        meanings(self).overlap(meanings(other))
    }
}

/// A function run, kept under its function's digest. Unlike its [`Writer`], it outlasts its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Application {
    pub table: TableId,
    pub seq: RunSeq,
    pub bundles: BundleSet,
}

impl Application {
    /// With each of its keys. None for an undo.
    pub(crate) fn of(run: &Run) -> impl Iterator<Item = (Key<Self>, Self)> {
        let (table, seq) = (run.opened.table, run.opened.seq);
        let hashes = hashes(&run.digest).filter(|_| run.rolls_back.is_none());
        hashes.map(move |it| {
            (keys::application(it, seq), Self { table, seq, bundles: run.bundles.clone() })
        })
    }
}

/// The parts of a run's digest. The first covers its function and all that the check fixed for it.
/// Since format 4, a Python run has a second, of its function alone.
pub(crate) fn hashes(digest: &str) -> impl Iterator<Item = &str> {
    digest.split('+')
}

/// Whether runs with these digests have one function, whatever columns and packages each got.
pub(crate) fn is_one_function(digest: &str, other: &str) -> bool {
    hashes(digest).zip(hashes(other)).any(|(own, its)| own == its)
}

/// Whether they also got the same columns and packages, and so make the same rows.
pub(crate) fn is_one_build(digest: &str, other: &str) -> bool {
    hashes(digest).next() == hashes(other).next()
}

impl Writer {
    /// What follows from a run's own record. It outlasts its table, and is all that format 1 knew.
    pub(crate) fn outline(id: &RunId, run: &Run) -> Self {
        let is_undone =
            |subject| run.opened.undoing.as_ref().is_none_or(|it| it.runs.contains(subject));
        let act = match &run.rolls_back {
            Some((subject, seq)) if is_undone(subject) => Act::Rollback(*seq),
            Some((_, seq)) => Act::Restore(*seq),
            None => Act::Function(Recipe {
                digest: run.digest.clone(),
                is_update: run.builds_on_target(),
                ..Recipe::default()
            }),
        };
        Self { run: id.clone(), seq: run.opened.seq, bundles: run.bundles.clone(), act }
    }

    /// Whether it is a function run that recorded no inputs, or the outline of one.
    pub(crate) fn is_of_format_1(&self) -> bool {
        self.recipe().is_some_and(|it| !it.tells_origin && it.inputs.is_empty())
    }

    pub fn recipe(&self) -> Option<&Recipe> {
        match &self.act {
            Act::Function(recipe) => Some(recipe),
            Act::Rollback(_) | Act::Restore(_) => None,
        }
    }
}

/// Takes a run that may have been a redo for one: it applies the function of an earlier run to the same
/// rows, within that run's blocks. For an update, those are rows that another redo has made again. To miss one would leave rows behind that a rollback is to undo.
pub(crate) fn presume_origins(writers: &mut BTreeMap<RunSeq, Writer>) {
    // For each function, the last run that applied it to each block.
    let mut last = BTreeMap::<String, RangeMap<u64, RunSeq>>::new();
    let mut tops = RangeMap::<u64, RunSeq>::new();
    let is_unsure = |it: &&Writer| it.recipe().is_some_and(|it| !it.tells_origin);
    for seq in writers.values().filter(is_unsure).map(|it| it.seq).collect::<Vec<_>>() {
        let recipe = |seq: &RunSeq| writers[seq].recipe().expect("it has a function");
        let (bundles, own) = (&writers[&seq].bundles, recipe(&seq));
        let last = last.entry(own.digest.clone()).or_default();
        let origins = |runs: &RangeMap<u64, RunSeq>| {
            let first = bundles.ranges().first().and_then(|it| runs.get(&it.start)).copied();
            std::iter::successors(first, |it| recipe(it).redo_of)
        };
        let (top, oldest) = (origins(&tops).next(), origins(&tops).last());
        // Only format 1, which recorded no inputs, let an update be redone.
        let is_repair_of = |it: RunSeq| {
            let is_between = oldest < Some(it) && Some(it) < top;
            own.inputs.is_empty() && is_between && *bundles != writers[&it].bundles
        };
        let origin = origins(last).find(|it| {
            let mut sources = recipe(it).inputs.iter().zip(&own.inputs);
            bundles.difference(&writers[it].bundles).is_empty()
                && (!own.is_update || is_repair_of(*it))
                && sources.all(|(its, own)| its.has_same_rows(own, bundles))
        });
        for runs in [last, &mut tops] {
            runs.extend(bundles.ranges().iter().map(|it| (it.start..it.end, seq)));
        }
        if let Some(Writer { act: Act::Function(recipe), .. }) = writers.get_mut(&seq) {
            recipe.redo_of = origin;
        }
    }
}

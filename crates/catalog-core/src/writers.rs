//! The runs that have written each target, and which of them are rolled back.
//!
//! That is never stored. It follows from the table's rollbacks and restores, taken in the order of
//! runs, so it is the same however far each of them got.

use std::collections::BTreeMap;

use rebundle_model::api::undo::InputVersion;
use rebundle_model::catalog_link::Intent;
use rebundle_model::state::{Change, Record};
use rebundle_model::{BundleId, BundleSet, RunId, RunSeq, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::Input;
use crate::records::Run;
use crate::store::Typed;
use crate::{Records, Result, keys};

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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recipe {
    pub digest: String,
    /// It reads its own target, so its rows rest on those that they replace.
    pub is_update: bool,
    /// Empty for a run of format 1, which recorded none.
    pub inputs: Vec<Input>,
    /// The tables that every bundle saw whole. Their marks are over all their blocks, so a lookup
    /// has none, and only its version tells.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lookups: Vec<Input>,
    #[serde(default)]
    pub intent: Intent,
}

impl Recipe {
    pub fn versions(&self) -> Vec<InputVersion> {
        let shown = |whole| {
            move |it: &Input| InputVersion { table: it.name.clone(), version: it.version, whole }
        };
        self.inputs.iter().map(shown(false)).chain(self.lookups.iter().map(shown(true))).collect()
    }
}

/// Function runs, each with whether it is to count as rolled back.
type Effects = Vec<(RunSeq, bool)>;

pub struct Writers {
    pub table: TableId,
    all: BTreeMap<RunSeq, Writer>,
    /// Of each rollback and restore.
    effects: BTreeMap<RunSeq, Effects>,
    /// For a function run, each rollback or restore that had a say on it, oldest first.
    verdicts: BTreeMap<RunSeq, Vec<(RunSeq, bool)>>,
}

impl Writer {
    pub fn recipe(&self) -> Option<&Recipe> {
        match &self.act {
            Act::Function(recipe) => Some(recipe),
            Act::Rollback(_) | Act::Restore(_) => None,
        }
    }
}

impl Writers {
    pub fn load(records: &dyn Records, table: TableId) -> Result<Self> {
        let (all, effects, verdicts) = Default::default();
        let mut writers = Self { table, all, effects, verdicts };
        for writer in records.all(keys::writers_after(table, RunSeq(0)))? {
            let effects = writers.effects_of(&writer.act);
            for (run, is_undone) in &effects {
                writers.verdicts.entry(*run).or_default().push((writer.seq, *is_undone));
            }
            if writer.recipe().is_none() {
                writers.effects.insert(writer.seq, effects);
            }
            writers.all.insert(writer.seq, writer);
        }
        Ok(writers)
    }

    fn effects_of(&self, act: &Act) -> Effects {
        match *act {
            Act::Function(_) => Vec::new(),
            Act::Rollback(undone) => match self.effects.get(&undone) {
                Some(effects) => {
                    effects.iter().map(|(run, is_undone)| (*run, !is_undone)).collect()
                }
                None => vec![(undone, true)],
            },
            Act::Restore(to) => (self.functions().map(|(writer, _)| writer.seq))
                .map(|run| (run, run > to || self.undoer_as_of(run, to).is_some()))
                .filter(|(run, is_undone)| *is_undone != self.undoer(*run).is_some())
                .collect(),
        }
    }

    fn undoer_as_of(&self, run: RunSeq, moment: RunSeq) -> Option<&Writer> {
        let (by, is_undone) = self.verdicts.get(&run)?.iter().rfind(|(by, _)| *by <= moment)?;
        is_undone.then(|| &self.all[by])
    }

    /// The rollback or restore by which a function run is now undone.
    pub fn undoer(&self, run: RunSeq) -> Option<&Writer> {
        self.undoer_as_of(run, RunSeq(u64::MAX))
    }

    /// The later run that has reversed this one, whatever its kind.
    pub fn reverser(&self, run: RunSeq) -> Option<&Writer> {
        let Some(effects) = self.effects.get(&run) else { return self.undoer(run) };
        effects.iter().find_map(|(function, is_undone)| {
            let (by, is_undone_now) = self.verdicts[function].last()?;
            (is_undone_now != is_undone).then(|| &self.all[by])
        })
    }

    /// A function run that rolling `run` back would undo or bring back, though it is as it is by the
    /// deed of another rollback or restore; and that other. One that repeats a verdict did no deed.
    pub fn overruled_by_undoing(&self, run: RunSeq) -> Option<(&Writer, &Writer)> {
        self.effects.get(&run)?.iter().find_map(|(function, is_undone)| {
            let verdicts = self.verdicts[function].iter().rev();
            let (doer, _) = verdicts.take_while(|(_, it)| it == is_undone).last()?;
            // Rolling back the rollback of `run` puts `run` in force again.
            let mut chain = std::iter::successors(Some(*doer), |it| match self.all[it].act {
                Act::Rollback(undone) => Some(undone),
                Act::Function(_) | Act::Restore(_) => None,
            });
            (!chain.any(|it| it == run)).then(|| (&self.all[function], &self.all[doer]))
        })
    }

    pub fn get(&self, run: RunSeq) -> &Writer {
        &self.all[&run]
    }

    /// None while the table is being purged.
    pub fn find(&self, run: RunSeq) -> Option<&Writer> {
        self.all.get(&run)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Writer> {
        self.all.values()
    }

    fn functions(&self) -> impl DoubleEndedIterator<Item = (&Writer, &Recipe)> {
        self.iter().filter_map(|writer| Some((writer, writer.recipe()?)))
    }

    /// The function runs that are not rolled back, newest first.
    pub fn standing(&self) -> impl Iterator<Item = (&Writer, &Recipe)> {
        self.functions().rev().filter(|(writer, _)| self.undoer(writer.seq).is_none())
    }

    pub fn standing_in(&self, bundle: BundleId) -> impl Iterator<Item = (&Writer, &Recipe)> {
        self.standing().filter(move |(writer, _)| writer.bundles.contains(bundle))
    }
}

/// Format 1 had only the runs' own records.
pub fn from_format_1((key, value): &Record) -> std::result::Result<Vec<Change>, String> {
    let run: Run = serde_json::from_slice(value).map_err(|error| error.to_string())?;
    let id = key.trim_start_matches("run/").parse().map_err(|_| "it names no run")?;
    let (table, seq) = (run.opened.table, run.opened.seq);
    let act = match run.rolls_back {
        Some((_, undone)) => Act::Rollback(undone),
        None => {
            let is_update = run.sources.contains(&table);
            let (inputs, lookups, intent) = Default::default();
            Act::Function(Recipe { digest: run.digest, is_update, inputs, lookups, intent })
        }
    };
    let writer = Writer { run: id, seq, bundles: run.bundles, act };
    Ok(vec![Change::put(keys::writer(table, seq).into(), &writer)])
}

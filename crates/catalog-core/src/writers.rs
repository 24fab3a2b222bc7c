//! The record of each run that has written a target. [`crate::history`] says what they add up to.

use rebundle_model::state::{Change, Record};
use rebundle_model::{BundleSet, RunId, RunSeq};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::keys;
use crate::lineage::Input;
use crate::records::Run;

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
    /// The run of this table whose function it applies again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo_of: Option<RunSeq>,
    /// It makes that run's damaged rows again, and so its own are no newer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repair: bool,
}

impl Writer {
    pub fn recipe(&self) -> Option<&Recipe> {
        match &self.act {
            Act::Function(recipe) => Some(recipe),
            Act::Rollback(_) | Act::Restore(_) => None,
        }
    }
}

/// Format 1 had only the runs' own records.
pub fn from_format_1((key, value): &Record) -> Result<Vec<Change>, String> {
    let run: Run = serde_json::from_slice(value).map_err(|error| error.to_string())?;
    let id = key.trim_start_matches("run/").parse().map_err(|_| "it names no run")?;
    let (table, seq) = (run.opened.table, run.opened.seq);
    let act = match run.rolls_back {
        Some((_, undone)) => Act::Rollback(undone),
        None => {
            let is_update = run.sources.contains(&table);
            let (inputs, redo_of, is_repair) = Default::default();
            Act::Function(Recipe { digest: run.digest, is_update, inputs, redo_of, is_repair })
        }
    };
    let writer = Writer { run: id, seq, bundles: run.bundles, act };
    Ok(vec![Change::put(keys::writer(table, seq).into(), &writer)])
}

//! A run, its jobs, and its entry in its table's history.

use rebundle_model::{BlockRange, BundleId, BundleSet, RunId, RunSeq, TableId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::keys;
use super::marks::Input;
use crate::Result;
use crate::txn::{Txn, under};

#[derive(Deserialize)]
pub struct Run {
    submit: Submit,
    pub opened: Opened,
    pub digest: String,
    pub bundles: BundleSet,
    pub sources: Vec<TableId>,
    /// The run that a rollback undoes, or that a restore goes back to.
    pub rolls_back: Option<(RunId, RunSeq)>,
    /// The run whose files a repair replaces.
    pub repairs: Option<RunId>,
    /// For a run of a refresh.
    pub remakes: Option<Terms>,
}

#[derive(Deserialize)]
struct Submit {
    epoch: u64,
    serial: u64,
}

#[derive(Deserialize)]
pub struct Opened {
    pub seq: RunSeq,
    pub table: TableId,
    pub undoing: Option<Undoing>,
}

#[derive(Deserialize)]
pub struct Undoing {
    pub runs: Vec<RunId>,
}

#[derive(Deserialize)]
pub struct Terms {
    pub remade: Remade,
}

/// Says of some rows which remake made them, and with which runs' functions, newest first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Remade {
    pub by: RunSeq,
    pub recipe: Vec<RunSeq>,
}

#[derive(Deserialize)]
pub struct Progress {
    /// Bundles that are committed or superseded.
    pub settled: u64,
    pub closed: bool,
}

impl Run {
    pub fn load(txn: &Txn, id: &RunId) -> Result<Self> {
        txn.require(&keys::run(id))
    }

    pub fn writer_key(&self) -> String {
        keys::writer(self.opened.table, self.opened.seq)
    }

    /// A key that sorts after those of all runs whose rows it read.
    pub fn key_in_order(&self, prefix: &str, id: &RunId) -> String {
        format!("{prefix}{:020}-{:020}-{id}", self.submit.epoch, self.submit.serial)
    }
}

/// The recorded jobs of one run and bundle.
#[derive(Deserialize)]
pub struct Jobs {
    pub bundle: BundleId,
    generations: Vec<Job>,
}

#[derive(Deserialize)]
pub struct Job {
    manifest: Value,
    outcome: Value,
    /// An earlier run that made the same rows, and its number if it is a remake.
    pub same_since: Option<RunId>,
    pub same_since_remake: Option<RunSeq>,
}

impl Jobs {
    /// The last job of a run in each of `bundles` that has one.
    pub fn last(txn: &Txn, run: &RunId, bundles: &BundleSet) -> Result<Vec<(BundleId, Job)>> {
        let jobs = txn.find_many::<Self>(bundles.iter().map(|it| keys::jobs(run, it)))?;
        let last = |mut it: Self| Some((it.bundle, it.generations.pop()?));
        Ok(jobs.into_iter().flatten().filter_map(last).collect())
    }

    /// The bundles in which a function's run has committed or been superseded.
    pub fn settled(txn: &Txn, writer: &Writer) -> Result<BundleSet> {
        if txn.require::<Progress>(&keys::progress(&writer.run))?.settled == writer.bundles.len() {
            return Ok(writer.bundles.clone());
        }
        let is_settled =
            |job: &Job| ["committed", "superseded"].iter().any(|it| job.outcome.get(it).is_some());
        let jobs = txn.all::<Self>(under(&format!("jobs/{}", writer.run)))?.into_iter();
        Ok(jobs
            .filter(|it| it.generations.last().is_some_and(is_settled))
            .map(|it| it.bundle)
            .collect())
    }
}

impl Job {
    /// Those of each file that it staged.
    pub fn blocks(&self) -> impl Iterator<Item = BlockRange> {
        let files = self.manifest.get("files").unwrap_or(&self.manifest["digested"]["files"]);
        let files = files.as_array().into_iter().flatten();
        files.filter_map(|it| BlockRange::deserialize(&it["blocks"]).ok())
    }
}

/// One run in its target's history.
#[derive(Deserialize)]
pub struct Writer {
    pub run: RunId,
    pub seq: RunSeq,
    pub bundles: BundleSet,
    pub act: Act,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Function(Recipe),
    Rollback(RunSeq),
    Restore(RunSeq),
}

/// What a function's run makes its rows with.
#[derive(Clone, Deserialize)]
pub struct Recipe {
    pub digest: String,
    /// It reads its own target.
    pub is_update: bool,
    pub inputs: Vec<Input>,
    /// The tables that it read whole.
    #[serde(default)]
    pub whole: Vec<Input>,
    /// The run of this table whose function it applies again.
    pub redo_of: Option<RunSeq>,
    #[serde(default)]
    pub is_repair: bool,
    /// Since format 6.
    pub asked: Option<Ask>,
    /// Its last bundle was the last that one of its sources had.
    #[serde(default)]
    pub is_at_tip: bool,
    /// The later bundles that its table had lost by then.
    #[serde(default)]
    pub gone: BundleSet,
    /// Since format 7.
    pub edges: Option<IgnoredAny>,
}

#[derive(Clone, Deserialize)]
pub struct Ask {
    /// A bound that was left out is as wide as can be.
    pub blocks: BundleSet,
}

impl Writer {
    pub fn recipe(&self) -> Option<&Recipe> {
        if let Act::Function(recipe) = &self.act { Some(recipe) } else { None }
    }

    /// Sets one field of the recipe of the writer with this key.
    pub fn set(txn: &mut Txn, key: String, field: &str, value: impl Serialize) -> Result<()> {
        txn.edit(key, |writer| writer["act"]["function"][field] = serde_json::json!(value))
    }
}

/// A run of a refresh.
#[derive(Deserialize)]
pub struct Remake {
    pub run: RunId,
    /// Users' runs, oldest first, each with what its function read this time.
    pub steps: Vec<(RunSeq, Recipe)>,
}

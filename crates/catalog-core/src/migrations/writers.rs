//! Gives every run one [`Writer`] that outlasts its table, and notes what that has yet to be given.
//!
//! Format 1 had only the runs' own records. Formats 2 to 5 kept a writer until its table was purged.

use std::collections::BTreeMap;

use rangemap::RangeMap;
use rebundle_model::state::Change;
use rebundle_model::{RunId, RunSeq, TableId};
use serde::{Deserialize, Serialize};

use super::{Next, Visit, runner};
use crate::Result;
use crate::state::records::Run;
use crate::state::store::{Records, Typed};
use crate::state::txn::Txn;
use crate::state::writers::{Act, Recipe, Writer};
use crate::state::{keys, load};

/// Every run's ID, in the order of their submits: each comes after all whose rows it read.
pub const IN_ORDER: &str = "upgrade/run/";
/// Formats 1 and 2 did not tell a redo from another run of its function.
pub const WITHOUT_ORIGINS: &str = "upgrade/origin/";

/// The last meaning of Python under formats 3 to 5, which recorded SQL's for it.
const PYTHON_MEANING: u32 = 1;

/// The first part of its lineage that a function run lacks. It lacks all later ones too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// Format 1, or a purged table.
    Inputs,
    /// Format 2.
    Ancestry,
    /// Format 3.
    Paths,
    /// Format 4 took over whatever the runs behind it lacked.
    OlderAncestors,
}

impl Lack {
    pub fn key(run: &RunId) -> String {
        format!("upgrade/lack/{run}")
    }

    /// Is there if a run of the table lacks its paths, or more.
    pub fn key_of_table(table: TableId) -> String {
        format!("upgrade/pathless/{table}")
    }
}

#[derive(Deserialize)]
struct OldWriter {
    act: OldAct,
}

#[derive(Deserialize)]
struct OldAct {
    #[serde(default)]
    function: OldRecipe,
}

/// The fields that told which format a recipe was of.
#[derive(Default, Deserialize)]
#[serde(default)]
struct OldRecipe {
    /// Since format 3, which came with meaning 1.
    tells_origin: bool,
    /// Since format 4.
    meanings: Option<OldMeanings>,
    /// Since format 5.
    is_traced: bool,
}

#[derive(Deserialize)]
struct OldMeanings {
    own: u32,
}

impl OldRecipe {
    fn meaning(&self, recipe: &Recipe) -> u32 {
        match &self.meanings {
            // Only Python had two hashes.
            _ if recipe.digest.contains('+') => PYTHON_MEANING,
            Some(meanings) => meanings.own,
            None => self.tells_origin.into(),
        }
    }

    fn lack(&self, recipe: &Recipe) -> Option<Lack> {
        match self {
            Self { tells_origin: false, .. } if recipe.inputs.is_empty() => Some(Lack::Inputs),
            Self { tells_origin: false, .. } => Some(Lack::Ancestry),
            Self { meanings: None, .. } => Some(Lack::Paths),
            Self { is_traced: false, .. } => Some(Lack::OlderAncestors),
            Self { is_traced: true, .. } => None,
        }
    }
}

pub fn keep_for_good(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (id, run): (RunId, Run) = (visit.id(txn)?, visit.record(txn)?);
    let (table, seq) = (run.opened.table, run.opened.seq);
    let old_key = format!("in/{table}/writer/{:020}", seq.0);
    txn.preload([&old_key])?;
    let old =
        runner::find::<OldWriter>(txn, &old_key)?.map(|it| it.act.function).unwrap_or_default();
    let mut writer = runner::find(txn, &old_key)?.unwrap_or_else(|| outline(&id, &run));
    if let Act::Function(recipe) = &mut writer.act {
        recipe.meaning = old.meaning(recipe);
        if let Some(lack) = old.lack(recipe) {
            txn.write(Change::put(Lack::key(&id), &lack));
            let is_whole = load::whole_table(txn, table)?.is_some();
            if is_whole && lack <= Lack::Paths {
                txn.write(Change::put(Lack::key_of_table(table), &lack));
            }
            if is_whole && lack <= Lack::Ancestry {
                let key = format!("{WITHOUT_ORIGINS}{table}/{:020}", seq.0);
                txn.write(Change::put(key, &(table, seq)));
            }
        }
    }
    txn.put(keys::writer(table, seq), &writer);
    txn.write(Change::delete(old_key));
    txn.write(Change::delete(format!("outline/{table}/{:020}", seq.0)));
    let (epoch, serial) = (run.submit.epoch.0, run.submit.serial);
    txn.write(Change::put(format!("{IN_ORDER}{epoch:020}-{serial:020}-{id}"), &id));
    Ok(Next::Record)
}

/// What follows from a run's own record.
fn outline(id: &RunId, run: &Run) -> Writer {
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
    Writer { run: id.clone(), seq: run.opened.seq, bundles: run.bundles.clone(), act }
}

/// For all such runs of one table at once.
pub fn origins(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (table, _): (TableId, RunSeq) = visit.record(txn)?;
    let folder = format!("{WITHOUT_ORIGINS}{table}");
    let mut unsure = Vec::new();
    for (key, value) in txn.scan(format!("{folder}/")..format!("{folder}0"), usize::MAX)? {
        let (table, seq) = runner::decode(txn, &key, &value)?;
        unsure.push(keys::writer(table, seq));
        txn.write(Change::delete(key));
    }
    let mut writers = txn.find_many(unsure)?.into_iter().flatten().map(|it| (it.seq, it)).collect();
    presume_origins(&mut writers);
    for redo in writers.values().filter(|it| it.recipe().is_some_and(|it| it.redo_of.is_some())) {
        txn.put(keys::writer(table, redo.seq), redo);
    }
    Ok(Next::Record)
}

/// Takes a run that may have been a redo for one: it applies the function of an earlier run to the same
/// rows, within that run's blocks. For an update, those are rows that another redo has made again.
/// To miss one would leave rows behind that a rollback is to undo.
pub(crate) fn presume_origins(writers: &mut BTreeMap<RunSeq, Writer>) {
    // For each function, the last run that applied it to each block.
    let mut last = BTreeMap::<String, RangeMap<u64, RunSeq>>::new();
    let mut tops = RangeMap::<u64, RunSeq>::new();
    for seq in Vec::from_iter(writers.keys().copied()) {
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

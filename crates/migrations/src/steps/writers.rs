//! Gives every run one [`Writer`] that outlasts its table, and notes what that has yet to be given.
//!
//! Format 1 had only the runs' own records. Formats 2 to 5 kept a writer until its table was purged.

use std::collections::BTreeMap;

use rangemap::RangeMap;
use rebundle_model::{RunId, RunSeq, TableId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Next, Visit};
use crate::Result;
use crate::records::runs::{Act, Run, Writer};
use crate::records::tables::Table;
use crate::records::{keys, marks};
use crate::txn::{Txn, under};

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
    function: Option<OldRecipe>,
}

/// The fields that told which format a recipe was of.
#[derive(Default, Deserialize)]
#[serde(default)]
struct OldRecipe {
    digest: String,
    inputs: Vec<IgnoredAny>,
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
    fn meaning(&self) -> u32 {
        match &self.meanings {
            // Only Python had two hashes.
            _ if self.digest.contains('+') => PYTHON_MEANING,
            Some(meanings) => meanings.own,
            None => self.tells_origin.into(),
        }
    }

    fn lack(&self) -> Option<Lack> {
        match self {
            Self { tells_origin: false, .. } if self.inputs.is_empty() => Some(Lack::Inputs),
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
    let mut writer = txn.take(old_key.clone())?.unwrap_or_else(|| outline(&id, &run));
    let old: OldWriter = txn.decode(&old_key, writer.to_string().as_bytes())?;
    if let Some(old) = old.act.function
        && let Some(Value::Object(recipe)) = writer.pointer_mut("/act/function")
    {
        recipe.retain(|it, _| !["tells_origin", "meanings", "is_traced"].contains(&it.as_str()));
        recipe.insert("meaning".into(), old.meaning().into());
        if let Some(lack) = old.lack() {
            txn.put(Lack::key(&id), &lack);
            let is_whole = Table::find_whole(txn, table)?.is_some();
            if is_whole && lack <= Lack::Paths {
                txn.put(Lack::key_of_table(table), &lack);
            }
            if is_whole && lack <= Lack::Ancestry {
                txn.put(format!("{WITHOUT_ORIGINS}{table}/{:020}", seq.0), &(table, seq));
            }
        }
    }
    txn.put(run.writer_key(), &writer);
    txn.delete(format!("outline/{table}/{:020}", seq.0));
    txn.put(run.key_in_order(IN_ORDER, &id), &id);
    Ok(Next::Record)
}

/// What follows from a run's own record.
fn outline(id: &RunId, run: &Run) -> Value {
    let is_undone =
        |subject| run.opened.undoing.as_ref().is_none_or(|it| it.runs.contains(subject));
    let act = match &run.rolls_back {
        Some((subject, seq)) if is_undone(subject) => json!({ "rollback": seq }),
        Some((_, seq)) => json!({ "restore": seq }),
        None => {
            let is_update = run.repairs.is_none() && run.sources.contains(&run.opened.table);
            json!({ "function": { "digest": run.digest, "is_update": is_update, "inputs": [] } })
        }
    };
    json!({ "run": id, "seq": run.opened.seq, "bundles": run.bundles, "act": act })
}

/// For all such runs of one table at once.
pub fn origins(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (table, _): (TableId, RunSeq) = visit.record(txn)?;
    let folder = under(&format!("{WITHOUT_ORIGINS}{table}"));
    let unsure = txn.take_first::<(TableId, RunSeq)>(folder, usize::MAX)?;
    let writers = txn.find_many::<Writer>(unsure.iter().map(|it| keys::writer(table, it.1)))?;
    let mut writers = writers.into_iter().flatten().map(|it| (it.seq, it)).collect();
    presume_origins(&mut writers);
    for (&seq, writer) in &writers {
        if let Some(origin) = writer.recipe().and_then(|it| it.redo_of) {
            Writer::set(txn, keys::writer(table, seq), "redo_of", origin)?;
        }
    }
    Ok(Next::Record)
}

/// Takes a run that may have been a redo for one: it applies the function of an earlier run to the same
/// rows, within that run's blocks. For an update, those are rows that another redo has made again.
/// To miss one would leave rows behind that a rollback is to undo.
fn presume_origins(writers: &mut BTreeMap<RunSeq, Writer>) {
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
                && sources.all(|(its, own)| {
                    its.id == own.id && marks::within(&its.marks.0, bundles) == own.marks.0
                })
        });
        for runs in [last, &mut tops] {
            runs.extend(bundles.ranges().iter().map(|it| (it.start..it.end, seq)));
        }
        if let Some(Writer { act: Act::Function(recipe), .. }) = writers.get_mut(&seq) {
            recipe.redo_of = origin;
        }
    }
}

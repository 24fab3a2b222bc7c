//! In format 6, a replay of updates had no flow, so each import behind it counted as a union's arm. Its
//! last update had one, and recorded the arms of all its steps.

use std::collections::BTreeSet;

use rebundle_model::{BundleSet, TableId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Next, Visit};
use crate::Result;
use crate::records::keys;
use crate::records::runs::{Run, Writer};
use crate::txn::Txn;

#[derive(Deserialize)]
struct Provenance {
    read: Vec<Import>,
    kept: Vec<Import>,
    /// Each group is an arm of a union.
    #[serde(default)]
    bases: Vec<(BTreeSet<TableId>, BundleSet)>,
    #[serde(default)]
    blends: Vec<(Blend, BundleSet)>,
}

#[derive(Deserialize)]
struct Import {
    id: TableId,
}

/// Two sources met in a function that does not show whose rows it returns.
#[derive(Serialize, Deserialize)]
struct Blend {
    digest: String,
    sides: Vec<BTreeSet<TableId>>,
}

pub fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (key, run) = (keys::provenance(&visit.id(txn)?), visit.record::<Run>(txn)?);
    let imports =
        |it: &Provenance| BTreeSet::from_iter(it.kept.iter().chain(&it.read).map(|it| it.id));
    let sides = |it: &Blend| BTreeSet::from_iter(it.sides.clone());
    if let Some(terms) = &run.remakes
        && let [last, _, ..] = terms.remade.recipe[..]
        && let Some(writer) = txn.find::<Writer>(&keys::writer(run.opened.table, last))?
        && let Some(update) = txn.find(&keys::provenance(&writer.run))?
        && let Some(mut own) = txn.find(&key)?
        && imports(&own) == imports(&update)
        && !update.bases.is_empty()
    {
        own.bases = update.bases.into_iter().map(|it| (it.0, run.bundles.clone())).collect();
        own.blends.retain(|it| update.blends.iter().any(|its| sides(&its.0) == sides(&it.0)));
        txn.edit(key, |it| (it["bases"], it["blends"]) = (json!(own.bases), json!(own.blends)))?;
    }
    Ok(Next::Record)
}

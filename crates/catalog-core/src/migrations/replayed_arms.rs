//! In format 6, a replay of updates had no flow, so each import behind it counted as a union's arm. Its
//! last update had one, and recorded the arms of all its steps.

use std::collections::BTreeSet;

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::provenance::{Blend, Provenance};
use crate::state::records::Run;
use crate::state::store::Typed;
use crate::state::txn::Txn;

pub(super) fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (key, run) = (keys::provenance(&visit.id(txn)?), visit.record::<Run>(txn)?);
    let imports = |it: &Provenance| BTreeSet::from_iter(it.imports().map(|it| it.0));
    let sides = |it: &Blend| BTreeSet::from_iter(it.sides.clone());
    if let Some(terms) = &run.remakes
        && let [last, _, ..] = terms.remade.recipe[..]
        && let Some(writer) = txn.find(&keys::writer(run.opened.table, last))?
        && let Some(update) = txn.find(&keys::provenance(&writer.run))?
        && let Some(mut own) = txn.find(&key)?
        && imports(&own) == imports(&update)
        && !update.bases.is_empty()
    {
        own.bases = update.bases.into_iter().map(|it| (it.0, run.bundles.clone())).collect();
        own.blends.retain(|it| update.blends.iter().any(|its| sides(&its.0) == sides(&it.0)));
        txn.put(key, &own);
    }
    Ok(Next::Record)
}

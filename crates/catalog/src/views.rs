//! The answers that every open web page asks for each second. Pages that ask together share one.

use std::collections::BTreeMap;

use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Records, Result, fates, read};
use rebundle_model::RunId;
use rebundle_model::api::tables::TableSummary;
use rebundle_model::api::undo::Fate;
use rebundle_node::{Caller, RoundsBy};

use crate::Shared;

#[derive(Default)]
pub struct Views {
    tables: RoundsBy<(), Result<Vec<TableSummary>>>,
    fates: RoundsBy<Vec<RunId>, Result<BTreeMap<RunId, Fate>>>,
}

pub async fn tables(shared: &Shared, caller: &Caller) -> Result<Vec<TableSummary>> {
    let list = |it: &dyn Records| Ok(read::tables(it)?.iter().map(Table::summary).collect());
    share(shared, caller, (&shared.views.tables, ()), list).await
}

pub async fn fates(
    shared: &Shared,
    caller: &Caller,
    runs: Vec<RunId>,
) -> Result<BTreeMap<RunId, Fate>> {
    let question = (&shared.views.fates, runs.clone());
    share(shared, caller, question, move |it| fates::fates(it, &runs)).await
}

async fn share<K: Ord, T: Clone + Send + Sync + 'static>(
    shared: &Shared,
    caller: &Caller,
    (rounds, question): (&RoundsBy<K, Result<T>>, K),
    read: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
) -> Result<T> {
    caller.require_scheduler().or_else(|_| caller.require_user())?;
    let shared = shared.clone();
    rounds.join(question, async move { shared.read(read).await }).await
}

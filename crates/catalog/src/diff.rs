//! Tells the scheduler what a diff has to read.

use axum::extract::State;
use rebundle_catalog_core::diff;
use rebundle_model::api::diff::Compare;
use rebundle_model::{RunId, TableName};
use rebundle_node::Caller;
use rebundle_node::http::{EncodedResult, Path};

use crate::{Shared, listings};

pub async fn of_run(
    shared: State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> EncodedResult {
    plan(&shared, &caller, Compare::Run(run)).await
}

pub async fn of_tables(
    shared: State<Shared>,
    caller: Caller,
    Path((old, new)): Path<(TableName, TableName)>,
) -> EncodedResult {
    plan(&shared, &caller, Compare::Tables { old, new }).await
}

async fn plan(shared: &Shared, caller: &Caller, compare: Compare) -> EncodedResult {
    caller.require_user()?;
    let (subject, bucket) = (compare.clone(), shared.bucket.name.clone());
    let tables = shared.read(move |records| diff::tables(records, &subject)).await?;
    let cost = tables.iter().map(listings::cost).sum();
    let credit = shared.node.answers().credit(&caller.name(), cost).await?;
    Ok(shared.read(move |it| Ok(credit.encode(diff::plan(it, &compare, &bucket)?))).await?)
}

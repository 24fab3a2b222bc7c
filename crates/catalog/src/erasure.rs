//! Applies the core's [`erasure`] rule to a submit or a publish, beside the catalog's loop.

use axum::extract::State;
use rebundle_catalog_core::erasure::{self, Findings};
use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::census::{Forecast, ForecastQuestion};
use rebundle_model::chains::ChainChanges;
use rebundle_model::inspection_link::Asker;
use rebundle_model::{TableName, UserName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::comparisons::Compared;
use crate::{Shared, chains, comparisons, listings, stored, upgrade};

/// Where a run could erase its target's rows. Each commit is checked again.
pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(question): Json<ForecastQuestion>,
) -> ApiResult<Forecast> {
    caller.require_scheduler()?;
    upgrade::wait_for_name(&shared, &name).await?;
    let find = move |it: &dyn Records| erasure::of_submit(it, &question, &read::table(it, &name)?);
    let Findings { watched, rows_move, unproven, .. } = stored::read(&shared.state, find).await?;
    Ok(Json(Forecast { watched, rows_move, unproven }))
}

/// Passes whatever the edit itself will refuse for its names.
pub async fn refuse_to_publish(
    shared: &Shared,
    user: &UserName,
    [table, name]: [&TableName; 2],
    changes: ChainChanges,
    compared: &mut Compared,
) -> Result<()> {
    let _credit = listings::credit_for_files(shared, user, table).await?;
    let names = [table.clone(), name.clone()];
    let find = move |records: &dyn Records| {
        let [new, old] = names.each_ref().map(|it| chains::target(records, it));
        let both = new?.zip(old?);
        both.map(|(new, old)| erasure::of_publish(records, &new, &old, &changes)).transpose()
    };
    let found = stored::read(&shared.state, find).await?.unwrap_or_default();
    let asker = Asker::User(user.clone());
    comparisons::refuse_losses(shared, asker, table, &found.comparisons, compared).await
}

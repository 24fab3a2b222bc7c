//! Applies the core's [`erasure`] rule to a submit or a publish, beside the catalog's loop.

use axum::extract::State;
use rebundle_catalog_core::erasure::{self, Findings};
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::TableName;
use rebundle_model::census::{Forecast, Shortfall, ShortfallQuestion};
use rebundle_model::inspection::{CompareRows, Difference, Sides};
use rebundle_model::inspection_link::Asker;
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, likeness, publish, stored, upgrade};

/// So many are compared before a refusal can end the work.
const BUNDLES_AT_ONCE: usize = 2048;

/// Where a run could erase its target's rows. Each commit is checked again.
pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(question): Json<ShortfallQuestion>,
) -> ApiResult<Forecast> {
    caller.require_scheduler()?;
    upgrade::wait_for_name(&shared, &name).await?;
    let find = move |it: &dyn Records| erasure::of_submit(it, &question, &read::table(it, &name)?);
    let Findings { shortfalls, watched, rows_move, unproven, .. } =
        once_read(&shared, find).await?;
    Ok(Json(Forecast { shortfalls, watched, rows_move, unproven }))
}

/// Passes whatever the edit itself will refuse for its names.
pub async fn refuse_to_publish(
    shared: &Shared,
    asker: Asker,
    table: &TableName,
    name: &TableName,
    allow_other_chain: bool,
) -> Result<()> {
    let is_target = |it: &Table| matches!(it.kind, TableKind::Target(_));
    let tables = publish::both_tables(shared, table, name).await?;
    let Some((new, old)) = tables.filter(|(new, old)| is_target(new) && is_target(old)) else {
        return Ok(());
    };
    let names = [table.clone(), name.clone()];
    let find = move |it: &dyn Records| {
        let (new, old) = (read::table(it, &names[0])?, read::table(it, &names[1])?);
        erasure::of_publish(it, &new, &old, allow_other_chain)
    };
    let Findings { shortfalls, comparisons, .. } = once_read(shared, find).await?;
    let refuse = |found: Option<&Shortfall>| {
        found.map_or(Ok(()), |it| Err(erasure::publish_refusal(table, name, it)))
    };
    refuse(shortfalls.first())?;
    for comparisons in comparisons.chunks(BUNDLES_AT_ONCE) {
        let sides = comparisons.iter().map(|it| Sides::clone(&it.sides)).collect();
        let question = |bundles| CompareRows { bundles, patience: None };
        let found =
            shared.inspector.ask_in_batches(asker.clone(), sides, Sides::bytes, question).await?;
        for it in comparisons {
            match &found[&it.sides.key] {
                Difference::Found { fewer_rows, column, .. } => {
                    refuse(it.shortfall(fewer_rows, *column).as_ref())?
                }
                Difference::Unreadable(key) => {
                    let table = if it.sides.held.has(key) { &old } else { &new };
                    return Err(publish::damaged(&table.name, &format!("{key} cannot be read")));
                }
            }
        }
    }
    Ok(())
}

/// Has workers compare first what the records do not show.
async fn once_read(
    shared: &Shared,
    find: impl FnOnce(&dyn Records) -> Result<Findings> + Clone + Send + 'static,
) -> Result<Findings> {
    let found = stored::read(&shared.state, find.clone()).await?;
    if found.moves.is_empty() {
        return Ok(found);
    }
    likeness::settle(shared, found.moves).await?;
    stored::read(&shared.state, find).await
}

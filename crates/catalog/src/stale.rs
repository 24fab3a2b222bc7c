//! The part of the users' API that `rebundle_model::api::stale` lists, and the outlines that make
//! it quick.

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::stale::Survey;
use rebundle_catalog_core::{Command, Records, Result, outline, read, refresh};
use rebundle_model::api::stale::{Dependent, RefreshPlan, RefreshQuery, Stale, StaleQuery};
use rebundle_model::{Problem, TableId, TableName};
use rebundle_node::http::{Json, Path, Query};
use rebundle_node::{ApiResult, Caller};

use crate::api::answer;
use crate::stored::{self, Stored};
use crate::{Shared, listings};

/// Tables that one request scans at once, when runs are at work on them.
const SCANS_AT_ONCE: usize = 4;

/// List the bundles that are missing or out of date
#[utoipa::path(get, path = "/api/v1/stale", params(StaleQuery),
    responses((status = OK, body = [Stale]), (status = "default", body = Problem)))]
pub async fn stale(
    State(shared): State<Shared>,
    caller: Caller,
    Query(StaleQuery { table }): Query<StaleQuery>,
) -> ApiResult<Vec<Stale>> {
    caller.require_user()?;
    shared.state.confirm().await?;
    let snapshot = shared.state.snapshot().await?;
    let at = || Stored::At(snapshot.clone());
    let (tables, due) = (at().read(move |records| {
        let one = table.map(|name| read::table(records, &name)).transpose()?;
        let tables = one.map_or_else(|| read::tables(records), |table| Ok(vec![table]))?;
        Ok((tables.clone(), due(records, tables)?))
    }))
    .await?;
    let (user, answers) = (caller.name(), shared.node.answers());
    let scan = async |table: Table| {
        let credit = answers.credit(&user, listings::cost(&table)).await?;
        at().read(move |records| outline::of(records, &table).inspect(|_| drop(credit))).await
    };
    let outlines = stream::iter(due).map(scan).buffered(SCANS_AT_ONCE).try_collect().await?;
    // The survey reads its sources' listings, one at a time.
    let credit =
        answers.credit(&user, tables.iter().map(listings::cost).max().unwrap_or(0)).await?;
    let stale = at().read(move |records| {
        let (mut survey, _credit) = (Survey::new(records, outlines), credit);
        tables.iter().map(|table| survey.stale(table)).collect::<Result<Vec<_>>>()
    });
    Ok(Json(stale.await?.concat()))
}

/// Show what a refresh of a table would do now
///
/// To carry it out, submit `GET /api/v1/runs/{function}/function` into this table, over `bundles`,
/// with `"repeats": {"refresh": function}`.
#[utoipa::path(get, path = "/api/v1/tables/{table}/refresh",
    params(("table" = String, Path), RefreshQuery),
    responses((status = OK, body = RefreshPlan), (status = "default", body = Problem)))]
pub async fn refresh_plan(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Query(query): Query<RefreshQuery>,
) -> ApiResult<RefreshPlan> {
    caller.require_user()?;
    let credit = listings::credit(&shared, &caller.name(), &name).await?;
    let plan = shared.read(move |records| Ok((refresh::plan(records, &name, query)?, credit)));
    Ok(Json(plan.await?.0))
}

/// List a table and all that are made from it, in the order in which to refresh them
#[utoipa::path(get, path = "/api/v1/tables/{table}/downstream", params(("table" = String, Path)),
    responses((status = OK, body = [Dependent]), (status = "default", body = Problem)))]
pub async fn downstream(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> ApiResult<Vec<Dependent>> {
    let Json(tables) = answer(&shared, &caller, move |it| refresh::downstream(it, &name)).await?;
    let dependent = |(table, reads)| {
        let writable = caller.require_write(&table).is_ok();
        Dependent { table, reads, writable }
    };
    Ok(Json(tables.into_iter().map(dependent).collect()))
}

fn due(records: &dyn Records, tables: Vec<Table>) -> Result<Vec<Table>> {
    let if_due = |table| Ok(outline::is_due(records, &table)?.then_some(table));
    tables.into_iter().map(if_due).filter_map(Result::transpose).collect()
}

/// Stores the outline of each table that a run finishes. Returns only when the term is over.
pub async fn store_outlines(shared: Shared) -> Result<()> {
    let mut finished = shared.warehouse.finished_tables();
    // The last catalog may have died first, or have been of a release that stored none.
    let mut next = None;
    loop {
        let tables = match next {
            Some(table) => vec![table],
            None => {
                stored::read(&shared.state, read::tables).await?.iter().map(|it| it.id).collect()
            }
        };
        for table in tables {
            // Without it, answers are only slower.
            if let Err(problem) = store_outline(&shared, table).await {
                tracing::warn!(%table, %problem, "cannot store the table's outline");
            }
        }
        // After falling behind, too, it looks at every table.
        next = finished.recv().await.ok();
    }
}

async fn store_outline(shared: &Shared, id: TableId) -> Result<()> {
    let outline = stored::read(&shared.state, move |records| {
        let table = due(records, read::table_with_id(records, id)?.into_iter().collect())?.pop();
        table.map(|table| outline::of(records, &table)).transpose()
    });
    if let Some(outline) = outline.await? {
        shared.inbox.command(Command::StoreOutline(outline)).await?;
    }
    Ok(())
}

//! Surveys the sources that earlier releases imported, as [`doubts`] says.

use std::sync::Arc;

use moka::future::Cache;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Command, Records, Result, doubts, read};
use rebundle_model::api::tables::Import;
use rebundle_model::table::TableVersion;
use rebundle_model::{Problem, TableId, TableName};

use crate::{Shared, stored};

/// Lets those who wait for one version share its survey.
pub type Surveys = Cache<(TableId, TableVersion), ()>;

/// So that the first run after an upgrade seldom has to wait.
pub async fn of_every_source(shared: Shared) {
    for table in stored::read(&shared.state, read::tables).await.unwrap_or_default() {
        if let Err(problem) = wait(&shared, move |it| read::table_with_id(it, table.id)).await {
            tracing::warn!(table = %table.name, %problem, "its next use will survey this source");
        }
    }
}

pub async fn wait_for_name(shared: &Shared, name: &TableName) -> Result<()> {
    let name = name.clone();
    wait(shared, move |records| read::find_table(records, &name)).await
}

/// Returns once the table that `find` gives, if any, needs no survey.
pub async fn wait(
    shared: &Shared,
    find: impl FnOnce(&dyn Records) -> Result<Option<Table>> + Send + 'static,
) -> Result<()> {
    let unsurveyed = stored::read(&shared.state, move |records| match find(records)? {
        Some(table) if doubts::are_unknown(records, &table)? => Ok(Some(table)),
        Some(_) | None => Ok(None),
    });
    let Some(table) = unsurveyed.await? else { return Ok(()) };
    let shared = shared.clone();
    // It goes on if the request gives up.
    let shared_survey = tokio::spawn(async move {
        let key = (table.id, table.version);
        let outcome = shared.surveys.try_get_with(key, survey(&shared, table)).await;
        shared.surveys.invalidate(&key).await;
        outcome.map_err(Arc::unwrap_or_clone)
    });
    shared_survey.await.map_err(|error| Problem::unavailable(error.to_string()))?
}

async fn survey(shared: &Shared, table: Table) -> Result<()> {
    let Table { id, version, name, block_column, kind, .. } = table;
    let TableKind::Imported(columns) = kind else { return Ok(()) };
    let listing = stored::read(&shared.state, move |it| read::listing(it, id, version, ""));
    let import = Import { columns, block_column, listing: listing.await? };
    let found = rebundle_sources::doubts(&shared.node.settings().store, &import).await;
    let found = found.map_err(|error| {
        Problem::unavailable(format!("cannot look for holes in the files of `{name}`: {error:#}"))
    })?;
    let Some(found) = found else { return Ok(()) };
    shared.inbox.command(Command::Doubt(id, version, found)).await.map(drop)
}

//! Applies the core's [`erasure`] rule to a submit or a publish, beside the catalog's loop.

use axum::extract::State;
use futures::future::try_join;
use rebundle_catalog_core::erasure::{self, Comparison, Findings};
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::TableName;
use rebundle_model::census::{BlockCounts, Forecast, Shortfall, ShortfallQuestion};
use rebundle_model::inspection::CountRows;
use rebundle_model::inspection_link::Asker;
use rebundle_model::job::DataFile;
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, late_counts, publish, stored};

/// Their counts are in memory together.
const BUNDLES_AT_ONCE: usize = 8192;

/// Where a run could erase its target's rows. Each commit is checked again.
pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(question): Json<ShortfallQuestion>,
) -> ApiResult<Forecast> {
    caller.require_scheduler()?;
    let find = move |it: &dyn Records| erasure::of_submit(it, &question, &read::table(it, &name)?);
    let Findings { shortfalls, watched, .. } = once_counted(&shared, find).await?;
    Ok(Json(Forecast { shortfalls, watched }))
}

/// Passes whatever the edit itself will refuse for its names.
pub async fn refuse_to_publish(
    shared: &Shared,
    asker: Asker,
    table: &TableName,
    name: &TableName,
) -> Result<()> {
    let is_target = |it: &Table| matches!(it.kind, TableKind::Target(_));
    let tables = publish::both_tables(shared, table, name).await?;
    let Some((new, old)) = tables.filter(|(new, old)| is_target(new) && is_target(old)) else {
        return Ok(());
    };
    let names = [table.clone(), name.clone()];
    let find = move |it: &dyn Records| {
        erasure::of_publish(it, &read::table(it, &names[0])?, &read::table(it, &names[1])?)
    };
    let Findings { shortfalls, comparisons, .. } = once_counted(shared, find).await?;
    let refuse = |found: Option<&Shortfall>| {
        found.map_or(Ok(()), |it| Err(erasure::publish_refusal(table, name, it)))
    };
    refuse(shortfalls.first())?;
    for comparisons in comparisons.chunks(BUNDLES_AT_ONCE) {
        let files = |side: fn(&Comparison) -> &Vec<DataFile>| {
            Vec::from_iter(comparisons.iter().flat_map(side).cloned())
        };
        let held = count(shared, &asker, &old, files(|it| &it.held));
        let (held, made) = try_join(held, count(shared, &asker, &new, files(|it| &it.new))).await?;
        let (mut held, mut made) = (&held[..], &made[..]);
        for it in comparisons {
            let counts = held.split_off(..it.held.len()).zip(made.split_off(..it.new.len()));
            let (held, made) = counts.expect("each file has its count");
            refuse(it.shortfall(held, made).as_ref())?;
        }
    }
    Ok(())
}

async fn count(
    shared: &Shared,
    asker: &Asker,
    table: &Table,
    files: Vec<DataFile>,
) -> Result<Vec<BlockCounts>> {
    let question =
        |files| CountRows { files, block_column: table.block_column.clone(), patience: None };
    let counts = shared
        .inspector
        .ask_in_batches(asker.clone(), files.clone(), |it| it.bytes, question)
        .await?;
    let unreadable =
        |file: DataFile| publish::damaged(&table.name, &format!("{} cannot be read", file.key));
    files
        .into_iter()
        .map(|file| counts[&file.key].clone().ok_or_else(|| unreadable(file)))
        .collect()
}

async fn once_counted(
    shared: &Shared,
    find: impl FnOnce(&dyn Records) -> Result<Findings> + Clone + Send + 'static,
) -> Result<Findings> {
    let found = stored::read(&shared.state, find.clone()).await?;
    if found.uncounted.is_empty() {
        return Ok(found);
    }
    for import in found.uncounted {
        late_counts::wait_for(shared, import).await?;
    }
    stored::read(&shared.state, find).await
}

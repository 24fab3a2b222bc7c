//! All that a catalog does for what an earlier release stored.
//!
//! The records are migrated before it serves. What needs workers goes on in the background, and a request
//! that judges a table first [waits](wait_for) for that table's share. So no rule meets a half-upgraded
//! table. Only the bundles of a file that cannot be read stay uncounted, and nothing vouches for those.

mod counts;
mod migrations;
mod spares;

use std::sync::Arc;

use futures::future::try_join_all;
use rebundle_catalog_core::{Records, Result, late_counts, read};
use rebundle_model::{TableId, TableName};
use rebundle_node::{Node, State};

pub use self::counts::{Rounds, of_every_import as finish};
use crate::bucket::Bucket;
use crate::{Shared, stored};

/// Waits until no other catalog is active, and returns its state in the present format.
pub async fn take_over(node: &Node, bucket: &Arc<Bucket>) -> anyhow::Result<State> {
    spares::make_before_the_upgrade(node, bucket).await?;
    let state = node.take_over().await?;
    let exposed = spares::exposed(node, &state).await.map_err(|error| state.explain(error))?;
    migrations::run(&state).await.map_err(|error| state.explain(error))?;
    if let Some(exposed) = exposed {
        tokio::select! {
            ended = state.ended() => return Err(ended),
            () = spares::guard(exposed, state.clone(), bucket.clone()) => {}
        }
    }
    Ok(state)
}

/// Returns once these tables are upgraded, and all that they were made from.
pub async fn wait_for(shared: &Shared, tables: Vec<TableId>) -> Result<()> {
    wait(shared, |_| Ok(tables)).await
}

/// Likewise, if a table has this name.
pub async fn wait_for_name(shared: &Shared, name: &TableName) -> Result<()> {
    let name = name.clone();
    wait(shared, move |it| Ok(Vec::from_iter(read::find_table(it, &name)?.map(|it| it.id)))).await
}

async fn wait(
    shared: &Shared,
    tables: impl FnOnce(&dyn Records) -> Result<Vec<TableId>> + Send + 'static,
) -> Result<()> {
    let behind = |records: &dyn Records| late_counts::behind(records, tables(records)?);
    let uncounted = stored::read(&shared.state, behind).await?;
    try_join_all(uncounted.iter().map(|it| counts::wait_for(shared, it))).await.map(drop)
}

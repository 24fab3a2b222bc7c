//! Carries out whatever is left of the core's migrations, at a takeover.

use rebundle_catalog_core::Result;
use rebundle_catalog_core::migrations::MIGRATIONS;
use rebundle_node::State;

use crate::stored::Stored;

pub async fn run(state: &State) -> Result<()> {
    let now = rebundle_node::now().wall;
    for migration in MIGRATIONS {
        let next = || Stored::Latest(state.clone()).read(move |it| migration.next_batch(it, now));
        while let Some(changes) = next().await? {
            let records = changes.len();
            state.commit(changes).await?;
            tracing::info!(migration = migration.name, records, "migrating the state");
        }
    }
    Ok(())
}

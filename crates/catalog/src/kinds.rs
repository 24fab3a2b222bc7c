//! Has workers read the text columns of the tables that were recorded without their kinds.

use rebundle_catalog_core::{Command, Result, kinds, read};
use rebundle_model::inspection::ReadDigits;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, TableId};
use rebundle_sources::digits;

use crate::inspector::batches;
use crate::{Shared, stored};

/// Succeeds once no such table is left.
pub async fn of_every_table(shared: &Shared) -> Result<()> {
    let mut outcome = Ok(());
    for table in stored::read(&shared.state, kinds::lacking).await? {
        outcome = outcome.and(learn(shared, table).await);
    }
    outcome?;
    match stored::read(&shared.state, kinds::lacking).await?.first() {
        Some(it) => Err(Problem::unavailable(format!("`{}` changed while it was read", it.name))),
        None => Ok(()),
    }
}

/// Succeeds once this one is no such table.
pub async fn of_table(shared: &Shared, id: TableId) -> Result<()> {
    while let Some(table) =
        stored::read(&shared.state, kinds::lacking).await?.into_iter().find(|it| it.id == id)
    {
        learn(shared, table).await?;
    }
    Ok(())
}

async fn learn(shared: &Shared, TablePin { id, version, columns, .. }: TablePin) -> Result<()> {
    let (mut known, bucket) = (digits::unread(&columns)?, shared.bucket.name.clone());
    let listing =
        stored::read(&shared.state, move |it| read::listing(it, id, version, &bucket)).await?;
    for files in batches(listing.files, |it| it.bytes) {
        if !known.0.is_empty() {
            known = shared.inspector.ask(Asker::Upkeep, ReadDigits { files, known }).await?;
        }
    }
    shared.inbox.command(Command::AddKinds(id, version, known)).await.map(drop)
}

//! Tells the catalog of the files that a command could not read, so that no rerun keeps them.

use rebundle_client::Client;
use rebundle_model::TableName;
use rebundle_model::api::damage::Recheck;
use rebundle_tables::Damage;

use crate::output::note;

/// Passes the outcome of a read on.
pub async fn reporting<T>(client: &Client, outcome: anyhow::Result<T>) -> anyhow::Result<T> {
    let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
    if let Some(recheck) = error.as_deref().and_then(Recheck::of_files_in) {
        send(client, &recheck).await;
    }
    outcome
}

/// After a look at every file, which may also have found one sound again.
pub async fn report_verified(client: &Client, table: &TableName, damaged: &[Damage]) {
    send(client, &Recheck { files: Vec::new(), table: Some(table.clone()) }).await;
    for damaged in damaged.chunks(Recheck::MAX_FILES) {
        let files = damaged.iter().map(|damage| damage.file.clone()).collect();
        send(client, &Recheck { files, table: None }).await;
    }
}

async fn send(client: &Client, recheck: &Recheck) {
    if let Err(error) = client.recheck(recheck).await {
        note(format_args!(
            "warning: the catalog could not read the files again, so repair any damage with `redo` \
             or `run --rewrite`: {error}"
        ));
    }
}

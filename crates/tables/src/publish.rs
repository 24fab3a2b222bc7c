//! Keeps a table that has lost a file from taking the place of another, which no command undoes.

use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use rebundle_client::Client;
use rebundle_columnar::Input;
use rebundle_model::api::tables::TableContent;
use rebundle_model::{Problem, ProblemKind, TableName};

use crate::steps::{Progress, for_each_file};
use crate::stores::{inputs, store_problem};

/// Looks each file up, as its commit did. It reads none: a whole table would take too long.
pub async fn check_before_publish(
    client: &Client,
    table: &TableName,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    // The catalog refuses to publish a source, and says why.
    let content @ TableContent::Target(_) = client.table_files(table).await?.content else {
        return Ok(());
    };
    let access = &client.connection().store;
    let files = inputs(access, content.source_files(&access.bucket))?;
    let look_up = |Input { store, file }| {
        let table = table.clone();
        async move {
            let unchanged = GetOptions::new().with_if_match(Some(file.etag)).with_head(true);
            let found = store.get_opts(&Path::parse(file.key)?, unchanged).await;
            match found.map_err(store_problem) {
                Ok(_) => Ok(()),
                Err(Problem { kind: ProblemKind::Conflict, message, .. }) => {
                    let hint =
                        format!("`rebundle verify {table}` prints the command that repairs it");
                    Err(Problem::conflict(format!("`{table}` is damaged: {message}"))
                        .hint(hint)
                        .into())
                }
                Err(problem) => Err(problem.into()),
            }
        }
    };
    for_each_file("checking", files, progress, look_up).await.map(drop)
}

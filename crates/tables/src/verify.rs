//! Checks every file of a target against what its job recorded.

use std::sync::Arc;

use object_store::ObjectStore;
use rebundle_client::Client;
use rebundle_columnar::Footer;
use rebundle_model::api::tables::{Partition, TableContent, TableFiles};
use rebundle_model::job::DataFile;
use rebundle_model::{JobId, Problem, ProblemKind, RunId, TableId, TableName, layout};
use serde::Serialize;

use crate::steps::{Progress, for_each_file};
use crate::stores::{Content, read_problem};

#[derive(Debug, Serialize)]
pub struct Verified {
    pub bundles: usize,
    pub files: usize,
    pub damaged: Vec<Damage>,
    /// The Iceberg metadata was damaged, and the catalog has written it anew.
    pub metadata_mended: bool,
}

#[derive(Debug, Serialize)]
pub struct Damage {
    pub first_block: u64,
    pub job: JobId,
    /// The run whose function made the file. After a rollback that is not the job's run, and
    /// where a rerun kept the file it is that rerun.
    pub made_by: RunId,
    pub file: String,
    pub cause: String,
}

pub async fn verify(
    client: &Client,
    table: &TableName,
    progress: &dyn Progress,
) -> anyhow::Result<Verified> {
    let store: Arc<dyn ObjectStore> = Arc::new(rebundle_s3::connect(&client.connection().store)?);
    let (id, checked) = partitions(client, table).await?;
    let files: Vec<_> = (checked.iter())
        .flat_map(|partition| partition.files.iter().map(|file| (&partition.job, file.clone())))
        .collect();
    let metadata_mended = client.mend_metadata(table).await?;
    let mut verified = Verified {
        bundles: checked.len(),
        files: files.len(),
        damaged: Vec::new(),
        metadata_mended,
    };
    let damaged = for_each_file("verifying", files, progress, |(job, file)| {
        let (store, job) = (store.clone(), job.clone());
        async move {
            Ok(fault(&store, id, &file).await?.map(|cause| Damage {
                first_block: job.bundle.first_block(),
                made_by: job.run.clone(),
                job,
                file: file.key,
                cause,
            }))
        }
    });
    verified.damaged = damaged.await?.into_iter().flatten().collect();
    if !verified.damaged.is_empty() {
        // A bundle that was replaced meanwhile may have lost its old files to collection.
        let written = client.table(table).await?.written;
        for damage in &mut verified.damaged {
            let place = written.partition_point(|it| it.blocks.end <= damage.first_block);
            damage.made_by = written.get(place).map_or(&damage.job.run, |it| &it.run).clone();
        }
        let (_, current) = partitions(client, table).await?;
        verified.damaged.retain(|damage| {
            let place = current.binary_search_by_key(&damage.job.bundle, |held| held.job.bundle);
            // A rerun or a rollback can keep the file under a new job.
            place.is_ok_and(|place| current[place].files.iter().any(|it| it.key == damage.file))
        });
    }
    Ok(verified)
}

async fn partitions(
    client: &Client,
    table: &TableName,
) -> anyhow::Result<(TableId, Vec<Partition>)> {
    let TableFiles { pin, content } = client.table_files(table).await?;
    match content {
        TableContent::Target(partitions) => Ok((pin.id, partitions)),
        TableContent::Imported(_) => {
            Err(Problem::invalid(format!("`{table}` is an imported source, which no job wrote"))
                .hint("a run checks what it reads of a source, and importing again mends an upload")
                .into())
        }
    }
}

/// What is wrong with a file. A store that does not answer is an error, not damage.
async fn fault(
    store: &Arc<dyn ObjectStore>,
    table: TableId,
    file: &DataFile,
) -> anyhow::Result<Option<String>> {
    // The catalog has just made sure of it.
    let witness = format!("{}/{}", layout::metadata(table), layout::VERSION_HINT);
    let check = async {
        let content = Content::read_beside(store, &file.key, None, &witness).await?;
        if let Some(difference) = content.difference(file) {
            return Ok(Some(difference));
        }
        let etag = content.etag.as_ref().unwrap_or(&file.etag);
        let footer = Footer::read(store, &file.key, file.bytes, etag).await;
        let rows = footer.map_err(read_problem)?.rows();
        Ok((rows != file.rows).then(|| format!("{} has {rows} rows, not {}", file.key, file.rows)))
    };
    check.await.or_else(|error: anyhow::Error| match error.downcast_ref::<Problem>() {
        Some(problem) if problem.kind == ProblemKind::Conflict => Ok(Some(problem.message.clone())),
        _ => Err(error),
    })
}

//! Has the cluster check every file of a target against what its job recorded.

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_client::Client;
use rebundle_model::api::tables::{DamagedFile, Partition, TableContent, TableFiles, Verify};
use rebundle_model::{BlockRange, JobId, RunId, TableName};
use serde::Serialize;

use crate::steps::Progress;

/// One request, which is all that a takeover of the catalog costs.
const BUNDLES_PER_REQUEST: usize = 500;
const REQUESTS_AT_ONCE: usize = 8;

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
    let checked = partitions(client, table).await?;
    let mut verified = Verified {
        bundles: checked.len(),
        files: checked.iter().map(|partition| partition.files.len()).sum(),
        damaged: Vec::new(),
        metadata_mended: client.mend_metadata(table).await?,
    };
    progress.begin("verifying", verified.files);
    let pages = stream::iter(checked.chunks(BUNDLES_PER_REQUEST)).map(|page| async move {
        let blocks = |place: usize| page[place].job.bundle.blocks();
        let (start, end) = (blocks(0).start, blocks(page.len() - 1).end);
        let damaged = client.verify(table, BlockRange { start, end }).await;
        page.iter().flat_map(|partition| &partition.files).for_each(|_| progress.file_done());
        damaged
    });
    for DamagedFile { job, file, cause } in pages.buffered(REQUESTS_AT_ONCE).try_concat().await? {
        let (first_block, made_by) = (job.bundle.first_block(), job.run.clone());
        verified.damaged.push(Damage { first_block, job, made_by, file, cause });
    }
    if !verified.damaged.is_empty() {
        // A bundle that was replaced meanwhile may have lost its old files to collection.
        let written = client.table(table).await?.written;
        for damage in &mut verified.damaged {
            let place = written.partition_point(|it| it.blocks.end <= damage.first_block);
            damage.made_by = written.get(place).map_or(&damage.job.run, |it| &it.run).clone();
        }
        let current = partitions(client, table).await?;
        verified.damaged.retain(|damage| {
            let place = current.binary_search_by_key(&damage.job.bundle, |held| held.job.bundle);
            // A rerun or a rollback can keep the file under a new job.
            place.is_ok_and(|place| current[place].files.iter().any(|it| it.key == damage.file))
        });
    }
    Ok(verified)
}

async fn partitions(client: &Client, table: &TableName) -> anyhow::Result<Vec<Partition>> {
    let TableFiles { content, .. } = client.table_files(table).await?;
    match content {
        TableContent::Target(partitions) => Ok(partitions),
        TableContent::Imported(_) => Err(Verify::of_a_source(table).into()),
    }
}

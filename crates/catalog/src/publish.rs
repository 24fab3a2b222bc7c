//! Keeps a table with a lost or damaged file from being published.

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::{Result, Sighting, read};
use rebundle_model::api::tables::{TableContent, TableFiles};
use rebundle_model::job::DataFile;
use rebundle_model::{Problem, ProblemKind, TableName};

use crate::lookups::{LOOKUPS_AT_ONCE, READS_AT_ONCE};
use crate::{Shared, bucket};

/// One failure among a table's many files does not end the check.
const TRIES: usize = 3;

/// Looks each file up. If a table would give way to this one, it reads them too.
pub async fn refuse_if_damaged(shared: &Shared, table: &TableName, name: &TableName) -> Result<()> {
    let (subject, name) = (table.clone(), name.clone());
    let found = shared.read(move |records| {
        Ok((read::files(records, &subject)?, read::find_table(records, &name)?.is_some()))
    });
    let (partitions, is_read) = match found.await {
        Ok((TableFiles { content: TableContent::Target(partitions), .. }, replaces)) => {
            (partitions, replaces)
        }
        Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem),
        // The edit is refused, and says why.
        Ok(_) | Err(_) => return Ok(()),
    };
    let files: Vec<_> = partitions.into_iter().flat_map(|partition| partition.files).collect();
    // Half of what the catalog allows itself, so that commits go on meanwhile.
    let at_once = if is_read { READS_AT_ONCE } else { LOOKUPS_AT_ONCE } / 2;
    let check = |file| check(shared, table, file, is_read);
    stream::iter(files).map(Ok).try_for_each_concurrent(at_once, check).await
}

async fn check(shared: &Shared, table: &TableName, file: DataFile, is_read: bool) -> Result<()> {
    let key = &file.key;
    for _ in 0..TRIES {
        let flaw = match shared.lookups.examine(&file, is_read).await {
            Sighting::Found { bytes, .. } if bytes == file.bytes => return Ok(()),
            Sighting::Found { .. } => format!("{key} has changed"),
            Sighting::Damaged(flaw) => flaw,
            Sighting::NotFound => format!("{key} is missing"),
            Sighting::Refused(why) => {
                return Err(Problem::conflict(format!("the store refuses to show {key}: {why}")));
            }
            Sighting::StoreError => continue,
        };
        return Err(Problem::conflict(format!("`{table}` is damaged: {flaw}"))
            .hint(format!("`rebundle verify {table}` prints the command that repairs it")));
    }
    Err(bucket::failed(format_args!("no answer about {key}")))
}

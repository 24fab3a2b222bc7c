//! Registers Parquet files, or one of CSV, as a lookup's next version.

use std::fs::File;
use std::path::Path;

use rebundle_client::Client;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, TableSummary};
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, check_whole_size};
use rebundle_model::{Coverage, Problem, TableName};
use rebundle_sources::Version;
use serde::Serialize;

use super::{ImportOptions, append, check_local, columns_of, find, inspect, previous, upload};
use crate::steps::{Progress, for_each_file};

#[derive(Debug, Serialize)]
pub struct ImportedLookup {
    #[serde(flatten)]
    pub table: TableSummary,
    /// The lines of a CSV file above its header.
    pub lines_skipped: u64,
}

/// Of a CSV file, the columns that `text` names stay text.
pub async fn import_lookup(
    client: &Client,
    table: &TableName,
    options: &ImportOptions,
    text: &[String],
    progress: &dyn Progress,
) -> anyhow::Result<ImportedLookup> {
    let (mut options, mut lines_skipped) = (options.clone(), 0);
    let revision = client.revision(Collection::Tables).await?;
    let previous = previous(client, table).await?;
    let kept = previous.as_ref().filter(|_| options.flags.append);

    let converted = tempfile::Builder::new().suffix(".parquet").tempfile()?;
    let csv = is_csv(options.location.as_ref()).then(|| options.location.clone());
    if let Some(csv) = &csv {
        lines_skipped = crate::csv::to_parquet(csv.as_ref(), text, File::create(&converted)?)?;
        options.location = converted.path().display().to_string();
    } else if !text.is_empty() {
        let problem = Problem::invalid("`--text` is for a CSV file on this machine");
        return Err(problem.hint("Parquet's columns keep their types").into());
    }

    let mut found = find::find(&client.connection().store, &options).await?;
    if let Some(csv) = csv {
        found[0].name = csv;
    }
    if let Some(kept) = kept {
        found = append::only_new(found, &kept.listing.files, progress).await?;
    }
    let inspect = |found| inspect::inspect(found, NO_BLOCK_COLUMN.into());
    let mut files = for_each_file("inspecting", found, progress, inspect).await?;
    check_whole_size("the lookup", files.iter().map(|file| &file.input.file))?;
    let columns = columns_of(&mut files, kept, &options)?;
    files.retain(|file| file.input.file.rows > 0);
    let coverage = &Coverage::default();
    let version =
        Version { files: &[], columns: &columns, block_column: NO_BLOCK_COLUMN, coverage };
    check_local(client, version, &files, previous.as_ref(), options.flags, progress).await?;
    let files =
        upload::place_in_store(client, table, revision, previous.is_none(), files, progress)
            .await?;

    let listing = Listing::new(coverage, files);
    let import = Import { columns, block_column: NO_BLOCK_COLUMN.into(), listing };
    let table = client.import(table, &import, options.flags, revision).await?;
    Ok(ImportedLookup { table, lines_skipped })
}

/// Any one file that neither is Parquet nor says so, since exports have many extensions.
fn is_csv(path: &Path) -> bool {
    let says_parquet = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet"));
    path.is_file() && !says_parquet && find::has_magic(path).is_ok_and(|has| !has)
}

//! A local copy of some of a file's rows, to be uploaded in its place.

use std::io::Write;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::record_batch::RecordBatchReader;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, RowSelection};
use rebundle_columnar::{Input, rows_as_stored, scan_schema};
use rebundle_model::BlockRange;
use rebundle_model::schema::{Column, Columns, SourceColumn};
use rebundle_model::table::{NO_BLOCK_COLUMN, Projection};
use rebundle_sources::draft::{Found, inspect};
use rebundle_sources::{File, Survey, blocks, names};

use crate::query::properties_of_copy;
use crate::stores::{Content, store_problem};

/// A local file with its rows of these blocks, whose name claims no others.
pub async fn copy_blocks(
    file: &File,
    (columns, block_column): (&[SourceColumn], &str),
    wanted: BlockRange,
    folder: &std::path::Path,
) -> anyhow::Result<Found> {
    let (Input { store, file: listed }, mut kept) = (&file.input, Vec::new());
    let choose = |_: &_, blocks: &[i64]| {
        kept.extend(blocks.iter().map(|it| (wanted.start..wanted.end).contains(&(*it as u64))));
        Ok(())
    };
    let column = blocks::column(columns, block_column);
    blocks::scan(file.input.clone(), column, block_column, None, choose).await?;
    let path = Path::parse(&listed.key)?;
    let (path, etag) =
        rebundle_s3::locate(&**store, &path, &listed.etag).await.map_err(store_problem)?;
    let (place, projection) = ((path.as_ref(), Some(&*etag)), listed.origin.projection.clone());
    let copy = copy_rows(store, place, projection, kept.into(), folder).await?;
    let name = match names::parse(&file.name).filter(|it| it.blocks.overlaps(wanted)) {
        Some(named) => named.within(wanted, &file.name),
        None => file.name.clone(),
    };
    Ok(Found { name, ..copy })
}

/// The copy has the file's own columns, and no name yet.
pub async fn copy_rows(
    store: &dyn ObjectStore,
    (key, etag): (&str, Option<&str>),
    projection: Option<Box<Projection>>,
    kept: BooleanArray,
    folder: &std::path::Path,
) -> anyhow::Result<Found> {
    let mut whole = tempfile::NamedTempFile::new_in(folder)?;
    Content::read(store, key, etag, |it| whole.write_all(it)).await?;
    check_values(whole.path(), key, projection.clone()).await?;
    let whole = whole.into_file();
    // An Arrow schema in the file may lack the field IDs by which a projection goes.
    let with_ids = ArrowReaderOptions::new().with_skip_arrow_metadata(projection.is_some());
    let footer = ArrowReaderMetadata::load(&whole, with_ids)?;
    let properties = properties_of_copy(footer.metadata());
    let rows = rows_as_stored(whole, &footer, RowSelection::from_filters(&[kept]))?;
    let (out, path) = tempfile::NamedTempFile::new_in(folder)?.keep()?;
    let mut writer = ArrowWriter::try_new(out, rows.schema(), Some(properties))?;
    for batch in rows {
        writer.write(&batch?)?;
    }
    writer.close()?;
    local(&path, projection).await
}

/// A file that has a table's columns and no rows, and no name yet.
pub async fn no_rows(columns: &[Column], folder: &std::path::Path) -> anyhow::Result<Found> {
    let (out, path) = tempfile::NamedTempFile::new_in(folder)?.keep()?;
    ArrowWriter::try_new(out, scan_schema(&Columns::Target(columns.to_vec()))?, None)?.close()?;
    local(&path, Some(Box::default())).await
}

/// Refuses a local file with a value that the stock reader would change, such as an INT96 out of range.
pub async fn check_values(
    path: &std::path::Path,
    name: &str,
    projection: Option<Box<Projection>>,
) -> anyhow::Result<()> {
    let file = Found { name: name.into(), ..local(path, projection).await? };
    inspect(file, None, NO_BLOCK_COLUMN.into(), Survey::default()).await.map(drop)
}

async fn local(
    path: &std::path::Path,
    projection: Option<Box<Projection>>,
) -> anyhow::Result<Found> {
    let store = Arc::new(LocalFileSystem::new());
    let meta = store.head(&Path::from_filesystem_path(path)?).await?;
    Ok(Found { name: String::new(), bucket: None, store, meta, projection, csv_digest: None })
}

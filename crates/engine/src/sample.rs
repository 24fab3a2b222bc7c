//! Reads the input that a function is tried on at submit.

use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use rebundle_columnar::{Error, ScanOptions};
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BundleId, Problem};

use crate::batches::{unpin, visible_bytes};
use crate::task::{Source, Stores};

/// For each source and sampled bundle.
pub const SAMPLE_ROWS: usize = 8192;
pub const SAMPLE_BYTES: usize = 8 << 20;

/// The first rows of each source in one bundle.
pub async fn first_rows(
    sources: &[TablePin],
    reads: &[SchemaRef],
    (bundle, files): &(BundleId, Vec<Vec<SourceFile>>),
    stores: &Stores,
) -> Result<Vec<Vec<RecordBatch>>, Problem> {
    let sources = sources.iter().zip(reads).zip(files);
    try_join_all(sources.map(|((pin, schema), files)| async move {
        next_rows(pin!(all_rows(pin, schema, *bundle, files, stores)?)).await
    }))
    .await
}

/// About a sample's worth, or none at the end.
pub async fn next_rows(
    mut input: impl Stream<Item = Result<RecordBatch, Problem>> + Unpin,
) -> Result<Vec<RecordBatch>, Problem> {
    let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while rows < SAMPLE_ROWS
        && bytes < SAMPLE_BYTES
        && let Some(batch) = input.try_next().await?
    {
        rows += batch.num_rows();
        bytes += visible_bytes(&batch);
        batches.push(unpin(batch).map_err(|error| Problem::invalid(error.to_string()))?);
    }
    Ok(batches)
}

/// One source's rows in a bundle. A problem's kind says whether the version that is being checked
/// was collected (outdated), the store failed (unavailable), or a file is at fault (invalid).
pub fn all_rows<'a>(
    pin: &'a TablePin,
    schema: &SchemaRef,
    bundle: BundleId,
    files: &'a [SourceFile],
    stores: &'a Stores,
) -> Result<impl Stream<Item = Result<RecordBatch, Problem>> + use<'a>, Problem> {
    let mut options = ScanOptions::new(Arc::clone(schema));
    options.memory = 2 * SAMPLE_BYTES;
    let source = Source::new(stores, files, &pin.block_column, options)?;
    let collects = |key: &str| files.iter().any(|file| file.key == key && stores.collects(file));
    let problem = move |error| match &error {
        Error::Changed { key, .. } if collects(key) => Problem::outdated(&pin.name),
        Error::Store { .. } => {
            Problem::unavailable(format!("cannot read a sample of `{}`: {error}", pin.name))
        }
        _ => Problem::invalid(error.to_string()),
    };
    Ok(source
        .scan(bundle.blocks(), |_| {})
        .into_stream()
        .map_ok(|read| read.batch)
        .map_err(problem))
}

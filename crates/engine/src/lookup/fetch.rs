//! Streams a pinned table whole from the store.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use rebundle_columnar::{Error, Scan, ScanOptions, little_endian_columns};
use rebundle_model::layout;
use rebundle_model::table::{Listing, SourceFile, TablePin};

use crate::task::Stores;
use crate::{Fault, Input};

/// A target has a file for each bundle, and small ones cost only their round trips. So several
/// scans are under way at once, each over a few of them.
const SMALL_FILE_BYTES: u64 = 1 << 20;
const SCANS_AT_ONCE: usize = 8;
const FILES_PER_SCAN: usize = 4;

pub struct Fetcher<'a> {
    pub(super) stores: &'a Stores,
    pub(super) memory: usize,
}

impl Fetcher<'_> {
    /// These columns of every row, in the same order on every worker, and how many rows there are.
    pub async fn rows(&self, table: &TablePin, columns: SchemaRef) -> Result<(Input, u64), Fault> {
        let files = self.files(table).await?;
        let rows = files.iter().map(|file| file.rows).sum();
        let (at_once, per_scan) = match files.iter().all(|file| file.bytes <= SMALL_FILE_BYTES) {
            true => (SCANS_AT_ONCE, FILES_PER_SCAN),
            false => (1, usize::MAX),
        };
        let input = |file: SourceFile| {
            Ok(rebundle_columnar::Input { store: self.stores.bucket(&file.bucket)?, file })
        };
        let inputs = files.into_iter().map(input).collect::<Result<Vec<_>, Fault>>()?;
        let options = ScanOptions {
            little_endian: little_endian_columns(&table.columns),
            memory: self.memory,
            ..ScanOptions::new(columns)
        };
        let open = move || {
            let options = options.clone();
            let groups: Vec<_> = inputs.chunks(per_scan).map(<[_]>::to_vec).collect();
            let mut scans = groups.into_iter().map(move |it| Scan::start(it, options.clone()));
            let mut started = VecDeque::new();
            let next = std::iter::from_fn(move || {
                started.extend(scans.by_ref().take(at_once - started.len()));
                started.pop_front()
            });
            let batches = stream::iter(next).flat_map(Scan::into_stream);
            batches.map_ok(|read| read.batch).err_into().boxed()
        };
        Ok((Input::new(open), rows))
    }

    async fn files(&self, table: &TablePin) -> Result<Vec<SourceFile>, Fault> {
        let (store, key) = (self.stores.data()?, layout::listing(table.id, table.version));
        let unreadable = |reason: String| {
            let cause = format!("the store has lost the list of the files of `{}`", table.name);
            Fault::with_cause(
                &cause,
                &format!("{cause}: {reason}\nhint: submit the function again"),
            )
        };
        let json = match async { store.get(&key.as_str().into()).await?.bytes().await }.await {
            Ok(json) => json,
            Err(error @ object_store::Error::NotFound { .. }) => {
                return Err(unreadable(error.to_string()));
            }
            Err(error) => return Err(Error::Store { key, source: Arc::new(error) }.into()),
        };
        let listing = serde_json::from_slice::<Listing>(&json);
        Ok(listing.map_err(|error| unreadable(error.to_string()))?.files)
    }
}

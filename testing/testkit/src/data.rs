//! A source whose every row is known, and ways to read a table and the store back.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;
use object_store::ObjectStore;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_model::{BUNDLE_BLOCKS, BundleId};
use tempfile::TempDir;

use crate::{Cluster, Shell};

pub const ROWS_PER_BUNDLE: u64 = 10;

/// The `(block_number, n)` rows of [`Shell::import_numbers`], in order, with `map` applied to `n`.
/// Each bundle has a row on its first block and on its last, and no two rows have the same `n`.
pub fn numbers(
    bundles: impl IntoIterator<Item = u64>,
    map: impl Fn(i64) -> i64,
) -> Vec<(i64, i64)> {
    let row = |bundle, row| {
        let block = bundle * BUNDLE_BLOCKS + row * (BUNDLE_BLOCKS - 1) / (ROWS_PER_BUNDLE - 1);
        (block as i64, map((bundle * ROWS_PER_BUNDLE + row) as i64))
    };
    let rows = |bundle| (0..ROWS_PER_BUNDLE).map(move |index| (bundle, index));
    bundles.into_iter().flat_map(rows).map(|(bundle, index)| row(bundle, index)).collect()
}

/// Creates the folder too.
pub fn write_parquet(path: &Path, batch: &RecordBatch) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let mut writer =
        ArrowWriter::try_new(File::create(path).unwrap(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.close().unwrap();
}

/// Every row of the Parquet files under a folder, read by the stock reader.
pub fn read_parquet(folder: &Path) -> Vec<RecordBatch> {
    (walkdir::WalkDir::new(folder).sort_by_file_name().into_iter())
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "parquet"))
        .flat_map(|path| {
            let file = File::open(path).unwrap();
            ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap()
        })
        .map(Result::unwrap)
        .collect()
}

impl Shell {
    /// Imports [`numbers`] for these bundles, one file each, from a folder named as the table is.
    #[track_caller]
    pub fn import_numbers(&self, table: &str, bundles: impl IntoIterator<Item = u64>) {
        for bundle in bundles {
            let (blocks, n): (Vec<_>, Vec<_>) = numbers([bundle], |n| n).into_iter().unzip();
            let column = |values| Arc::new(Int64Array::from(values)) as ArrayRef;
            let columns = [("block_number", column(blocks)), ("n", column(n))];
            let range = BundleId(bundle).blocks();
            let name = format!("{table}/{}_to_{}.parquet", range.start, range.end - 1);
            write_parquet(&self.path(name), &RecordBatch::try_from_iter(columns).unwrap());
        }
        self.ok(&format!("import {table} {table}"));
    }

    /// A fresh folder with the table's files, removed when dropped.
    #[track_caller]
    pub fn export(&self, table: &str) -> TempDir {
        let folder = TempDir::with_prefix_in("export-", self.folder.path()).unwrap();
        self.ok(&format!("export {table} '{}'", folder.path().display()));
        folder
    }

    /// Every row of a table, read from its files by the stock Parquet reader.
    #[track_caller]
    pub fn batches(&self, table: &str) -> Vec<RecordBatch> {
        read_parquet(self.export(table).path())
    }

    /// A table's `(block_number, n)` rows, sorted, to compare with [`numbers`].
    #[track_caller]
    pub fn numbers(&self, table: &str) -> Vec<(i64, i64)> {
        let mut rows = Vec::new();
        for batch in self.batches(table) {
            let column =
                |name: &str| batch[name].as_primitive::<Int64Type>().iter().map(Option::unwrap);
            rows.extend(column("block_number").zip(column("n")));
        }
        rows.sort_unstable();
        rows
    }

    /// Some columns of a table as sorted text. Binary is hex; a null or a missing column is `null`.
    #[track_caller]
    pub fn rows(&self, table: &str, columns: &[&str]) -> Vec<Vec<String>> {
        let options = FormatOptions::new().with_null("null");
        let mut rows: Vec<Vec<String>> = Vec::new();
        for batch in self.batches(table) {
            let formatters: Vec<_> = (columns.iter().map(|name| batch.column_by_name(name)))
                .map(|column| {
                    column.map(|column| ArrayFormatter::try_new(column, &options).unwrap())
                })
                .collect();
            rows.extend((0..batch.num_rows()).map(|row| {
                let cell = |column: &Option<ArrayFormatter<'_>>| {
                    column
                        .as_ref()
                        .map_or("null".to_owned(), |column| column.value(row).to_string())
                };
                formatters.iter().map(cell).collect()
            }));
        }
        rows.sort_unstable();
        rows
    }
}

impl Cluster {
    /// The keys under a prefix of the data bucket, sorted.
    pub fn objects(&self, prefix: &str) -> Vec<String> {
        let store = rebundle_s3::connect(&self.connection().store).unwrap();
        let keys = store.list(Some(&prefix.into())).map_ok(|object| object.location.to_string());
        let mut keys: Vec<_> = self.block_on(keys.try_collect()).unwrap();
        keys.sort_unstable();
        keys
    }
}

//! Writes an export as Parquet files, and reads those back.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use itertools::{Itertools, izip};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::reader::ChunkReader;
use rebundle_testkit::write_parquet;
use serde_json::json;

use crate::script::Import;
use crate::script::chain::{Chain, NULL, Row};
use crate::script::export::File;

/// An import records it. It has no digits, which could be taken for the number of a shard.
pub fn folder_name(import: &Import) -> &'static str {
    if import.export.load == 0 { "export" } else { "extract" }
}

pub fn write(chain: &Chain, import: &Import, path: &Path) {
    let folder = import.folder(chain);
    std::fs::create_dir_all(path).unwrap();
    let names = chain.columns(import.name.dataset());
    for File { name, rows, load, .. } in &folder.files {
        let column = |value: &dyn Fn(&Row) -> i64| {
            Arc::new(Int64Array::from_iter(
                rows.iter().map(value).map(|it| (it != NULL).then_some(it)),
            )) as ArrayRef
        };
        let batch = RecordBatch::try_from_iter([
            ("block_number", column(&|row| row.block.into())),
            (names.index, column(&|row| row.index.into())),
            (names.value, column(&|row| row.value)),
            (names.stamp, column(&|_| (*load).into())),
        ]);
        write_parquet(&path.join(name), &batch.unwrap());
    }
    if let Some(names) = &folder.manifest {
        std::fs::write(path.join("_SUCCESS"), json!({"filenames": names}).to_string()).unwrap();
    }
}

/// The rows of an export's file, or of a copy that an import has made of some. They are in order.
pub fn read(file: impl ChunkReader + 'static) -> Vec<Row> {
    let of_batch = |batch: Result<RecordBatch, _>| {
        let batch = batch.unwrap();
        let [blocks, indexes, values] =
            [0, 1, 2].map(|it| batch.column(it).as_primitive::<Int64Type>());
        let row = |(block, index, value): (&i64, &i64, Option<i64>)| Row {
            block: *block as u32,
            index: *index as u32,
            value: value.unwrap_or(NULL),
        };
        izip!(blocks.values(), indexes.values(), values).map(row).collect_vec()
    };
    let batches = ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap();
    batches.flat_map(of_batch).sorted().collect()
}

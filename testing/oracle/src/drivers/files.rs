//! Writes an export as Parquet files.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_testkit::write_parquet;
use serde_json::json;

use crate::script::Import;
use crate::script::chain::{Chain, NULL, Row};
use crate::script::export::{File, Folder};

/// An import records it. It has no digits, which could be taken for the number of a shard.
pub fn folder_name(import: &Import) -> &'static str {
    if import.export.load == 0 { "export" } else { "extract" }
}

pub fn write(chain: &Chain, import: &Import, path: &Path) -> Folder {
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
    folder
}

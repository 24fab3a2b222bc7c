//! How much a value weighs in a record or a message, and the limits that follow from it.

use std::io;

use serde::Serialize;

use crate::api::runs::MAX_RUN_BUNDLES;
use crate::{BundleSet, Problem};

/// The names and types of one table's columns.
pub const MAX_TABLE_COLUMN_BYTES: usize = 4 << 20;
/// Those of all that one function reads. Each worker holds them for each run.
pub const MAX_SOURCE_COLUMN_BYTES: usize = 16 << 20;

/// As JSON. A link's form is smaller.
pub fn bytes(value: &impl Serialize) -> usize {
    struct Count(usize);
    impl io::Write for Count {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut count = Count(0);
    serde_json::to_writer(&mut count, value).expect("records have only string keys");
    count.0
}

pub fn check_columns(whose: &str, columns: &impl Serialize, limit: usize) -> Result<(), Problem> {
    let bytes = bytes(columns);
    if bytes <= limit {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "the names and types of {whose} columns take {bytes} bytes, and the limit is {} MiB",
        limit >> 20
    ))
    .hint("use fewer columns, or shorter names"))
}

/// The catalog keeps a record for each bundle that an import covers, with rows or without.
pub fn check_covered(bundles: &BundleSet) -> Result<(), Problem> {
    let count = bundles.len();
    if count <= MAX_RUN_BUNDLES {
        return Ok(());
    }
    let message = format!("the import covers {count} bundles, and the limit is {MAX_RUN_BUNDLES}");
    Err(Problem::invalid(message).hint("end `--blocks` where the export ends"))
}

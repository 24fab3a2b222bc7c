//! How much a value weighs in a record or a message, and the limits on columns that follow from it.

use std::io;

use serde::Serialize;

use crate::Problem;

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

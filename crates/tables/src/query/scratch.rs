//! Where a query spills to.

use std::env::temp_dir;

use datafusion::execution::disk_manager::DiskManagerBuilder;
use tempfile::TempDir;

/// A folder that goes with this. The tasks of a query that ends early still hold their files when the
/// process exits, and so remove none.
pub struct Scratch(Option<TempDir>);

impl Scratch {
    /// Only a query that spills needs the temporary folder, so only that one fails without it.
    pub fn new() -> Self {
        Self(TempDir::with_prefix("rebundle-query-").ok())
    }

    pub fn disk(&self) -> DiskManagerBuilder {
        rebundle_sql::spill_to(self.0.as_ref().map_or_else(temp_dir, |it| it.path().into()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_file_that_a_task_still_holds_is_removed_with_the_query() {
        let scratch = Scratch::new();
        let folder = scratch.0.as_ref().unwrap().path().to_owned();
        let _held = Arc::new(scratch.disk().build().unwrap()).create_tmp_file("a sort").unwrap();
        assert_eq!(folder.read_dir().unwrap().count(), 1);
        drop(scratch);
        assert!(!folder.exists());
    }
}

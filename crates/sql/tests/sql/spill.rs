//! Operators get back from scratch disk what they put there, or fail.

use std::collections::BTreeMap;
use std::path::Path;

use datafusion::error::Result;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::prelude::{DataFrame, SessionConfig};
use futures::TryStreamExt;
use rebundle_model::UnixMillis;
use rebundle_sql::{Select, spill_to};

const ROWS: usize = 1_000_000;

/// Counts the rows of `sql`. By its first batch it has spilled, and has yet to read most of that.
async fn count(sql: &str, damage: fn(&mut Vec<u8>), folder: &Path) -> Result<usize> {
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(6 << 20, 1.0)
        .with_disk_manager_builder(spill_to(folder.into()))
        .build()?;
    let config =
        SessionConfig::new().with_target_partitions(1).with_sort_spill_reservation_bytes(1 << 20);
    let select = Select::parse(sql).unwrap();
    let session = select.session(config, &runtime, &BTreeMap::new(), UnixMillis(0)).unwrap();
    let (plan, _) = select.plan(&session, &BTreeMap::new()).await.unwrap();
    let mut batches = DataFrame::new(session, plan).execute_stream().await?;
    let first = batches.try_next().await?.unwrap().num_rows();
    let files: Vec<_> = folder.read_dir()?.map(|entry| entry.unwrap().path()).collect();
    assert!(!files.is_empty(), "{sql} did not spill");
    for path in files {
        let mut file = std::fs::read(&path)?;
        damage(&mut file);
        std::fs::write(path, file)?;
    }
    batches.try_fold(first, async |rows, batch| Ok(rows + batch.num_rows())).await
}

#[tokio::test]
async fn a_spill_that_is_changed_or_cut_fails_the_query() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |file| *file.iter_mut().nth_back(100).unwrap() ^= 1,
        |file| file.truncate(file.len() - 8),
        Vec::clear,
    ];
    let sql = format!("SELECT value * 7919 % 1000003 AS k FROM range({ROWS}) ORDER BY k");
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(count(&sql, |_| {}, folder.path()).await.unwrap(), ROWS);
    for damage in damages {
        let folder = tempfile::tempdir().unwrap();
        let error = count(&sql, damage, folder.path()).await.unwrap_err().to_string();
        assert!(error.contains("the scratch file"), "{error}");
    }
}

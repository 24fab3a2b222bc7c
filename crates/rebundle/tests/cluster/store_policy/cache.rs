//! A worker's cache spares the store, and changes no answer and no refusal.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Shell, Signal, eventually, python, write_parquet};

const ROWS: i64 = 150_000;
const KEY: &str = "lake/0_to_999.parquet";

fn value(row: i64, salt: i64) -> i64 {
    (row + salt).wrapping_mul(0x2545_F491_4F6C_DD1D) >> 20
}

/// Returns the file's size.
fn put_source(cluster: &Cluster, salt: i64) -> u64 {
    let blocks = Int64Array::from_iter_values((0..ROWS).map(|row| row * 1000 / ROWS));
    let values = Int64Array::from_iter_values((0..ROWS).map(|row| value(row, salt)));
    let columns = [("block_number", Arc::new(blocks) as ArrayRef), ("n", Arc::new(values))];
    write_parquet(&cluster.path(KEY), &RecordBatch::try_from_iter(columns).unwrap());
    let bytes = fs::read(cluster.path(KEY)).unwrap();
    let (size, store) = (bytes.len() as u64, rebundle_s3::connect(&cluster.connection().store));
    cluster.block_on(store.unwrap().put(&KEY.into(), bytes.into())).unwrap();
    size
}

fn cached_file(cluster: &Cluster) -> Option<PathBuf> {
    let folders = fs::read_dir(cluster.path("spills")).unwrap().flatten();
    let cache = folders.map(|it| it.path()).find(|it| it.join("room").exists())?;
    let mut files = fs::read_dir(cache).unwrap().flatten();
    files.find(|it| it.file_name().len() == 32).map(|it| it.path())
}

#[test]
fn a_cached_source_is_read_once_and_damage_to_either_copy_gives_no_wrong_row() {
    let shell = Shell::default().env("REBUNDLE_WORKER__CACHE_SIZE", "100MB");
    let spills = shell.path("spills");
    let options = format!("--workers 1 --slots 1 --python {}", python());
    let cluster = Cluster::start_in(shell.env("REBUNDLE_WORKER__SCRATCH", &spills), &options);
    let size = put_source(&cluster, 0);
    cluster.ok("import numbers s3://rebundle/lake");
    cluster.write("f.sql", "select block_number, n from numbers where n % 1000 = 0");
    let rows = (0..ROWS).map(|row| (row * 1000 / ROWS, value(row, 0)));
    let mut expected = Vec::from_iter(rows.filter(|(_, n)| n % 1000 == 0));
    expected.sort_unstable();
    // The submit's sample reads from the store, so what counts is what the worker adds.
    let runs = std::cell::Cell::new(0);
    let fetched = || {
        let (table, before) =
            (format!("t{}", runs.replace(runs.get() + 1)), cluster.store_counter("sent_bytes"));
        cluster.ok(&format!("run f.sql --into {table}"));
        let fetched = cluster.store_counter("sent_bytes") - before;
        assert_eq!(cluster.numbers(&table), expected);
        fetched
    };
    let cold = fetched();
    let is_warm = || (fetched() + size * 3 / 4 < cold).then_some(()).ok_or(cold);
    eventually("the store is spared", is_warm);

    let cached = cached_file(&cluster).unwrap();
    let thief = format!("def transform(batch): open('{}')", cached.display());
    let gate = "import pyarrow as pa\nSCHEMA = pa.schema(dict(block_number=pa.int64()))\n";
    cluster.write("thief.py", format!("{gate}{thief}"));
    let file = fs::File::options().write(true).open(&cached).unwrap();
    file.write_all_at(b"damage", size / 2).unwrap();
    fetched();
    file.set_len(size / 3).unwrap();
    fetched();
    cluster.run("run thief.py --from numbers --into stolen").says("PermissionError");
    fs::remove_file(cached).unwrap_or_default();
    eventually("the store is spared again", is_warm);

    // It changes after the submit's sample, so that only the worker can notice.
    let worker = cluster.active(Role::Worker);
    cluster.signal(worker, Signal::STOP);
    cluster.ok("run f.sql --into late --id late --detach");
    put_source(&cluster, 1);
    cluster.signal(worker, Signal::CONT);
    cluster.run("wait late").exits(1).says("its content differs");
}

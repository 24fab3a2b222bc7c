//! What `--dry-run` shows.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use rebundle_model::api::runs::DryRun;
use rebundle_testkit::{Cluster, Shell, write_parquet};

/// A file for each of 20 bundles. Only the `filled` ones have a row.
fn import(cluster: &Cluster, table: &str, filled: impl Fn(i64) -> bool) {
    for bundle in 0..20 {
        let (first, rows) = (bundle * 1000, usize::from(filled(bundle)));
        let batch = RecordBatch::try_from_iter([
            ("block_number", Arc::new(Int64Array::from(vec![first + 7; rows])) as ArrayRef),
            ("tag", Arc::new(BinaryArray::from_iter_values(vec![[0xab, 1]; rows]))),
        ]);
        let name = format!("{table}/{first}_to_{}.parquet", first + 999);
        write_parquet(&cluster.path(name), &batch.unwrap());
    }
    cluster.ok(&format!("import {table} {table}"));
}

fn dry_run(cluster: &Cluster, sql: &str) -> DryRun {
    cluster.write("f.sql", sql);
    cluster.json("run f.sql --into t --dry-run")
}

/// Only its rows end a sample, however busy the machine is.
pub fn with_whole_samples(options: &str) -> Cluster {
    Cluster::start_in(Shell::default().env("REBUNDLE_SCHEDULER__SAMPLE_TIME", "2m"), options)
}

#[test]
fn a_join_shows_rows_from_the_few_bundles_that_give_some() {
    let cluster = with_whole_samples("--workers 1 --slots 1");
    import(&cluster, "a", |bundle| bundle != 3);
    import(&cluster, "z", |bundle| bundle == 3 || bundle == 13);
    for (from, block) in [
        ("a JOIN z USING (block_number)", "13007"),
        ("z JOIN a USING (block_number)", "13007"),
        ("z LEFT JOIN a USING (block_number) WHERE a.tag IS NULL", "3007"),
    ] {
        let dry = dry_run(&cluster, &format!("SELECT z.block_number FROM {from}"));
        assert_eq!(dry.sample, [[Some(block.to_owned())]], "{from}: {}", dry.plan);
    }
}

#[test]
fn bytes_are_hex_in_the_plan_and_in_the_rows() {
    let cluster = with_whole_samples("--workers 1 --slots 1");
    import(&cluster, "a", |_| true);
    let sql = "SELECT block_number, [tag] AS tags, 0x00ff AS k FROM a WHERE tag = 0xab01";
    let dry = dry_run(&cluster, sql);
    assert!(dry.plan.contains("= 0xab01") && dry.plan.contains("0x00ff AS k"), "{}", dry.plan);
    assert_eq!(dry.sample[0][1..], [Some("[0xab01]".to_owned()), Some("0x00ff".to_owned())]);
}

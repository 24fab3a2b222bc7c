//! `declare --keep-from`: an import loses its earlier blocks, and tables keep theirs.

mod frozen;
mod functions;
mod readers;

use std::ops::Range;

use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, eventually};

use super::ends::{Shown, assert_rows, export, run};
use super::{computed, stale};

const PLUS: i64 = 1_000_000;
/// Where [`export`] puts them.
const FOLDER: &str = "1000000-0";
const COPY: &str = "select block_number, n from logs";

fn logs(options: &str, files: &[Range<i64>]) -> Cluster {
    let cluster = Cluster::start(options);
    files.iter().for_each(|it| drop(export(&cluster, it.clone(), PLUS, Shown::Id)));
    cluster.ok(&format!("import logs {FOLDER}"));
    cluster
}

fn grow(cluster: &Cluster, name: &str, blocks: Range<i64>, plus: i64) {
    cluster.ok(&format!("import {name} {} --append", export(cluster, blocks, plus, Shown::Id)));
}

fn rows_of(cluster: &Cluster, table: &str) -> u64 {
    cluster.json::<TableDetail>(&format!("table {table}")).summary.rows
}

#[test]
fn after_pruning_a_fix_and_a_refresh_keep_old_rows_and_imports_pass_over_pruned_files() {
    let cluster = logs("", &[0..1000, 1000..1700, 1700..2400, 2400..3000]);
    cluster.ok(&format!("import txs {FOLDER}"));
    let join = |plus| {
        format!("select block_number, l.n + {plus} as n from logs l join txs using (block_number)")
    };
    run(&cluster, "a", &join(0), "").exits(0);
    run(&cluster, "b", "select * from a", "").exits(0);
    cluster
        .run("declare logs --keep-from 2500")
        .exits(2)
        .says("`rebundle declare logs --keep-from 2000`");
    cluster.run("declare logs --keep-from 3000").exits(2).says("nothing of it would be left");
    cluster.ok("declare logs --keep-from 2000");
    cluster.ok("declare logs --keep-from 2000");
    cluster.run("declare logs --keep-from 1000").exits(2).says("`rebundle restore logs`");
    assert_eq!(rows_of(&cluster, "logs"), 1300);
    assert_eq!(
        (stale(&cluster, "b"), computed(&cluster, "refresh b")),
        (vec![], "a 0, b 0".into())
    );
    assert!(cluster.json::<TableDetail>("table a").stale.is_empty());

    let version = || cluster.json::<TableDetail>("table logs").summary.pin.version;
    let pruned = version();
    for options in ["", "--append"] {
        cluster.ok(&format!("import logs {FOLDER} {options}"));
        assert_eq!(version(), pruned, "{options}");
    }
    cluster.run(&format!("import logs {FOLDER} --from-block 1700")).exits(2).says("pruned");
    cluster.ok(&format!("import logs {FOLDER} --from-block 2400"));
    cluster.ok("refresh b");
    export(&cluster, 3000..4000, PLUS, Shown::Id);
    cluster.ok(&format!("import logs {FOLDER} --append"));
    cluster.ok(&format!("import txs {FOLDER}"));
    assert_eq!(rows_of(&cluster, "logs"), 2300);
    assert_eq!(computed(&cluster, "refresh b"), "a 1, b 1");
    assert_rows(&cluster, "b", &[(0..4000, PLUS)]);

    // Each of these fixes is one of the whole table, and so also reaches later blocks.
    for (plus, blocks) in
        [(1, ""), (2, "--blocks 0:"), (3, "--blocks 2000:"), (4, "--blocks 0:4000")]
    {
        run(&cluster, "a", &join(plus), blocks).exits(0);
        cluster.ok("refresh b");
        assert_rows(&cluster, "b", &[(0..2000, PLUS), (2000..4000, PLUS + plus)]);
        assert_eq!(stale(&cluster, "b"), []);
    }
    run(&cluster, "a", &join(4), "--blocks 0:2000").exits(2).says("pruned");
    run(&cluster, "new", &join(0), "").exits(0);
    assert_rows(&cluster, "new", &[(2000..4000, PLUS)]);
    run(&cluster, "b", "select block_number, n - 1 as n from a", "").exits(0);
    export(&cluster, 4000..5000, PLUS, Shown::Id);
    ["logs", "txs"]
        .iter()
        .for_each(|it| drop(cluster.ok(&format!("import {it} {FOLDER} --append"))));
    cluster.ok("refresh b");
    assert_rows(&cluster, "b", &[(0..2000, PLUS - 1), (2000..5000, PLUS + 3)]);
}

#[test]
fn a_restore_brings_pruned_blocks_back_and_a_fix_then_reaches_them() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "a", "select block_number, n from logs", "").exits(0);
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("restore logs");
    assert_eq!((rows_of(&cluster, "logs"), stale(&cluster, "a")), (2000, vec![]));

    cluster.ok("declare logs --keep-from 1000");
    run(&cluster, "a", "select block_number, n + 1 as n from logs", "").exits(0);
    cluster.ok("restore logs");
    assert_eq!(computed(&cluster, "refresh a"), "a 1");
    assert_rows(&cluster, "a", &[(0..2000, PLUS + 1)]);
}

#[test]
fn nothing_reads_a_pruned_import_whole() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "copy", "select block_number, n from logs", "").exits(0);
    let readers = [
        ("total", "select count(*) as n from logs"),
        ("ranks", "select block_number, rank() over (order by n) as n from logs"),
        ("joined", "select c.block_number, l.n from copy c join logs l on l.n = c.n - 1"),
    ];
    for (table, sql) in readers {
        run(&cluster, table, sql, "").exits(0);
        cluster
            .run("declare logs --keep-from 1000")
            .exits(2)
            .says(&format!("`rebundle drop {table}`"));
        cluster.ok(&format!("drop {table}"));
    }
    run(&cluster, "total", readers[0].1, "").exits(0);
    run(&cluster, "total", "select count(*) as n from copy", "").exits(0);
    cluster.ok("declare logs --keep-from 1000");
    for (table, sql) in readers {
        run(&cluster, table, sql, "").exits(2).says("before 1000 have been pruned");
    }
    cluster.ok(&format!("import logs {} --append", export(&cluster, 2000..2500, PLUS, Shown::Id)));
    cluster.ok("refresh total");
    assert_eq!(cluster.rows("total", &["n"]), [["2500"]]);
}

#[test]
fn a_union_of_chains_keeps_its_pruned_arm_and_loses_no_row_of_a_lower_one() {
    let cluster = logs("", &[0..1000, 1000..2000, 2000..4000]);
    let grow = |name: &str, blocks, plus| {
        cluster
            .ok(&format!("import {name} {} --append", export(&cluster, blocks, plus, Shown::Id)));
    };
    let union = |other: &str| {
        format!("select block_number, n from logs union all select block_number, n from {other}")
    };
    grow("base", 0..1500, 2 * PLUS);
    grow("young", 0..500, 3 * PLUS);
    run(&cluster, "t", &union("base"), "").exits(0);
    cluster
        .run("declare logs --keep-from 2000")
        .exits(2)
        .says("`rebundle declare logs --keep-from 1000`");
    cluster.ok("declare logs --keep-from 1000");
    grow("base", 1500..5000, 2 * PLUS);
    cluster.ok("refresh t");
    run(&cluster, "t", &union("base"), "").exits(0);
    let more = format!("{} union all select block_number, n from young", union("base"));
    run(&cluster, "t", &more, "").exits(2).says("`young` ends at block 500");
    assert_rows(&cluster, "t", &[(0..4000, PLUS), (0..5000, 2 * PLUS)]);
    assert_eq!(stale(&cluster, "t"), []);

    run(&cluster, "new", &union("young"), "").exits(0);
    grow("young", 500..700, 3 * PLUS);
    cluster.ok("refresh new");
    assert_rows(&cluster, "new", &[(1000..4000, PLUS), (0..700, 3 * PLUS)]);
}

#[test]
fn pruned_uploads_are_collected_after_the_retention() {
    let cluster = logs("--retention 0s", &[0..1000, 1000..2000, 2000..3000]);
    run(&cluster, "a", "select block_number, n from logs", "").exits(0);
    cluster.ok("declare logs --keep-from 2000");
    eventually("only the last upload is left", || {
        cluster.ok("gc");
        let uploads = cluster.objects(rebundle_model::layout::UPLOADS);
        (uploads.len() == 1).then_some(()).ok_or(uploads)
    });
    cluster.run("restore logs").exits(2).says("expired");
    run(&cluster, "a", "select block_number, n + 1 as n from logs", "").exits(0);
    assert_rows(&cluster, "a", &[(0..2000, PLUS), (2000..3000, PLUS + 1)]);
}

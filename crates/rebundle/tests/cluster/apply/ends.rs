//! An apply exits 0 only once its tables are what their files say, whatever happens while it works.

use rebundle_model::api::apply::ApplyStatus;
use rebundle_testkit::{Cluster, GATE, Gate, eventually, numbers};

use super::{A, apply, changes, model, outline};
use crate::refresh::append;

/// It multiplies by this `factor`, and waits at the gate in the second bundle, which the check's samples miss.
pub(super) fn gated(factor: i64) -> String {
    let waits = "def transform(batch):\n    if 1000 in batch['block_number'].to_pylist(): gate()\n    return batch";
    format!("{GATE}SOURCE = 'select block_number, n * {factor} as n from numbers'\n{waits}")
}

#[test]
fn a_bundle_that_a_refresh_has_made_beside_a_models_run_gets_the_model_too() {
    let cluster = Cluster::start("--workers 2 --slots 2");
    append(&cluster, "numbers", 0, 2500);
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    std::fs::remove_file(cluster.path("p/a.sql")).unwrap();
    model(&cluster, "a.py", &gated(3).replace("if 1000", "if 2400"));
    let _checks =
        [1, 2].map(|n| Gate::under(&cluster.path(format!("cluster/scratch/scheduler-{n}"))).open());
    cluster.ok("apply p --id fix --detach");
    eventually("the run has done the other bundles", || {
        let status: ApplyStatus = cluster.json("status fix");
        Some(()).filter(|()| status.tables[0].bundles == 2).ok_or(Box::new(status))
    });
    append(&cluster, "numbers", 2500, 2700);
    cluster.ok("refresh numbers --downstream --id daily");
    cluster.ok("cancel daily");
    let _open = Gate::under(&cluster.path("cluster/scratch")).open();
    assert!(outline(&cluster.ok("wait fix --json"))[0].starts_with("a changed done"));
    assert_eq!(cluster.numbers("a"), Vec::from_iter((0..2700).map(|it| (it, it * 3))));
}

#[test]
fn an_append_fails_no_model_that_reads_the_import_and_a_table_whole() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..8);
    let reader = |plus| {
        format!(
            "select block_number, n + {plus} as n from numbers where n >= (select min(n) from a)"
        )
    };
    model(&cluster, "reader.sql", &reader(1));
    model(&cluster, "other.sql", "select * from numbers");
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    std::fs::remove_file(cluster.path("p/a.sql")).unwrap();
    model(&cluster, "a.py", &gated(3));
    model(&cluster, "reader.sql", &reader(2));
    cluster.ok("apply p --id fix --detach");
    let gate = Gate::under(&cluster.path("cluster"));
    gate.until_one_waits();
    cluster.import_numbers("numbers", [8]);
    let _open = gate.open();
    cluster.ok("wait fix");
    let rows = cluster.numbers("reader");
    assert!([8, 9].iter().any(|end| rows == numbers(0..*end, |n| n + 2)), "{rows:?}");
}

#[test]
fn blocks_that_leave_out_an_earlier_claim_take_a_stage() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 2..4);
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    model(&cluster, "a.sql", &format!("-- rebundle: --blocks 2000:\n{A}"));
    cluster.run("apply p").exits(2).says("`--stage NAME`");
    apply(&cluster, "--stage pr");
    cluster.ok("publish --stage pr");
    cluster.import_numbers("numbers", 0..2);
    assert_eq!(apply(&cluster, ""), ["a unchanged done 0"]);
    assert_eq!(cluster.numbers("a"), numbers(2..4, |n| n * 2));
}

#[test]
fn a_model_that_would_skip_bundles_of_its_table_takes_a_stage() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    cluster.import_numbers("holed", [0, 2]);
    let skipping = |from: &str| format!("-- rebundle: --skip-gaps\n{}", A.replace("numbers", from));
    model(&cluster, "a.sql", &skipping("numbers"));
    model(&cluster, "between.sql", &skipping("holed"));
    apply(&cluster, "");
    // Only a model that reads nothing but imports is tried before its turn.
    for (from, code) in [("holed", 2), ("between", 1)] {
        model(&cluster, "a.sql", &skipping(from));
        cluster.run("apply p").exits(code).says("blocks 1000:2000").says("`--stage NAME`");
        assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * 2));
    }
    apply(&cluster, "--stage pr");
    cluster.ok("publish --stage pr --allow-shrink");
    assert_eq!(cluster.numbers("a"), numbers([0, 2], |n| n * 4));
    assert!(changes(&cluster, "").is_empty());
}

const SUM: &str =
    "select block_number, a.n + numbers.n as n from a join numbers using (block_number)";

/// `a` joins the lookup `rates`, which has changed since.
fn behind_its_rates() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    model(&cluster, "a.sql", "select block_number, n * rate as n from numbers cross join rates");
    for rate in [2, 3] {
        cluster.write("rates.csv", format!("rate\n{rate}\n"));
        cluster.ok("import rates rates.csv --lookup");
        if rate == 2 {
            apply(&cluster, "");
        }
    }
    cluster
}

#[test]
fn a_stage_may_read_a_stale_input_but_not_beside_the_import_that_has_changed() {
    let cluster = behind_its_rates();
    cluster.import_numbers("numbers", [3]);
    model(&cluster, "b.sql", SUM);
    apply(&cluster, "--stage pr");
    assert_eq!(cluster.numbers("pr.b"), numbers(0..3, |n| n * 3));

    model(&cluster, "c.sql", "select block_number, n + rate as n from b cross join rates");
    cluster
        .run("apply p --stage pr")
        .exits(1)
        .says("two versions of `rates`")
        .says("`rebundle refresh a`");
    cluster.run("publish --stage pr").exits(2);
    cluster.ok("refresh a");
    apply(&cluster, "--stage pr");
    assert_eq!(cluster.numbers("pr.c"), numbers(0..4, |n| n * 4 + 3));

    cluster.ok("query 'select block_number, n + 1 as n from numbers where block_number >= 3000' --out fork.parquet");
    cluster.ok("import numbers fork.parquet --append --from-block 3000 --blocks 3000:4000");
    cluster.run("publish --stage pr").exits(1).says("two versions of `numbers`");
}

#[test]
fn a_stage_may_read_an_input_that_lacks_an_append_to_its_last_bundle() {
    let cluster = Cluster::start("");
    append(&cluster, "numbers", 0, 1500);
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    append(&cluster, "numbers", 1500, 1700);
    model(&cluster, "b.sql", SUM);
    apply(&cluster, "--stage pr");
    assert_eq!(cluster.numbers("pr.b"), Vec::from_iter((0..1500).map(|it| (it, it * 3))));
}

/// `a` is made from blocks 0:1500. Then the file of the last 500 is replaced by one up to this `end`, which adds `more`.
fn behind_its_last_file(end: u64, more: u64, flags: &str) -> Cluster {
    let cluster = Cluster::start("");
    std::fs::create_dir(cluster.path("export")).unwrap();
    let write = |start: u64, end: u64, more: u64| {
        let rows =
            format!("select value as block_number, value + {more} as n from range({start}, {end})");
        cluster.ok(&format!("query '{rows}' --out export/x__{start}_to_{}.parquet", end - 1));
    };
    write(0, 1000, 0);
    write(1000, 1500, 0);
    cluster.ok("import numbers export");
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    std::fs::remove_file(cluster.path("export/x__1000_to_1499.parquet")).unwrap();
    write(1000, end, more);
    cluster.ok(&format!("import numbers export {flags}"));
    model(&cluster, "b.sql", SUM);
    cluster
}

#[test]
fn a_partial_bundles_file_may_grow_beside_a_stage_but_not_be_replaced() {
    for flags in ["", "--replace"] {
        let cluster = behind_its_last_file(1700, 0, flags);
        apply(&cluster, "--stage pr");
        assert_eq!(cluster.numbers("pr.b").last(), Some(&(1499, 1499 * 3)));
    }
    for end in [1500, 1700] {
        let cluster = behind_its_last_file(end, 1, "--replace");
        cluster.run("apply p --stage pr").exits(1).says("two versions of `numbers`");
        cluster.ok("refresh a");
        apply(&cluster, "--stage pr");
        assert_eq!(cluster.numbers("pr.b").last(), Some(&(end as i64 - 1, end as i64 * 3)));
    }
}

#[test]
fn known_issue_a_stage_fails_while_an_input_that_it_reads_whole_lacks_an_append() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    cluster.import_numbers("numbers", [2]);
    model(&cluster, "b.sql", "select * from numbers where n >= (select min(n) from a)");
    cluster.run("apply p --stage pr").exits(1).says("bring `a` up to date first");
    cluster.ok("refresh a");
    apply(&cluster, "--stage pr");
    assert_eq!(cluster.numbers("pr.b"), numbers(0..3, |n| n));
}

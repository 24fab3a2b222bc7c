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
        Some(()).filter(|()| status.tables[0].bundles == 2).ok_or(status)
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

//! A stage is built beside production, and switches all of its tables in one commit or none.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rebundle_model::api::apply::ApplyStatus;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::refresh::RefreshStatus;
use rebundle_model::api::stages::StageSummary;
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, Signal, eventually, numbers};
use serde_json::{Value, json};

use super::{A, B, apply, changes, model, three_levels};

/// Three levels are in production, and the files have `dex.b` add 5 in the place of 1.
fn with_a_fix(options: &str) -> Cluster {
    let cluster = three_levels(options);
    apply(&cluster, "");
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "+ 5"));
    cluster
}

#[track_caller]
fn has(cluster: &Cluster, tables: &[&str], bundles: u64, added: i64) {
    for table in tables {
        assert_eq!(cluster.numbers(table), numbers(0..bundles, |n| n * 2 + added), "{table}");
    }
}

fn tables_in(cluster: &Cluster, namespace: &str) -> Vec<String> {
    let all = cluster.json::<Vec<TableSummary>>("tables").into_iter().map(|it| it.pin.name);
    all.filter(|it| it.namespace() == namespace).map(|it| it.name().to_owned()).collect()
}

const BOTH: [&str; 2] = ["dex.b", "dex.c"];

#[test]
fn a_fix_is_reviewed_without_the_right_to_write_production_and_is_published_and_restored() {
    let cluster = with_a_fix("");
    model(&cluster, "nft/b.sql", "select sum(n) as n from dex.c");
    cluster.ok("user add ci --write 'pr.*'");
    cluster.import_numbers("numbers", [3]);
    let staged: ApplyStatus = cluster.json("apply p --stage pr --diff --cluster ci.json");
    let seen = staged.tables.iter().map(|it| {
        let diff = it.comparison.as_ref().map(|it| (it.added, it.removed, it.bundles_changed));
        (
            format!("{} {} {}", it.table, it.change, it.state),
            it.staged_as.as_ref().map(ToString::to_string),
            diff,
        )
    });
    let expected = [
        ("a unchanged done", None, None),
        ("dex.b changed done", Some("pr.dex__b"), Some((30, 30, 3))),
        ("dex.c unchanged done", Some("pr.dex__c"), Some((30, 30, 3))),
        ("nft.b new done", Some("pr.nft__b"), Some((1, 0, 1))),
    ];
    assert_eq!(Vec::from_iter(seen), expected.map(|it| (it.0.into(), it.1.map(Into::into), it.2)));
    has(&cluster, &BOTH, 3, 1);
    has(&cluster, &["pr.dex__b", "pr.dex__c"], 3, 5);
    cluster.run("publish --stage pr --cluster ci.json").exits(2).says("may not write `dex.b`");
    cluster.run("restore --stage pr").exits(2).says("has not been published");

    let daily: RefreshStatus = cluster.json("refresh numbers --downstream");
    assert_eq!(daily.progress.tables.len(), 3);
    for _ in 0..2 {
        cluster.ok("publish --stage pr");
        has(&cluster, &BOTH, 4, 5);
    }
    assert_eq!(
        cluster.json::<Value>("stages"),
        json!([{"stage": "pr", "state": "published", "user": "ci", "tables": ["dex.b", "dex.c", "nft.b"]}])
    );
    assert!(changes(&cluster, "").is_empty() && tables_in(&cluster, "pr").is_empty());
    cluster.run("apply p --stage pr").exits(2).says("has been published");
    cluster.run("drop --stage pr").exits(2).says("has been published");
    cluster.import_numbers("numbers", [4]);
    cluster.ok("refresh numbers --downstream");
    has(&cluster, &BOTH, 5, 5);
    cluster.write("reader.sql", "select * from dex.c");
    cluster.ok("run reader.sql --into reader");

    for _ in 0..2 {
        cluster.ok("restore --stage pr");
        has(&cluster, &BOTH, 4, 1);
    }
    assert!(tables_in(&cluster, "nft").is_empty());
    cluster.import_numbers("numbers", [5]);
    cluster.ok("refresh numbers --downstream");
    has(&cluster, &["dex.b", "dex.c", "reader"], 6, 1);
    cluster.ok("publish --stage pr");
    cluster.ok("refresh reader");
    has(&cluster, &["dex.b", "dex.c", "reader"], 6, 5);
    assert_eq!(cluster.rows("nft.b", &["n"]), [[(59 * 60 + 300).to_string()]]);
}

#[test]
fn applying_again_keeps_what_matches_and_drops_what_no_longer_belongs() {
    let cluster = with_a_fix("");
    model(&cluster, "side.sql", "select * from a");
    apply(&cluster, "--stage pr");
    assert!(apply(&cluster, "--stage pr").iter().all(|it| it.ends_with("done 0")));

    // The fix is withdrawn, and the table below it has one of its own, which breaks on later blocks.
    model(&cluster, "dex/b.sql", B);
    let breaks = "select block_number, n + (case when block_number < 3000 then '7' else 'x' end)::int as n from dex.b";
    model(&cluster, "dex/deeper/c.sql", breaks);
    assert_eq!(
        apply(&cluster, "--stage pr")[1..],
        ["side new done 0", "dex.b unchanged done 0", "dex.c changed done 3"]
    );
    assert_eq!(tables_in(&cluster, "pr"), ["dex__c", "side"]);
    has(&cluster, &["pr.dex__c"], 3, 8);
    cluster.import_numbers("numbers", [3]);
    cluster.ok("refresh numbers --downstream");
    cluster.run("publish --stage pr").exits(1).says("dex.c: ").says("production is as it was");
    cluster.run("apply p --stage pr").exits(1);
    cluster.run("publish --stage pr").exits(2).says("has not succeeded");
    has(&cluster, &BOTH, 4, 1);

    cluster.write("f.sql", A);
    for command in [
        "run f.sql --into pr.side",
        "run f.sql --into pr.other",
        "drop pr.side",
        "publish pr.side --as side",
        "import pr.x numbers",
    ] {
        cluster.run(command).exits(2).says("only its applies");
    }
    cluster.ok("drop --stage pr");
    assert!(
        tables_in(&cluster, "pr").is_empty()
            && cluster.json::<Vec<StageSummary>>("stages").is_empty()
    );
}

#[test]
fn a_stage_needs_a_namespace_of_its_own_and_a_file_for_each_table_between() {
    let cluster = with_a_fix("");
    cluster.write("f.sql", "select * from dex.b");
    cluster.ok("run f.sql --into hand.made");
    for (stage, cause) in
        [("dex", "holds the model"), ("hand", "holds the table `hand.made`"), ("default", "stage")]
    {
        cluster.run(&format!("apply p --stage {stage}")).exits(2).says(cause);
    }
    model(&cluster, "last.sql", "select * from hand.made");
    cluster
        .run("apply p --stage pr")
        .exits(2)
        .says("last.sql: it reads the staged `dex.b` by way of `hand.made`");
    assert!(cluster.json::<Vec<StageSummary>>("stages").is_empty());
}

#[test]
fn a_stage_removes_a_column_with_its_check_and_narrows_a_table() {
    let cluster = three_levels("");
    let with_stamp = "select block_number, n + 1 as n, now() as at";
    model(
        &cluster,
        "dex/b.sql",
        &format!("-- rebundle: --check 'm >= 0'\n{with_stamp}, n as m from a"),
    );
    apply(&cluster, "");
    model(
        &cluster,
        "dex/b.sql",
        &format!("-- rebundle: --blocks 1000:\n{with_stamp}, 'x' as k from a"),
    );
    cluster.run("apply p").exits(2).says("--stage");
    let staged: ApplyStatus = cluster.json("apply p --stage pr --diff");
    let diff = staged.tables[1].comparison.clone().unwrap();
    assert_eq!((diff.added, diff.removed, diff.bundles_changed), (0, 10, 1));
    assert_eq!([diff.columns_added, diff.columns_removed], [["k"], ["m"]]);
    cluster.run("publish --stage pr").exits(2).says("--allow-shrink");
    has(&cluster, &BOTH, 3, 1);
    cluster.ok("publish --stage pr --allow-shrink");
    cluster.import_numbers("numbers", [3]);
    assert!(apply(&cluster, "").iter().all(|it| it.ends_with("unchanged done 1")));
    assert_eq!(cluster.numbers("dex.c"), numbers(1..4, |n| n * 2 + 1));
}

#[test]
fn a_refusal_of_one_table_switches_none_and_no_switch_replaces_a_users_change() {
    let cluster = with_a_fix("");
    model(&cluster, "dex/deeper/c.sql", "select * from dex.b where n = 5");
    apply(&cluster, "--stage pr");
    cluster.run("publish --stage pr").exits(2).says("--allow-shrink");
    has(&cluster, &BOTH, 3, 1);

    model(&cluster, "dex/deeper/c.sql", super::C);
    apply(&cluster, "--stage pr");
    cluster.write("fix.sql", "select block_number, n + 9 as n from a");
    cluster.ok("run fix.sql --into dex.b");
    cluster.run("publish --stage pr").exits(2).says("a user has changed or made `dex.b`");
    apply(&cluster, "--stage pr");
    cluster.ok("publish --stage pr");
    cluster.ok("run fix.sql --into dex.b");
    cluster.run("restore --stage pr").exits(2).says("a user has changed or made `dex.b`");
    has(&cluster, &["dex.b"], 3, 9);
    has(&cluster, &["dex.c"], 3, 5);
}

#[test]
fn a_publish_that_is_slower_than_the_imports_ends_and_takes_no_table_back() {
    let cluster = with_a_fix("");
    apply(&cluster, "--stage pr");
    let mut bundles = 3;
    let mut publish = cluster.spawn("publish --stage pr");
    while !publish.has_ended() {
        cluster.import_numbers("numbers", [bundles]);
        cluster.ok("refresh numbers --downstream --detach");
        bundles += 1;
    }
    publish.finish().exits(0);
    cluster.ok("refresh numbers --downstream");
    has(&cluster, &BOTH, bundles, 5);
}

#[test]
fn a_reader_never_sees_a_mix_while_a_publish_and_a_restore_outlast_takeovers() {
    let cluster = with_a_fix("--schedulers 2 --catalogs 2");
    apply(&cluster, "--stage pr");
    let (is_over, seen) = (AtomicBool::new(false), std::sync::Mutex::new(BTreeSet::new()));
    let until_seen = |first: i64| {
        seen.lock().unwrap().clear();
        eventually("the reader sees it", || {
            seen.lock().unwrap().contains(&first).then_some(()).ok_or(())
        });
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let read = cluster.run("query --json 'select min(n) as n from dex.b union all select min(n) from dex.c'");
                if let Ok(rows) = serde_json::from_str::<Vec<Value>>(&read.stdout) {
                    assert_eq!(rows[0], rows[1]);
                    seen.lock().unwrap().insert(rows[0]["n"].as_i64().unwrap());
                }
            }
        });
        let switched = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for (command, role, first) in
                [("publish", Role::Scheduler, 5), ("restore", Role::Catalog, 1)]
            {
                let switch = cluster.spawn(&format!("{command} --stage pr"));
                switch.until_it_says("Switch");
                cluster.signal(cluster.active(role), Signal::KILL);
                drop(switch.finish());
                cluster.ok(&format!("{command} --stage pr"));
                until_seen(first);
            }
        }));
        is_over.store(true, Relaxed);
        switched.unwrap();
    });
}

#[test]
fn iceberg_readers_find_the_published_snapshots_under_the_stages_name() {
    let cluster = with_a_fix("");
    apply(&cluster, "--stage pr");
    cluster.ok("publish --stage pr");
    cluster.import_numbers("numbers", [3]);
    cluster.ok("refresh numbers --downstream");
    let script = "
import json
from pyiceberg.catalog.rest import RestCatalog
cluster = json.load(open('cluster/cluster.json'))
catalog = RestCatalog('rebundle', uri=cluster['iceberg_uri'], token=cluster['iceberg_token'])
for name in ['dex.b', 'dex.c']:
    table = catalog.load_table(name)
    tagged = table.scan(snapshot_id=table.snapshot_by_name('pr').snapshot_id).to_arrow()
    assert (len(tagged), min(tagged['n'].to_pylist()), len(table.scan().to_arrow())) == (30, 5, 40)";
    crate::manual::run_python(&cluster, script);
}

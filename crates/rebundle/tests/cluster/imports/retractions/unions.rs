//! A retraction takes from a union only the rows of the arms that it reaches.

use itertools::Itertools;
use rebundle_model::api::refresh::StaleRange;
use rebundle_testkit::Cluster;

use super::{blocks, rows, with_a_union, write};

const ALL: &str = "refresh logs other --downstream";

fn make(cluster: &Cluster, table: &str, sql: &str) {
    cluster.write(&format!("{table}.sql"), sql);
    cluster.ok(&format!("run {table}.sql --into {table}"));
}

fn has_both_arms(cluster: &Cluster, table: &str, covered: &str) {
    let of = |tables: &[&str]| tables.iter().flat_map(|it| cluster.numbers(it)).sorted();
    assert!(of(&[table]).eq(of(&["logs", "other"])), "{table} has other rows at {covered}");
    assert_eq!(blocks(cluster, table), covered, "{table}");
    assert_eq!(cluster.json::<Vec<StaleRange>>(&format!("stale {table}")), []);
}

#[test]
fn a_union_keeps_the_last_blocks_of_the_arm_that_was_not_retracted() {
    let cluster = with_a_union();
    make(&cluster, "below", "select * from t");
    let between = "select * from b union all select block_number, n from other";
    make(&cluster, "above", between);
    let total =
        |from: &str| format!("select max(block_number) as block_number, n from {from} group by n");
    make(&cluster, "total", &[total("b"), total("other")].join(" union all "));
    make(&cluster, "grouped", &total(&format!("({between})")));
    let mut tables = vec!["t", "below", "above", "total", "updated", "grouped"];
    make(&cluster, "updated", between);
    cluster.write("update.sql", "select block_number, n + 0 as n from updated");
    let declare = "declare other --complete";
    cluster.run("run update.sql --into updated").exits(2).says(&format!("`rebundle {declare}`"));
    cluster.ok(declare);
    cluster.ok("run update.sql --into updated");
    write(&cluster, "fork/logs__2900_to_3049.parquet", &rows(2900..3050, 1, 1), true);
    write(&cluster, "rest/logs__3050_to_3149.parquet", &rows(3050..3150, 1, 1), true);
    for (command, covered) in [
        ("import logs none --from-block 3100", "0:3200"),
        ("import logs none --from-block 2900", "0:3200"),
        ("import other none --from-block 3150", "0:3150"),
        ("import logs fork --append", "0:3150"),
        ("import logs rest --append", "0:3150"),
        ("import other none --from-block 2500", "0:3150"),
        ("import logs none --from-block 2700", "0:2700"),
    ] {
        cluster.ok(command);
        // Nothing says that the arms are of two chains, so a group might add up two forks.
        if command.contains("fork") {
            cluster.run(ALL).exits(1).says("1 blocked table").says("different forks");
            cluster.ok(&format!("drop {}", tables.pop().unwrap()));
        }
        cluster.ok(ALL);
        for table in &tables {
            has_both_arms(&cluster, table, covered);
        }
    }
}

#[test]
fn a_rerun_keeps_the_other_arm_too() {
    let cluster = with_a_union();
    cluster.ok("import logs none --from-block 2900");
    for _ in 0..2 {
        cluster.ok("run t.sql --into t");
        has_both_arms(&cluster, "t", "0:3200");
    }
}

#[test]
fn a_retraction_of_one_arm_excuses_no_shorter_table_in_the_others_place() {
    let cluster = with_a_union();
    cluster.ok("import logs none --from-block 3000");
    cluster.ok("run t.sql --into next --blocks :3000");
    cluster.run("publish next --as t").exits(2).says("lacks blocks 3000:3200");
    write(&cluster, "short/other__0_to_2999.parquet", &rows(0..3000, 1, 5), false);
    cluster.ok("drop other");
    cluster.ok("import other short");
    cluster.run("refresh t").exits(1);
    cluster.run("run t.sql --into t").exits(2);
    assert_eq!(cluster.numbers("t").len(), 6400);
}

#[test]
fn a_join_shortens_with_either_side() {
    let cluster = with_a_union();
    make(
        &cluster,
        "j",
        "select block_number, logs.n from other left join logs using (block_number)",
    );
    cluster.ok("import logs none --from-block 2900");
    cluster.ok(ALL);
    assert_eq!(
        (cluster.numbers("j"), blocks(&cluster, "j")),
        (rows(0..2900, 1, 0), "0:2900".into())
    );
}

#[test]
fn a_union_of_two_chains_follows_one_back_over_a_bundles_edge() {
    let cluster = Cluster::start("");
    for (name, chain) in [("logs", 0), ("other", 5)] {
        write(&cluster, &format!("{name}/x__0_to_3199.parquet"), &rows(0..3200, 1, chain), true);
        cluster.ok(&format!("import {name} {name}"));
    }
    make(
        &cluster,
        "t",
        "select block_number, n from logs union all select block_number, n from other",
    );
    write(&cluster, "fork/x__2980_to_2999.parquet", &rows(2980..3000, 1, 1), true);
    write(&cluster, "rest/x__3000_to_3199.parquet", &rows(3000..3200, 1, 1), true);
    for import in ["import logs fork --from-block 2980", "import logs rest --append"] {
        cluster.ok(import);
        cluster.ok("refresh t");
        has_both_arms(&cluster, "t", "0:3200");
    }
}

#[test]
fn a_refresh_replays_an_update_that_added_a_second_chain() {
    let cluster = Cluster::start("");
    for (start, end, option) in [(0, 1500, ""), (1500, 2500, "--append"), (2500, 2600, "--append")]
    {
        for (name, chain) in [("logs", 0), ("other", 5)] {
            let file = format!("{name}/x__{start}_to_{}.parquet", end - 1);
            write(&cluster, &file, &rows(start..end, 1, chain), true);
            cluster.ok(&format!("import {name} {name} {option}"));
        }
        if start == 0 {
            make(&cluster, "copy", "select block_number, n from other");
            for (table, second) in [("t", "other"), ("u", "copy")] {
                make(&cluster, table, "select block_number, n from logs");
                let both =
                    format!("select * from {table} union all select block_number, n from {second}");
                make(&cluster, table, &both);
            }
        }
        cluster.ok(ALL);
        ["t", "u"].iter().for_each(|it| has_both_arms(&cluster, it, &format!("0:{end}")));
    }
}

#[test]
fn a_refresh_replays_the_update_of_a_union_of_two_chains_tables() {
    let cluster = Cluster::start("");
    for (name, chain) in [("logs", 0), ("other", 5)] {
        write(&cluster, &format!("{name}/x__0_to_1499.parquet"), &rows(0..1500, 1, chain), true);
        cluster.ok(&format!("import {name} {name}"));
        write(
            &cluster,
            &format!("{name}/x__1500_to_1599.parquet"),
            &rows(1500..1600, 1, chain),
            true,
        );
    }
    make(&cluster, "copy", "select block_number, n from other");
    let both = "select * from copy union all select block_number, n from logs";
    make(&cluster, "t", both);
    make(&cluster, "t", "select block_number, n + 0 as n from t");
    cluster.ok("import logs logs --append");
    cluster.ok("import other other --append");
    let said = cluster.run(ALL).stderr;
    make(&cluster, "t", both);
    has_both_arms(&cluster, "t", "0:1600");
    assert!(!said.contains("whose rows it returns"), "{said}");
}

#[test]
fn a_retracted_arm_may_grow_back_into_a_bundle_that_the_other_has_filled() {
    let cluster = with_a_union();
    write(&cluster, "logs/logs__3200_to_4099.parquet", &rows(3200..4100, 1, 0), true);
    write(&cluster, "rest/rest.parquet", &rows(2980..3300, 1, 6), false);
    for import in ["logs logs --append", "other none --from-block 2980", "other rest --append"] {
        cluster.ok(&format!("import {import}"));
        cluster.ok("refresh t");
    }
    let early = |table| cluster.numbers(table).into_iter().filter(|it| it.0 < 3300);
    assert!(early("t").sorted().eq(early("logs").chain(early("other")).sorted()));
}

#[test]
fn a_copy_shortens_with_a_table_whose_other_arm_is_rolled_back() {
    let cluster = super::with_a_fix();
    cluster.write("arm.sql", "select * from a union all select block_number, n from other");
    for command in [
        "import other logs",
        "run arm.sql --into a --id arm",
        "import logs none --from-block 3100",
        "refresh b",
        "rollback arm",
        "refresh b",
    ] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("b"), rows(0..3100, 1, 0));
}

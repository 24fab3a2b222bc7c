//! What becomes of a table between an import and a total is no gap in the import.

use super::*;

fn load(cluster: &Cluster, name: &str, blocks: Range<i64>, options: &str) {
    let folder = format!("{name}_{}", blocks.end);
    let file = format!("{folder}/x__{}_to_{}", blocks.start, blocks.end - 1);
    write_logs(cluster, &file, &logs(blocks, 2), &[INDEX, N]);
    cluster.ok(&format!("import {name} {folder} {options}"));
}

#[track_caller]
fn assert_total(cluster: &Cluster, rows: u64) {
    let found: serde_json::Value = cluster.json("query 'select n from total'");
    assert_eq!(found, serde_json::json!([{ "n": rows }]));
}

#[test]
fn a_total_follows_a_table_that_moves_to_another_export_bundle_by_bundle() {
    let cluster = Cluster::start("--workers 1");
    load(&cluster, "logs", 0..2400, "");
    runs(&cluster, &format!("{COPY} logs"), "t");
    runs(&cluster, &format!("{COPY} t"), "below");
    runs(&cluster, "select count(*) as n from below", "total");
    load(&cluster, "events", 0..2400, "");
    runs(&cluster, &format!("{COPY} events"), "t");
    load(&cluster, "events", 2400..3600, "--append");
    cluster.ok("refresh events --downstream");
    assert_total(&cluster, 7200);

    load(&cluster, "events", 3600..3700, "--append");
    cluster.ok("refresh t");
    runs(&cluster, &format!("{COPY} t"), "below");
    cluster.ok("refresh total");
    assert_total(&cluster, 7400);
}

#[test]
fn a_total_is_shortened_with_a_join_only_for_a_retraction() {
    let cluster = Cluster::start("--workers 1");
    let join = "select block_number, l.n from logs l join txs using (block_number, log_index)";
    let total = "select count(*) as n from t";
    load(&cluster, "logs", 0..2000, "");
    load(&cluster, "txs", 0..2000, "");
    runs(&cluster, join, "t");
    load(&cluster, "logs", 2000..2005, "--append");
    load(&cluster, "txs", 2000..2005, "--append");
    runs(&cluster, join, "t --id longer");
    runs(&cluster, total, "total");
    cluster.ok("rollback longer");
    cluster.run("run f.sql --into total").exits(2).says("`rebundle refresh t`");
    cluster.ok("refresh t");
    runs(&cluster, total, "total");
    assert_total(&cluster, 4010);

    std::fs::create_dir(cluster.path("empty")).unwrap();
    cluster.ok("import logs empty --from-block 1998");
    cluster.ok("refresh logs --downstream");
    assert_total(&cluster, 3996);
}

#[test]
fn the_refresh_of_a_join_names_the_source_that_got_shorter() {
    let cluster = Cluster::start("--workers 1");
    load(&cluster, "blocks", 0..4100, "");
    load(&cluster, "logs", 0..2700, "");
    load(&cluster, "logs", 2700..4100, "--append");
    runs(
        &cluster,
        "select block_number, l.n from logs l join blocks using (block_number, log_index)",
        "t",
    );
    cluster.ok("restore logs");
    cluster.run("refresh t").exits(1).says("`logs` has a gap").says("of `logs` from 2700 on");
}

#[test]
fn a_refresh_names_the_command_that_has_the_option_for_a_new_column() {
    let cluster = decoded();
    runs(&cluster, "select * from t", "below");
    runs(&cluster, "select block_number, n + 1 as n, 7 as fee from logs", "t --evolve-schema");
    cluster.run("refresh below").exits(1).says("`--evolve-schema`").says("`rebundle run`");
    runs(&cluster, "select * from t", "below --evolve-schema");
    cluster.ok("refresh below");
    assert!(cluster.numbers("below") == cluster.numbers("t"));
}

#[test]
fn changes_that_a_table_has_passed_one_by_one_block_no_table_below() {
    let cluster = decoded();
    import(&cluster, "blocks", &logs(0..3000, 1), "");
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} t"), "below");
    for declared in ["logs --complete", "blocks --complete", "again --replaces logs"] {
        cluster.ok(&format!("declare {declared}"));
    }
    for (from, fix) in [("logs", "l.n * 2"), ("again", "nullif(l.n % 2, 0)")] {
        for n in ["l.n", fix] {
            let sql = format!(
                "select block_number, {n} as n from {from} l join blocks using (block_number)"
            );
            runs(&cluster, &sql, "t");
        }
        cluster.ok("refresh below");
        let sum = |of| cluster.ok(&format!("query --csv 'select sum(n) as n from {of}'")).stdout;
        assert_eq!(sum("below"), sum("t"));
    }
}

#[test]
fn a_join_that_a_table_has_passed_blocks_no_total_after_the_next_append() {
    let cluster = Cluster::start("--workers 1");
    for name in ["logs", "txs"] {
        import(&cluster, name, &without(HOLE), "");
    }
    let sql = |join| {
        format!("select block_number, l.n from logs l {join} txs using (block_number, log_index)")
    };
    runs(&cluster, &sql("left join"), "t");
    runs(&cluster, "select count(*) as n from t", "total");
    needs_declarations(&cluster, &sql("join"), "t");
    for name in ["logs", "txs"] {
        load(&cluster, name, 3000..4000, "--append");
    }
    cluster.ok("refresh total");
    assert_total(&cluster, 16_000);
}

#[test]
fn a_total_is_not_shortened_by_a_rollback_beyond_its_sources_named_blocks() {
    let cluster = Cluster::start("--workers 1");
    let join = "select block_number, l.n from logs l join txs using (block_number, log_index)";
    load(&cluster, "logs", 0..2005, "");
    load(&cluster, "txs", 0..2005, "");
    runs(&cluster, join, "t --blocks 0:2000");
    runs(&cluster, join, "t --id longer");
    runs(&cluster, "select count(*) as n from t", "total");
    cluster.ok("rollback longer");
    cluster
        .run("run f.sql --into total")
        .exits(2)
        .says("`t` has fewer rows of `logs` in blocks 2000:");
    assert_total(&cluster, 4010);
}

#[test]
fn a_table_that_is_made_anew_hides_no_nulls_from_those_below() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    import(&cluster, "again", &whole(), "");
    let sql = |from| format!("select block_number, log_index, n + 0 as n from {from}");
    for (m, way) in [("dropped", "drop"), ("undone", "rollback")] {
        runs(&cluster, "select * from logs", &format!("{m} --id {m}"));
        runs(&cluster, &format!("select * from {m} where n >= 0"), "below");
        runs(&cluster, &format!("select count(n) as n from {m}"), "total");
        cluster.ok(&format!("{way} {m}"));
        runs(&cluster, "select * from nulls", m);
        cluster.run("refresh total").exits(1).says("`nulls`");
        cluster.run("refresh below").exits(1).says("`nulls`");
        runs(&cluster, &sql("nulls"), m);
        cluster.run("refresh below").exits(1).says("`nulls`");
        assert_eq!(cluster.numbers("below").len(), 15_000);
        runs(&cluster, &sql("again"), &format!("{m}_next"));
        cluster.ok(&format!("publish {m}_next --as {m} --allow-shrink"));
        cluster.ok("refresh below total");
        assert_total(&cluster, 15_000);
        cluster.ok("drop below");
        cluster.ok("drop total");
    }
}

#[test]
fn a_fix_that_is_published_after_a_move_blocks_no_table_below() {
    let cluster = decoded();
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} t where n > 0"), "below");
    runs(&cluster, &format!("{COPY} again"), "t");
    runs(&cluster, "select block_number, nullif(log_index, 0) as n from again", "next");
    cluster.ok("publish next --as t");
    cluster.ok("refresh below");
    assert_eq!(cluster.numbers("below").len(), 12_000);
}

#[test]
fn a_total_keeps_the_blocks_of_each_source_though_another_begins_later() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "prices", 2000..4000, "i as place");
    load(&cluster, "logs", 2000..4000, "");
    load(&cluster, "logs", 0..2000, "--append");
    load(&cluster, "late", 2000..4000, "");
    let total = |of| {
        format!(
            "select count(*) as n from {of} l left join prices p on p.block_number = l.block_number and place = 0"
        )
    };
    runs(&cluster, &total("logs"), "total");
    cluster.ok("declare late --replaces logs");
    cluster.write("late.sql", total("late"));
    cluster.run("run late.sql --into total").exits(2).says("0:2000").says("those of `late`");
    cluster.ok("restore logs");
    cluster.run("refresh total").exits(1).says("0:2000").says("those of `logs`");
    assert_total(&cluster, 8000);
    cluster.ok("run f.sql --into total --allow-shrink");
    assert_total(&cluster, 4000);
}

#[test]
fn a_move_while_a_lookup_is_short_answers_for_no_table_below() {
    for (listing, moving) in [("mid", "mid"), ("top", "mid")] {
        let cluster = Cluster::start("--workers 1");
        let list = |second: u32| {
            cluster.write("listed.csv", format!("log_index,known\n0,1\n{second},1\n"));
            cluster.ok("import listed listed.csv --lookup");
        };
        let join = |of| format!("select l.* from {of} l join listed using (log_index)");
        import(&cluster, "logs", &logs(0..2000, 2), "");
        import(&cluster, "short", &logs(0..2000, 1), "");
        list(1);
        runs(&cluster, &join("logs"), listing);
        if listing != moving {
            runs(&cluster, "select * from top", moving);
        }
        runs(&cluster, "select * from mid", "below");
        list(7);
        cluster.ok("refresh mid");
        runs(&cluster, &join("short"), moving);
        list(1);
        changes_nothing(&cluster, "refresh below", "below").says("`short` may be a second export");
    }
}

//! Rows that rest on the input of other bundles too.

use super::*;

/// `short` lacks a row of each block from 2000 on.
pub(super) fn with_a_short_export() -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 2");
    import(&cluster, "logs", &whole(), "");
    import(&cluster, "short", &[logs(0..2000, 5), logs(2000..3000, 4)].concat(), "");
    cluster
}

#[test]
fn a_short_export_that_is_read_whole_replaces_nothing_until_it_is_declared() {
    let cluster = with_a_short_export();
    import(&cluster, "equal", &whole(), "");
    import(&cluster, "first", &logs(0..1000, 5), "");
    let counts = "select log_index, count(*) as n from $ group by 1";
    let joined =
        format!("select block_number, c.n from first left join ({counts}) c using (log_index)");
    let functions = [(counts, "counts"), (&joined, "joined")];
    for (sql, table) in functions {
        runs(&cluster, &sql.replace('$', "equal"), table);
        runs(&cluster, &sql.replace('$', "logs"), table);
        runs(&cluster, &sql.replace('$', "short"), "draft");
        cluster.write("copy.sql", "select * from draft");
        for command in ["run f.sql --into", "run copy.sql --into", "publish draft --as"] {
            changes_nothing(&cluster, &format!("{command} {table}"), table).says("with fewer rows");
        }
        cluster.ok("drop draft");
    }
    cluster.ok("declare short --replaces logs");
    replaces(&cluster, &counts.replace('$', "short"), "counts");
    needs_declarations(&cluster, &joined.replace('$', "short"), "joined");
}

#[test]
fn a_total_under_one_block_does_not_fall_by_a_short_bundle_elsewhere() {
    let cluster = with_a_short_export();
    let sql = "select min(block_number) as block_number, count(*) as n from $ group by log_index";
    runs(&cluster, &sql.replace('$', "logs"), "t");
    let before = cluster.numbers("t");
    cluster.write("f.sql", sql.replace('$', "short"));
    cluster.run("run f.sql --into t").exits(1).says("of `logs`, with fewer rows");
    assert!(cluster.numbers("t") == before);
}

#[test]
fn a_new_import_that_is_read_whole_may_add_a_column_and_takes_nothing_away() {
    let cluster = with_a_short_export();
    runs(&cluster, &format!("{COPY} logs"), "t");
    let filter = format!("{COPY} t where n in (select n from short)");
    let joined =
        |columns| format!("select t.block_number, {columns} from t left join short s on s.n = t.n");
    for sql in [&filter, &joined("coalesce(s.n, 0) as n")] {
        spares(&cluster, sql, "t");
        runs(&cluster, sql, "draft");
        cluster.run("publish draft --as t").exits(2).says("declare short --complete");
        cluster.ok("drop draft");
    }
    runs(&cluster, &joined("t.n, s.log_index"), "wider");
    runs(&cluster, &format!("{COPY} logs"), "u");
    cluster.ok("publish wider --as u");
    cluster.ok("import short short --blocks 0:3500");
    cluster.ok("declare logs --complete");
    runs(&cluster, &filter, "t");
}

#[test]
fn one_of_two_imports_that_are_read_whole_is_not_left_out() {
    let cluster = with_a_short_export();
    import(&cluster, "side", &whole(), "");
    let sql = |sides| format!("{COPY} logs where n in ({sides})");
    runs(&cluster, &sql("select n from side union all select n from short"), "t");
    spares(&cluster, &sql("select n from short"), "t");
}

#[test]
fn a_total_does_not_move_to_a_table_that_lacks_bundles_of_its_import() {
    let cluster = decoded();
    runs(&cluster, "select count(*) as n from logs", "total");
    runs(&cluster, &format!("{COPY} logs"), "first --blocks 0:2000");
    cluster.write("total.sql", "select count(*) as n from first");
    let refusal = changes_nothing(&cluster, "run total.sql --into total", "total");
    refusal.exits(2).says("`first` has fewer rows of `logs` in blocks 2000:3000");
    cluster.ok("run f.sql --into first");
    cluster.ok("run total.sql --into total");
}

#[test]
fn a_new_join_to_a_short_export_lowers_no_total() {
    let cluster = with_a_short_export();
    let totals = [
        ("by_block", "block_number", "block_number"),
        ("by_day", "min(block_number) as block_number", "block_number / 1500"),
        ("by_index", "log_index", "log_index"),
    ]
    .map(|(table, key, group)| {
        (table, format!("select {key}, count(*) as n from logs $ group by {group}"))
    });
    let join = "join short using (block_number, log_index)";
    for (table, sql) in &totals {
        runs(&cluster, &sql.replace('$', ""), table);
        runs(&cluster, &sql.replace('$', join), "draft");
        for command in ["run f.sql --into", "publish draft --as"] {
            let refused = cluster.run(&format!("{command} {table}"));
            assert_ne!(refused.code, 0, "{command} {table}");
            refused.says("declare short --complete");
        }
        let mut counts = *table;
        if counts == "by_index" {
            let sql = "select block_number, t.n from logs join by_index t using (log_index) where block_number = 0";
            counts = "with_blocks";
            runs(&cluster, sql, counts);
        }
        assert_eq!(cluster.numbers(counts).iter().map(|it| it.1).sum::<i64>(), 15_000);
        cluster.ok("drop draft");
    }
    ["logs", "short"].iter().for_each(|it| _ = cluster.ok(&format!("declare {it} --complete")));
    totals.iter().for_each(|(table, sql)| runs(&cluster, &sql.replace('$', join), table));
}

#[test]
fn totals_without_blocks_drop_no_arm_of_their_union() {
    let cluster = with_a_short_export();
    let totals = |from| format!("select log_index, count(*) as n from {from} group by 1");
    runs(&cluster, &totals("(select * from logs union all select * from short)"), "t");
    cluster.write("f.sql", totals("short"));
    cluster.run("run f.sql --into t").exits(1).says("declare short --complete");
    assert!(cluster.ok("query 'select sum(n) from t'").stdout.contains("29000"));
}

#[test]
fn a_smaller_import_may_be_read_whole_if_the_rows_stay_the_same() {
    let cluster = with_a_short_export();
    import(&cluster, "side", &whole(), "");
    let sql = |side| format!("{COPY} logs where log_index in (select log_index from {side})");
    runs(&cluster, &sql("side"), "t");
    replaces(&cluster, &sql("short"), "t");
}

/// `t` joins `logs` to the lookup `rates`, whose file now has this `text`.
fn with_rates(text: &str) -> Cluster {
    let cluster = with_a_short_export();
    cluster.write("rates.csv", "k,rate\n0,1.5\n1,2.5\n2,3.5\n");
    cluster.ok("import rates rates.csv --lookup");
    runs(&cluster, "select block_number, n * rate as n from logs join rates on k = log_index", "t");
    cluster.write("rates.csv", text);
    cluster
}

#[test]
fn a_lookup_does_not_take_in_a_copy_of_its_file() {
    let cluster = Cluster::start("");
    std::fs::create_dir(cluster.path("tokens")).unwrap();
    cluster.write("tokens/a.csv", "k,rate\n0,1\n1,2\n");
    cluster.write("tokens/b.csv", "k,rate\n2,3\n2,3\n");
    cluster.ok("import tokens tokens --lookup");
    cluster.write("tokens/newer.csv", "k,rate\n5,1\n1,2\n");
    for name in ["tokens", "first"] {
        cluster.run(&format!("import {name} tokens --lookup")).exits(2).says("the row (1, 2)");
        cluster.ok(&format!("import {name} tokens --lookup --allow-duplicates"));
    }
}

#[test]
fn a_smaller_lookup_under_a_dropped_ones_name_takes_no_rows_unasked() {
    let cluster = with_rates("k,rate\n0,1.5\n");
    let count = || cluster.ok("query 'select count(*) from t'").stdout;
    let before = count();
    cluster.ok("drop rates");
    cluster.ok("import rates rates.csv --lookup");
    cluster.ok("run f.sql --into draft");
    cluster.write("copy.sql", "select * from draft");
    for command in ["refresh", "run f.sql --into", "run copy.sql --into", "publish draft --as"] {
        let code = if command == "refresh" { 1 } else { 2 };
        cluster.run(&format!("{command} t")).exits(code).says("had 3 rows").says("--allow-shrink");
        assert_eq!(count(), before);
    }
    cluster.ok("refresh t --allow-shrink");
    assert_ne!(count(), before);

    cluster.ok("drop rates");
    cluster.write("rates.csv", "k,rate\n0,1.5\n1,2.5\n2,9.5\n");
    cluster.ok("import rates rates.csv --lookup");
    cluster.ok("refresh t");
    assert_eq!(count(), before);
}

#[test]
fn known_issue_a_lookups_decimals_may_gain_digits() {
    let cluster = with_rates("k,rate\n0,1.255\n1,2.5\n2,3.5\n");
    cluster.ok("import rates rates.csv --lookup");
    changes_nothing(&cluster, "refresh t", "t")
        .exits(1)
        .says("`n` is decimal(38,3), not decimal(38,1)");
}

#[test]
fn totals_that_a_comparison_has_spared_can_be_read() {
    let cluster = with_a_short_export();
    let sql = "select min(block_number) as block_number, count(*) as n from logs $ group by block_number / 1500";
    runs(&cluster, &sql.replace('$', ""), "t");
    let joined = sql.replace('$', "join short using (block_number, log_index)");
    spares(&cluster, &joined, "t");
    runs(&cluster, "select * from t", "copy");
}

//! Counts that stay the same, of an import or of the output, hide no loss of values.

use super::*;

#[test]
fn an_export_with_equal_counts_takes_over_only_if_it_has_the_same_values() {
    let cluster = decoded();
    write_logs(&cluster, "zeros/data", &whole(), &[INDEX, ("n", |_, _| 0)]);
    cluster.ok("import zeros zeros");
    import(&cluster, "again", &whole(), "");
    spares(&cluster, &format!("{COPY} zeros"), "t", 1, "column `n` would get other values");
    runs(&cluster, &format!("{COPY} zeros"), "next");
    cluster.run("publish next --as t").exits(2).says("column `n`");
    runs(&cluster, "select sum(n) as n from logs", "all_of_it");
    cluster.write("f.sql", "select sum(n) as n from zeros");
    cluster.run("run f.sql --into all_of_it").exits(1).says("column `n`");
    runs(&cluster, "select sum(n) as n from again", "all_of_it");
    runs(&cluster, &format!("{COPY} again"), "t");
    cluster.ok("import zeros zeros --blocks 0:3000");
    runs(&cluster, &format!("{COPY} zeros"), "t");
    runs(&cluster, "select sum(n) as n from zeros", "all_of_it");
}

#[test]
fn an_edit_may_move_to_an_export_with_equal_counts_unless_nulls_replace_values() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    import(&cluster, "again", &whole(), "");
    let edit = |from| format!("select block_number, n + 1 as n from {from} where log_index < 3");
    spares(&cluster, &edit("nulls"), "t", 1, "column `n`");
    runs(&cluster, &edit("again"), "t");
}

#[test]
fn other_rows_do_not_hide_those_that_a_join_to_a_short_export_drops() {
    let cluster = decoded();
    for (name, rows) in [("short", logs(0..3000, 4)), ("txs", logs(0..3000, 6))] {
        write_logs(&cluster, &format!("{name}/data"), &rows, &[("place", |_, index| index)]);
        cluster.ok(&format!("import {name} {name}"));
    }
    let sql = |txs: &str| {
        format!(
            "select l.block_number, n from logs l join {txs} x on x.block_number = l.block_number \
             and place = log_index union all select block_number, -1 from logs"
        )
    };
    spares(&cluster, &sql("short"), "t", 1, "column `n` would get other values");
    runs(&cluster, &sql("txs"), "t");
}

#[test]
fn a_total_does_not_hide_the_rows_that_an_edited_join_drops_in_a_hole() {
    let cluster = decoded();
    import(&cluster, "holed", &without(HOLE), "");
    let sql =
        |head, join| format!("{head} logs {join} holed using (block_number, log_index) group by 1");
    let tables = [(TOTAL, "joined"), ("select log_index, count(*) as n from", "all_of_it")];
    for (head, table) in tables {
        runs(&cluster, &sql(head, "left join"), table);
        cluster.write("f.sql", sql(head, "join"));
        cluster
            .run(&format!("run f.sql --into {table}"))
            .exits(1)
            .says("column `n` would get other values");
    }
    cluster.ok("import holed holed --blocks 0:3000");
    for (head, table) in tables {
        runs(&cluster, &sql(head, "join"), table);
    }
}

/// Nor is it known for a table of an earlier release.
#[test]
fn nor_does_one_of_which_it_is_not_known_how_it_was_joined() {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import(&cluster, "holed", &without(HOLE), "");
    let code = "import pyarrow as pa
def transform_bundle(logs, holed):
    blocks = logs.read_all()['block_number'].to_pylist()
    return pa.table(dict(block_number=[blocks[0] // 1000 * 1000], n=[len(blocks)]))";
    cluster.write("f.py", code);
    cluster.ok("run f.py --from logs --from holed --into joined");
    let inner = format!("{TOTAL} logs join holed using (block_number, log_index) group by 1");
    spares(&cluster, &inner, "joined", 1, "column `n` would get other values");
}

/// The exit code of this `edit` of a table that Python has made by such a `join` to an export with a hole.
fn edit_of_a_python_join(join: &str, edit: &str) -> i32 {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import(&cluster, "holed", &without(HOLE), "");
    let code = format!(
        "def transform_bundle(logs, holed):
    keys = ['block_number', 'log_index']
    rows = logs.read_all().join(holed.read_all().select(keys), keys, join_type='{join}')
    return rows.select(['block_number', 'n'])"
    );
    cluster.write("f.py", code);
    cluster.ok("run f.py --from logs --from holed --into joined");
    cluster.write("f.sql", edit.replace('$', "logs l join holed using (block_number, log_index)"));
    cluster.run("run f.sql --into joined").code
}

#[test]
fn a_table_without_rows_in_the_hole_shows_that_its_join_was_an_inner_one() {
    let edit = "select block_number, l.n + 1 as n from $";
    assert_eq!(edit_of_a_python_join("inner", edit), 0);
    assert_eq!(edit_of_a_python_join("left outer", edit), 1);
    let hidden = "select block_number, l.n from $ union all select block_number, -n from logs";
    assert_eq!(edit_of_a_python_join("left outer", hidden), 1);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_inner_join_in_python_may_become_a_total() {
    let edit = "select block_number, sum(l.n) over (partition by block_number)::bigint as n from $";
    assert_ne!(edit_of_a_python_join("inner", edit), 1, "known issue");
}

#[test]
fn the_same_rows_in_another_order_may_take_over_whatever_that_order_decides() {
    let cluster = decoded();
    import(&cluster, "turned", &Vec::from_iter(whole().into_iter().rev()), "");
    let sql = |from| {
        format!(
            "select block_number, sum(1e0 / (n + 1)) as total, stddev(n / 7e0) as spread, \
             array_agg(n) as all_of_them from {from} group by 1"
        )
    };
    runs(&cluster, &sql("logs"), "figures");
    runs(&cluster, &sql("turned"), "figures");
}

#[test]
fn a_version_that_adds_a_join_may_drop_one_column_and_add_another() {
    let cluster = decoded();
    import(&cluster, "blocks", &logs(0..3000, 1), "");
    runs(
        &cluster,
        "select block_number, l.log_index from logs l join blocks using (block_number)",
        "next",
    );
    cluster.ok("publish next --as t");
}

#[test]
fn an_export_with_equal_counts_may_correct_the_values_of_the_same_logs() {
    let cluster = decoded();
    let exports: [(_, [Column; 2]); 2] = [
        ("others", [("log_index", |_, index| index + 1), N]),
        ("corrected", [INDEX, ("n", |_, _| 7)]),
    ];
    for (name, columns) in exports {
        write_logs(&cluster, &format!("{name}/data"), &whole(), &columns);
        cluster.ok(&format!("import {name} {name}"));
    }
    runs(&cluster, "select * from logs", "keyed");
    spares(&cluster, "select * from others", "keyed", 1, "column `log_index`");
    runs(&cluster, "select * from corrected", "keyed");
}

#[test]
fn a_default_a_window_or_a_total_hides_no_nulls_of_another_export() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    import(&cluster, "turned", &Vec::from_iter(whole().into_iter().rev()), "");
    let functions = [
        "select block_number, log_index, coalesce(n, 0) as v from logs",
        "select block_number, count(n) over (partition by block_number) as v from logs",
        "select block_number, sum(coalesce(n, 0) / 7e0) as v from logs group by 1",
        "select block_number, array_agg(n) as v from logs group by 1",
        "select block_number, string_agg(coalesce(n, 0)::text, ',') as v from logs group by 1",
    ];
    for (at, sql) in functions.iter().enumerate() {
        runs(&cluster, sql, &format!("t{at}"));
        cluster.write("f.sql", sql.replace("logs", "nulls"));
        cluster.run(&format!("run f.sql --into t{at}")).exits(1).says("column `v`");
        runs(&cluster, &sql.replace("logs", "turned"), &format!("t{at}"));
    }
}

#[test]
fn python_hides_no_nulls_of_another_export() {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import_with_nulls(&cluster);
    import(&cluster, "turned", &Vec::from_iter(whole().into_iter().rev()), "");
    let code = "import datetime, pyarrow as pa
def transform(b):
    made = [datetime.datetime.now()] * len(b)
    return pa.table(dict(block_number=b['block_number'], n=b['n'].fill_null(0), made=made))";
    cluster.write("f.py", code);
    cluster.ok("run f.py --from logs --into filled");
    cluster.run("run f.py --from nulls --into filled").exits(1).says("column `n`");
    cluster.ok("run f.py --from turned --into filled");
}

#[test]
fn a_new_name_for_a_column_hides_no_nulls_of_another_export() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    runs(&cluster, "select block_number, n as amount from nulls", "renamed");
    cluster.run("publish renamed --as t").exits(2).says("column `n`");
    runs(
        &cluster,
        "select block_number, case when block_number >= 2000 then log_index end as place from nulls",
        "other",
    );
    cluster.ok("publish other --as t");
}

fn edit_on_a_much_fuller_export(per_block: i64) -> i32 {
    let (cluster, all) = (Cluster::start("--workers 1"), logs(0..1000, per_block));
    import(&cluster, "thin", &Vec::from_iter(all.iter().copied().filter(|it| it.0 % 3 == 0)), "");
    import(&cluster, "fuller", &all, "");
    runs(&cluster, &format!("{COPY} thin"), "t");
    cluster.write("f.sql", "select block_number, n + 1 as n from fuller");
    cluster.run("run f.sql --into t").code
}

#[test]
fn an_edit_may_move_to_a_much_fuller_export() {
    assert_eq!(edit_on_a_much_fuller_export(2), 0);
}

#[test]
fn an_edit_may_move_to_a_much_fuller_export_of_one_row_in_a_block() {
    assert_eq!(edit_on_a_much_fuller_export(1), 0);
}

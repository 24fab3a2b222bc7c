//! A new export stands for an old one as far as it has that one's values, whatever the function does.

use arrow::array::{BinaryArray, UInt32Array};

use super::*;

const ZERO: Column = ("n", |_, _| 0);

fn export(cluster: &Cluster, name: &str, rows: &[(i64, i64)], columns: &[Column]) {
    write_logs(cluster, &format!("{name}/data"), rows, columns);
    cluster.ok(&format!("import {name} {name}"));
}

fn rows_of(cluster: &Cluster, sql: &str) -> serde_json::Value {
    cluster.json(&format!("query 'select count(*) as rows, sum(n) as n from ({sql})'"))
}

/// The table need not have blocks.
#[track_caller]
pub fn keeps(cluster: &Cluster, sql: &str, table: &str) {
    let held = || rows_of(cluster, &format!("select * from {table}"));
    let before = held();
    cluster.write("f.sql", sql);
    cluster.run(&format!("run f.sql --into {table}")).exits(1).says("import --blocks");
    assert_eq!(held(), before);
}

#[track_caller]
pub fn replaces(cluster: &Cluster, sql: &str, table: &str) {
    runs(cluster, sql, table);
    assert_eq!(rows_of(cluster, &format!("select * from {table}")), rows_of(cluster, sql));
}

#[test]
fn an_edit_hides_no_missing_values_of_another_export() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    import(&cluster, "again", &whole(), "");
    let edits = ["n from $ where n >= 0", "coalesce(n, 0) + 1 as n from $"];
    for (at, edit) in edits.map(|it| format!("select block_number, {it}")).iter().enumerate() {
        let table = &format!("t{at}");
        runs(&cluster, &format!("{COPY} logs"), table);
        keeps(&cluster, &edit.replace('$', "nulls"), table);
        runs(&cluster, &edit.replace('$', "nulls"), "draft");
        cluster.run(&format!("publish draft --as {table}")).exits(2).says("`nulls`");
        replaces(&cluster, &edit.replace('$', "again"), table);
    }
    cluster.ok("import nulls nulls --blocks 0:3000");
    replaces(&cluster, &format!("{COPY} nulls where n >= 0"), "t");
}

#[test]
fn nor_does_one_below_a_table_that_was_made_anew() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} t where n >= 0"), "below");
    let edit = format!("{COPY} t where n >= 0 and block_number <> 7");
    for (source, outcome) in [("nulls", keeps as fn(&_, &_, &_)), ("again", replaces)] {
        cluster.ok("drop t");
        runs(&cluster, &format!("{COPY} {source}"), "t");
        outcome(&cluster, &edit, "below");
        let all: Vec<serde_json::Value> = cluster.json("runs");
        for run in all.iter().filter(|it| it["state"] == "failed") {
            cluster.ok(&format!("close {}", run["run"].as_str().or(run["id"].as_str()).unwrap()));
        }
    }
}

#[test]
fn a_longer_or_fuller_export_changes_totals_only_if_it_has_the_old_rows() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    import(&cluster, "logs", &logs(0..2500, 5), "");
    let last_is_zero: Column = ("n", |block, at| if block == 2499 { 0 } else { N.1(block, at) });
    for (name, rows) in [("longer", logs(0..4000, 5)), ("fuller", logs(0..4000, 6))] {
        export(&cluster, name, &rows, &[INDEX, N]);
        export(&cluster, &format!("{name}_zeros"), &rows, &[INDEX, last_is_zero]);
    }
    let totals = [
        "select sum(n) as n from $",
        "select block_number / 1000 * 1000 as block_number, sum(n) as n from $ group by 1",
        "select min(block_number) as block_number, sum(n) as n from $ group by log_index",
    ];
    for (at, sql) in totals.iter().enumerate() {
        let table = &format!("t{at}");
        runs(&cluster, &sql.replace('$', "logs"), table);
        for name in ["longer", "fuller"] {
            keeps(&cluster, &sql.replace('$', &format!("{name}_zeros")), table);
            replaces(&cluster, &sql.replace('$', name), table);
        }
    }
}

#[test]
fn the_values_of_appended_files_are_known_after_those_are_gone() {
    let cluster = Cluster::start("--workers 1 --slots 2 --retention 0s");
    import(&cluster, "logs", &logs(0..2200, 5), "");
    write_logs(&cluster, "more/later", &logs(2200..2500, 5), &[INDEX, N]);
    cluster.ok("import logs more --append");
    runs(&cluster, "select sum(n) as n from logs", "total");
    cluster.ok("drop logs");
    cluster.ok("gc");
    export(&cluster, "zeros", &whole(), &[INDEX, ZERO]);
    import(&cluster, "longer", &whole(), "");
    keeps(&cluster, "select sum(n) as n from zeros", "total");
    replaces(&cluster, "select sum(n + 1) as n from longer", "total");
}

#[test]
fn columns_that_were_not_read_may_differ_and_so_may_stamps() {
    let cluster = Cluster::start(&format!("--workers 1 --python {}", rebundle_testkit::python()));
    let columns = |it| [INDEX, N, ("node", it), ("extracted_at", it)];
    export(&cluster, "logs", &logs(0..1500, 2), &columns(|_, _| 1));
    export(&cluster, "again", &logs(0..2000, 2), &columns(|_, _| 2));
    import(&cluster, "first", &logs(0..1000, 2), "");
    let functions = [
        "select sum(n) as n, count(extracted_at) as stamped from logs",
        "select block_number, c.n from first join (select log_index, sum(n) as n from logs \
         group by 1) c using (log_index)",
    ];
    for (at, sql) in functions.iter().enumerate() {
        runs(&cluster, sql, &format!("t{at}"));
        replaces(&cluster, &sql.replace("logs", "again"), &format!("t{at}"));
    }
    for (source, rows) in [("logs", 2), ("again", 1)] {
        let code =
            "BATCH_ROWS = 1\nCOLUMNS = ['block_number', 'n']\ndef transform(b):\n    return b";
        cluster.write("f.py", format!("{code}[:{rows}]"));
        cluster.ok(&format!("run f.py --from {source} --into python"));
    }
}

#[test]
fn a_longer_export_may_have_other_names_types_and_spellings() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let old: [(_, ArrayRef); 3] = [
        ("block_number", Arc::new(UInt32Array::from_iter_values(0..1500))),
        ("amount", Arc::new(UInt32Array::from_iter_values(0..1500))),
        ("sender", Arc::new(BinaryArray::from_iter_values([[0xab; 20]; 1500]))),
    ];
    let new: [(_, ArrayRef); 3] = [
        ("block_number", Arc::new(Int64Array::from_iter_values(0..2000))),
        ("wei", Arc::new(StringArray::from_iter_values((0..2000).map(|it| it.to_string())))),
        ("payer", Arc::new(StringArray::from(vec![format!("0x{}", "AB".repeat(20)); 2000]))),
    ];
    for (name, columns) in [("cryo", old), ("dune", new)] {
        let path = cluster.path(format!("{name}/data.parquet"));
        write_parquet(&path, &RecordBatch::try_from_iter(columns).unwrap());
        cluster.ok(&format!("import {name} {name}"));
    }
    runs(&cluster, "select sum(amount::bigint) + count(sender) as n from cryo", "total");
    replaces(&cluster, "select sum(wei::bigint) + count(payer) as n from dune", "total");
}

#[test]
fn an_edit_may_follow_a_table_between_that_has_taken_corrected_values() {
    let cluster = decoded();
    export(&cluster, "corrected", &whole(), &[INDEX, ("n", |_, _| 7)]);
    runs(&cluster, "select * from logs", "keyed");
    runs(&cluster, &format!("{COPY} keyed"), "below");
    runs(&cluster, "select * from corrected", "keyed");
    replaces(&cluster, "select block_number, n + 1 as n from keyed", "below");
}

#[test]
fn a_join_may_move_to_a_longer_sparse_export_with_other_column_names() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let sparse = |end| Vec::from_iter((0..end).step_by(250).map(|block| (block + 9, 0)));
    import(&cluster, "logs", &logs(0..1000, 2), "");
    export(&cluster, "prices", &sparse(600), &[("price", N.1)]);
    export(&cluster, "quotes", &sparse(1000), &[("quote", N.1)]);
    let sql = "select block_number, coalesce(price, 0) as n from logs left join prices using (block_number)";
    runs(&cluster, sql, "t");
    replaces(&cluster, &sql.replace("price", "quote"), "t");
}

#[test]
fn a_short_export_with_a_further_column_is_not_read_whole_for_the_old_one() {
    let cluster = decoded();
    import(&cluster, "side", &whole(), "");
    export(
        &cluster,
        "short",
        &[logs(0..2000, 5), logs(2000..3000, 4)].concat(),
        &[INDEX, N, ("more", N.1)],
    );
    let sql = "select block_number, log_index, s.n from logs join (select distinct on (log_index) log_index, n \
               from side order by log_index, block_number desc) s using (log_index)";
    runs(&cluster, sql, "latest");
    spares(&cluster, &sql.replace("side", "short"), "latest", 2, "blocks 2000:3000");
}

#[test]
fn zeros_count_in_a_column_that_only_the_edit_reads_and_in_a_stamp() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let columns = |it| [INDEX, N, ("gas", it), ("updated_at", it)];
    export(&cluster, "logs", &logs(0..1000, 2), &columns(|_, _| 1));
    export(&cluster, "zeros", &logs(0..1000, 2), &columns(|block, _| (block != 7).into()));
    for column in ["gas", "updated_at"] {
        runs(&cluster, &format!("{COPY} logs"), column);
        keeps(&cluster, &format!("{COPY} zeros where {column} > 0"), column);
    }
}

#[test]
fn an_edit_takes_no_nulls_from_a_column_that_the_table_between_has_gained() {
    let cluster = decoded();
    import_with_nulls(&cluster);
    runs(&cluster, "select block_number, log_index from logs", "m");
    runs(&cluster, &format!("{COPY} logs join m using (block_number, log_index)"), "t");
    runs(&cluster, "select * from nulls", "m --evolve-schema");
    keeps(&cluster, &format!("{COPY} m"), "t");
}

#[test]
fn a_longer_export_may_fill_nulls() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    import_with_nulls(&cluster);
    import(&cluster, "longer", &logs(0..4000, 5), "");
    runs(&cluster, "select sum(n) as n from nulls", "total");
    replaces(&cluster, "select sum(n) as n from longer", "total");
    runs(&cluster, &format!("{COPY} nulls"), "t");
    replaces(&cluster, "select block_number, n + 1 as n from longer", "t");
}

#[test]
fn a_total_follows_appends_after_the_table_between_gains_or_loses_a_join() {
    let cluster = decoded();
    import(&cluster, "fees", &logs(0..3000, 1), "");
    runs(&cluster, "select sum(n) as n from t", "total");
    let joined = |join| {
        format!(
            "select block_number, l.n, f.n as fee from logs l {join} fees f using (block_number)"
        )
    };
    let alone = "select block_number, n, null::bigint as fee from logs".to_owned();
    for (day, sql) in (3..).zip([joined("left join"), alone, joined("join")]) {
        for (name, rows) in [("logs", 5), ("fees", 1)] {
            let file = format!("{name}{day}/day{day}");
            write_logs(&cluster, &file, &logs(day * 1000..day * 1000 + 1000, rows), &[INDEX, N]);
            cluster.ok(&format!("import {name} {name}{day} --append"));
        }
        runs(&cluster, &sql, "next");
        cluster
            .ok(&format!("publish next --as t {}", if day == 4 { "--allow-shrink" } else { "" }));
        cluster.ok("refresh total");
        assert_eq!(
            rows_of(&cluster, "select * from total")[0]["n"],
            rows_of(&cluster, &sql)[0]["n"]
        );
    }
}

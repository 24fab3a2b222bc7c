//! A table moves to another export only if it keeps every row, or that export is declared to replace the old.

use super::*;

/// With four rows `i` in each block `b` before the `end`.
fn export(cluster: &Cluster, name: &str, end: u32, columns: &str) {
    let query = format!(
        "select b as block_number, {columns} from range({end}) r(b), range(4) s(i) order by b"
    );
    write_query(cluster, &format!("{name}/data"), &query);
    cluster.ok(&format!("import {name} {name}"));
}

#[test]
fn no_other_values_take_the_place_of_the_old_ones_though_the_counts_are_equal() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let columns = |n: &str| format!("i as log_index, {n} as n, 50 as updated_at");
    let sound = "nullif(b * 10 + i, 5003)";
    let in_one_block = |n| columns(&format!("case when b = 500 then {n} else {sound} end"));
    export(&cluster, "logs", 1000, &columns(sound));
    export(&cluster, "equal", 1000, &columns(sound));
    let spoilt = [
        ("nulls", in_one_block("null")),
        ("zeros", in_one_block("0")),
        ("nines", in_one_block("999999")),
        ("filled", columns(&format!("coalesce({sound}, 999999)"))),
        ("shuffled", columns("nullif(b * 10 + 3 - i, 5003)")),
        ("restamped", columns(sound).replace("50 as", "49 as")),
    ];
    spoilt.iter().for_each(|(name, columns)| export(&cluster, name, 1000, columns));
    let total = "sum(n * log_index) filter (where updated_at > 49) as n, count(n) as known from $";
    let functions = [
        "select * from $".to_owned(),
        format!("select {total}"),
        format!("select min(block_number) as block_number, {total} group by block_number / 700"),
    ];
    for (at, sql) in functions.iter().enumerate() {
        let table = &format!("t{at}");
        runs(&cluster, &sql.replace('$', "logs"), table);
        for (name, _) in &spoilt {
            let failure = spares(&cluster, &sql.replace('$', name), table);
            failure.exits(1).says(&format!("`rebundle declare {name} --replaces logs`"));
        }
        replaces(&cluster, &sql.replace('$', "equal"), table);
    }
    needs_declarations(&cluster, "select * from nines", "t0");
}

#[test]
fn an_edit_hides_no_missing_values_of_another_export() {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import_with_nulls(&cluster);
    for edit in ["n from nulls where n >= 0", "coalesce(n, 0) + 1 as n from nulls"] {
        spares_every_way(&cluster, &format!("select block_number, {edit}"), "t");
    }
    runs(&cluster, "select block_number, n as amount from nulls", "renamed");
    changes_nothing(&cluster, "publish renamed --as t", "t").says("the column `n`");
    let code = "import pyarrow as pa
def transform(b):
    return pa.table(dict(block_number=b['block_number'], n=b['n'].fill_null(0)))";
    cluster.write("f.py", code);
    follow(&cluster, &changes_nothing(&cluster, "run f.py --from nulls --into t", "t"));
    cluster.ok("run f.py --from nulls --into t");
    assert_eq!(cluster.numbers("t").iter().filter(|it| *it == &(1500, 0)).count(), 5);
}

#[test]
fn a_fuller_export_takes_over_if_it_has_every_row_and_not_if_it_only_has_more() {
    let cluster = decoded();
    import(&cluster, "fuller", &logs(0..4000, 7), "");
    let others = Vec::from_iter(logs(0..3000, 7).into_iter().filter(|it| *it != (1500, 2)));
    import(&cluster, "others", &others, "");
    spares_every_way(&cluster, &format!("{COPY} others"), "t");
    replaces(&cluster, &format!("{COPY} fuller"), "t");
    // No total keeps its old rows.
    needs_declarations(&cluster, &format!("{TOTAL} fuller group by 1"), "totals");
}

#[test]
fn a_file_that_lacks_a_column_clears_no_values() {
    let cluster = decoded();
    write_logs(
        &cluster,
        "gas/x__0_to_1499",
        &logs(0..1500, 5),
        &[("place", INDEX.1), ("gas", N.1)],
    );
    write_logs(&cluster, "gas/x__1500_to_2999", &logs(1500..3000, 5), &[("place", INDEX.1)]);
    cluster.ok("import gas gas");
    spares(&cluster, "select block_number, gas as n from gas", "t").says("declare gas --complete");
}

#[test]
fn a_short_export_under_a_dropped_name_changes_nothing_whatever_is_said_of_it() {
    for is_purged in [false, true] {
        let cluster = decoded_with(if is_purged { "--retention 0s" } else { "" });
        cluster.ok("drop logs");
        cluster.ok("gc");
        import(&cluster, "logs", &logs(0..3000, 4), "--blocks 0:3000");
        cluster.ok("declare logs --complete");
        changes_nothing(&cluster, "refresh totals", "totals")
            .says("earlier `logs`, with fewer rows");
        finds_short(&cluster, &format!("{COPY} logs"), "t");
        cluster.ok("declare logs --replaces logs");
        replaces(&cluster, &format!("{COPY} logs"), "t");
        cluster.ok("refresh totals");
        assert_eq!(cluster.numbers("totals"), [0, 1000, 2000].map(|it| (it, 4000)));
    }
}

#[test]
fn after_a_move_to_an_equal_export_totals_grow_and_tables_below_take_fixes() {
    let cluster = decoded();
    runs(&cluster, &format!("{COPY} t"), "below");
    runs(&cluster, "select count(*) as n from below", "total");
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} again"), "t");
    cluster.ok("drop logs");
    replaces(&cluster, "select count(*) + 1 as n from below", "total");
    write_logs(&cluster, "more/later", &logs(3000..3500, 5), &[INDEX, N]);
    cluster.ok("import again more --append");
    cluster.ok("refresh again --downstream");
    assert_eq!(rows_of(&cluster, "select n from total"), ["17501", "n"]);
    replaces(&cluster, "select block_number, n + 1 as n from t", "below");
    replaces(&cluster, "select count(*) + 2 as n from below", "total");
}

#[test]
fn the_retraction_of_an_equal_export_excuses_no_short_table() {
    let cluster = decoded();
    runs(&cluster, "select count(*) as n from logs", "total");
    import(&cluster, "other", &whole(), "--blocks 0:3000");
    import(&cluster, "short", &logs(0..2000, 5), "--blocks 0:2000");
    runs(&cluster, &format!("{COPY} short"), "u");
    std::fs::create_dir(cluster.path("empty")).unwrap();
    cluster.ok("import other empty --from-block 2000");
    runs(&cluster, &format!("{COPY} other"), "u --blocks 0:1000");
    spares(&cluster, "select count(*) as n from u", "total");
}

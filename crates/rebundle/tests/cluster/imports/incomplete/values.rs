//! Where an import may take another's place, the target's own rows and values decide.

use super::*;

#[test]
fn the_sides_of_a_join_may_be_exchanged_through_a_table_between() {
    let cluster = decoded();
    import(&cluster, "rare", &logs(0..3000, 1), "");
    let join = |l: &str, r: &str| {
        format!(
            "select block_number, l.n from {l} l left join {r} r using (block_number, log_index)"
        )
    };
    runs(&cluster, &join("rare", "logs"), "joined");
    runs(&cluster, &join("logs", "rare"), "staged");
    runs(&cluster, &format!("{COPY} staged"), "joined");
    assert!(cluster.numbers("joined") == cluster.numbers("staged"));
}

#[test]
fn a_rerun_does_not_leave_out_an_import_that_has_anothers_columns_and_counts() {
    let cluster = decoded();
    write_logs(&cluster, "fixes/data", &whole(), &[INDEX, ("n", |_, _| 7)]);
    cluster.ok("import fixes fixes");
    runs(&cluster, "select * from logs", "fixed");
    let update = "select block_number, log_index, f.n from fixed \
                  left join fixes f using (block_number, log_index)";
    runs(&cluster, update, "fixed");
    spares(&cluster, "select * from logs", "fixed", 1, "made from `fixes`, and column `n`");
}

#[test]
fn a_join_drops_no_rows_in_a_short_hole_of_an_export_that_only_added_some() {
    let cluster = decoded();
    import(&cluster, "holed", &without(884..885), "");
    runs(&cluster, "select * from logs", "patched");
    let patch = "select * from patched union all select h.* from holed h \
                 left anti join patched using (block_number, log_index)";
    runs(&cluster, patch, "patched");
    let join = "select p.* from patched p join holed using (block_number, log_index)";
    spares(&cluster, join, "patched", 1, "blocks 884:885, where `patched` would lose rows");
}

#[test]
fn a_fuller_export_takes_over_if_it_has_every_value_and_not_if_it_only_has_more() {
    let cluster = decoded();
    import(&cluster, "fuller", &logs(0..3000, 7), "");
    let others = Vec::from_iter(logs(0..3000, 7).into_iter().filter(|it| *it != (1500, 2)));
    import(&cluster, "others", &others, "");
    spares(&cluster, &format!("{COPY} others"), "t", 1, "column `n` would get other values");
    for (source, code) in [("others", 2), ("fuller", 0)] {
        runs(
            &cluster,
            &format!("select block_number, log_index, n as renamed from {source}"),
            &format!("of_{source}"),
        );
        cluster.run(&format!("publish of_{source} --as t")).exits(code);
    }
}

#[test]
fn python_adds_a_column_from_any_export_beside_values_of_any_type_and_changes_none() {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import(&cluster, "short", &logs(0..3000, 4), "");
    let wide = "select block_number, n, [n, null] as list, {'a': n} as fields, map(['a'], [n]) as pairs, \
                n / 3e0 as ratio, case when n % 2 = 0 then n::text end as words from logs";
    runs(&cluster, wide, "wide");
    let update = |body: &str| {
        let rows = "wide.append_column('seen', pa.repeat(len(short.read_all()), len(wide)))";
        let head =
            "import pyarrow as pa\ndef transform_bundle(wide, short):\n    wide = wide.read_all()";
        cluster.write("f.py", format!("{head}\n    it = {rows}\n    return {body}\n"));
        cluster.run("run f.py --from wide --from short --into wide --evolve-schema")
    };
    for (at, name) in (1..).zip(["n", "list", "fields", "pairs", "ratio", "words"]) {
        let body = format!("it.set_column({at}, '{name}', it[{at}].take(pa.repeat(0, len(it))))");
        update(&body).exits(1).says(&format!("column `{name}` would get other values"));
    }
    update("it").exits(0);
    runs(&cluster, &wide.replace(" from logs", ", null::bigint as seen from logs"), "wide");
}

#[test]
fn a_column_is_computed_with_a_new_import_whose_missing_rows_would_show() {
    let cluster = decoded();
    import(&cluster, "prices", &logs(0..3000, 1), "");
    import(&cluster, "holed", &[logs(0..1500, 1), logs(1501..3000, 1)].concat(), "");
    let sql =
        |n, join| format!("select block_number, {n} as n from t {join} p using (block_number)");
    for join in ["left join holed", "join holed"] {
        spares(&cluster, &sql("t.n * p.n", join), "t", 1, "`holed` may have a gap");
    }
    for n in ["t.n * coalesce(p.n, 0)", "t.n + p.n"] {
        spares(&cluster, &sql(n, "left join holed"), "t", 1, "column `n`");
    }
    let mut expected = cluster.numbers("t");
    expected.iter_mut().for_each(|(block, n)| *n *= N.1(*block, 0));
    runs(&cluster, &sql("t.n * p.n", "left join prices"), "t");
    assert!(cluster.numbers("t") == expected);
}

#[test]
fn an_export_with_a_file_that_lacks_a_column_clears_no_values() {
    let cluster = decoded();
    write_logs(&cluster, "other/a", &logs(0..1500, 5), &[INDEX, N]);
    write_logs(&cluster, "other/b", &logs(1500..3000, 5), &[INDEX]);
    cluster.ok("import other other");
    spares(&cluster, &format!("{COPY} other"), "t", 1, "column `n`");
    runs(&cluster, "select sum(n) as n from logs", "all_of_it");
    cluster.write("f.sql", "select sum(n) as n from other");
    cluster.run("run f.sql --into all_of_it").exits(2).says("`other` may have a gap");
    runs(&cluster, &format!("{TOTAL} other group by 1"), "totals");
    cluster.ok("import other other --blocks 0:3000");
    runs(&cluster, &format!("{COPY} other"), "t");
}

#[test]
fn an_append_that_brings_a_column_holds_up_only_the_tables_of_another_import() {
    let cluster = decoded();
    write_logs(&cluster, "other/a", &logs(0..1500, 5), &[INDEX]);
    write_logs(&cluster, "later/b", &logs(1500..3000, 5), &[INDEX, N]);
    cluster.ok("import other other");
    runs(&cluster, "select block_number, log_index as n from other", "own");
    runs(&cluster, "select count(*) as n from other", "all_of_it");
    cluster.ok("import other later --append");
    spares(&cluster, &format!("{COPY} other"), "t", 1, "column `n`");
    runs(&cluster, &format!("{COPY} other"), "own");
    cluster.ok("refresh all_of_it");
}

#[test]
fn values_that_are_there_in_other_rows_do_not_count() {
    let cluster = decoded();
    let turned: Column = ("log_index", |_, index| 5 - index);
    write_logs(&cluster, "turned/data", &logs(0..3000, 6), &[turned, N]);
    cluster.ok("import turned turned");
    runs(&cluster, "select * from logs", "both");
    spares(&cluster, "select * from turned", "both", 1, "would get other values");
    runs(&cluster, &format!("{COPY} turned"), "t");
}

#[test]
fn one_changed_value_is_found_among_more_than_a_slot_can_hold() {
    let cluster = decoded_with("--slot-memory 256MiB");
    import(&cluster, "short", &logs(0..3000, 4), "");
    let wide = "select block_number, n * 100 + i as n from logs, unnest(range(100)) r(i)";
    runs(&cluster, wide, "wide --blocks 0:1000");
    let update = |n: &str| {
        format!(
            "select block_number, coalesce({n}, c.n) as n from wide w \
             left join ({TOTAL} short group by 1) c using (block_number) union all {COPY} short"
        )
    };
    let into = "run f.sql --per-bundle --into wide --blocks 0:1000";
    for lost in [7, 8, 9] {
        cluster.write("f.sql", update(&format!("nullif(w.n, {lost})")));
        cluster.run(into).exits(1).says("column `n`");
    }
    cluster.write("f.sql", update("w.n"));
    cluster.ok(into);
}

#[test]
fn an_update_does_not_look_its_own_values_up_by_the_keys_of_a_short_export() {
    let cluster = decoded();
    import(&cluster, "short", &logs(0..3000, 4), "");
    let update = "select t.block_number, coalesce(own.n, 0) as n from t \
                  left join short s on s.block_number = t.block_number and s.n = t.n \
                  left join t own on own.block_number = t.block_number and own.n = s.n";
    spares(&cluster, update, "t", 1, "column `n`");
}

#[test]
fn a_run_commits_nothing_while_a_bundle_that_is_to_be_compared_has_failed() {
    let cluster = decoded();
    import(&cluster, "holed", &without(HOLE), "");
    let sql = |n, join| {
        format!(
            "select block_number, {n} as n from logs l {join} holed using (block_number, log_index)"
        )
    };
    runs(&cluster, &sql("l.n", "left join"), "joined");
    let before = cluster.numbers("joined");
    cluster.write("f.sql", sql("1 / (block_number - 1700)", "join"));
    cluster.run("run f.sql --into joined").exits(1);
    assert!(cluster.numbers("joined") == before);
}

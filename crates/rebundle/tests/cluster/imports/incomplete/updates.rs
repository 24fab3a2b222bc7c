//! An update, or a new arm, may add to a table from any export. It takes nothing away, whatever the SQL.

use super::*;

/// The ways to write an update of `totals` that takes its `n` from the count of `source`.
fn recomputations(source: &str) -> [String; 12] {
    let (counts, on) = (format!("({TOTAL} {source} group by 1) c"), "using (block_number)");
    let joined =
        |n: &str| format!("select block_number, {n} as n from totals t left join {counts} {on}");
    [
        joined("c.n"),
        joined("coalesce(c.n, t.n)"),
        joined("case when c.n > 0 then c.n else t.n end"),
        joined("least(t.n, c.n)"),
        joined("t.n * c.n"),
        joined("t.n + coalesce(c.n - t.n, 0)"),
        format!("{} left join ({TOTAL} logs group by 1) l {on}", joined("t.n + c.n + (0 - l.n)")),
        format!(
            "select block_number, sum(n) as n from (select block_number, n from totals union all select * from {counts} union all select block_number, 0 - n from totals) group by 1"
        ),
        format!("select block_number, c.n from {counts} join totals {on}"),
        format!(
            "select block_number, (select max(n) from {counts} where c.block_number = t.block_number) as n from totals t"
        ),
        format!(
            "select * from {counts} union all select t.* from totals t left join {counts} {on} where c.n is null"
        ),
        format!(
            "select block_number, min(n) as n from (select * from totals union all select * from {counts}) group by 1"
        ),
    ]
}

#[test]
fn no_update_computes_totals_from_a_short_export() {
    let cluster = decoded();
    write_logs(&cluster, "short/data", &logs(0..3000, 4), &[INDEX, ("renamed", N.1)]);
    cluster.ok("import short short");
    let [first, others @ ..] = recomputations("short");
    spares_every_way(&cluster, &first, "totals --per-bundle");
    others.iter().for_each(|sql| _ = spares(&cluster, sql, "totals --per-bundle"));

    // Nor do two, of which the first only adds a column.
    let counts = format!("({TOTAL} short group by 1) c");
    let beside = format!(
        "select block_number, t.n, c.n as m from totals t left join {counts} using (block_number)"
    );
    runs(&cluster, &beside, "totals --per-bundle --evolve-schema");
    for n in ["m", "n + (m - n)"] {
        spares(&cluster, &format!("select block_number, {n} as n, m from totals"), "totals")
            .exits(2);
    }
}

#[test]
fn a_short_export_in_a_new_arm_lowers_no_total() {
    let cluster = decoded();
    import(&cluster, "short", &logs(0..3000, 4), "");
    let counts = |from| format!("select block_number, count(*) as n from {from} group by 1");
    let functions = [
        "select block_number, min(n) as n from ($) group by 1",
        "select min(block_number) as block_number, min(n) as n from ($) group by block_number / 1500",
        "select block_number, sum(n) * 10 / count(*) as n from ($) group by 1",
        "select * from ($) qualify row_number() over (partition by block_number order by n) = 1",
        "select n from ($) order by n limit 1",
    ];
    let both = format!("{} union all {}", counts("logs"), counts("short"));
    for (at, sql) in functions.iter().enumerate() {
        runs(&cluster, &sql.replace('$', &counts("logs")), &format!("t{at}"));
        spares(&cluster, &sql.replace('$', &both), &format!("t{at}"));
    }
    needs_declarations(&cluster, &functions[0].replace('$', &both), "t0");
}

#[test]
fn what_an_update_has_added_or_changed_is_not_left_out() {
    let cluster = decoded();
    import(&cluster, "other", &logs(0..3000, 2), "");
    runs(&cluster, &format!("{COPY} t union all {COPY} other"), "t");
    assert_eq!(cluster.numbers("t").len(), 21_000);
    spares_every_way(&cluster, &format!("{COPY} logs"), "t");
    spares(&cluster, &format!("{COPY} t join other using (block_number, n)"), "t");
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
        update(&body).exits(1).says("would lose");
    }
    update("it").exits(0);
}

#[test]
fn a_run_commits_nothing_while_a_bundle_that_is_to_be_compared_has_failed() {
    let cluster = decoded();
    import(&cluster, "again", &whole(), "");
    let sql =
        format!("{COPY} again union all select block_number, 1 / (block_number - 1700) from again");
    cluster.write("f.sql", sql);
    changes_nothing(&cluster, "run f.sql --into t", "t").exits(1);
}

//! A short export takes no other import's place in a column, whatever the SQL.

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

/// The totals stand under a bundle's first block.
#[track_caller]
fn keeps_totals(cluster: &Cluster, sql: &str, cause: &str) {
    let before = cluster.numbers("totals");
    is_refused(cluster, sql, "totals", cause);
    cluster.ok("run f.sql --per-bundle --into draft");
    cluster.run("publish draft --as totals").exits(2).says(cause);
    cluster.ok("drop draft");
    assert_eq!(cluster.numbers("totals"), before, "{sql}");
}

#[test]
fn no_update_or_published_copy_computes_totals_from_a_short_export_or_one_shard() {
    let cluster = decoded();
    write_logs(&cluster, "short/data", &logs(0..3000, 4), &[INDEX, ("renamed", N.1)]);
    cluster.ok("import short short");
    for sql in recomputations("short") {
        keeps_totals(&cluster, &sql, "`totals` was made from `logs`");
    }
    let beside = |source| {
        format!(
            "select block_number, a.n + b.n as n from ({TOTAL} t group by 1) a join ({TOTAL} {source} group by 1) b using (block_number)"
        )
    };
    runs(&cluster, &beside("logs"), "twice");
    spares(&cluster, &beside("short"), "twice", 1, "`twice` was made from `logs`");

    runs(
        &cluster,
        &format!(
            "{TOTAL} (select block_number from logs union all select block_number from short) group by 1"
        ),
        "totals",
    );
    keeps_totals(&cluster, &recomputations("logs")[0], "`totals` was made from `short`");
}

#[test]
fn an_update_may_read_any_export_if_its_values_stay_and_a_rerun_keeps_what_it_added() {
    let cluster = decoded();
    import(&cluster, "other", &logs(0..3000, 2), "");
    let counts = format!("({TOTAL} other group by 1) c");
    let joined = |n: &str| {
        format!(
            "select block_number, {n} as n from totals t left join {counts} using (block_number)"
        )
    };
    let additions = [
        joined("t.n + coalesce(c.n, 0)"),
        joined("case when c.n > 0 then t.n + c.n else t.n end"),
        format!(
            "select block_number, sum(n) as n from (select * from totals union all select * from {counts}) group by 1"
        ),
    ];
    additions.iter().for_each(|it| runs(&cluster, it, "totals --per-bundle"));
    for n in
        ["coalesce(t.n, c.n)", "case when t.n is null then c.n else t.n end", "greatest(t.n, c.n)"]
    {
        runs(&cluster, &joined(n), "totals --per-bundle");
    }
    assert_eq!(cluster.numbers("totals"), [0, 1000, 2000].map(|it| (it, 11_000)));
    spares(&cluster, &format!("{TOTAL} logs group by 1"), "totals", 1, "was made from `other`");
}

#[test]
fn a_count_over_a_left_join_is_made_from_its_right_side_too() {
    let cluster = decoded();
    import(&cluster, "blocks", &logs(0..3000, 1), "--blocks 0:3000");
    import(&cluster, "short", &logs(0..3000, 4), "");
    let joined =
        |source| format!("select block_number from blocks left join {source} using (block_number)");
    runs(&cluster, &joined("logs"), "all_logs");
    runs(&cluster, &joined("short"), "some_logs");
    for [all, some] in [
        ["logs", "short"].map(|it| format!("({})", joined(it))),
        ["all_logs", "some_logs"].map(String::from),
    ] {
        cluster.ok("drop totals");
        runs(&cluster, &format!("{TOTAL} {all} group by 1"), "totals");
        keeps_totals(&cluster, &recomputations(&some)[0], "`totals` was made from `logs`");
    }
}

#[test]
fn two_updates_take_out_no_more_than_one_may() {
    let cluster = decoded();
    import(&cluster, "short", &logs(0..3000, 4), "");
    write_logs(&cluster, "named/x__0_to_2999", &logs(0..3000, 4), &[INDEX, N]);
    cluster.ok("import named named");
    let cause = "`totals` was made from `logs`";
    let first = |sql: &str| {
        cluster.ok("drop totals");
        runs(&cluster, &format!("{TOTAL} logs group by 1"), "totals");
        cluster.write("first.sql", sql);
        cluster.ok("run first.sql --per-bundle --into totals --evolve-schema");
    };
    let joined = |columns: &str, source: &str| {
        format!(
            "select block_number, {columns} from totals t left join ({TOTAL} {source} group by 1) c using (block_number)"
        )
    };
    for source in ["short", "named"] {
        first(&joined("t.n, c.n as m", source));
        keeps_totals(&cluster, "select block_number, m as n, m from totals", cause);
        keeps_totals(&cluster, "select block_number, n + (m - n) as n, m from totals", cause);
        keeps_totals(&cluster, &joined("c.n, m", source), cause);
    }
    for cleared in ["null::bigint", "case when block_number = 0 then n end", "nullif(n, 5000)"] {
        first(&format!("select block_number, {cleared} as n from totals"));
        for (filled, code) in [("c.n", 2), ("coalesce(t.n, c.n) as n", 1)] {
            cluster.write("f.sql", joined(filled, "short"));
            cluster.run("run f.sql --per-bundle --into totals").exits(code).says(cause);
        }
    }
    runs(&cluster, &format!("{COPY} t where n % 2 = 0"), "t");
    let insert = format!("{COPY} t union all {COPY} short where n % 2 = 1");
    spares(&cluster, &insert, "t", 1, "`t` was made from `logs`");
}

#[test]
fn a_column_is_made_from_the_keys_of_its_joins_too_and_python_may_swap_any() {
    let cluster = decoded_with(&format!("--python {}", rebundle_testkit::python()));
    import(&cluster, "short", &logs(0..3000, 4), "");
    import(&cluster, "prices", &whole(), "--blocks 0:3000");
    import(&cluster, "map", &whole(), "");
    let looked_up = |table: &str, map: &str| {
        format!(
            "select t.block_number, t.n, coalesce(p.n, 0) as price from {table} t \
             left join {map} m on m.block_number = t.block_number and m.n = t.n \
             left join prices p on p.block_number = t.block_number and p.log_index = m.log_index"
        )
    };
    cluster.write("f.sql", looked_up("t", "map"));
    cluster.ok("run f.sql --into t --evolve-schema");
    runs(&cluster, &looked_up("t", "map"), "t");
    for table in ["t", "logs"] {
        spares(&cluster, &looked_up(table, "short"), "t", 2, "`t` was made from `map`");
    }

    runs(&cluster, &format!("{COPY} logs join prices using (block_number, n)"), "u");
    let overwrite = "select block_number, coalesce(s.n, 0) as n from u left join short s using (block_number, n)";
    spares(&cluster, overwrite, "u", 1, "`u` was made from `logs`");

    let both = format!(
        "select t.*, c.n as m from totals t left join ({TOTAL} short group by 1) c using (block_number)"
    );
    runs(&cluster, &both, "both --per-bundle");
    spares(&cluster, "select block_number, n + (m - n) as n from both", "totals", 1, "column `n`");
    cluster.write(
        "f.py",
        "def transform(it):\n    return it.drop_columns('n').rename_columns({'m': 'n'})\n",
    );
    cluster.run("run f.py --from both --into totals").exits(1).says("was made from `logs`");
}

#[test]
fn names_do_not_vouch_for_a_short_export_that_has_gained_or_lost_columns() {
    let cluster = decoded();
    let import = |name: &str, per_block, columns: &[Column]| {
        write_logs(&cluster, &format!("{name}/x__0_to_2999"), &logs(0..3000, per_block), columns);
        cluster.ok(&format!("import {name} {name}"));
    };
    let wide = [INDEX, N, ("gas", N.1)];
    import("wide", 4, &wide);
    import("narrow", 4, &[INDEX]);
    for short in ["wide", "narrow"] {
        let sql = format!("{TOTAL} {short} group by 1");
        keeps_totals(&cluster, &sql, "`totals` was made from `logs`");
    }
    spares(&cluster, &format!("{COPY} wide"), "t", 1, "`t` was made from `logs`");

    // A smaller import may be joined, and a whole or longer export may take over.
    let joined =
        "select block_number, l.n from logs l left join narrow using (block_number, log_index)";
    runs(&cluster, joined, "t");
    for (name, per_block) in [("whole", 5), ("longer", 6)] {
        import(name, per_block, &wide);
        runs(&cluster, &format!("{TOTAL} {name} group by 1"), "totals");
    }
    cluster.ok("import wide wide --blocks 0:3000");
    runs(&cluster, &format!("{TOTAL} wide group by 1"), "totals");
}

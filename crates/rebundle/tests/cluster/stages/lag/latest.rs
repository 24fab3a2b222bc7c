//! Rows wait wherever a latest value chooses them.

use super::*;

#[test]
fn a_join_by_any_latest_value_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[]);
    let joins = [
        "BOTH join m on x.n = serial",
        "BOTH join m on x.hash = last_hash",
        "BOTH join m on x.k = m.k and x.block_number / 2 = period",
        "late x join m on x.block_number = last",
        "late x left join m on x.k = m.k where x.block_number >= coalesce(last, 0)",
        "late x join m on x.k = m.k where last - x.block_number = 0",
        "late x where not exists (select 1 from m where m.k = x.k and serial > x.n)",
        "late x where n in (select max(n) from a group by k)",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_publish_loses_no_rows_while_a_source_lags() {
    let cluster = with_totals("", &[]);
    let sql = "select x.block_number, x.n from late x join m on x.block_number = last";
    run(&cluster, sql, "--into t").exits(0);
    let before = cluster.numbers("t");
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh m");
    run(&cluster, sql, "--into early").exits(0);
    run(&cluster, "select * from early", "--into copy").exits(0);
    for new in ["early", "copy"] {
        let refused = cluster.run(&format!("publish {new} --as t"));
        refused.exits(2).says("moved to blocks 3000:4000").says("--allow-shrink");
        assert_eq!(cluster.numbers("t"), before);
    }
    cluster.import_numbers("slow", 0..4);
    cluster.ok("refresh early");
    cluster.ok("publish early --as t");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn a_latest_value_is_followed_through_other_tables() {
    let tables = [
        ("renamed", "select upper(last_hash) as wanted from m"),
        ("newest", NEWEST),
        ("hashes", "select distinct hash as wanted from newest"),
        ("found", "select a.* from a join m on a.k = m.k and block_number = last"),
        ("serials", "select distinct n as wanted from found"),
        ("firsts", "select distinct on (k) hash as wanted from \"default\".a order by k, n desc"),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "late x join renamed on upper(hash) = wanted",
        "late x join hashes on hash = wanted",
        "late x join serials on n = wanted",
        "late x join firsts on hash = wanted",
        "late x join newest on x.n = newest.n",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_python_function_of_latest_rows_waits_for_a_lagging_source() {
    let cluster = with_python_of("late join m on n = serial");
    wait_for_the_lag(&cluster, &["t".into()]);
}

#[test]
fn python_waits_if_it_is_given_a_latest_value() {
    let cluster = with_totals(&format!("--python {}", rebundle_testkit::python()), &[]);
    let function = "import pyarrow.compute as pc
SOURCE = 'select block_number, n, serial from late join m on late.k = m.k'
def transform(batch):
    return batch.filter(pc.equal(batch['n'], batch['serial']))";
    cluster.write("f.py", function);
    cluster.ok("run f.py --into t");
    wait_for_the_lag(&cluster, &["t".into()]);
}

#[test]
fn an_updated_table_of_latest_rows_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[]);
    let tables = join_each(&cluster, &["late x join m on n = serial"]);
    run(&cluster, "select block_number, abs(n) as n from t0", "--into t0").exits(0);
    wait_for_the_lag(&cluster, &tables);
}

#[test]
fn latest_rows_of_any_form_wait_in_a_join_by_their_block() {
    let unbeaten = "select * from a where not exists
        (select 1 from a b where b.k = a.k and b.block_number > a.block_number)";
    let tables = [
        ("ranked", RANKED),
        ("unbeaten", unbeaten),
        ("largest", "select * from a order by n desc limit 25"),
        ("by_serial", &NEWEST.replace("by block_number", "by n")),
        ("open", "select * from ranked where until is null"),
        ("marked", "select late.*, last from late left join m on late.k = m.k"),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "ranked x join late using (block_number) where until is null",
        "ranked x join late using (block_number) where place = 1",
        "ranked x join late using (block_number) where is_last",
        "unbeaten x join late using (block_number)",
        "largest x join late using (block_number)",
        "by_serial x join late using (block_number)",
        "open x join late using (block_number)",
        "marked x where block_number = last",
        "late x join ranked on x.n = ranked.n and place = 1",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn rows_wait_before_another_sources_start_and_in_its_gap() {
    for (pick, more, beyond, options) in [("min", 1, None, ""), ("max", 4, Some(5), "--skip-gaps")]
    {
        let cluster = with_numbers("", 1);
        let import = |name, more: &[Option<u64>]| {
            cluster.import_numbers(name, (2..4).chain(more.iter().flatten().copied()));
        };
        import("a", &[]);
        import("late", &[]);
        let seen = format!(
            "select {pick}(block_number) as block_number, n % 20 as n from a where n < 51 group by 2"
        );
        run(&cluster, &seen, "--into seen").exits(0);
        run(&cluster, &seen.replace("as block_number", "as place"), "--into m").exits(0);
        for (table, sql) in [
            ("t", "select block_number, seen.n from seen join late using (block_number)"),
            ("u", "select block_number, m.n from late join m on block_number = place"),
        ] {
            run(&cluster, sql, &format!("--into {table} {options}")).exits(0);
        }
        import("a", &[Some(more), beyond]);
        import("late", &[beyond]);
        for table in ["t", "u"] {
            cluster
                .run(&format!("refresh {table}"))
                .exits(1)
                .says(&format!("moved to blocks {more}000:"));
            assert_eq!(cluster.numbers(table).len(), 20);
        }
        import("late", &[Some(more), beyond]);
        for table in ["t", "u"] {
            cluster.ok(&format!("refresh {table}"));
            assert_eq!(cluster.numbers(table), cluster.numbers("seen"));
        }
    }
}

#[test]
fn an_updated_python_function_waits_for_a_lagging_source() {
    let cluster = with_python_of("late join m on n = serial");
    run(&cluster, "select block_number, abs(n) as n from t", "--into t").exits(0);
    wait_for_the_lag(&cluster, &["t".into()]);
}

#[test]
fn a_join_to_a_totals_block_waits_however_its_row_was_chosen() {
    let tables = [
        (
            "listed",
            "select array_agg(block_number order by block_number)[-1] as last from a group by k",
        ),
        (
            "counted",
            "select block_number as last from a qualify count(*) over (partition by k order by block_number desc) = 1",
        ),
        (
            "nearest",
            "select arg_min(block_number, abs(block_number - 9000)) as last from a group by k",
        ),
        (
            "shared",
            "select block_number as last from a qualify cume_dist() over (partition by k order by n) > 0.9",
        ),
    ];
    let cluster = with_totals("", &tables);
    let joins = tables.map(|(table, _)| format!("BOTH join {table} on x.block_number = last"));
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins.each_ref().map(String::as_str)));
}

#[test]
fn a_bound_that_is_computed_from_a_total_waits_for_a_lagging_source() {
    let times = "select k, max(to_timestamp(block_number)) as seen from a group by k";
    let tables = [("cuts", "select k, last - 1 as cut from m"), ("times", times)];
    let cluster = with_totals("", &tables);
    let joins = [
        "late x join m on x.k = m.k and x.block_number > last - 1",
        "late x join m on x.k = m.k and x.block_number + 1 > last",
        "late x join m on x.k = m.k and last - x.block_number < 1",
        "late x join m on x.k = m.k and x.block_number - last >= 0",
        "late x join m on x.k = m.k and x.block_number / 2 >= last / 2",
        "late x join cuts on x.k = cuts.k and x.block_number > cut",
        "late x join times on x.k = times.k and to_timestamp(block_number) > seen - interval '1 second'",
        "late x join times on x.k = times.k and to_timestamp(block_number) >= date_trunc('minute', seen)",
    ];
    let tables = join_each(&cluster, &joins);
    wait_for_the_lag(&cluster, &tables);
}

#[test]
fn a_bound_by_another_tables_row_waits_for_a_lagging_source() {
    let tables = [
        ("newest", NEWEST),
        ("ranked", RANKED),
        (
            "numbered",
            "select *, row_number() over (partition by k order by block_number) as nth from late",
        ),
        ("tips", "select max(block_number) as tip from a"),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "late x where not exists (select 1 from a where a.k = x.k and a.block_number > x.block_number)",
        "late x left join a on a.k = x.k and a.block_number > x.block_number where a.k is null",
        "late x join newest on x.k = newest.k where x.n >= newest.n",
        "ranked x join late using (block_number), tips
         where block_number <= tip and (until is null or tip < until)",
        "late x join m on x.k = m.k where x.block_number >= last - 10",
        "numbered x join m on x.k = m.k where nth >= size",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

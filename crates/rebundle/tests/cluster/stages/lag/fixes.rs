//! Which fixes, edits and updates go through while a source lags.

use super::*;

/// `late` loses its row of this number, while `a` is ahead. Only the `proven` joins take that unasked.
fn take_a_fix(cluster: &Cluster, number: i64, proven: &[&str], others: &[&str]) {
    let tables = join_each(cluster, &[proven, others].concat());
    let has_it = |table: &String| cluster.numbers(table).iter().any(|it| it.1 == number);
    let (free, waiting) = tables.split_at(proven.len());
    assert!(tables.iter().all(has_it));
    let before = waiting.iter().map(|it| cluster.numbers(it)).collect_vec();
    cluster.import_numbers("numbers", 0..4);
    decode(cluster, &format!("slow where n <> {number}"), "late");
    cluster.ok(&format!("refresh {}", free.join(" ")));
    for (table, before) in waiting.iter().zip(before) {
        let way_on = format!("refresh {table} --allow-shrink");
        cluster.run(&format!("refresh {table}")).exits(1).says(&format!("`rebundle {way_on}`"));
        assert_eq!(cluster.numbers(table), before, "{table}");
        cluster.ok(&way_on);
    }
    assert!(!tables.iter().any(has_it));
}

#[test]
fn a_fix_reaches_joins_to_pools_prices_and_first_sightings_while_a_source_lags() {
    let tables = [
        ("ranked", RANKED),
        (
            "pools",
            "select k, min(block_number) as created, arg_min(n % 5, block_number) as token, count(*) as c from a group by k",
        ),
        ("tokens", "select distinct n % 5 as token from slow"),
        ("named", "select k, pools.token from pools join tokens on pools.token = tokens.token"),
        ("prices", "select block_number / 500 as day, avg(n) as price from a group by 1"),
        ("priced", "select late.*, price from late join prices on block_number / 500 = day"),
        ("running", "select *, sum(n) over (order by block_number) as total from a"),
        ("fixed", "select k, max(n) as top from list group by k"),
    ];
    let cluster = with_totals("", &[]);
    cluster.write("list.csv", "k,n\n10,10\n11,11\n");
    cluster.ok("import list list.csv --lookup");
    for (table, sql) in tables {
        run(&cluster, sql, &format!("--into {table}")).exits(0);
    }
    let proven = [
        "BOTH join m on x.k = m.k",
        "late x join m on x.hash = first_hash",
        "BOTH join m on x.block_number = first",
        "late x join ranked on x.block_number = ranked.block_number where ranked.k < 12",
        "late x join pools on x.k = pools.k and x.block_number >= created",
        "late x join pools on x.k = pools.k join tokens on pools.token = tokens.token",
        "late x join named on x.k = named.k",
        "late x join prices on x.block_number / 500 = day",
        "late x left join prices on x.block_number / 500 = day",
        "late x asof join a match_condition (x.block_number >= a.block_number) on x.k = a.k",
        "priced x where n > 3",
        "late x join running on x.block_number = running.block_number where total > 5",
        "late x join fixed on x.n = top join pools on x.k = pools.k",
        "late x join pools on x.k = pools.k where x.n not in (select n + 50 from list)",
    ];
    take_a_fix(&cluster, 10, &proven, &["priced x where price > 1"]);
}

#[test]
fn a_fix_of_a_filter_by_a_total_waits_or_takes_the_printed_command() {
    let tables = [
        ("newest", NEWEST),
        ("ranked", RANKED),
        ("above", "select * from a where n >= (select avg(n) - 10 from a)"),
        ("top", "select k from m order by size desc, k limit 25"),
        ("lows", "select min(n) as least from a group by k"),
    ];
    let others = [
        "late x join m on x.k = m.k and x.n >= mean",
        "late x join m on x.k = m.k where size = 1",
        "late x join newest on x.k = newest.k",
        "ranked x join late using (block_number) where until is null",
        "late x join above on x.block_number = above.block_number",
        "late x join top on x.k = top.k",
        "late x join lows on x.n = least",
    ];
    take_a_fix(&with_totals("", &tables), 10, &["late x join m on x.k = m.k"], &others);
}

#[test]
fn a_fix_between_moves_no_rows_beyond_a_lagging_source() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("numbers", 0..4);
    decode(&cluster, "numbers where n < 30", "a");
    cluster.ok("refresh m");
    join_each(&cluster, &["late x join m on n = serial"]);
    decode(&cluster, "numbers", "a");
    cluster.run("refresh t0").exits(1).says("moved to blocks 3000:4000");
    assert_eq!(cluster.numbers("t0"), numbers(0..3, |n| n)[5..]);
}

#[test]
fn rows_that_a_fix_adds_hide_none_that_move_out_of_their_block() {
    let cluster = with_python_of("late x join m on x.n = serial or x.n < 0 and x.k = m.k");
    let join = "late x join m on x.n = serial or x.n < 0 and x.k = m.k";
    let mut tables = join_each(&cluster, &[join]);
    // Only a total tells its rows apart.
    let totals = format!("select block_number, serial as n from {join}");
    run(&cluster, &totals, "--into totals").exits(0);
    tables.extend(["t", "totals"].map(String::from));
    cluster.import_numbers("numbers", 0..4);
    let more = "select block_number, unnest([n, -1 - n]) as n, n % 25 as k, '' as hash from slow";
    run(&cluster, more, "--into late").exits(0);
    keep_their_rows(&cluster, &tables, "3000:4000");
    cluster.ok("refresh totals --allow-shrink");
    cluster.import_numbers("slow", 0..4);
    cluster.ok("refresh t t0");
    for table in ["t", "t0"] {
        let latest = cluster.numbers(table).into_iter().filter(|it| it.1 >= 0).collect_vec();
        assert_eq!(latest, numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn an_update_leaves_a_join_to_totals_as_free_as_it_was() {
    let cluster = with_totals("", &[]);
    let sizes = "select block_number, size as n from late x left join m on x.k = m.k";
    for (table, condition) in [("copied", "block_number >= 0"), ("filtered", "n < 9")] {
        run(&cluster, sizes, &format!("--into {table}")).exits(0);
        let update = format!("select block_number, n + 1 as n from {table} where {condition}");
        run(&cluster, &update, &format!("--into {table}")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh copied");
    assert_eq!(cluster.numbers("copied"), numbers(0..3, |n| if n % 25 < 15 { 3 } else { 2 }));
    keep_their_rows(&cluster, &["filtered"], "3000:4000");
}

#[test]
fn an_edit_to_latest_rows_waits_for_a_source_that_lags_already() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh m");
    // It reads no table whole so far, or the same version of that one.
    let tables = join_each(&cluster, &["late x", "late x join m on x.k = m.k"]);
    let latest = "select block_number, n from late join m on n = serial";
    for table in &tables {
        run(&cluster, latest, &format!("--into {table}")).exits(1).says("to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n));
    }
    let firsts = "select block_number, n from late join m on block_number = first";
    run(&cluster, firsts, "--into t0").exits(0);
    run(&cluster, latest, "--into t1 --allow-shrink").exits(0);
    assert_eq!(cluster.numbers("t1"), numbers(0..3, |n| n)[15..]);
}

#[test]
fn a_fix_between_is_seen_beside_an_append_to_another_total() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("numbers", 0..4);
    cluster.import_numbers("quotes", 0..4);
    decode(&cluster, "numbers where n < 30", "a");
    cluster.ok("refresh m");
    run(&cluster, "select distinct n % 25 as k from quotes", "--into pools").exits(0);
    let tables = join_each(&cluster, &["late x join m on n = serial join pools on x.k = pools.k"]);
    decode(&cluster, "numbers", "a");
    cluster.import_numbers("quotes", 0..5);
    keep_their_rows(&cluster, &tables, "3000:4000");
}

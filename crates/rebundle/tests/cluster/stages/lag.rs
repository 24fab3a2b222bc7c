//! While a source lags, no block loses rows unless the plans prove that later blocks remove none.

use super::*;

const BOTH: &str = "a x join late on x.block_number = late.block_number";
const SUMMARY: &str =
    "select k, max(block_number) as last, min(block_number) as first, max(n) as serial,
    arg_max(hash, block_number) as last_hash, arg_min(hash, block_number) as first_hash,
    max(block_number / 2) as period, count(*) as size, avg(n) as mean from a group by k";
const NEWEST: &str =
    "select * from a qualify row_number() over (partition by k order by block_number desc) = 1";
const RANKED: &str =
    "select *, row_number() over (partition by k order by block_number desc) as place,
    lead(block_number) over (partition by k order by block_number) as until,
    n = max(n) over (partition by k) as is_last from a";

fn decode(cluster: &Cluster, from: &str, into: &str) {
    let sql = format!("select *, n % 25 as k, md5(n::text) as hash from {from}");
    run(cluster, &sql, &format!("--into {into}")).exits(0);
}

/// `a` is made from `numbers`, and `late` from `slow`.
fn with_totals(options: &str, tables: &[(&str, &str)]) -> Cluster {
    let cluster = with_numbers(options, 3);
    cluster.import_numbers("slow", 0..3);
    decode(&cluster, "numbers", "a");
    decode(&cluster, "slow", "late");
    for (table, sql) in [("m", SUMMARY)].iter().chain(tables) {
        run(&cluster, sql, &format!("--into {table}")).exits(0);
    }
    cluster
}

/// Returns the names of their tables.
fn join_each(cluster: &Cluster, joins: &[&str]) -> Vec<String> {
    let each = joins.iter().enumerate().map(|(at, from)| {
        let sql = format!("select x.block_number, x.n from {}", from.replace("BOTH", BOTH));
        run(cluster, &sql, &format!("--into t{at}")).exits(0);
        format!("t{at}")
    });
    each.collect()
}

fn wait_for_the_lag(cluster: &Cluster, tables: &[String]) {
    cluster.import_numbers("numbers", 0..4);
    for table in tables {
        cluster.run(&format!("refresh {table}")).exits(1).says("moved to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n)[5..], "{table}");
    }
    cluster.import_numbers("slow", 0..4);
    cluster.ok(&format!("refresh {}", tables.join(" ")));
    for table in tables {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..], "{table}");
    }
}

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

fn with_python_of(join: &str) -> Cluster {
    let cluster = with_totals(&format!("--python {}", rebundle_testkit::python()), &[]);
    let source = format!("select block_number, n from {join}");
    cluster.write("f.py", format!("SOURCE = '{source}'\ndef transform(batch):\n    return batch"));
    cluster.ok("run f.py --into t");
    cluster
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
fn rows_move_freely_beside_a_join_to_prices_that_are_ahead() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("quotes", 0..4);
    let prices = "select block_number / 1000 as day, avg(n) as price from quotes group by 1";
    run(&cluster, prices, "--into prices").exits(0);
    join_each(&cluster, &["a x join m on x.n = serial join prices on block_number / 1000 = day"]);
    cluster.import_numbers("quotes", 0..6);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh t0");
    assert_eq!(cluster.numbers("t0"), numbers(0..4, |n| n)[15..]);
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
fn only_the_blocks_of_one_chain_are_compared() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("other", 0..5);
    for (import, chain) in [("numbers", 1), ("slow", 1), ("other", 8453)] {
        cluster.ok(&format!("declare {import} --chain {chain}"));
    }
    let largest = "select max(n) - 25 as bound from other";
    run(&cluster, largest, "--into bounds").exits(0);
    let sql = "select block_number, n from late join bounds on n > bound";
    run(&cluster, sql, "--into t --allow-other-chain").exits(0);
    cluster.import_numbers("slow", 0..4);
    cluster.import_numbers("other", 0..6);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n)[35..]);
}

#[test]
fn a_total_that_ends_with_the_lagging_source_holds_no_join_up() {
    let joined = format!("select x.* from {BOTH}");
    let total = "select max(n) as wanted from joined group by k";
    let cluster = with_totals("", &[("joined", &joined), ("total", total)]);
    let joins = ["BOTH join total on x.n = wanted", "late x join total on x.n = wanted"];
    let tables = join_each(&cluster, &joins);
    cluster.import_numbers("numbers", 0..5);
    cluster.import_numbers("slow", 0..4);
    for table in &tables {
        cluster.ok(&format!("refresh {table}"));
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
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
fn latest_rows_move_on_past_a_gap_that_their_table_was_made_with() {
    let cluster = with_numbers("", 4);
    cluster.import_numbers("late", [1, 3]);
    run(&cluster, LATEST, "--into latest").exits(0);
    let sql = "select block_number, latest.n from latest join late using (block_number)";
    run(&cluster, sql, "--into t --blocks 1k: --skip-gaps").exits(0);
    cluster.import_numbers("numbers", 0..6);
    cluster.import_numbers("late", [1, 3, 4, 5]);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(3..6, |n| n)[5..]);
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
fn any_test_of_a_stored_rank_or_lead_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[("ranked", RANKED)]);
    let tests = [
        "until is null or until > 9000",
        "until is null or until > block_number + 9000",
        "coalesce(until, 9999) > 9000",
        "coalesce(until, 9999) - block_number > 5000",
        "place in (0, 1)",
        "place in (-3, -2, -1, 0, 1)",
        "place = 1 or x.n < 0",
        "2 > place",
        "is_last::int > 0",
    ];
    let joins = tests.map(|it| format!("ranked x join late using (block_number) where {it}"));
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins.each_ref().map(String::as_str)));
}

#[test]
fn a_rank_is_followed_through_a_table_with_blocks_that_renames_it() {
    let tables = [
        ("ranked", RANKED),
        (
            "renamed",
            "select block_number, n, place as p, until as u, place > 1 as is_old from ranked",
        ),
        ("marked", "select late.*, last from late left join m on late.k = m.k"),
        (
            "aged",
            "select block_number, n, last as tip, last - block_number as age,
             block_number >= last as is_new from marked",
        ),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "renamed x join late using (block_number) where p = 1",
        "renamed x join late using (block_number) where u is null",
        "renamed x join late using (block_number) where not is_old",
        "aged x where block_number = tip",
        "aged x where age = 0",
        "aged x where age < 1",
        "aged x where is_new",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_lead_with_a_low_default_waits_for_a_lagging_source() {
    let lows =
        "select *, lead(block_number, 1, -1) over w as till, coalesce(lead(n) over w, -1) as next
        from a window w as (partition by k order by block_number)";
    let cluster = with_totals("", &[("ranked", RANKED), ("lows", lows)]);
    let joins = [
        "lows x join late using (block_number) where till < 0",
        "lows x join late using (block_number) where next < 0",
        "ranked x join late using (block_number) where coalesce(until, -1) < 0",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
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

#[test]
fn a_stored_rank_that_python_filters_waits_for_a_lagging_source() {
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("ranked", RANKED)]);
    let function = "import pyarrow.compute as pc
def transform(batch):
    return batch.filter(pc.equal(batch['place'], 1)).select(['block_number', 'n'])";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from ranked --into kept");
    wait_for_the_lag(&cluster, &join_each(&cluster, &["kept x join late using (block_number)"]));
}

fn waits_for_a_rank_as_p(rename: impl Fn(&Cluster)) {
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("ranked", RANKED)]);
    rename(&cluster);
    let join = "renamed x join late using (block_number) where p = 1";
    wait_for_the_lag(&cluster, &join_each(&cluster, &[join]));
}

#[test]
fn a_rank_is_followed_through_python_that_renames_it() {
    waits_for_a_rank_as_p(|cluster| {
        let function = "def transform(batch):
    return batch.select(['block_number', 'n', 'place']).rename_columns(['block_number', 'n', 'p'])";
        cluster.write("f.py", function);
        cluster.ok("run f.py --from ranked --into renamed");
    });
}

#[test]
fn a_rank_is_followed_through_a_replayed_update_that_renames_it() {
    waits_for_a_rank_as_p(|cluster| {
        for rest in ["0 as p from ranked", "place::bigint as p from renamed"] {
            let sql = format!("select block_number, n, place, {rest}");
            run(cluster, &sql, "--into renamed").exits(0);
        }
        for ranked in [&RANKED.replace(" as place", " + 1 as place"), RANKED] {
            run(cluster, ranked, "--into ranked").exits(0);
            cluster.ok("refresh renamed");
        }
    });
}

#[test]
fn a_rank_is_followed_through_a_total_of_each_block_that_renames_it() {
    let sql = "select block_number, n, min(place) as p from ranked group by 1, 2";
    waits_for_a_rank_as_p(|cluster| _ = run(cluster, sql, "--into renamed").exits(0));
}

#[test]
fn a_rolling_window_waits_for_a_lagging_source_only_if_it_would_lose_rows() {
    let cluster = with_totals("", &[]);
    let joins =
        [2000, 9000].map(|it| format!("late x join m on x.k = m.k and block_number > last - {it}"));
    join_each(&cluster, &joins.each_ref().map(String::as_str));
    let before = cluster.numbers("t0");
    cluster.import_numbers("numbers", 0..4);
    cluster.run("refresh t0").exits(1).says("moved to blocks 3000:4000");
    assert_eq!(cluster.numbers("t0"), before);
    cluster.ok("refresh t1");
    assert_eq!(cluster.numbers("t1"), numbers(0..3, |n| n));
}

/// Each of these `tables` refuses a refresh, and stays as it is.
fn keep_their_rows(cluster: &Cluster, tables: &[impl AsRef<str>], beyond: &str) {
    for table in tables.iter().map(AsRef::as_ref) {
        let before = cluster.numbers(table);
        cluster.run(&format!("refresh {table}")).exits(1).says(&format!("to blocks {beyond}"));
        assert_eq!(cluster.numbers(table), before, "{table}");
    }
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
fn a_price_that_later_blocks_change_holds_up_no_function() {
    let prices = "select block_number / 9000 as day, avg(n) as price from a group by 1";
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("prices", prices)]);
    let priced = "select block_number, n, price from late join prices on block_number / 9000 = day";
    cluster.write("f.py", format!("SOURCE = '{priced}'\ndef transform(batch):\n    return batch"));
    cluster.ok("run f.py --into python");
    run(&cluster, &format!("{priced} where price > 1"), "--into filtered").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh python filtered");
    for table in ["python", "filtered"] {
        let sql = format!("select count(*), min(price) from {table}");
        assert_eq!(sorted(&cluster, &sql), ["30,19.5"]);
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

/// Beside `late` of chain 1, `far` has six bundles of another chain.
fn with_another_chain(known: &[&str]) -> Cluster {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("other", 0..6);
    cluster.ok("declare other --chain 8453");
    known.iter().for_each(|it| _ = cluster.ok(&format!("declare {it} --chain 1")));
    let far = "select block_number, -1 - n as n, -1 as k, '' as hash from other";
    run(&cluster, far, "--into far").exits(0);
    cluster
}

fn lag_in_an_arm(cluster: &Cluster, unions: &[&str]) {
    let tables = (0..unions.len()).map(|at| format!("t{at}")).collect_vec();
    for (table, union) in tables.iter().zip(unions) {
        let sql =
            union.replace("LATEST", "select x.block_number, x.n from late x join m on n = serial");
        let sql = sql.replace("FAR", "select block_number, n from far");
        run(cluster, &sql, &format!("--into {table}")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    keep_their_rows(cluster, &tables, "3000:4000");
    cluster.import_numbers("slow", 0..4);
    for table in &tables {
        cluster.ok(&format!("refresh {table}"));
        let latest = cluster.numbers(table).into_iter().filter(|it| it.1 >= 0).collect_vec();
        assert_eq!(latest, numbers(0..4, |n| n)[15..], "{table}");
    }
}

#[test]
fn a_longer_chain_hides_no_lag_inside_another_arm() {
    let cluster = with_another_chain(&["numbers", "slow"]);
    run(&cluster, "select * from late union all select * from far", "--into stored").exits(0);
    let unions = [
        "LATEST union all FAR",
        "select x.block_number, x.n from a x join late using (block_number) join m on x.n = serial union all FAR",
        "LATEST union all FAR union all select block_number, -1 from a",
        "LATEST union all FAR union all select block_number, -1 from late",
        "LATEST union all FAR where n not in (select serial from m)",
        "select block_number, n from stored left join m on n = serial where n < 0 or serial = n",
        "select block_number, n from stored join m on n = serial union all select block_number, -1 from stored",
    ];
    lag_in_an_arm(&cluster, &unions);
}

#[test]
fn a_total_of_an_unknown_chain_may_be_of_the_arm_that_lags() {
    lag_in_an_arm(&with_another_chain(&["slow"]), &["LATEST union all FAR"]);
}

#[test]
fn a_table_lags_in_its_arm_though_another_arm_has_all_of_its_import() {
    let cluster = with_another_chain(&["numbers"]);
    decode(&cluster, "numbers", "behind");
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh m");
    let arms = "union all select block_number, -1 from a union all select block_number, n from far";
    let sql = |join| format!("select block_number, n from behind x join m on {join} {arms}");
    run(&cluster, &sql("x.k = m.k"), "--into t").exits(0);
    run(&cluster, &sql("n = serial"), "--into t").exits(1).says("to blocks 3000:4000");
    cluster.ok("refresh behind");
    run(&cluster, &sql("n = serial"), "--into t").exits(0);
}

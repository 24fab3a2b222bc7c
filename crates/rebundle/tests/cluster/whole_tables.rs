//! SQL that reads lookups, or tables with blocks, whole.

mod many_sides;
mod models;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::DryRun;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::plan::Splitting::{self, Blocks, Rows};
use rebundle_testkit::{Cluster, Signal, numbers, python_script};

fn script(cluster: &Cluster, arguments: &[&str]) {
    let mut script = python_script(include_str!("whole_tables.py"));
    let output = script.args(arguments).current_dir(cluster.path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn with_tables(bundled: &[&str], lookups: &[&str]) -> Cluster {
    with_tables_on(Cluster::start(""), bundled, lookups)
}

fn with_tables_on(cluster: Cluster, bundled: &[&str], lookups: &[&str]) -> Cluster {
    script(&cluster, &[&["make"], bundled, lookups].concat());
    for (names, options) in [(bundled, "--blocks 0:4000"), (lookups, "--lookup")] {
        for name in names {
            cluster.ok(&format!("import {name} {name}.parquet {options}"));
        }
    }
    cluster
}

/// Each query follows `select m.block_number, m.id`, and gives what DuckDB does over whole tables.
fn agree_with_duckdb(cluster: &Cluster, cases: &[(Splitting, &str)]) {
    let mut queries = Vec::new();
    for (at, (splitting, rest)) in cases.iter().enumerate() {
        let sql = format!("select m.block_number, m.id{rest}");
        cluster.write("f.sql", &sql);
        let dry: DryRun = cluster.json("run f.sql --into t --dry-run");
        assert_eq!((dry.splitting, dry.read_whole.is_empty()), (*splitting, false), "{sql}");
        cluster.ok(&format!("run f.sql --into t{at}"));
        cluster.ok(&format!("export t{at} out{at}"));
        queries.push(sql);
    }
    cluster.write("queries.json", serde_json::to_string(&queries).unwrap());
    script(cluster, &["compare"]);
}

#[test]
fn joins_to_lookups_stay_row_wise() {
    let cluster = with_tables(&["moves", "blocks"], &["tokens", "labels", "eras"]);
    let cases = [
        (Rows, ", k.symbol, k.list from moves m left join tokens k on k.token = m.token"),
        (Rows, ", symbol from tokens k join moves m using (token) where decimals > 3"),
        (
            Rows,
            ", k.symbol from tokens k right join moves m on k.token = m.token and m.amount > k.least",
        ),
        (Rows, ", k.decimals from moves m join tokens k on k.least = m.amount"),
        (Rows, ", l.label from moves m join labels l on l.token = m.token and l.label < 100"),
        (Rows, " from moves m join labels l on l.token = m.token where m.id % 50 = 0"),
        (
            Rows,
            ", l.label from moves m left join labels l on l.token = m.token and l.label % 400 = m.pool",
        ),
        (
            Rows,
            ", l.label from moves m join labels l on l.token is not distinct from m.token where l.label > 2990",
        ),
        (
            Rows,
            ", e.era from moves m left join eras e on m.block_number between e.first and e.last",
        ),
        (Rows, ", e.era from moves m cross join eras e"),
        (
            Rows,
            ", l.n from moves m join (select token, count(*) n from labels group by 1) l using (token)",
        ),
        (
            Blocks,
            ", k.symbol, b.time from moves m join blocks b using (block_number) join tokens k using (token)",
        ),
        (
            Blocks,
            ", sum(k.decimals) over (partition by m.block_number) s from moves m join tokens k using (token)",
        ),
    ];
    agree_with_duckdb(&cluster, &cases);
}

#[test]
fn subqueries_on_lookups_mind_their_nulls() {
    let cluster = with_tables(&["moves"], &["tokens", "labels"]);
    let cases = [
        " from moves m where token in (select token from labels)",
        " from moves m where token not in (select token from tokens)",
        ", 0 as nothing from moves m where token not in (select token from labels)",
        " from moves m where token not in (select token from labels where label < 0)",
        ", token in (select token from labels) a, token not in (select token from tokens) b from moves m",
        " from moves m where token not in (select token from labels l where l.label % 400 = m.pool)",
        " from moves m where not exists (select 1 from labels l where category = 'spam' and l.token = m.token)",
        " from moves m where id < 9 or exists (select 1 from labels l where l.token = m.token and l.label > m.pool)",
        ", (select max(decimals) from tokens) d from moves m where amount > (select min(least) from tokens)",
        ", (select count(*) from labels l where l.token = m.token) n from moves m",
    ];
    agree_with_duckdb(&cluster, &cases.map(|it| (Rows, it)));
}

#[test]
fn the_outputs_block_tells_which_table_with_blocks_is_read_whole() {
    let cluster = with_tables(&["moves", "blocks", "pools"], &["tokens"]);
    let cases = [
        (Rows, ", p.block_number as created from moves m join pools p using (pool)"),
        (
            Rows,
            ", k.symbol from pools p left join tokens k using (token) join moves m using (pool)",
        ),
        (
            Rows,
            ", b.time from moves m join pools p using (pool) join blocks b on b.block_number = p.block_number",
        ),
        (
            Blocks,
            ", b.time from pools p join moves m using (pool) join blocks b on b.block_number = m.block_number",
        ),
        (
            Rows,
            " from moves m where pool not in (select pool from pools where block_number > 2500)",
        ),
        (
            Rows,
            ", f.first from moves m join (select pool, min(id) as first from moves group by 1) f using (pool)",
        ),
        (Rows, " from moves m where id > (select max(id) - 3000 from moves)"),
    ];
    agree_with_duckdb(&cluster, &cases);
}

fn joins_to_prices(table: &str) {
    let cluster = with_tables(&["moves"], &["tokens", table]);
    let as_of = |op| {
        format!(
            ", p.minute, p.price from moves m asof join {table} p match_condition (m.time {op} p.minute) on m.token = p.token"
        )
    };
    let cases = [
        format!(
            ", p.price from moves m left join {table} p on p.token = m.token and p.minute = date_trunc('minute', m.time)"
        ),
        format!(
            ", g.price from moves m join (select p.minute, p.price from {table} p join tokens k using (token) \
             where k.decimals = 1) g on g.minute = date_trunc('minute', m.time)"
        ),
        as_of(">="),
        as_of("<"),
    ];
    agree_with_duckdb(&cluster, &cases.each_ref().map(|it| (Rows, &**it)));
}

#[test]
fn prices_join_by_the_minute_or_however_far_back_the_last_one_is() {
    joins_to_prices("prices");
}

#[test]
fn ten_million_prices_leave_a_function_row_wise() {
    joins_to_prices("many_prices");
}

#[test]
fn a_side_that_is_read_by_the_period_gives_the_rows_of_one_query() {
    let lookups = ["tokens", "long_prices", "unsorted_prices", "unbounded_prices", "holdings"];
    let cluster = Cluster::start("--workers 1 --slots 2 --slot-memory 128MiB");
    let cluster = with_tables_on(cluster, &["moves"], &lookups);
    let minute = "date_trunc('minute', m.time)";
    let by_minute = |table, minute: &str| {
        format!(
            ", p.price from moves m left join {table} p on p.token = m.token and p.minute = {minute}"
        )
    };
    let as_of = |table, op| {
        format!(
            ", p.minute, p.price from moves m asof join {table} p match_condition (m.time {op} p.minute) on m.token = p.token"
        )
    };
    let scattered = format!("{minute} - interval '1 minute' * (m.id * 7919 % 4000)");
    let mut cases = [">=", ">", "<=", "<"].map(|op| as_of("long_prices", op)).to_vec();
    for table in ["unsorted_prices", "unbounded_prices"] {
        cases.extend([by_minute(table, minute), as_of(table, ">=")]);
    }
    cases.extend([
        by_minute("long_prices", minute),
        by_minute("long_prices", &scattered),
        by_minute("long_prices", &format!("case when m.id % 3 > 0 then {minute} end and p.price > m.amount * 9")),
        format!(", p.price from moves m join long_prices p on p.minute = {minute} and p.price < 40"),
        format!(" from moves m where not exists (select 1 from long_prices p where p.token = m.token and p.minute = {minute})"),
        ", p.high from moves m join (select date_trunc('hour', minute) as hour, token, max(price) as high \
         from long_prices join tokens using (token) where decimals < 9 group by 1, 2) p \
         on p.hour = date_trunc('hour', m.time) and p.token = m.token".into(),
        ", h.label from moves m asof join holdings h match_condition (m.block_number::ubigint >= h.height) on m.pool = h.holder".into(),
    ]);
    agree_with_duckdb(&cluster, &Vec::from_iter(cases.iter().map(|it| (Rows, &**it))));
}

#[test]
fn times_that_a_side_leaves_out_need_not_fit_its_key() {
    let cluster = Cluster::start("--workers 1 --slots 2 --slot-memory 128MiB");
    let cluster = with_tables_on(cluster, &["moves"], &["endless_prices"]);
    let join = ", p.price from moves m join (select * from endless_prices where price <> 4000) p \
                on p.token = m.token and p.minute::timestamp(9) = date_trunc('minute', m.time)::timestamp(9)";
    agree_with_duckdb(&cluster, &[(Rows, join)]);
}

#[test]
fn a_side_whose_ties_are_broken_keeps_the_order_that_it_asks_for() {
    let cluster = with_tables(&["moves"], &["quotes"]);
    let sides = [
        "select token, row_number() over () x from (select token from quotes order by price limit 4 offset 1)",
        "select token, string_agg(venue::varchar, ',' order by price) x from quotes where venue < 99 group by 1",
        "select token, max_by(venue, price) - min_by(venue, price) x from quotes group by rollup (token)",
        "select token, count(*) over (order by minute) + lag(venue) over (order by price) x from quotes where venue < 20",
        "select token, round(avg(price), 9) x from (select * from quotes union all select * from quotes) group by 1",
    ];
    let cases = sides.map(|it| format!(", x from moves m join ({it}) q using (token)"));
    agree_with_duckdb(&cluster, &cases.each_ref().map(|it| (Rows, &**it)));
}

/// A spill changes the order in which rows reach an operator. So does another order in the files.
#[test]
fn picks_among_ties_do_not_depend_on_the_order_in_which_a_sides_rows_come() {
    let cluster = with_tables(&["moves"], &["quotes", "shuffled"]);
    let sides = [
        "select token, venue x from Q qualify row_number() over (partition by token order by minute) = 1",
        "select distinct token, last_value(venue) over (partition by token) x from Q",
        "select distinct on (hex(token)) token, venue x from Q order by hex(token), minute",
        "select token, max_by(venue, minute) + any_value(venue) x from Q group by 1",
        "select token, sum(price) x from Q group by rollup (token)",
        "select token, md5(string_agg(venue::varchar, '')) x from Q group by 1",
        "select min_by(token, venue) token, sum(price) x from (select * from Q union all select * from Q)",
        "select token, venue x from Q order by minute limit 5",
        "select token, venue x from Q limit 5 offset 2",
        "select token, map_keys(m)[1] x from (select token, map([venue], [price]) m from Q limit 5)",
        "select distinct token, (select venue from Q limit 1 offset 1) x from Q",
        "select a.token, b.venue x from (select * from Q where venue < 9) a asof join Q b \
         match_condition (a.minute >= b.minute) on a.token = b.token",
    ];
    let as_of = "asof join (select token, minute, venue x from Q) q \
                 match_condition (m.time >= q.minute) on m.token = q.token";
    let joins = sides.map(|it| format!("join ({it}) q using (token)"));
    let differs = |(at, join): &(usize, &str)| {
        let [one, other] = ["quotes", "shuffled"].map(|table| {
            let sql = format!("select block_number, id, x from moves m {join} where id < 200");
            cluster.write("f.sql", sql.replace('Q', table));
            cluster.ok(&format!("run f.sql --into {table}{at} --blocks :1k"));
            cluster.ok(&format!("query --csv 'select id, x from {table}{at} order by 1, 2'")).stdout
        });
        assert!(one.lines().count() > 1, "{join}");
        one != other
    };
    let joins = joins.iter().map(String::as_str).chain([as_of]).enumerate();
    assert_eq!(Vec::from_iter(joins.filter(differs)), []);
}

/// `numbers` in three bundles, and `f.sql`, which multiplies each `n` by the lookup `k`'s factor.
fn with_factors() -> Cluster {
    let cluster = crate::with_numbers("", 3);
    set_factor(&cluster, 2);
    cluster
        .write("f.sql", "select block_number, n * factor as n from numbers join k on odd = n % 2");
    cluster
}

fn set_factor(cluster: &Cluster, factor: i64) {
    cluster.write("k.csv", format!("odd,factor\n0,{factor}\n1,{factor}\n"));
    cluster.ok("import k k.csv --lookup");
}

pub fn stale(cluster: &Cluster, table: &str) -> Vec<String> {
    let table: TableDetail = cluster.json(&format!("table {table}"));
    table.stale.iter().map(|it| format!("{} {}", it.blocks, it.reason)).collect()
}

#[test]
fn what_one_query_would_answer_otherwise_is_refused() {
    let cluster = with_factors();
    cluster.ok("run double.sql --into t");
    for (sql, cause) in [
        (
            "select block_number, n from k left join numbers on odd = n",
            "each bundle would give them again",
        ),
        (
            "select block_number, n from numbers union all select odd, factor from k",
            "each bundle would give them again",
        ),
        (
            "select factor as block_number, n from numbers join k on odd = n",
            "could belong to another bundle",
        ),
        (
            "select odd as block_number, factor as n from k",
            "no table that would give its rows a block",
        ),
        (
            "select block_number, n from numbers join (select * from k where random() < 0.5) on odd = n",
            "random()",
        ),
        (
            "select block_number, (select factor from k where odd <= n order by odd desc limit 1) n from numbers",
            "subquery",
        ),
        (
            "with recursive r as (select odd from k union all select odd + 2 from r where odd < 9) \
             select block_number, n from numbers join (select * from r limit 3) on odd = n",
            "`LIMIT` over a recursion",
        ),
        ("select block_number, (select odd from k) as n from numbers", "gives several rows"),
        (
            "select block_number, n from numbers where n in (select n from t)",
            "whole, and overwrites it",
        ),
        (
            "select block_number, n from numbers join (select odd, repeat('x', 20000000) x from k) on length(x) > n",
            "over the limit of 32 MiB",
        ),
    ] {
        cluster.write("g.sql", sql);
        cluster.run("run g.sql --into t").exits(2).says(cause);
    }
    cluster.write("g.py", "def transform(batch):\n    return batch\n");
    cluster.run("run g.py --from k --into t").exits(2).says("only SQL can read");
    assert_eq!(crate::swaps(&cluster, "t"), 3);
}

#[test]
fn a_run_keeps_the_version_that_it_pinned_and_its_bundles_are_stale_after_another() {
    let cluster = with_factors();
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into t --id first --detach");
        cluster.run("drop k").exits(2).says("`first` still needs `k`");
        cluster.ok("cancel first");
        cluster.run("wait first").exits(1);
    });
    set_factor(&cluster, 3);
    cluster.ok("resume first");
    cluster.ok("wait first");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    assert!(cluster.ok("table t").stdout.contains("numbers v1, k v1"));
    assert_eq!(stale(&cluster, "t"), ["0:3000 the source `k` has changed"]);

    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let lost = crate::reading::file_of(&cluster, "first.1000.0");
    cluster.block_on(object_store::ObjectStoreExt::delete(&store, &lost)).unwrap();
    let said = cluster.run("verify t").exits(1).stderr;
    cluster.ok(said.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap());
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));

    cluster.ok("redo first --blocks 1k: --id again");
    assert_eq!(cluster.numbers("t"), [numbers([0], |n| n * 2), numbers(1..3, |n| n * 3)].concat());
    assert_eq!(stale(&cluster, "t"), ["0:1000 the source `k` has changed"]);
    cluster.ok("restore k");
    assert_eq!(stale(&cluster, "t"), ["1000:3000 the source `k` has changed"]);
    cluster.ok("rollback again");
    assert!(stale(&cluster, "t").is_empty());
    cluster.ok("drop k");
    assert_eq!(stale(&cluster, "t"), ["0:3000 the source `k` has been dropped"]);
}

#[test]
fn a_table_with_a_hole_that_is_short_or_half_rewritten_is_not_read_whole() {
    let cluster = crate::with_numbers("", 3);
    cluster.write("f.sql", "select block_number, n from numbers where n in (select n from t)");
    cluster.ok("run double.sql --into t --blocks :1k");
    cluster.run("run f.sql --into down --skip-gaps").exits(2).says("ends at block 1000");
    cluster.ok("run f.sql --into early --blocks :1k");
    cluster.ok("run double.sql --into t --blocks 2k:");
    cluster.run("run f.sql --into down --blocks :1k").exits(2).says("lacks blocks 1000:2000");
    cluster.ok("run double.sql --into t");
    assert_eq!(stale(&cluster, "early"), ["0:1000 the source `t` has changed"]);

    cluster.write("fix.sql", "select block_number, n + 0 * (1 / (n - 25)) as n from numbers");
    cluster.with_workers_paused(|| {
        cluster.ok("run fix.sql --into t --id fix --blocks 1k: --detach");
        cluster.run("run f.sql --into down --blocks :1k").exits(2).says("`fix` is still rewriting");
    });
    cluster.run("wait fix").exits(1);
    cluster.ok("close fix");
    cluster
        .run("run f.sql --into down --blocks :1k")
        .exits(2)
        .says("half rewritten in blocks 2000:3000");
    cluster.ok("rollback fix");
    cluster.ok("run f.sql --into down");
    let mut even = numbers(0..3, |n| n);
    even.retain(|(_, n)| n % 2 == 0);
    assert_eq!(cluster.numbers("down"), even);
    assert!(stale(&cluster, "down").is_empty());
}

#[test]
fn a_pinned_lookup_outlasts_collection_and_a_takeover() {
    let cluster = crate::with_numbers("--schedulers 2 --retention 0s", 20);
    set_factor(&cluster, 2);
    cluster
        .write("f.sql", "select block_number, n * factor as n from numbers join k on odd = n % 2");
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into t --id old --detach");
        cluster.ok("cancel old");
        cluster.run("wait old").exits(1);
    });
    set_factor(&cluster, 3);
    cluster.ok("gc");
    cluster.with_workers_paused(|| {
        cluster.ok("resume old");
        cluster.ok("run f.sql --into u --id new --detach");
        cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    });
    cluster.ok("wait old");
    cluster.ok("wait new");
    assert_eq!(cluster.numbers("t"), numbers(0..20, |n| n * 2));
    assert_eq!(cluster.numbers("u"), numbers(0..20, |n| n * 3));
}

#[test]
fn a_list_of_a_lookups_unnested_items_keeps_their_order() {
    let cluster = crate::with_numbers("--workers 1 --slots 1", 1);
    cluster
        .ok("query --out l.parquet 'select value as k, [3, 1, 2 + value] as path from range(2)'");
    cluster.ok("import l l.parquet --lookup");
    for (table, side) in [
        ("lists", "select k, string_agg(i::text, '') as x from l, unnest(path) u(i) group by k"),
        (
            "windows",
            "select k, string_agg(i::text, '') over (partition by k) as x from (select k, unnest(path) as i from l)",
        ),
    ] {
        cluster.write(
            "f.sql",
            format!("select block_number, x from numbers, ({side}) s where k >= n % 1"),
        );
        cluster.ok(&format!("run f.sql --into {table}"));
        let lists = cluster.ok(&format!("query --csv 'select distinct x from {table} order by 1'"));
        assert_eq!(lists.stdout, "x\n312\n313\n", "{side}");
    }
}

//! Shapes of ordinary models, judged by DuckDB, since `query` shares the planner of a run.

use std::cell::Cell;

use rebundle_testkit::{Cluster, python, python_script};

const SWAPS: &str = "select i // 4 as block_number, i % 4 as log_index, i // 1500 as day, \
    i * 7 % 5 as token, i * 7919 % 100003 / 100 as usd, i % 11 as sender from range(12000) t(i)";
const TOKENS: &str = "select * from (values (0, 'E', 9), (1, 'D', 5), (2, 'C', 5), (3, 'B', 5)) \
    t(token, symbol, score)";

struct Models {
    cluster: Cluster,
    runs: Cell<u32>,
}

impl Models {
    fn new() -> Self {
        let cluster = Cluster::start(&format!("--python {}", python()));
        let models = Self { cluster, runs: Cell::new(0) };
        models.add("swaps", SWAPS, "--blocks 0:3000");
        models.add("tokens", TOKENS, "--lookup");
        models
    }

    fn script(&self, arguments: &[&str]) {
        let mut script = python_script(include_str!("models.py"));
        let output = script.args(arguments).current_dir(self.cluster.path("")).output().unwrap();
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
    }

    fn add(&self, name: &str, sql: &str, options: &str) {
        self.script(&["make", name, sql]);
        self.cluster.ok(&format!("import {name} {name}.parquet {options}"));
    }

    /// Gives the folder with its rows.
    fn run(&self, file: &str, text: &str) -> String {
        let table = format!("run{}", self.runs.replace(self.runs.get() + 1));
        self.cluster.write(file, text);
        self.cluster.ok(&format!("run {file} --into {table}"));
        self.cluster.ok(&format!("export {table} {table}"));
        table
    }

    /// A run and `query` of `sql` both give DuckDB's rows for `judge`.
    fn give(&self, sql: &str, judge: &str) {
        std::fs::create_dir_all(self.cluster.path("query")).unwrap();
        self.cluster.ok(&format!("query \"{sql}\" --out query/rows.parquet"));
        self.script(&["compare", judge, &self.run("f.sql", sql), "query"]);
    }

    fn agree(&self, queries: &str) {
        queries.split(';').for_each(|sql| self.give(sql, sql));
    }

    /// Python gets the rows of `source` by their blocks, and then in this `order`.
    fn feed_python(&self, source: &str, order: &str) {
        let code = format!(
            "import pyarrow as pa\nSOURCE = {source:?}\ndef transform_bundle(rows):\n    \
             rows = rows.read_all()\n    \
             return rows.append_column('place', pa.array(range(len(rows)), pa.int64()))"
        );
        let place = format!(
            "row_number() over (partition by block_number // 1000 order by block_number, {order})"
        );
        let judge = format!("select *, {place} - 1 from ({source})");
        self.script(&["compare", &judge, &self.run("f.py", &code)]);
    }
}

#[test]
fn a_joined_groups_key_is_not_unique_among_later_groups() {
    let listed = "swaps s join (select distinct token from tokens) k on k.token = s.token";
    let daily = format!("(select k.token, day, count(*) + day as n from {listed} group by 1, 2) d");
    Models::new().agree(&format!(
        "select token, max(n) as n from {daily} group by 1;
         select distinct token from {daily};
         select * from {daily} order by token, day desc limit 1;
         select symbol, count(*) as days from tokens join {daily} using (token) group by 1;
         select k.token, day, count(*) over (order by k.token) as n from {listed} group by 1, 2"
    ));
}

#[test]
fn a_total_of_doubles_equals_itself_wherever_it_is_read() {
    let models = Models::new();
    for (total, tokens) in [("sum", 5), ("sum", 4), ("avg", 3), ("stddev", 5)] {
        let sql = format!(
            "with v as (select block_number / 100 * 100 as block_number, {total}(usd) as usd from swaps \
             where token < {tokens} group by 1) select block_number from v where usd in (select usd from v)"
        );
        models.give(&sql, "select * from range(0, 3000, 100)");
    }
    for other in ["median(usd)", "count(distinct block_number)"] {
        let sql = format!(
            "with d as (select token, day, sum(usd) as usd, {other} as other from swaps group by 1, 2) \
             select token, other > 0 as has from d \
             join (select token, max(usd) as usd from d group by 1) best using (token, usd)"
        );
        models.give(&sql, "select *, true from range(5)");
    }
    for frame in ["", "order by block_number, log_index", "order by block_number rows 9 preceding"]
    {
        let sql = format!(
            "with v as (select block_number, sum(usd) over (partition by token {frame}) as usd from swaps) \
             select block_number from v where usd in (select usd from v)"
        );
        models.give(&sql, "select block_number from swaps");
    }
}

#[test]
fn ties_fall_one_way_wherever_a_with_is_read() {
    let models = Models::new();
    for leaders in [
        "select symbol, token from tokens order by score desc limit 2",
        "select symbol, token from tokens limit 2",
        "select symbol, token from tokens qualify row_number() over (order by score desc) <= 2",
        "select distinct on (score) symbol, token from tokens",
        "select any_value(symbol) as symbol, max_by(token, score) as token from tokens group by score",
    ] {
        let sql = format!(
            "with l as ({leaders}) select block_number, symbol <> '' as named from swaps join l using (token) \
             union all select block_number, true from swaps where token not in (select token from l)"
        );
        models.give(&sql, "select block_number, true from swaps");
    }
}

#[test]
fn python_gets_rows_in_the_order_of_the_files_after_any_lookup() {
    let models = Models::new();
    let names = "(values (1, 'weth'), (3, 'usdc')) n(token, name)";
    for rest in [
        format!("from swaps left join {names} using (token)"),
        format!(", unnest([1, 1]) as one from {names} right join swaps s on s.token = n.token"),
        format!(
            ", symbol from swaps left join {names} using (token) left join tokens using (token)"
        ),
        "from swaps where (token, sender) not in (select token, score from tokens)".into(),
    ] {
        models.feed_python(&format!("select block_number, sender, log_index {rest}"), "log_index");
    }
}

#[test]
fn python_gets_a_rows_matches_in_the_order_of_their_values() {
    let models = Models::new();
    let tags = "select i % 5 as token, i * 7 % 20 as tag, [i * 7 % 20] as tags from range(20) t(i)";
    models.add("tags", tags, "--lookup");
    for rest in [
        "tag from swaps join tags using (token)",
        // A side with lists is indexed on disk.
        "tags from swaps join tags using (token)",
        "tag from swaps join (values (1, 7), (1, 3), (1, 5)) t(token, tag) using (token)",
    ] {
        let order = format!("log_index, {}", rest.split(' ').next().unwrap());
        models.feed_python(&format!("select block_number, sender, log_index, {rest}"), &order);
    }
}

#[test]
fn ties_of_a_sources_order_follow_its_files_or_else_its_columns() {
    let models = Models::new();
    let union =
        "(select * from swaps where sender > 3 union all select * from swaps where sender <= 3)";
    for (from, ties) in [("swaps", "log_index"), (union, "usd")] {
        let source =
            format!("select block_number, usd, log_index from {from} order by block_number");
        models.feed_python(&source, ties);
    }
}

#[test]
fn ties_of_a_sources_order_follow_its_files_after_any_lookup() {
    let models = Models::new();
    let named = "swaps left join (values (1, 'weth'), (3, 'usdc')) n(token, name) using (token)";
    for rest in [
        format!(", name from {named}"),
        format!(", name, symbol from {named} left join tokens using (token)"),
        "from swaps where (token, sender) not in (select token, score from tokens)".into(),
    ] {
        let source = format!("select block_number, usd, log_index {rest} order by block_number");
        models.feed_python(&source, "log_index");
    }
}

#[test]
fn a_subquerys_order_is_not_that_of_a_source() {
    let source = "select block_number, usd from (select * from swaps where sender > 3 union all \
        select * from swaps where sender <= 3) \
        where token in (select token from tokens order by symbol limit 2)";
    Models::new().feed_python(source, "usd");
}

#[test]
fn rows_that_were_picked_among_ties_find_their_prices_among_ten_million() {
    let models = Models::new();
    let prices = "select i % 10000 as token, timestamp '2024-01-01' + to_minutes(i // 10000) as minute, \
        i % 10000 * 10 as price from range(10100000) t(i)";
    models.add("prices", prices, "--lookup");
    let minute = "timestamp '2024-01-01' + interval '1 minute' * (block_number % 7)";
    let sql = format!(
        "with l as (select block_number, {minute} as minute, \
         max_by(9000 - block_number * 2 - log_index * 500, day) as token from swaps group by 1) \
         select block_number, price = token * 10 as is_own from l join prices using (token, minute) \
         cross join (select * from (values (1), (2)) f(fee) order by fee limit 1)"
    );
    models.give(&sql, "select *, true from range(3000)");
    let source = format!(
        "select block_number, price, log_index from swaps s \
         left join prices p on p.token = s.token and p.minute = {minute}"
    );
    models.feed_python(&source, "log_index");
}

#[test]
fn a_limit_that_every_bundle_computes_keeps_the_same_rows_in_each() {
    let models = Models::new();
    // The second bundle's rows are so wide that it takes other operators.
    let calls = "select i // 8 as block_number, i % 4 as token, \
        encode(repeat(md5(i::text), 1 + i // 8000 * 250)) as input from range(16000) t(i)";
    models.add("calls", calls, "--blocks 0:2000");
    for tokens in [
        "(select 3 - token as token, 5 as score from tokens) \
         where token <= (select max(block_number) from calls)",
        "(values (3, 5), (2, 5), (1, 5), (0, 5)) k(token, score)",
    ] {
        let sql = format!(
            "with l as (select token, sum(score) from {tokens} group by 1 order by 2 desc limit 2) \
             select count(*) as n, max(length(input)) as longest from calls join l using (token) \
             group by token"
        );
        models.give(&sql, "select 4000, 8032 from range(2)");
    }
}

#[test]
fn a_filter_by_a_lookup_keeps_a_sources_order() {
    let models = Models::new();
    for test in [
        "token in (select token from tokens)",
        "token in (select * from (values (1), (3)) v(token))",
        "(token, sender) not in (select token, score from tokens)",
    ] {
        let source = format!(
            "with s as (select * from swaps order by block_number, log_index desc) \
             select block_number, sender, log_index from s where {test}"
        );
        models.feed_python(&source, "log_index desc");
    }
}

#[test]
fn items_keep_their_order_in_a_with_that_is_read_twice() {
    let models = Models::new();
    for rest in [
        "array_to_string(array_agg(lower(hop)), ' ') as path from items group by 1",
        "hop, cast(row_number() over (partition by block_number) as bigint) as n from items",
    ] {
        models.agree(&format!(
            "with items as (select block_number, unnest(['W', cast(token as text), 'D']) as hop \
             from swaps where log_index = 0 and block_number % 100 = 0), p as (select block_number, {rest}) \
             select * from p where block_number in (select block_number from p)"
        ));
    }
}

#[test]
fn two_steps_may_break_their_ties_by_the_same_places() {
    let models = Models::new();
    models.agree(
        "with items as (select block_number, unnest(['W', cast(token as text), 'D']) as hop \
         from swaps where log_index = 0 and block_number % 100 = 0), \
         ranked as (select *, row_number() over (partition by block_number order by hop) as r from items), \
         p as (select block_number, array_to_string(array_agg(hop order by r), ' ') as path from ranked group by 1) \
         select * from p where block_number in (select block_number from p);
         select block_number, lo, hi, below from swaps, \
         (select lo, lead(lo) over (order by lo) as hi, lead(lo) over (order by lo desc) as below \
         from (select 0 as lo union all select 30 union all select 10))",
    );
}

#[test]
fn constants_keep_the_order_in_which_they_are_written() {
    let models = Models::new();
    let numbered = "select block_number, z, n from swaps, \
        (select z, cast(row_number() over () as bigint) as n from";
    models.agree(&format!(
        "{numbered} generate_series(3, 1, -1) g(z));
         select block_number, z from swaps, (select z from generate_series(9, 1, -1) g(z) limit 2)"
    ));
    let united = format!("{numbered} (select 7 as z union all select * from (values (9), (2))))");
    models.script(&["compare", &united, &models.run("f.sql", &united)]);
}

#[test]
fn a_total_whose_groups_stay_in_their_bundles_may_have_no_block() {
    Models::new().agree(
        "select block_number - block_number % 1000 as period, count(*) as n from swaps group by 1;
         select block_number as height, count(*) as n from swaps group by 1",
    );
}

#[test]
fn a_total_may_read_a_lookup_of_over_ten_million_rows() {
    let models = Models::new();
    models.add("prices", "select i % 7 as token from range(10100000) t(i)", "--lookup");
    models.agree("select token, count(*) as n from prices group by 1");
}

#[test]
fn each_file_of_a_whole_table_has_the_order_of_the_latest_run() {
    let models = Models::new();
    let many = "select i // 600 as block_number, i as token, i * 7919 % 1000003 as sender from range(1200000) t(i)";
    models.add("many", many, "--blocks 0:2000");
    for (source, key) in [("swaps", "block_number % 777"), ("many", "token")] {
        for (order, sign) in [("", "0"), ("order by n", "1"), ("order by n desc", "-1")] {
            let sql = format!(
                "select {key} as k, max(sender + {key}) as n from {source} group by 1 {order}"
            );
            models.cluster.write("f.sql", &sql);
            models.cluster.ok(&format!("run f.sql --into by_{source}"));
            models.cluster.ok(&format!("export by_{source} {source}{sign}"));
            models.script(&["rises", &format!("{source}{sign}"), &format!("n * {sign}")]);
        }
    }
}

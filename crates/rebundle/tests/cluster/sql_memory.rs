//! SQL stays within a real slot's memory, also where no operator counts what it holds.

use rebundle_testkit::Cluster;

use crate::with_numbers;

/// A small slot, and a table `t` with so many values of `n` in one block, each with `bytes` of `data`.
fn with_rows(rows: u64, bytes: u64) -> Cluster {
    with_rows_on("256MiB", rows, bytes)
}

fn with_rows_on(memory: &str, rows: u64, bytes: u64) -> Cluster {
    let cluster = with_numbers(&format!("--workers 1 --slots 1 --slot-memory {memory}"), 1);
    let make = format!(
        "select block_number, value as n, repeat(md5(value::text), {bytes} / 32) as data \
         from (select min(block_number) as block_number from numbers), range({rows})"
    );
    cluster.write("make.sql", make);
    cluster.ok("run make.sql --into t --per-bundle");
    cluster
}

/// Runs `sql`, whose column `x` must add up to `total`.
#[track_caller]
fn assert_total(cluster: &Cluster, sql: &str, total: u64) {
    cluster.write(
        "f.sql",
        format!("select block_number, sum(x)::bigint as n from ({sql}) group by 1"),
    );
    cluster.ok("run f.sql --into total --per-bundle");
    let totals: Vec<_> = cluster.numbers("total").into_iter().map(|(_, n)| n as u64).collect();
    assert_eq!(totals, [total], "{sql}");
}

#[test]
fn the_smallest_slot_groups_rows_however_much_of_its_program_is_mapped() {
    let rows = 40_000;
    let grouped = "select block_number, count(*) as x from t group by block_number, data";
    assert_total(&with_rows_on("128MiB", rows, 64), grouped, rows);
}

#[test]
fn wide_rows_are_sorted_joined_and_filtered() {
    let (rows, bytes) = (2000, 128 << 10);
    let cluster = with_rows(rows, bytes);
    let ranked = "select *, row_number() over (order by md5(n::text)) as r from t";
    let filtered = format!(
        "select block_number, length(data || r) - length(r::text) as x from ({ranked}) where r > 0"
    );
    assert_total(&cluster, &filtered, rows * bytes);
    let joined =
        "select a.block_number, (a.data = b.data)::int as x from t a join t b on a.n = b.n";
    assert_total(&cluster, joined, rows);
    let grouped =
        "select min(block_number) as block_number, length(max(data)) as x from t group by n";
    assert_total(&cluster, grouped, rows * bytes);
}

#[test]
fn a_long_partition_keeps_none_of_the_rows_that_have_passed() {
    let (rows, bytes) = (300_000, 1024);
    let cluster = with_rows(rows, bytes);
    let lagged = "select block_number, lag(struct(data)) over (order by n) as before from t";
    let lengths = format!("select block_number, length(before.c0) as x from ({lagged})");
    assert_total(&cluster, &lengths, (rows - 1) * bytes);
    let tied =
        "select block_number, length(data) + count(*) over (order by block_number) as x from t";
    assert_total(&cluster, tied, rows * (bytes + rows));
}

#[test]
fn values_that_grow_with_a_number_are_made_a_few_at_a_time() {
    let rows = 8192;
    let cluster = with_rows(rows, 32);
    let numbered = "(select *, row_number() over (order by n) as r from t)";
    for (length, from) in [
        ("cardinality(range(n, n + 10000))", "t"),
        ("length(repeat(data, n % 1 + 2500)) / 8", "t"),
        ("cardinality(generate_series(r::bigint + 1, n + 10001))", numbered),
        ("max(cardinality(range(n, n + 10000))) over (order by n)", "t"),
        (
            "10000",
            "t join (select n as m from t) on n = m and cardinality(range(n, m + 10000)) > 0",
        ),
    ] {
        let sql = format!("select block_number, {length} as x from {from}");
        assert_total(&cluster, &sql, rows * 10_000);
    }
}

#[test]
fn a_window_that_gives_each_row_a_text_of_its_partition_fits() {
    let rows = 60_000;
    let texts = "select block_number, length(string_agg(data, '') over (partition by block_number, n / 300)) as x from t";
    assert_total(&with_rows(rows, 64), texts, rows * 300 * 64);
}

#[test]
fn a_total_computes_its_arguments_for_a_part_of_a_hot_block_at_a_time() {
    let (rows, bytes) = (300_000, 640);
    let sql = "select block_number, length(encode(data, 'hex')) as x from t";
    assert_total(&with_rows(rows, bytes), sql, 2 * rows * bytes);
}

#[test]
fn a_pivot_of_many_sums_fits() {
    let rows = 400_000;
    let cluster = with_rows(rows, 32);
    let sums: String =
        (0..200).map(|at| format!(", sum(case when n % 200 = {at} then n end) as s{at}")).collect();
    cluster.write("f.sql", format!("select n % 2 as odd {sums} from t group by 1"));
    cluster.ok("run f.sql --into pivot");
    let total = cluster.ok("query --csv 'select sum(s7) as s from pivot'").stdout;
    assert_eq!(total, format!("s\n{}\n", (7..rows).step_by(200).sum::<u64>()));
}

#[test]
fn a_dozen_lookups_share_the_memory_for_their_keys() {
    let rows = 150_000;
    let cluster = with_rows(rows, 32);
    cluster.ok(&format!("query --out l.parquet 'select value as k, 1 as v from range({rows})'"));
    let (mut values, mut joins) = (String::new(), String::new());
    for at in 0..12 {
        cluster.ok(&format!("import l{at} l.parquet --lookup"));
        values += &format!(" + l{at}.v");
        joins += &format!(" left join l{at} on l{at}.k = n");
    }
    assert_total(
        &cluster,
        &format!("select block_number, 0{values} as x from t{joins}"),
        12 * rows,
    );
}

const OBJECTS: &str = "select min(block_number) as block_number, \
    length(string_agg(distinct data, ',')) + approx_median(n % 1)::int as x";

#[test]
fn an_aggregate_with_an_object_for_each_group_spills() {
    let rows = 400_000;
    let cluster = with_rows(rows, 64);
    for from in [
        "t group by n",
        "t group by [n]",
        "(select * from t union all select * from t where n < 9) group by n",
    ] {
        assert_total(&cluster, &format!("{OBJECTS} from {from}"), rows * 64);
    }
}

#[test]
fn grouping_sets_with_an_object_for_each_group_spill() {
    let rows = 400_000;
    let sql = format!("{OBJECTS} from t group by grouping sets ((n), (n, data))");
    assert_total(&with_rows(rows, 64), &sql, 2 * rows * 64);
}

#[test]
fn a_total_takes_any_number_of_a_lookups_rows_for_one_key() {
    let cluster = with_rows_on("512MiB", 40, 32);
    cluster.ok("query --out l.parquet 'select 0 as k, value as v from range(600000)'");
    cluster.ok("import l l.parquet --lookup");
    let sql = "select k, count(*) as c, max(v + n) as m from t join l on k = n / 40 group by 1";
    cluster.write("f.sql", sql);
    cluster.ok("run f.sql --into total");
    assert_eq!(
        cluster.ok("query --csv 'select * from total'").stdout,
        "k,c,m\n0,24000000,600038\n"
    );
}

#[test]
fn a_window_shares_one_long_value_among_its_rows() {
    let rows = 6000;
    let wide = "select *, repeat(data, if(n % 300 = 0, 8000, 0)) as input from t";
    let cluster = with_rows_on("512MiB", rows, 32);
    cluster.write("wide.sql", wide);
    cluster.ok("run wide.sql --into wide");
    let sql = "select block_number, 1 as x from wide
        qualify input = max(input) over (partition by block_number, n / 300)";
    assert_total(&cluster, sql, rows / 300);
}

#[test]
fn a_frame_to_the_end_of_a_long_partition_holds_only_its_own_columns() {
    let (rows, bytes) = (100_000, 1024);
    let rest = "order by n rows between current row and unbounded following";
    let sql = format!(
        "select block_number, length(data) + count(n) over ({rest}) + lag(0, 1, 1) over (order by n) as x from t"
    );
    assert_total(&with_rows(rows, bytes), &sql, rows * bytes + rows * (rows + 1) / 2 + 1);
}

#[test]
fn distinct_counts_of_one_group_spill() {
    let rows = 100_000;
    let counts =
        "count(distinct data) + count(distinct n / 4) filter (where n % 8 > 4) + avg(n % 1)::int";
    let sql = format!("select block_number, {counts} as x from t group by 1");
    assert_total(&with_rows(rows, 1024), &sql, rows + rows / 8);
}

#[test]
fn distinct_decimals_are_counted_and_added_up_beside_a_count_that_spills() {
    let rows = 100_000;
    let amount = "(n / 2)::decimal(38, 0)";
    let totals = format!(
        "count(distinct data) + count(distinct {amount}) + sum(distinct {amount})::bigint \
         + (2 * avg(distinct {amount}) filter (where n < 8))::bigint"
    );
    let sql = format!("select block_number, {totals} as x from t group by 1");
    assert_total(&with_rows(rows, 1024), &sql, rows + rows / 2 + (0..rows / 2).sum::<u64>() + 3);
}

#[test]
fn a_window_that_cannot_spill_fails_before_its_slot_is_killed() {
    let cluster = with_rows(300_000, 1024);
    for (call, what) in [
        ("count(distinct data) over (order by n)", "aggregate keeps"),
        ("length(lag(data, 290000) over (order by n))", "a window's frame"),
    ] {
        cluster.write("f.sql", format!("select block_number, {call} as x from t"));
        let run = cluster.run("run f.sql --into total --per-bundle");
        run.exits(1).says("more memory than a slot has").says(what);
    }
}

#[test]
fn a_distinct_count_beside_a_first_value_spills() {
    let rows = 100_000;
    let cluster = with_rows(rows, 1024);
    for (first, value) in [
        ("first_value(n order by n)", 0),
        ("first_value(n order by n % 7 desc) + first_value(n order by n desc)", 6 + rows - 1),
    ] {
        let sql =
            format!("select block_number, count(distinct data) + {first} as x from t group by 1");
        assert_total(&cluster, &sql, rows + value);
    }
}

#[test]
fn a_distinct_count_beside_a_last_value_spills() {
    let rows = 100_000;
    let cluster = with_rows(rows, 1024);
    for (last, value) in [("n order by n desc", 0), ("n order by n % 7", 99_994), ("n", rows - 1)] {
        let totals = format!("count(distinct data) + last_value({last})");
        let sql = format!("select block_number, {totals} as x from t group by 1");
        assert_total(&cluster, &sql, rows + value);
    }
}

/// Each of `calls` is a column of rows that have a block. They fail, and say `what` did not fit.
#[track_caller]
fn assert_too_large(cluster: &Cluster, calls: &[&str], rest: &str, what: &str) {
    for call in calls {
        cluster.write("f.sql", format!("select block_number, {call} as x from t {rest}"));
        let run = cluster.run("run f.sql --into total --per-bundle");
        run.exits(1).says("more memory than a slot has").says(what);
    }
    assert_no_kill(cluster);
}

#[track_caller]
fn assert_no_kill(cluster: &Cluster) {
    let log = cluster.log("worker-1");
    assert!(!log.is_empty() && !log.contains("OutOfMemory"), "{log}");
}

#[test]
fn a_window_whose_lists_do_not_fit_fails_before_its_slot_is_killed() {
    let calls = [
        "cardinality(array_agg(n) over ())",
        "cardinality(array_agg(n) over (order by n))",
        "cardinality(array_agg(data) over (order by n rows 20000 preceding))",
        "length(string_agg(data, ',') over (partition by n / 9000))",
        "length(string_agg(data, ',') over (partition by n / 9000 order by n))",
    ];
    assert_too_large(&with_rows(30_000, 32), &calls, "", "the values that a window gives");
}

#[test]
fn a_group_whose_list_could_not_be_copied_fails_before_its_slot_is_killed() {
    let cluster = with_rows_on("512MiB", 115_000, 1024);
    let call = "length(string_agg(distinct data, ','))";
    assert_too_large(&cluster, &[call], "group by 1", "a group's values and their copies");
    let early = "group by 1, n / 114000";
    assert_too_large(&cluster, &[call], early, "raise `--slot-memory`");
}

/// Each item of such a list is a slice of buffers that have all rows' bytes.
#[test]
fn short_lists_are_not_charged_for_their_partitions_other_rows() {
    let rows = 2000;
    let cluster = with_rows(rows, 32);
    cluster.write("wide.sql", "select *, repeat(data, if(n = 1999, 100000, 1)) as input from t");
    cluster.ok("run wide.sql --into wide");
    let lists = "array_agg(input) over (order by n rows 99 preceding)";
    let sql = format!("select block_number, cardinality({lists}) as x from wide");
    assert_total(&cluster, &sql, 100 * rows - 99 * 50);
}

#[test]
fn frames_of_a_million_narrow_rows_fit() {
    let rows = 1_000_000;
    let cluster = with_rows(rows, 0);
    for frame in ["900000 preceding", "between current row and unbounded following"] {
        let total = format!("sum((n % 1 + 1)::double) over (order by n rows {frame})");
        let sql = format!("select block_number, ({total} > 999)::int as x from t");
        assert_total(&cluster, &sql, rows - 999);
    }
    assert_no_kill(&cluster);
}

#[test]
fn a_cube_of_many_groups_fits() {
    let rows = 130_000;
    let cluster = with_rows_on("512MiB", rows, 32);
    let keys = "data, md5((n % 20000)::text), n % 5, n % 2";
    cluster.write(
        "f.sql",
        format!("select count(*) as c from t group by cube({keys}) having c > 9999"),
    );
    cluster.ok("run f.sql --into cube");
    let totals =
        cluster.ok("query --csv 'select count(*) as groups, sum(c) as c from cube'").stdout;
    assert_eq!(totals, format!("groups,c\n18,{}\n", 4 * rows));
    assert_no_kill(&cluster);
}

#[test]
fn lead_past_a_long_run_of_nulls_holds_none_of_its_rows() {
    let rows = 300_000;
    let next = "lead(case when n = 1000 then n end) ignore nulls over (order by n)";
    let sql = format!("select block_number, length(data) + coalesce({next}, 0) as x from t");
    assert_total(&with_rows(rows, 1024), &sql, rows * 1024 + 1000 * 1000);
}

#[test]
fn lead_holds_none_of_the_values_that_are_far_ahead() {
    let rows = 300_000;
    let values = "case when n % 10 > 0 then data end";
    let next =
        |by| format!("coalesce(length(lead({values}, {by}) ignore nulls over (order by n)), 0)");
    let sql = format!("select block_number, {} + {} as x from t", next(1), next(90_000));
    // The last 100,000 rows have 90,000 values, and the first of those rows has none itself.
    assert_total(&with_rows(rows, 1024), &sql, (rows - 1 + rows - 99_999) * 1024);
}

/// A run would ask for room first, and name the column.
#[test]
fn known_issue_an_import_is_killed_for_a_page_that_outgrows_its_slot() {
    let cluster = Cluster::start("--workers 1 --slots 1 --slot-memory 128MiB");
    let wide = "select 0::bigint as block_number, repeat(md5(1::text), 5000000) as data";
    cluster.ok(&format!("query --out t__00000000_to_00000999.parquet '{wide}'"));
    let import = cluster.run("import t t__00000000_to_00000999.parquet");
    import.exits(2).says("checking the files took more than").says("worker.slot_memory");
}

//! Our sorts, windows and ordered aggregates give what DataFusion's own give.

use itertools::{Itertools, iproduct};

use crate::data::{Shape, logs};
use crate::harness::World;
use crate::splitting::expected;

/// Adds a text with nulls and shared prefixes, a double whose sums are exact, and an odd double.
const INPUT: &str = "(
    SELECT *, repeat('ab', n * 4) AS text, n / 4.0 AS quarters, n::DECIMAL(38, 2) AS big,
        CASE n WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE WHEN 2 THEN 1.5 END AS odd
    FROM logs
)";

const IN_ANY_ORDER: &str = "rank(), dense_rank(), percent_rank(), count(*), count(n), sum(n), \
    sum(quarters), sum(big), avg(quarters), min(text), max(n), min(odd), max(odd), \
    count(n) FILTER (WHERE id % 3 = 0)";
const IN_ONE_ORDER: &str = "row_number(), ntile(3), lag(text), lead(n), lag(n, 0), \
    lag(id, 2, -1), lead(text, 3, 'none'), lag(id, -1), lead(id, 9223372036854775807), \
    lag(n) IGNORE NULLS, first_value(text), last_value(n), nth_value(id, 2), nth_value(id, -2), \
    last_value(n) IGNORE NULLS";

fn over(functions: &str, window: &str) -> String {
    let functions = functions.split_inclusive("), ").flat_map(|it| it.split_inclusive("NULLS, "));
    let column = |(at, function): (_, &str)| {
        format!("{} OVER ({window}) AS c{at}", function.trim_end_matches(", "))
    };
    functions.enumerate().map(column).join(", ")
}

/// Each text must fix the order of its rows.
fn assert_as_datafusion(rows: usize, memory: u64, texts: impl IntoIterator<Item = String>) {
    let world = World::new();
    let batch = logs(&Shape { rows, blocks: 1000..1020, sorted: false, ..Shape::default() });
    let table = world.table("logs", std::slice::from_ref(&batch), 5000).with_plain_data();
    let mut slot = world.slot_with(world.access(), memory, rebundle_engine::CHECKPOINT_INTERVAL);
    for text in texts {
        let run = slot.submit(&text, &[&table]);
        let ours = world.rows(&slot.complete(&run, run.all()).results);
        let theirs = world.runtime.block_on(expected(&text, &[("logs", &batch)]));
        assert!(!ours.is_empty() && ours.len() == theirs.len(), "{text}");
        assert_eq!(ours.iter().zip(&theirs).find(|(a, b)| a != b), None, "{text}");
    }
}

#[test]
fn every_function_over_every_frame() {
    let partitions = ["", "PARTITION BY block_number, text", "PARTITION BY id % 4000"];
    let both = format!("{IN_ANY_ORDER}, {IN_ONE_ORDER}");
    let windows = [
        (IN_ANY_ORDER, ""),
        (IN_ANY_ORDER, "ORDER BY n DESC NULLS LAST, kind"),
        (IN_ANY_ORDER, "ORDER BY text GROUPS UNBOUNDED PRECEDING"),
        (IN_ANY_ORDER, "ORDER BY n RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"),
        (&both, "ORDER BY data"),
        (&both, "ORDER BY n, id ROWS UNBOUNDED PRECEDING"),
        (&both, "ORDER BY id DESC ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING"),
        (IN_ANY_ORDER, "ORDER BY id ROWS 3 PRECEDING"),
        (IN_ANY_ORDER, "ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING"),
        (&both, "ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
    ];
    let texts = iproduct!(partitions, windows).map(|(partition, (functions, order))| {
        let columns = over(functions, &format!("{partition} {order}"));
        format!("SELECT block_number, id, {columns} FROM {INPUT} ORDER BY id")
    });
    assert_as_datafusion(9000, 512 << 20, texts);
}

/// DataFusion turns the second window round, to save a sort.
#[test]
fn windows_in_opposite_orders() {
    let functions = "lag(id), lead(id, 2), first_value(id), nth_value(id, 2), sum(n)";
    let window = |order| over(functions, &format!("PARTITION BY id % 900 ORDER BY id {order}"));
    let (up, down) = (window("ASC"), window("DESC").replace("AS c", "AS d"));
    let text = format!("SELECT block_number, id, {up}, {down} FROM logs ORDER BY id");
    assert_as_datafusion(9000, 512 << 20, [text]);
}

#[test]
fn a_long_partition_between_short_ones_is_streamed() {
    let partition = "CASE WHEN id BETWEEN 9000 AND 160000 THEN 3000 ELSE id / 3 END";
    let columns =
        over("row_number(), lag(id), sum(n)", &format!("PARTITION BY {partition} ORDER BY id"));
    let text = format!("SELECT block_number, id, {columns} FROM logs ORDER BY id");
    assert_as_datafusion(170_000, 512 << 20, [text]);
}

#[test]
fn aggregates_with_an_order() {
    let aggregates = [
        "array_agg(id ORDER BY data) AS a, count(*) AS b, array_agg(text ORDER BY data) AS c",
        "string_agg(text, '/' ORDER BY n DESC, id) FILTER (WHERE id % 3 = 0) AS a",
        "first_value(n ORDER BY id DESC) AS a, first_value(n ORDER BY id DESC) IGNORE NULLS AS b",
        "first_value(make_array(id) ORDER BY data) AS a, array_agg(n ORDER BY data) IGNORE NULLS AS b",
        "array_agg(id ORDER BY id) AS a, array_agg(n ORDER BY id DESC) AS b",
        "array_agg(n ORDER BY data) AS a, last_value(id ORDER BY data) AS b",
        "array_agg(DISTINCT n ORDER BY n DESC) AS a",
    ];
    let keys = ["block_number, text", "block_number, id % 300", "kind", "n > 0, quarters"];
    let grouped = iproduct!(aggregates, keys).map(|(aggregates, keys)| {
        let block = if keys.starts_with("block_number") { "block_number" } else { "1000" };
        format!(
            "SELECT {block} AS block_number, {aggregates} FROM {INPUT} \
             GROUP BY {keys} ORDER BY {keys}"
        )
    });
    let latest = "SELECT DISTINCT ON (block_number, n) block_number, id, data FROM logs \
        ORDER BY block_number, n, id DESC";
    assert_as_datafusion(30_000, 512 << 20, grouped.chain([latest.into()]));
}

#[test]
fn aggregates_whose_order_follows_from_the_keys() {
    let orders = ["1 + 1", "block_number::BIGINT", "id"];
    let keys = ["n", "abs(n)"];
    let texts = iproduct!(orders.into_iter().array_combinations(), keys).map(|([a, b], key)| {
        format!(
            "SELECT block_number, array_agg({a} ORDER BY {a} DESC NULLS LAST) AS a, \
             array_agg({b} ORDER BY {b} DESC NULLS LAST) AS b \
             FROM logs, (VALUES (1), (2)) v(x) GROUP BY 1, {key} ORDER BY 1, {key}"
        )
    });
    assert_as_datafusion(500, 512 << 20, texts);
}

fn sorts(keys: &[&str]) -> Vec<String> {
    let text = |keys| format!("SELECT block_number, id, data FROM {INPUT} ORDER BY {keys}");
    keys.iter().map(text).collect()
}

#[test]
fn sorts_by_keys_of_each_kind() {
    let keys = [
        "data",
        "block_number, kind DESC, id",
        "text NULLS FIRST, -id",
        "text DESC NULLS LAST, odd, id DESC",
        "big DESC, n > 2, id",
        "make_array(n, id % 3), id",
    ];
    assert_as_datafusion(20_000, 512 << 20, sorts(&keys));
}

#[test]
fn a_sort_that_outgrows_its_memory_keeps_the_rows_that_it_held() {
    assert_as_datafusion(300_000, 192 << 20, sorts(&["text, data"]));
}

#[test]
fn grouping_sets_of_aggregates_that_keep_objects() {
    let sets = [
        "ROLLUP (n, text)",
        "CUBE (odd, id % 3)",
        "GROUPING SETS ((n), (n), (), (id % 7, n))",
        "ROLLUP (n * 0.0 * (id % 3 - 1), id % 2)",
    ];
    let select = |(sets, kept)| {
        format!(
            "SELECT 1000 AS block_number, count(*) AS a, median(id) AS b, \
             string_agg(DISTINCT text, ',' ORDER BY text) FILTER (WHERE id % 5 = 0) AS c, \
             last_value(id ORDER BY quarters, id) AS d \
             FROM {INPUT} WHERE id >= {kept} GROUP BY {sets} ORDER BY a, b, c, d"
        )
    };
    assert_as_datafusion(3000, 512 << 20, iproduct!(sets, [0, 3000]).map(select));
}

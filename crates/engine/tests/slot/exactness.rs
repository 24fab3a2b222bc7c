//! SQL that DataFusion alone would answer wrongly gives the right rows, or an error.

use rebundle_model::worker_link::Ending;

use crate::data::{Shape, logs};
use crate::harness::World;

const MAX: i64 = i64::MAX;

#[test]
fn a_result_that_overflows_fails_its_bundle() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    // Four of these wrap around to a number that fits in 38 digits.
    let huge = format!("CAST('9{}' AS DECIMAL(38, 0))", "0".repeat(37));
    for (value, rest, cause) in [
        (format!("id + {MAX}"), "", "an addition overflows Int64"),
        (
            "block_number - (block_number + block_number)".into(),
            "",
            "a subtraction overflows UInt32",
        ),
        (format!("id * {MAX}"), "", "a multiplication overflows Int64"),
        (format!("-(id - {MAX} - 1)"), "", "a subtraction overflows Int64"),
        ("id << 60".into(), "", "a shift overflows Int64"),
        ("block_number << 31::INT UNSIGNED".into(), "", "a shift overflows UInt32"),
        ("1 << (id + 64)".into(), "WHERE id < 9", "a shift overflows Int64"),
        ("id >> 64".into(), "", "a shift overflows Int64"),
        ("id >> -1".into(), "", "a shift overflows Int64"),
        (format!("sum({MAX} - id)"), "GROUP BY 1", "a sum overflows Int64"),
        (format!("sum(DISTINCT {MAX} - id)"), "GROUP BY 1", "a sum overflows Int64"),
        (format!("sum({MAX} - id) OVER ()"), "", "a sum overflows Int64"),
        (format!("sum({huge}) OVER ()"), "WHERE id < 4", "a sum overflows Decimal128"),
    ] {
        let text = format!("SELECT block_number, {value} AS x FROM logs {rest}");
        let run = slot.submit(&text, &[&logs]);
        let Ending::Failed(failure) = slot.attempt(&run, run.all()).ending else {
            panic!("{text}")
        };
        assert!(failure.cause.starts_with(cause), "{text}: {failure:?}");
        assert!(failure.detail.unwrap().contains("hint: cast"), "{text}");
    }
}

#[test]
fn arithmetic_that_fits_is_exact_however_large_its_steps() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let swing = format!("CASE WHEN id < 2 THEN {MAX} ELSE -{MAX} END");
    for (value, rest, expected) in [
        (format!("sum({swing})"), "WHERE id < 3".to_owned(), MAX),
        (format!("max(id) * 3 - -max(id) + {MAX} / 2"), "WHERE id < 3".into(), 8 + MAX / 2),
        ("(id << 61) + (-id << 62 >> 63)".into(), "WHERE id = 2".into(), (1 << 62) - 1),
        (
            "count(*)".into(),
            "l WHERE id < 3 AND id = (SELECT sum(id) FROM logs o WHERE o.id = l.id)".into(),
            3,
        ),
    ] {
        let text = format!("SELECT 1000 AS block_number, {value} AS x FROM logs {rest}");
        let run = slot.submit(&text, &[&logs]);
        let results = slot.complete(&run, run.all()).results;
        assert_eq!(world.rows(&results), [format!("1000|{expected}")], "{text}");
    }
}

#[test]
fn a_value_beyond_a_functions_reach_fails_its_bundle() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    for (value, name) in [
        ("round(1e308 - id, 2)", "round"),
        ("round(1e308, 2)", "round"),
        ("extract(year FROM from_unixtime(id * 1000000000000))", "date_part"),
    ] {
        let run = slot.submit(&format!("SELECT block_number, {value} AS x FROM logs"), &[&logs]);
        let Ending::Failed(failure) = slot.attempt(&run, run.all()).ending else {
            panic!("{value}")
        };
        assert_eq!(failure.cause, format!("a value is too large for `{name}`"));
    }
    let odd = "CASE id WHEN 0 THEN 1.26 WHEN 1 THEN 1.0 / 0 WHEN 2 THEN 0.0 / 0 END";
    let nulls = "extract(year FROM from_unixtime(nullif(id, 1))) IS NULL";
    assert_columns(&[
        (&format!("SELECT coalesce(round({odd}, 1), 0) FROM logs WHERE id < 4"), "1.3 inf NaN 0.0"),
        (&format!("SELECT {nulls} FROM logs WHERE id < 2"), "false true"),
    ]);
}

#[test]
fn a_merged_key_has_the_value_of_the_side_that_is_kept() {
    let (a, b) = ("(VALUES (1)) a(k)", "(SELECT id AS k FROM logs WHERE id < 3) b");
    assert_columns(&[
        (&format!("SELECT * FROM ({b} NATURAL LEFT JOIN {a}) WHERE a.k IS NULL AND k > 0"), "2"),
        (&format!("SELECT * FROM ({b} NATURAL LEFT JOIN {a}) WHERE a.k = 1"), "1"),
        (&format!("SELECT * FROM {b} LEFT JOIN {a} USING (k) WHERE a.k = 1"), "1"),
    ]);
}

/// Each query's only column, in its order, must be the list beside it.
pub fn assert_columns(cases: &[(&str, &str)]) {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    for (query, expected) in cases {
        let text = format!("SELECT 1000 AS block_number, * FROM ({query}) t(x)");
        let run = slot.submit(&text, &[&logs]);
        let rows = world.rows(&slot.complete(&run, run.all()).results);
        assert_eq!(rows.join(" ").replace("1000|", ""), *expected, "{query}");
    }
}

/// Each query must be refused, with a hint and a cause that has the words beside it.
pub fn assert_refused(cases: &[(&str, &str)]) {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    for (query, cause) in cases {
        let text = format!("SELECT 1000 AS block_number FROM ({query})");
        let Err(problem) = slot.check(&text, &[&logs], None, 0) else { panic!("{query}") };
        assert!(problem.message.contains(cause) && problem.hint.is_some(), "{query}: {problem:?}");
    }
}

#[test]
fn integers_of_any_two_types_divide_without_a_fraction() {
    assert_columns(&[
        ("SELECT id::BIGINT UNSIGNED / 2 FROM logs WHERE id < 4", "0 0 1 1"),
        ("SELECT id::BIGINT UNSIGNED / 2 * 7 / 2 FROM logs WHERE id < 4", "0 0 3 3"),
        ("SELECT (row_number() OVER (ORDER BY id) - 4) / 2 FROM logs WHERE id < 3", "-1 -1 0"),
        ("SELECT coalesce(id::BIGINT UNSIGNED, 0) / 2 FROM logs WHERE id < 4", "0 0 1 1"),
        ("SELECT sum(id::BIGINT UNSIGNED - 1) / 4 FROM logs WHERE id < 5", "1"),
        ("SELECT d / 2 FROM (SELECT id::DECIMAL(20, 0) - 1 AS d FROM logs WHERE id = 2)", "0.5000"),
        ("SELECT id::DECIMAL(20, 0) / 2 FROM logs WHERE id = 1", "0.5000"),
        ("SELECT round(id::BIGINT UNSIGNED - 1) / 2 FROM logs WHERE id = 4", "1"),
        ("SELECT [id::BIGINT UNSIGNED - 1][1] / 2 FROM logs WHERE id = 4", "1"),
        ("SELECT floor(id::BIGINT UNSIGNED - 1) / 2 FROM logs WHERE id = 4", "1.5000"),
        (
            "SELECT uint256_to_decimal(unhex(lpad('3', 64, '0'))) / id FROM logs WHERE id = 2",
            "1.5000",
        ),
    ]);
}

#[test]
fn an_integer_that_became_a_decimal_is_divided_in_no_other_select() {
    let outer = "(SELECT id::BIGINT UNSIGNED - 1 AS r FROM logs) o";
    let cause = "a decimal of an integer";
    assert_refused(&[
        (
            &format!("SELECT 1 FROM {outer} WHERE EXISTS (SELECT 1 FROM logs WHERE id = o.r / 2)"),
            cause,
        ),
        (&format!("SELECT (SELECT max(n) FROM logs WHERE id = o.r / 2) FROM {outer}"), cause),
        (
            &format!("SELECT 1 FROM {outer}, LATERAL (SELECT n FROM logs WHERE id = o.r / 2) i"),
            cause,
        ),
        (&format!("SELECT item / 2 FROM (SELECT unnest([r]) AS item FROM {outer})"), cause),
    ]);
}

#[test]
fn a_decimal_of_any_size_is_compared_with_a_double() {
    let test = |condition: &str| {
        format!(
            "SELECT {condition} FROM (SELECT id * 1.005 AS f, (id * 1.005)::DECIMAL(9, 3)::DECIMAL(38, 18) AS d, \
             concat(id, repeat('0', 30))::DECIMAL(38, 0) AS wei FROM logs WHERE id < 2)"
        )
    };
    assert_columns(&[
        (&test("d = f"), "true true"),
        (&test("wei > f"), "false true"),
        (&test("wei BETWEEN 0.5 AND 1e30"), "false true"),
        (&test("wei < 1e77"), "true true"),
    ]);
}

#[test]
fn a_subquerys_column_may_have_the_name_of_the_value_that_is_looked_for() {
    let test = |operator: &str| {
        format!(
            "SELECT k FROM (SELECT id + 1 AS k FROM logs WHERE id < 3) \
             WHERE k {operator} (SELECT id * 2 AS k FROM logs WHERE id < 2) ORDER BY k"
        )
    };
    assert_columns(&[(&test("IN"), "2"), (&test("NOT IN"), "1 3"), (&test("> ALL"), "3")]);
    let tied =
        "SELECT id FROM logs a WHERE id IN (SELECT id * 2 AS id FROM logs b WHERE b.id = a.id)";
    assert_columns(&[(tied, "0")]);
}

#[test]
fn subqueries_that_differ_only_below_their_aggregate_have_their_own_values() {
    let total = |value: &str, test: &str| format!("(SELECT sum({value}) FROM logs WHERE {test})");
    let (few, more) = (total("id", "id < 3"), total("id", "id < 5"));
    let of = |value| format!("(SELECT max(v) FROM (SELECT {value} AS v FROM logs))");
    assert_columns(&[
        (&format!("SELECT {few} * 100 + {more}"), "310"),
        (&format!("SELECT {few} * 100 + {few}"), "303"),
        (&format!("SELECT {few} AS x UNION ALL SELECT {more} ORDER BY x"), "3 10"),
        (&format!("SELECT id FROM logs WHERE id = {few} OR id = {more} ORDER BY id"), "3 10"),
        (&format!("SELECT {} - {}", of("id * 2"), of("id * 3")), "-1999"),
    ]);
}

#[test]
fn a_subquery_inside_a_window_is_refused_in_plain_words() {
    let query = "SELECT 1 FROM logs QUALIFY bool_or(id IN (SELECT n FROM logs)) OVER ()";
    assert_refused(&[(query, "`IN (SELECT ...)` or `EXISTS` in this place")]);
}

#[test]
fn a_correlated_subquery_is_never_grouped_by_more_than_ties_it() {
    let count = |tie: &str| {
        format!(
            "WITH t AS (SELECT *, at::DATE AS day FROM (SELECT id, to_timestamp(id * 3600) AS at FROM logs)) \
             SELECT (SELECT count(*) FROM t b WHERE {tie}) FROM t a WHERE id < 2"
        )
    };
    let distinct = "SELECT DISTINCT kind FROM logs b WHERE b.id / 9 = a.id";
    assert_refused(&[
        (&count("b.at::DATE = a.day"), "a cast that merges values"),
        (&format!("SELECT 1 FROM logs a, LATERAL ({distinct}) d"), "DISTINCT in a LATERAL"),
    ]);
    assert_columns(&[(&count("b.day = a.at::DATE"), "24 24"), (&count("b.at = a.day"), "1 1")]);
}

#[test]
fn a_correlated_total_of_no_rows_is_compared_only_outside_its_subquery() {
    let (none, cause) = ("FROM logs b WHERE b.id = a.id + 5000", "a correlated aggregate");
    let test = |condition: String| format!("SELECT id FROM logs a WHERE id < 3 AND {condition}");
    assert_refused(&[
        (&test(format!("EXISTS (SELECT 1 {none} HAVING count(*) < a.id)")), cause),
        (&test(format!("0 = (SELECT count(*) {none} HAVING count(*) < a.id)")), cause),
        (&test(format!("EXISTS (SELECT max(n) {none})")), cause),
        (&test(format!("id > ANY (SELECT count(*) {none})")), cause),
    ]);
    assert_columns(&[(&test(format!("id > (SELECT count(*) {none}) ORDER BY id")), "1 2")]);
}

#[test]
fn minus_zero_is_zero_and_any_nan_is_above_every_number() {
    let over = |select: &str, order: &str| {
        format!(
            "SELECT {select} FROM (SELECT id, CASE id WHEN 0 THEN 0.0 WHEN 1 THEN -'NaN'::DOUBLE \
             WHEN 2 THEN -0.0 ELSE 1.5 END AS f FROM logs WHERE id < 4) {order}"
        )
    };
    assert_columns(&[
        (&over("f", "ORDER BY f, id"), "0.0 -0.0 1.5 NaN"),
        (&over("f < 1", ""), "true false true false"),
        (&over("nullif(f, 0)", ""), "null NaN null 1.5"),
        (&over("CASE f WHEN 0 THEN 1 END", ""), "1 null 1 null"),
        (&over("rank() OVER (ORDER BY f)", "ORDER BY id"), "1 4 1 3"),
        (&over("count(*) OVER (PARTITION BY f)", "ORDER BY id"), "2 1 2 1"),
        (&over("concat(min(f), '/', max(f), '/', count(DISTINCT f))", ""), "0.0/NaN/3"),
    ]);
}

/// The rows of `logs` up to the fifth, with `f`: both zeros, both NaNs and a number.
const ODD: &str = "(SELECT id, CASE id WHEN 0 THEN 0.0 WHEN 1 THEN -'NaN'::DOUBLE WHEN 2 THEN -0.0 \
    WHEN 3 THEN 'NaN'::DOUBLE ELSE 1.5 END AS f FROM logs WHERE id < 5)";

#[test]
fn groups_and_joins_know_one_zero_and_one_nan() {
    let count = |rows: &str| format!("WITH o AS {ODD} SELECT count(*) FROM ({rows})");
    assert_columns(&[
        (&count("SELECT DISTINCT f FROM o"), "3"),
        (&count("SELECT 1 FROM o GROUP BY [f]"), "3"),
        (
            &count(
                "SELECT DISTINCT g FROM (SELECT coalesce(nullif(f, 0), 0.0) AS g, id FROM o GROUP BY 1, 2)",
            ),
            "3",
        ),
        (&count("SELECT f FROM o GROUP BY ROLLUP (f)"), "4"),
        (&count("SELECT f FROM o UNION SELECT -f FROM o"), "4"),
        (&count("SELECT f FROM o EXCEPT SELECT f FROM o WHERE id < 2"), "1"),
        (&count("SELECT 1 FROM o a JOIN o b USING (f)"), "9"),
        (&count("SELECT 1 FROM o a LEFT JOIN o b ON a.f = b.f WHERE a.f > 0"), "5"),
        (&count("SELECT 1 FROM o WHERE f IN (SELECT f FROM o WHERE id < 2)"), "4"),
        (&count("SELECT 1 FROM o a WHERE 2 = (SELECT count(*) FROM o b WHERE b.f = a.f)"), "4"),
        (&count("SELECT 1 FROM o WHERE f IN (-f, 7)"), "4"),
    ]);
}

#[test]
fn a_null_in_a_tuple_or_a_list_makes_a_comparison_unknown() {
    let test = |condition: &str| {
        format!(
            "SELECT {condition} FROM (SELECT id, nullif(id, 1) AS m, data FROM logs WHERE id < 3)"
        )
    };
    assert_columns(&[
        (&test("(id, m) = (id, m)"), "true null true"),
        (&test("(m, id) <> (2, 2)"), "true true false"),
        (&test("(id, m) < (1, 5)"), "true null false"),
        (&test("(m, id, 1) >= (2, 2, 1)"), "false null true"),
        (&test("(id, m) NOT IN ((1, 1), (0, 0), (7, NULL))"), "false null true"),
        (&test("(id, m) BETWEEN (0, 1) AND (1, 9)"), "false null false"),
        (&test("CASE (id, m) WHEN (1, NULL) THEN 1 WHEN (2, 2) THEN 2 END"), "null null 2"),
        (&test("id = ANY([0, NULL])"), "true null null"),
        (&test("id < ANY([m, 1])"), "true null false"),
        (&test("m = ANY(range(id - 1))"), "false false false"),
        (&test("data = ANY(make_array(CASE WHEN m > 0 THEN data END))"), "null null true"),
        (&test("data <> ALL([0x22, 0x23])"), "true true true"),
        (&test("id > ALL([m - 1, 0])"), "false null true"),
    ]);
}

#[test]
fn a_condition_on_groups_or_pairs_is_not_applied_to_their_rows() {
    let never = "(SELECT count(*) FROM logs) < 3";
    let some = "random() < 0.5";
    assert_columns(&[
        (&format!("SELECT sum(id) FROM logs HAVING {never}"), ""),
        (&format!("SELECT sum(id) FROM logs GROUP BY ROLLUP (n) HAVING {never}"), ""),
        (&format!("SELECT DISTINCT count(*) FROM logs GROUP BY id / 10 HAVING {some}"), "10"),
        (
            &format!(
                "SELECT count(DISTINCT pairs) > 1 FROM (SELECT count(*) AS pairs FROM logs \
                 JOIN range(8) r(k) ON k % 2 = id % 2 WHERE {some} AND id > 0 GROUP BY id)"
            ),
            "true",
        ),
    ]);
}

#[test]
fn a_join_of_two_sorted_sides_is_sorted_again_for_what_follows() {
    let side = |key: &str| {
        format!("(SELECT {key} AS k, id / 9 AS o FROM logs WHERE id < 4 ORDER BY k LIMIT 4)")
    };
    let join = format!("{} a JOIN {} b ON a.o = b.o", side("id % 2"), side("id / 2"));
    assert_columns(&[(
        &format!("SELECT b.k * 2 + a.k FROM {join} ORDER BY b.k, a.k"),
        "0 0 0 0 1 1 1 1 2 2 2 2 3 3 3 3",
    )]);
}

#[test]
fn a_moving_count_is_not_taken_to_be_in_order() {
    let counts = "(SELECT count(*) OVER (PARTITION BY id / 3 ORDER BY id ROWS 1 PRECEDING) AS c \
        FROM logs WHERE id < 6)";
    assert_columns(&[
        (&format!("SELECT c FROM {counts} ORDER BY c"), "1 1 2 2 2 2"),
        (&format!("SELECT count(*) FROM {counts} GROUP BY c ORDER BY 1"), "2 4"),
    ]);
}

#[test]
fn a_range_may_reach_past_the_ends_of_its_keys_type() {
    let count = |key: &str, frame: &str| {
        format!(
            "SELECT x FROM (SELECT id, rank() OVER w AS r, count(*) OVER (ORDER BY {key} {frame}) AS x \
             FROM logs WHERE id < 4 WINDOW w AS (ORDER BY {key})) WHERE r > 0 ORDER BY id"
        )
    };
    let before = "RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING";
    assert_columns(&[
        (&count("id::INT UNSIGNED", before), "0 1 2 3"),
        (&count("nullif(id, 3)::BIGINT UNSIGNED NULLS FIRST", before), "0 1 2 1"),
        (&count(&format!("{MAX} - id"), "RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING"), "0 1 2 2"),
    ]);
}

#[test]
fn a_window_depends_only_on_the_rows_of_its_frame() {
    let over = |value: &str, frame: &str, rows: &str| {
        format!(
            "SELECT x FROM (SELECT id, lag(id) OVER (ORDER BY id DESC) AS next, \
             {value} OVER (ORDER BY id {frame}) AS x FROM (SELECT id, CASE id WHEN 3 THEN 1e30 \
             WHEN 4 THEN 'inf'::DOUBLE ELSE id END AS f FROM logs)) \
             WHERE id IN ({rows}) AND next > 0 ORDER BY id"
        )
    };
    assert_columns(&[
        (&over("sum(f)", "ROWS 11 PRECEDING", "2, 15, 16"), "3.0 inf 126.0"),
        (&over("avg(f)", "RANGE 1500 PRECEDING", "1505, 1998"), "755.0 1248.0"),
        (&over("sum(f)", "ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING", "0, 7"), "null 11.0"),
        (&over("stddev(f)", "ROWS 2 PRECEDING", "7"), "1.0"),
        (&over("bool_or(f > 1e9)", "ROWS 1 PRECEDING", "5, 6"), "true false"),
        (&over("sum(f)", "", "1, 2"), "1.0 3.0"),
        (&over("array_agg(id)", "", "2"), "[0, 1, 2]"),
    ]);
}

#[test]
fn a_subquerys_order_reaches_a_limit_and_grouping_sets_take_arithmetic() {
    assert_columns(&[
        ("WITH s AS (SELECT id FROM logs ORDER BY id DESC) SELECT * FROM s LIMIT 2", "1999 1998"),
        (
            "SELECT array_agg(id) FROM (SELECT id FROM logs ORDER BY id DESC LIMIT 2)",
            "[1999, 1998]",
        ),
        ("SELECT id + 1 FROM logs WHERE id < 2 GROUP BY ROLLUP (id + 1) ORDER BY 1", "1 2 null"),
    ]);
}

#[test]
fn a_number_that_meets_a_decimal_is_the_one_that_was_written() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let text = "
        SELECT 1000 AS block_number, tokens >= 1.1 AS a, tokens IN (1.1, 2.2, 3.3, 4.4) AS b,
            -tokens BETWEEN -1.1 AND -1.1 AS c, units = 1e20 AS d, huge > 1e22 AS e,
            coalesce(nullif(tokens, 1.1), 2.2) AS f, 1.1::DECIMAL(38, 18) AS g
        FROM (
            SELECT concat(id, '.1')::DECIMAL(38, 18) AS tokens,
                concat(id, repeat('0', 20))::DECIMAL(38, 0) AS units,
                concat(id, repeat('0', 37))::DECIMAL(38, 0) AS huge
            FROM logs WHERE id = 1
        )";
    let run = slot.submit(text, &[&logs]);
    let results = slot.complete(&run, run.all()).results;
    let expected = "1000|true|true|true|true|true|2.200000000000000000|1.100000000000000000";
    assert_eq!(world.rows(&results), [expected]);
}

#[test]
fn a_number_too_long_for_a_double_is_exact_where_it_meets_a_decimal() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let text = "
        SELECT 1000 AS block_number, tokens = 1.000000000000000001 AS a,
            tokens < 1.000000000000000002 AS b, -tokens IN (-1.000000000000000001, 2.5) AS c,
            tokens = 10.00000000000000001e-1 AS d, greatest(tokens, 1.000000000000000003) AS e,
            CAST(123456789.123456789123456789 AS DECIMAL(38, 18)) AS f,
            id * 0.300000000000000044 AS g
        FROM (SELECT id, concat(id, '.000000000000000001')::DECIMAL(38, 18) AS tokens FROM logs WHERE id = 1)";
    let run = slot.submit(text, &[&logs]);
    let results = slot.complete(&run, run.all()).results;
    let expected = "1000|true|true|true|true|1.000000000000000003|123456789.123456789123456789|\
                    0.30000000000000004";
    assert_eq!(world.rows(&results), [expected]);
}

#[test]
fn what_would_give_other_rows_than_it_asks_for_is_refused() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let blocks = "SELECT block_number FROM logs";
    let texts = "(VALUES ('0x22')) t(data)";
    let sorted = "(SELECT * FROM logs ORDER BY id DESC)";
    let sample = format!("WITH s AS ({blocks} WHERE random() < 0.5)");
    let top = "(SELECT * FROM logs ORDER BY id DESC LIMIT 9)";
    let ranked = "(SELECT block_number, row_number() OVER (ORDER BY id) - 1 AS r FROM logs)";
    for (text, cause) in [
        (format!("SELECT block_number, r / 10 AS x FROM {ranked}"), "a decimal of an integer"),
        (format!("SELECT block_number, max(r) / 2 AS x FROM {ranked} GROUP BY 1"), "a decimal of"),
        (format!("SELECT block_number, array_agg(id) AS a FROM {top} GROUP BY 1"), "ORDER BY"),
        (
            format!("{blocks} QUALIFY 1 = sum(DISTINCT n) OVER (ORDER BY id ROWS 1 PRECEDING)"),
            "moving frame",
        ),
        (
            format!(
                "SELECT block_number, row_number() OVER () + rank() OVER (ORDER BY n) AS r FROM {sorted}"
            ),
            "ORDER BY",
        ),
        (
            format!("{blocks} a WHERE 1 = (SELECT max(n) FROM logs b WHERE b.id < a.id)"),
            "outer row",
        ),
        (format!("{blocks} WHERE (id, n) IN ({}(0, 0))", "(1, 2), ".repeat(256)), "256 tuples"),
        (format!("{blocks} EXCEPT ALL {blocks} WHERE n = 1"), "EXCEPT ALL"),
        (format!("{blocks} UNION ALL {blocks} INTERSECT ALL {blocks}"), "INTERSECT ALL"),
        ("SELECT block_number, n FROM (VALUES (1)) a(n) RIGHT JOIN logs USING (n)".into(), "USING"),
        ("SELECT block_number, n FROM (VALUES (1)) a(n) FULL JOIN logs USING (n)".into(), "USING"),
        (format!("{blocks} WHERE id + 100000000000000000001 > 0"), "100000000000000000001"),
        (format!("{blocks} WHERE id > 1 * -9223372036854775809"), "9223372036854775809"),
        (format!("{blocks} WHERE id / 10^18 > 1"), "`^`"),
        (format!("{blocks} WHERE reverse(data) = kind"), "is compared with the text"),
        (format!("{blocks} WHERE lpad(data, 32) = ''"), "takes text"),
        (format!("{blocks} WHERE '0x' || data = kind"), "takes text"),
        (format!("{blocks} WHERE concat('0x', data) = kind"), "takes text"),
        (format!("{blocks} GROUP BY 1 HAVING string_agg(data, ',') = ''"), "takes text"),
        (format!("{blocks} WHERE data = '\\x22'::BYTEA"), "bytes of its characters"),
        (format!("{blocks} WHERE greatest(data, '0x22') = data"), "is binary"),
        (format!("{blocks} WHERE id >> 8 & 255 = 1"), "after a shift"),
        (format!("{blocks} GROUP BY 1 WITH ROLLUP"), "WITH after GROUP BY"),
        ("SELECT * ILIKE 'block%' FROM logs".into(), "ILIKE"),
        (format!("SELECT block_number, array_agg(id) AS a FROM {sorted} GROUP BY 1"), "ORDER BY"),
        (format!("SELECT block_number, row_number() OVER () AS r FROM {sorted}"), "ORDER BY"),
        (format!("SELECT DISTINCT ON (n) block_number FROM {sorted}"), "ORDER BY"),
        (format!("{sample} SELECT * FROM s UNION ALL SELECT * FROM s AS t"), "`s` twice"),
        (format!("{blocks} WHERE data LIKE '0x22%'"), "is binary"),
        (
            "SELECT block_number, CASE n WHEN 1 THEN data ELSE '0x' END AS d FROM logs".into(),
            "is binary",
        ),
        (format!("{blocks} WHERE data >= '0x22'"), "is binary"),
        (format!("{blocks} WHERE data BETWEEN '0x22' AND '0x23'"), "is binary"),
        (format!("{blocks} WHERE nullif(data, '0x22') IS NULL"), "is binary"),
        (format!("{blocks} WHERE data IN (SELECT data FROM {texts})"), "is binary"),
        (format!("{blocks} JOIN {texts} USING (data)"), "is binary"),
    ] {
        let Err(problem) = slot.check(&text, &[&logs], None, 0) else { panic!("{text}") };
        assert!(problem.message.contains(cause) && problem.hint.is_some(), "{text}: {problem:?}");
    }
    for text in [
        "SELECT logs.*, a.m FROM logs LEFT JOIN (VALUES (1, 2)) a(n, m) USING (n)".into(),
        format!("{blocks} WHERE (id XOR 3) = octet_length(data) + length(kind)"),
        format!("{blocks} WHERE ((id >> 8) & 255) = octet_length(data || data)"),
        format!("{sample} SELECT * FROM s AS t"),
        format!("SELECT block_number, r::BIGINT / 10 + floor(r / 10) AS x FROM {ranked}"),
        format!("SELECT block_number, array_agg(DISTINCT n) AS a FROM {sorted} GROUP BY 1"),
        "SELECT a.block_number FROM logs a LEFT JOIN logs b ON a.id = b.id WHERE a.id >> 1 = 0"
            .into(),
        format!("{blocks} WHERE id BETWEEN -9223372036854775808 AND 18446744073709551615"),
    ] {
        slot.check(&text, &[&logs], None, 0).expect(&text);
    }
}

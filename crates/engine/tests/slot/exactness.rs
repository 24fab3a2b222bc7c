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
    for (text, cause) in [
        (format!("{blocks} EXCEPT ALL {blocks} WHERE n = 1"), "EXCEPT ALL"),
        (format!("{blocks} UNION ALL {blocks} INTERSECT ALL {blocks}"), "INTERSECT ALL"),
        ("SELECT * FROM logs LEFT JOIN (VALUES (1)) a(n) USING (n)".into(), "`*` over"),
        ("SELECT * FROM (logs NATURAL LEFT JOIN (VALUES (1)) a(n))".into(), "`*` over"),
        ("SELECT block_number, n FROM (VALUES (1)) a(n) RIGHT JOIN logs USING (n)".into(), "USING"),
        ("SELECT block_number, n FROM (VALUES (1)) a(n) FULL JOIN logs USING (n)".into(), "USING"),
        (format!("{blocks} WHERE id < 100000000000000000001"), "100000000000000000001"),
        (format!("{blocks} WHERE id > -9223372036854775809"), "9223372036854775809"),
        (format!("{blocks} WHERE id / 10^18 > 1"), "`^`"),
        (format!("{blocks} WHERE length(data) = 32"), "counts characters"),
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
        format!("{blocks} WHERE id BETWEEN -9223372036854775808 AND 18446744073709551615"),
    ] {
        slot.check(&text, &[&logs], None, 0).expect(&text);
    }
}

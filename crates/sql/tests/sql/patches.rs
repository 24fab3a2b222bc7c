//! DataFusion still needs each patch. When an upgrade makes this fail, delete the patch it names.

use rebundle_sql::Patch;
use strum::IntoEnumIterator;

use crate::harness::{agrees, answer, expect};

/// A query, its answer with the patch, and its answer without. A new patch needs one to compile.
fn witness(patch: Patch) -> (&'static str, &'static str, &'static str) {
    const REFUSED: &str = "error: not supported";
    match patch {
        Patch::AnyIntegers => (
            "SELECT from_unixtime(60::BIGINT UNSIGNED)::TIME",
            "00:01:00",
            "error: Failed to coerce",
        ),
        Patch::LossyCoercion => {
            ("SELECT lag(gas, 1, 0.5) OVER () FROM blocks", REFUSED, "0 100 200")
        }
        Patch::SecondArguments => {
            ("SELECT substr('abc', -gas / 100) FROM blocks", "abc bc c", "abc abc abc")
        }
        Patch::CastNames => (
            "SELECT sum(gas) AS a, sum(gas::DOUBLE) AS b FROM blocks",
            "600|600.0",
            "error: not supported: two aggregates",
        ),
        Patch::CheckedOperators => (
            "SELECT gas * 92233720368547758 FROM blocks WHERE gas = 200",
            "error: a multiplication overflows",
            "-16",
        ),
        Patch::DecimalLiterals => {
            ("SELECT '1.1'::DECIMAL(38, 18) < 1.100000000000000001", "true", "false")
        }
        Patch::DecimalProducts => (
            "SELECT r * 0 <> 1 FROM (SELECT dense_rank() OVER (ORDER BY gas) AS r FROM blocks)",
            "true true true",
            "error: Invalid argument error: Invalid comparison",
        ),
        Patch::ExactDoubles => (
            "SELECT floor(9007199254740793 + gas)::BIGINT FROM blocks WHERE gas = 200",
            "error: `floor` of integers",
            "9007199254740992",
        ),
        Patch::ExactFrames => (
            "SELECT sum(x) OVER (ORDER BY k ROWS CURRENT ROW) FROM (VALUES (1, 1e30), (2, 1.0), (3, 2.0)) v(k, x)",
            "1.0 1e30 2.0",
            "0.0 1.0 1e30",
        ),
        Patch::FalseJoins => (
            "SELECT gas, (SELECT count(*) FROM (VALUES (7.1), (7.2), (7.3)) v(x) WHERE x::BIGINT = b.block_number) FROM blocks b",
            REFUSED,
            "100|1 100|1 100|1 200|0 300|0",
        ),
        Patch::FieldNames => {
            ("SELECT named_struct('a', 1).a", "1", "error: not supported: Dot access")
        }
        Patch::FloatDigits => (
            "SELECT (gas * 1e3)::DECIMAL(38, 18) = 100000 FROM blocks WHERE gas = 100",
            "true",
            "false",
        ),
        Patch::Binder => (
            "SELECT * FROM (SELECT 1 AS k, 2 AS x) z JOIN (SELECT 1 AS k, 3 AS y) a USING (k)",
            "1|2|3",
            "2|1|3",
        ),
        Patch::Percentiles => ("SELECT quantile_cont(gas, 0.95) FROM blocks", "290.0", "289.9999"),
        Patch::TimeFormats => ("SELECT to_unixtime('1970-01-01 01', '%F %H')", "3600", "0"),
        Patch::GroupingKeys => (
            "SELECT tx + 1, count(*) FROM txs GROUP BY ROLLUP (tx + 1)",
            "1|3 2|1 null|4",
            "error: Aggregate schema",
        ),
        Patch::EdgeCases => (
            "SELECT range(DATE '2024-01-01', DATE '2024-01-09', INTERVAL '7 days')",
            "[2024-01-01, 2024-01-08]",
            "[2024-01-01]",
        ),
        Patch::Repeats => (
            "WITH v AS (SELECT sum(x) AS s FROM (VALUES (1e16), (1.0), (1.0)) t(x)) SELECT a.s, b.s FROM v a, v b",
            "1.0000000000000002e16|1.0000000000000002e16",
            "1e16|1e16",
        ),
        Patch::NoDependencies => (
            "SELECT k, n FROM (SELECT tx AS k, count(*) AS n FROM txs GROUP BY tx) GROUP BY k, ROLLUP (n)",
            "0|3 0|null 1|1 1|null",
            "0|3 0|3 1|1 1|1",
        ),
        Patch::JoinedKeys => (
            "SELECT count(*) FROM (VALUES ('0xab')) t(k) JOIN (SELECT '0xab' AS k UNION SELECT '0xAB') USING (k)",
            "1",
            "2",
        ),
        Patch::ListNames => (
            "SELECT k FROM (SELECT 1 AS k UNION ALL SELECT 2) WHERE k IN (SELECT 1 AS k)",
            "1",
            "error: more than one column",
        ),
        Patch::LongNumbers => (
            "SELECT 1.000000000000000001::DECIMAL(38, 18)",
            "1.000000000000000001",
            "1.000000000000000000",
        ),
        Patch::LongValues => (
            "SELECT repeat('ab', 2000000000)",
            "error: one value of `repeat`",
            "error: string size overflow",
        ),
        Patch::Lookups => (
            "SELECT (SELECT gas FROM blocks b WHERE b.block_number = t.block_number) FROM txs t",
            "100 100 200 300",
            "error: Correlated scalar subquery must be aggregated",
        ),
        Patch::LossyRecursion => (
            "WITH RECURSIVE r(a, b, c) AS (SELECT * FROM (VALUES (0, 1, NULL), (0, NULL, 1), (5, 5, 5)) UNION SELECT * FROM r) SELECT count(*) FROM r",
            REFUSED,
            "2",
        ),
        Patch::NoMerges => (
            "WITH v AS (SELECT gas FROM blocks ORDER BY gas LIMIT 2) SELECT gas, count(*) OVER () FROM (SELECT * FROM v UNION ALL SELECT * FROM v) ORDER BY gas LIMIT 1",
            "100|4",
            "100|1",
        ),
        Patch::NullKeys => (
            "WITH v AS (SELECT nullif(gas, 100) AS x FROM blocks) SELECT a.x FROM v a LEFT JOIN v b ON a.x IS NOT DISTINCT FROM b.x WHERE a.x = b.x",
            "200 300",
            "200 300 null",
        ),
        Patch::Nullability => (
            "SELECT -gas FROM blocks UNION SELECT -100",
            "-100 -200 -300",
            "error: not supported: this query, for which no plan was found",
        ),
        Patch::OddCalls => {
            ("SELECT (array_agg(DISTINCT tx ORDER BY tx))[2] FROM txs", REFUSED, "0")
        }
        Patch::OneOrder => ("SELECT INTERVAL '1000 hours' > INTERVAL '1 day'", "true", "false"),
        Patch::OuterColumns => (
            "SELECT gas FROM blocks b WHERE EXISTS (SELECT 1 FROM txs WHERE EXISTS (SELECT 1 FROM events e WHERE e.block_number = b.block_number))",
            REFUSED,
            "error: there is no column",
        ),
        Patch::SafeFilters => {
            ("SELECT max(gas) FROM blocks HAVING (SELECT count(*) FROM txs) > 9", "", "null")
        }
        Patch::SameNames => (
            "SELECT gas FROM blocks b WHERE EXISTS (SELECT * FROM events e JOIN calls c ON e.pool = c.pool WHERE c.block_number = b.block_number)",
            "100 200 300",
            "100 200",
        ),
        Patch::SecondDraws => {
            ("WITH r AS (SELECT random() AS x) SELECT a.x = b.x FROM r a, r b", REFUSED, "false")
        }
        Patch::Shorthands => ("SELECT DISTINCT ON (1) block_number FROM events", "7 8", "7"),
        Patch::SpelledComparisons => ("SELECT (1, NULL::INT) = (1, NULL::INT)", "null", "true"),
        Patch::SubquerySorts => (
            "SELECT array_agg(gas) FROM (SELECT gas FROM blocks ORDER BY gas DESC)",
            REFUSED,
            "[100, 200, 300]",
        ),
        Patch::Survey => ("SELECT tx FROM txs EXCEPT ALL SELECT 0", REFUSED, "1"),
        Patch::TryCasts => (
            "SELECT TRY_CAST(gas AS DECIMAL(4, 2)) <> 1 FROM blocks",
            "null null null",
            "true true true",
        ),
        Patch::TwinSubqueries => (
            "SELECT (SELECT sum(value) FROM range(3)) AS a, (SELECT sum(value) FROM range(5)) AS b",
            "3|10",
            "3|3",
        ),
        Patch::UnclearCasts => {
            ("SELECT gas::INT::DATE FROM blocks WHERE gas = 100", REFUSED, "1970-04-11")
        }
        Patch::UnnestNames => (
            "SELECT gas + 1 AS gas, unnest([1]) AS i FROM blocks",
            "101|1 201|1 301|1",
            "error: more than one column",
        ),
        Patch::UnorderedJoins => (
            "SELECT string_agg(n::TEXT, '') FROM (SELECT b.k * 2 + a.k AS n FROM (SELECT value % 2 AS k, value / 9 AS o FROM range(4) ORDER BY k LIMIT 4) a JOIN (SELECT value / 2 AS k, value / 9 AS o FROM range(4) ORDER BY k LIMIT 4) b ON a.o = b.o ORDER BY b.k, a.k LIMIT 99)",
            "0000111122223333",
            "0011001122332233",
        ),
        Patch::WatchLimits => {
            ("SELECT round(x, 10) FROM (VALUES (1e308)) v(x)", "error: a value is too large", "inf")
        }
        Patch::WholeQuotients => ("SELECT row_number() OVER () / 2", "0", "0.5000"),
        Patch::WholeTimes => {
            ("SELECT DATE '2024-01-01' + INTERVAL '1 hour'", "2024-01-01T01:00:00", "2024-01-01")
        }
        Patch::WideRanges => (
            "SELECT count(*) OVER (ORDER BY tx::INT UNSIGNED RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM txs",
            "0 0 0 3",
            "3 3 3 3",
        ),
        Patch::WideSums => (
            "SELECT sum(9223372036854775807 - gas) FROM blocks",
            "error: a sum overflows",
            "9223372036854775205",
        ),
    }
}

#[tokio::test]
async fn each_patch_changes_an_answer() {
    let mut stale = Vec::new();
    for patch in Patch::iter() {
        let (sql, patched, stock) = witness(patch);
        let (with, without) =
            (answer(sql).await, answer(&format!("-- without: {patch}\n{sql}")).await);
        if !agrees(&with, patched) || !agrees(&without, stock) || with == without {
            stale.push(format!("{patch}: with it `{with}`, and without `{without}`"));
        }
    }
    assert!(stale.is_empty(), "{}", stale.join("\n"));
}

#[tokio::test]
async fn the_binder_is_needed_for_qualifiers_and_sorts_too() {
    for (sql, bound, stock) in [
        ("SELECT other.blocks.gas FROM blocks", "error: there is no column", "100 200 300"),
        (
            "SELECT -gas AS gas FROM blocks ORDER BY gas + 0 LIMIT 1",
            "error: more than one column",
            "-300",
        ),
        (
            "SELECT -max(gas) AS gas, gas::DOUBLE AS d FROM blocks GROUP BY 2 ORDER BY gas LIMIT 1",
            "-300|300.0",
            "-100|100.0",
        ),
    ] {
        expect(&[(sql, bound), (&format!("-- without: binder\n{sql}"), stock)]).await;
    }
}

//! What Trino has and the dialect lacks is refused by name, and never given the default's meaning.

use crate::harness::{Error, rows};

#[tokio::test]
async fn the_rest_is_refused_before_any_row() {
    let mut wrong = Vec::new();
    for (sql, cause) in [
        ("SELECT random()", "the function `random`"),
        ("SELECT hex(0x01)", "the function `hex`"),
        ("SELECT format('%x', 1)", "`format`"),
        ("SELECT 1::BIGINT", "not supported"),
        ("SELECT 1 << 2", "not supported|Expected|No infix"),
        ("SELECT 0x123", "pairs of hex digits"),
        ("SELECT CAST('a' AS CHAR(2))", "the type"),
        ("SELECT TIME '10:00:00'", "the type"),
        ("SELECT TIMESTAMP '2020-01-01 00:00:00 Asia/Tokyo'", "is not UTC"),
        ("SELECT TIMESTAMP '2020-01-01' AT TIME ZONE 'Asia/Tokyo'", "other than UTC"),
        ("SELECT TIMESTAMP '2020-01-01 00:00:00.123456789'", "finer than microseconds"),
        ("SELECT INTERVAL '1' DAY", "an interval as the output"),
        ("SELECT INTERVAL '1 2' DAY TO HOUR = INTERVAL '1' DAY", "not supported"),
        ("SELECT regexp_like('a', '(?=a)')", "the pattern"),
        ("SELECT regexp_like('a', 'a*+a')", "the pattern"),
        ("SELECT regexp_like('a', '\\ba')", "the pattern"),
        ("SELECT regexp_like('a', x) FROM (VALUES 'a') t(x)", "no constant"),
        ("SELECT json_query('[]', 'lax $[*]')", "the path"),
        ("SELECT 1e0 NOT IN (SELECT 2e0)", "IN (SELECT"),
        ("SELECT 1 WHERE (1, 2) NOT IN (SELECT 1, 2)", "IN (SELECT"),
        ("SELECT 1e0 > ANY (SELECT 1)", "> ANY (SELECT"),
        ("SELECT transform(ARRAY[1], x -> (SELECT x))", "a lambda's variable"),
        ("SELECT 1 EXCEPT ALL SELECT 1", "EXCEPT ALL"),
        ("WITH RECURSIVE r(n) AS (SELECT 1) SELECT * FROM r", "WITH RECURSIVE"),
        ("SELECT x FROM (VALUES 1) t(x) ORDER BY x FETCH FIRST 1 ROWS WITH TIES", "WITH TIES"),
        ("SELECT x FROM (VALUES 1) t(x) QUALIFY row_number() OVER () = 1", "a clause"),
        ("SELECT * FROM a.b.c, d.b.c", "two catalogs"),
        ("SELECT\n  lenght('a')", "`lenght` (line 2, column 3)"),
        ("SELECT x + 1 FROM (VALUES 'a') t(x)", "`+` does not take (varchar, integer)"),
    ] {
        match rows(sql).await {
            Err(Error::Refused(it)) if cause.split('|').any(|cause| it.message.contains(cause)) => {
            }
            other => wrong.push(format!("{sql}: {other:?}")),
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn try_hides_only_what_fails_in_trino_too() {
    let sql = "SELECT TRY(CAST(x AS TIMESTAMP WITH TIME ZONE)) FROM (VALUES '2020-01-01 10:00 +02:00') t(x)";
    assert!(matches!(rows(sql).await, Err(Error::Failed(it)) if it.message.contains("is not UTC")));
}

#[tokio::test]
async fn a_query_that_would_grow_beyond_bounds_is_refused() {
    let nested =
        format!("SELECT {}x{} FROM (VALUES 1) t(x)", "nullif(".repeat(24), ", 2)".repeat(24));
    assert!(matches!(rows(&nested).await, Err(Error::Refused(_))));
    let long = format!("SELECT x{} FROM (VALUES 1) t(x)", " + x".repeat(100));
    assert_eq!(rows(&long).await.unwrap()[0][0], "101");
}

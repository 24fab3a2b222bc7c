//! A list that was made distinct for a join has each address once, in however many spellings.

use crate::harness::expect;

const TABLES: &str = "WITH t(token) AS (VALUES ('0xab'), ('usdc')), \
    v(token, n) AS (VALUES ('0xab', 1), ('0xAB', 1), ('usdc', 1), ('USDC', 1), (NULL, 1))";

#[tokio::test]
async fn a_distinct_list_with_two_spellings_doubles_no_row() {
    for list in [
        "SELECT DISTINCT token FROM v",
        "SELECT token FROM (SELECT token, row_number() OVER w AS r, sum(n::INT) OVER w AS s, \
         count(*) OVER (PARTITION BY token) AS c FROM v WINDOW w AS (PARTITION BY token ORDER BY n) \
         LIMIT 9) WHERE r = 1 AND s + c > 0",
        "SELECT DISTINCT ON (token) token, n FROM v",
        "SELECT token FROM v UNION SELECT token FROM t",
        "SELECT token FROM v GROUP BY n, token HAVING count(DISTINCT n) = 1 ORDER BY 1 LIMIT 9",
        "SELECT token, rank() OVER (PARTITION BY token ORDER BY n) FROM v \
         QUALIFY row_number() OVER (PARTITION BY token ORDER BY n) = 1",
    ] {
        for from in [
            format!("t JOIN ({list}) k USING (token)"),
            format!("t LEFT JOIN ({list}) k ON k.token = t.token OR t.token = ''"),
            format!("({list}) k, t WHERE k.token = t.token"),
        ] {
            expect(&[(&format!("{TABLES} SELECT t.token FROM {from}"), "0xab usdc")]).await;
        }
    }
}

#[tokio::test]
async fn a_merged_group_has_all_rows_and_a_spelling_of_theirs() {
    let groups = "(SELECT token, sum(n) AS n FROM v GROUP BY 1) g";
    expect(&[
        (
            &format!("{TABLES} SELECT g.* FROM {groups} LEFT JOIN t USING (token)"),
            "0xAB|2 USDC|1 null|1 usdc|1",
        ),
        (&format!("{TABLES} SELECT * FROM {groups}"), "0xAB|1 0xab|1 USDC|1 null|1 usdc|1"),
    ])
    .await;
}

#[tokio::test]
async fn each_use_of_a_with_has_the_groups_of_the_one_that_is_joined() {
    let joined = |rest| {
        format!(
            "{TABLES}, w AS (SELECT token, sum(n) AS n FROM v GROUP BY 1) \
             SELECT g.*, (SELECT count(*) FROM w) FROM w g JOIN t USING (token) {rest}"
        )
    };
    expect(&[
        (&joined("WHERE n = (SELECT max(n) FROM w)"), "0xAB|2|4"),
        (&joined("JOIN (SELECT max(n) AS n FROM w other) m USING (n)"), "0xAB|2|4"),
    ])
    .await;
}

#[tokio::test]
async fn a_namesake_of_a_joined_subquery_keeps_its_spellings_apart() {
    let list = "(SELECT DISTINCT token FROM v)";
    let joined = "(SELECT count(*) FROM w JOIN t USING (token))";
    let twice = |first| format!("(WITH w AS {list} SELECT {first} + count(*) FROM w)");
    for (select, counts) in [
        (format!("(SELECT count(*) FROM {list} w) FROM {list} w JOIN t USING (token)"), "5 5"),
        (format!("{} a, {} b", twice(joined), twice("(SELECT count(*) FROM w)")), "6|10"),
        (format!("{} a, (SELECT count(*) FROM {list} w) b", twice(joined)), "6|5"),
    ] {
        expect(&[(&format!("{TABLES} SELECT {select}"), counts)]).await;
    }
}

#[tokio::test]
async fn a_with_that_is_read_twice_hides_a_table_only_where_it_is_in_scope() {
    expect(&[
        (
            "WITH a AS (SELECT count(*) n FROM blocks), Blocks AS (SELECT * FROM blocks WHERE gas > 100) \
             SELECT n, blocks.gas, (SELECT count(*) FROM BLOCKS), s.gas FROM a, blocks, staging.blocks s",
            "3|200|2|1 3|300|2|1",
        ),
        (
            "WITH RECURSIVE s AS (SELECT 1 n), r AS (SELECT n FROM s UNION ALL \
             SELECT r.n + s.n FROM r, s WHERE r.n < 3) SELECT count(*) FROM r, r other",
            "9",
        ),
        ("WITH w AS (SELECT 1), w AS (SELECT 2) SELECT 1 FROM w, w b", "error: WITH query name"),
    ])
    .await;
}

#[tokio::test]
async fn spellings_are_merged_for_as_of_joins_rollups_and_later_conditions() {
    let of = |rest: &str| {
        format!(
            "{TABLES}, w AS (SELECT token, row_number() OVER (PARTITION BY token ORDER BY n) AS s FROM v) SELECT t.token, s {rest}"
        )
    };
    expect(&[
        (&of("FROM (SELECT *, 2 AS m FROM t) t ASOF JOIN (SELECT token, n, sum(n) AS s FROM v GROUP BY 1, 2) g \
              MATCH_CONDITION (m >= n) ON g.token = t.token"), "0xab|2 usdc|1"),
        (&of("FROM t RIGHT JOIN (SELECT token, sum(n) + grouping(token) AS s FROM v GROUP BY ROLLUP (token)) g \
              ON g.token = t.token"), "0xab|2 null|1 null|1 null|6 usdc|1"),
        (&of("FROM t LEFT JOIN w USING (token) WHERE s = 1 OR s IS NULL"), "0xab|1 usdc|1"),
        (&of("FROM t JOIN w ON w.token = t.token AND s + 3 <= length(t.token)"), "0xab|1 usdc|1"),
        (&of(", (SELECT max(s) FROM w) FROM t LEFT JOIN w USING (token) WHERE s = 1 OR s IS NULL"), "0xab|1|2 usdc|1|2"),
    ])
    .await;
}

#[tokio::test]
async fn every_window_over_a_joined_key_has_all_its_spellings() {
    let rank = "row_number() OVER (PARTITION BY token ORDER BY n) AS r";
    let sum = "sum(n) OVER (PARTITION BY token) AS s";
    for w in [
        format!("SELECT token, {rank}, {sum} FROM v"),
        format!("SELECT token, s, {rank} FROM (SELECT *, {sum} FROM v)"),
        format!("SELECT token, r, {sum} FROM (SELECT *, {rank} FROM v)"),
        format!("SELECT token, {rank}, {sum} FROM v UNION ALL SELECT 'dai', 1, 1"),
    ] {
        for select in [
            "s FROM t JOIN w USING (token) WHERE r = 1",
            "s FROM t JOIN (SELECT * FROM w WHERE r = 1) k USING (token)",
            "s FROM t LEFT JOIN w USING (token) WHERE r = 1 OR r IS NULL",
            "sum(s) FILTER (WHERE r = 1) FROM t JOIN w USING (token) GROUP BY 1",
        ] {
            let sql = format!("{TABLES}, w AS ({w}) SELECT t.token, {select}");
            expect(&[(&sql, "0xab|2 usdc|1")]).await;
        }
    }
    let best = format!("SELECT token, {sum} FROM (SELECT *, {rank} FROM v) WHERE r <= 2");
    let sql = format!("{TABLES} SELECT t.token, s FROM t JOIN ({best}) k USING (token)");
    expect(&[(&sql, "0xab|2 0xab|2 usdc|1")]).await;
}

#[tokio::test]
async fn windows_that_shared_a_sort_keep_their_own_orders_once_merged() {
    let rows =
        "WITH t(a) AS (VALUES ('0xab')), v(a, n) AS (VALUES ('0xab', 1), ('0xAB', 2), ('0xab', 3))";
    let own = "row_number() OVER (PARTITION BY a ORDER BY n) AS r";
    for (other, wanted) in [
        ("sum(n) OVER (PARTITION BY a ORDER BY a, n) AS s", "1|1|1 2|2|3 3|3|6"),
        ("rank() OVER (PARTITION BY a ORDER BY a, n) AS s", "1|1|1 2|2|2 3|3|3"),
        ("rank() OVER (ORDER BY a, n) AS s", "1|1|2 2|2|1 3|3|3"),
    ] {
        for calls in [format!("{own}, {other}"), format!("{other}, {own}")] {
            let sql =
                format!("{rows} SELECT n, r, s FROM (SELECT *, {calls} FROM v) w JOIN t USING (a)");
            expect(&[(&sql, wanted)]).await;
        }
    }
}

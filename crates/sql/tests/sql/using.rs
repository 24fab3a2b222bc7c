//! A key of `USING` or `NATURAL` is one column.

use crate::harness::expect;

const A: &str = "(SELECT 2 AS x, 1 AS k)";
const B: &str = "(SELECT 1 AS k, 3 AS y)";

#[tokio::test]
async fn star_has_the_left_sides_key_in_its_place_under_any_aliases() {
    for [a, b, c] in [["a", "b", "c"], ["c", "b", "a"], ["b", "c", "a"]] {
        let (a, b, c) = (format!("{A} {a}"), format!("{B} {b}"), format!("(SELECT 1 k, 4 z) {c}"));
        expect(&[
            (&format!("SELECT * FROM {a} JOIN {b} USING (k)"), "2|1|3"),
            (&format!("SELECT * FROM {a} NATURAL JOIN {b}"), "2|1|3"),
            (&format!("SELECT * EXCLUDE (x) FROM {a} JOIN {b} USING (K)"), "1|3"),
            (&format!("SELECT * FROM {a} JOIN {b} USING (k) JOIN {c} USING (k)"), "2|1|3|4"),
            (&format!("SELECT * FROM {a} JOIN ({b} JOIN {c} USING (k)) USING (k)"), "2|1|3|4"),
            (&format!("WITH j(p, q, r, s) AS (SELECT * FROM {a}, {b} WHERE EXISTS (SELECT 1 FROM {a} JOIN {b} USING (k))) FROM j"), "2|1|1|3"),
            (&format!("SELECT * FROM {a} LEFT JOIN {} USING (k)", b.replace('1', "9")), "2|1|null"),
        ])
        .await;
    }
}

#[tokio::test]
async fn the_bare_name_of_a_key_is_clear_everywhere() {
    let from = "FROM blocks JOIN txs USING (block_number)";
    expect(&[
        (&format!("SELECT gas {from} WHERE block_number > 7"), "200 300"),
        (&format!("SELECT DISTINCT block_number {from} JOIN events USING (block_number)"), "7 8"),
        (&format!("SELECT gas {from} JOIN (SELECT 9 AS n) s ON n = block_number"), "300"),
        (
            &format!(
                "SELECT gas {from} WHERE EXISTS (SELECT 1 FROM {B} b WHERE y + 5 = block_number)"
            ),
            "200",
        ),
    ])
    .await;
}

#[tokio::test]
async fn the_right_sides_key_can_still_be_named() {
    let from = "FROM blocks b LEFT JOIN events e USING (block_number)";
    expect(&[
        (&format!("SELECT gas {from} WHERE e.block_number IS NULL"), "300"),
        (&format!("SELECT gas {from} ORDER BY e.block_number NULLS FIRST LIMIT 1"), "300"),
        (&format!("SELECT e.* {from} WHERE pool = 12"), "8|0|3|12"),
        (&format!("SELECT * {from} WHERE e.block_number IS NULL"), "9|300|null|null|null"),
        (&format!("SELECT * FROM {A} z JOIN {B} a USING (k) WHERE a.k = 1"), "2|1|3"),
    ])
    .await;
}

#[tokio::test]
async fn the_key_of_a_lateral_join_is_compared() {
    let of = |join, on| {
        let calls = "SELECT tx, pool FROM calls c WHERE c.block_number = t.block_number";
        format!(
            "SELECT t.target, pool FROM txs t {join} LATERAL ({calls}) q {on} WHERE t.block_number = 7"
        )
    };
    expect(&[
        (&of("JOIN", "USING (tx)"), "1|11 2|10"),
        (&of("LEFT JOIN", "USING (tx)"), "1|11 2|10"),
        (&of("NATURAL JOIN", ""), "1|11 2|10"),
    ])
    .await;
}

#[tokio::test]
async fn a_bare_key_is_the_left_sides_though_the_right_sides_is_selected() {
    let (a, b) = ("(VALUES (1), (2), (3)) a(k)", "(VALUES (1)) b(k)");
    for from in [
        format!("FROM {a} LEFT JOIN {b} USING (k)"),
        format!("FROM {a} NATURAL LEFT JOIN {b}"),
        format!("FROM (SELECT k FROM {a}) LEFT JOIN {b} USING (k)"),
        format!("FROM ((SELECT k + 0 AS k FROM {a}) NATURAL LEFT JOIN {b})"),
        format!("FROM (VALUES (0)) c(x), ({a} LEFT JOIN {b} USING (k))"),
        format!("FROM (VALUES (0)) c(x) JOIN {a} ON k > x LEFT JOIN {b} USING (k)"),
    ] {
        expect(&[
            (&format!("SELECT b.k, count(*) {from} GROUP BY k, b.k"), "1|1 null|1 null|1"),
            (&format!("SELECT b.k {from} GROUP BY b.k HAVING sum(k) = 5"), "null"),
            (&format!("SELECT b.* {from} QUALIFY count(*) OVER (PARTITION BY k) = 2"), ""),
            (&format!("SELECT b.k AS k {from} QUALIFY max(k) OVER () = k"), "null"),
            (&format!("SELECT k, b.k AS r {from} WHERE k < 3 GROUP BY k, r"), "1|1 2|null"),
            (&format!("SELECT b.k {from} ORDER BY -k LIMIT 1"), "null"),
            (&format!("SELECT b.k {from} GROUP BY b.k ORDER BY -min(k) LIMIT 1"), "null"),
            (&format!("SELECT b.k {from} ORDER BY k DESC NULLS LAST LIMIT 1"), "1"),
        ])
        .await;
    }
    let inner = format!("SELECT b.k, count(*) FROM {a} JOIN {b} USING (k) GROUP BY k");
    let nested = format!("FROM {a} LEFT JOIN ({b} JOIN (VALUES (1)) c(k) USING (k)) USING (k)");
    expect(&[
        (&inner, "1|1"),
        (&format!("SELECT k {nested} WHERE c.k IS NULL"), "2 3"),
        (&format!("SELECT k, count(c.k) {nested} GROUP BY k"), "1|1 2|0 3|0"),
    ])
    .await;
}

#[tokio::test]
async fn no_part_of_a_path_is_taken_for_a_bare_name() {
    let from = "FROM (SELECT 1 AS k, [5] AS l) k LEFT JOIN (SELECT 1 AS k) b USING (k)";
    let sorted = "FROM (VALUES ({'f': [1]}, 1), ({'f': [2]}, 2)) t(s, x) ORDER BY s.f[1] LIMIT 1";
    expect(&[
        (&format!("SELECT b.k {from} GROUP BY b.k, k.l[1]"), "1"),
        (&format!("SELECT -x AS f {sorted}"), "-1"),
    ])
    .await;
}

#[tokio::test]
async fn a_bare_key_is_clear_though_the_right_sides_is_named() {
    let from = "FROM blocks b LEFT JOIN events e USING (block_number)";
    let unmatched = format!("{from} WHERE e.block_number IS NULL");
    expect(&[
        (&format!("SELECT gas {unmatched} AND block_number > 7"), "300"),
        (&format!("SELECT e.* {from} WHERE block_number = 8 AND pool = 12"), "8|0|3|12"),
        (
            &format!(
                "SELECT gas FROM blocks WHERE block_number IN (SELECT block_number {unmatched})"
            ),
            "300",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_bare_key_in_a_sort_key_is_the_left_sides_whatever_the_brackets() {
    let (a, b, c) = ("(VALUES (1), (2)) a(k)", "(VALUES (1)) b(k)", "(VALUES (1)) c(k)");
    for from in [
        format!("{a} LEFT JOIN {b} USING (k)"),
        format!("({a} LEFT JOIN {b} USING (k))"),
        format!("{a} LEFT JOIN ({c} JOIN {b} USING (k)) USING (k)"),
        format!("{a} NATURAL LEFT JOIN ({b} SEMI JOIN {c} USING (k))"),
        format!("({a} LEFT JOIN {c} USING (k)) j LEFT JOIN {b} USING (k)"),
    ] {
        for (select, first) in [
            (format!("(SELECT b.k FROM {from})"), "null"),
            (format!("SELECT b.k AS k FROM {from}"), "null"),
            (format!("((WITH w AS (SELECT 1) SELECT b.* FROM {from}))"), "null"),
            (format!("(SELECT b.k FROM {from} LIMIT 9)"), "error: not supported"),
            (format!("SELECT b.k + 0 AS k FROM {from}"), "error: more than one column"),
        ] {
            expect(&[(&format!("{select} ORDER BY -k LIMIT 1"), first)]).await;
        }
    }
}

#[tokio::test]
async fn a_star_over_merged_keys_takes_its_options() {
    let from = format!("FROM {A} JOIN {B} USING (k)");
    expect(&[
        (&format!("SELECT * EXCLUDE (k) REPLACE (y + k AS y) {from}"), "2|4"),
        (&format!("SELECT * EXCEPT (y) REPLACE (-k AS k) {from}"), "2|-1"),
        (&format!("SELECT * EXCLUDE (z) {from}"), "error: there is no column `z`"),
        (&format!("SELECT * FROM {A} JOIN {B} USING (x)"), "error: there is no column `x`"),
        ("SELECT * FROM range(3) NATURAL JOIN range(2, 5)", "2"),
        ("SELECT * FROM (VALUES (1), (2)) NATURAL JOIN (VALUES (2))", "2"),
        ("SELECT * FROM (SELECT count(*)) NATURAL JOIN (SELECT count(*))", "error: not supported"),
    ])
    .await;
}

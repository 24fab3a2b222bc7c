//! Joins and aggregates that are done a part of their keys at a time give DataFusion's rows.

use itertools::Itertools;

use crate::memory::assert_spills;

/// The left side of each takes twice the operators' memory.
fn assert_joins(texts: impl IntoIterator<Item = String>) -> Vec<bool> {
    let texts = texts.into_iter().collect_vec();
    assert_spills(40_000, 1024, &texts.iter().map(String::as_str).collect_vec())
}

/// Keys with repeats and nulls, of which each side has some that the other lacks.
const A: &str = "(SELECT *, id / 2 + n - n AS k FROM logs) a";
const B: &str = "(SELECT *, nullif(id / 3 + 9000, 9001) AS k FROM logs) b";
const BOTH: &str = "a.id, b.id AS other, a.data < b.data AS less";

/// A join that sorts, or an aggregate that does, would give its rows in the order of the key.
#[test]
fn what_outgrows_memory_is_not_sorted() {
    let join = format!("SELECT {BOTH} FROM logs a JOIN logs b ON a.id = b.id");
    assert_eq!(assert_joins([join]), [false]);
    assert_eq!(
        assert_spills(600_000, 1, &["SELECT id, sum(n) AS n FROM logs GROUP BY id"]),
        [false]
    );
}

#[test]
fn every_kind_of_join() {
    let on = "a.k = b.k AND a.data < b.data";
    let pairs = ["", "LEFT", "RIGHT", "FULL"]
        .map(|kind| format!("SELECT {BOTH} FROM {A} {kind} JOIN {B} ON {on}"));
    let halves = [("LEFT", 'a'), ("RIGHT", 'b')].into_iter().cartesian_product(["SEMI", "ANTI"]);
    let halves = halves.map(|((side, it), kind)| {
        format!("SELECT {it}.id FROM {A} {side} {kind} JOIN {B} ON {on}")
    });
    let mark = format!("SELECT id FROM {A} WHERE n = 1 OR EXISTS (SELECT 1 FROM {B} WHERE {on})");
    assert_joins(pairs.into_iter().chain(halves).chain([mark]));
}

#[test]
fn joins_on_keys_of_each_kind() {
    let keys = [
        "a.data = b.data",
        "a.k = b.k AND a.kind = b.kind",
        "a.n IS NOT DISTINCT FROM b.n AND a.id / 2 = b.id / 3",
        "a.k::DECIMAL(38, 2) = b.k::INT",
        "repeat('0', a.n * 3) || a.id = repeat('0', b.n * 3) || b.id",
        "make_array(a.n) = make_array(b.n) AND a.k = b.k",
    ];
    assert_joins(keys.map(|on| format!("SELECT {BOTH} FROM {A} JOIN {B} ON {on}")));
}

#[test]
fn a_join_whose_rows_mostly_have_one_key() {
    let skewed = "(SELECT *, CASE WHEN n > 0 THEN 9500 ELSE id END AS k FROM logs) a";
    let texts = [
        format!("SELECT {BOTH} FROM {skewed} JOIN {B} ON a.k = b.k"),
        format!("SELECT {BOTH} FROM {skewed} LEFT JOIN {B} ON a.k = b.k AND a.data < b.data"),
        format!("SELECT a.id FROM {skewed} LEFT ANTI JOIN {B} ON a.k = b.k AND a.data < b.data"),
        format!(
            "SELECT id FROM {skewed} \
             WHERE n = 1 OR EXISTS (SELECT 1 FROM {B} WHERE a.k = b.k AND a.data < b.data)"
        ),
    ];
    assert_joins(texts);
}

#[test]
fn joins_among_other_operators() {
    let lists = "(SELECT id, [data] AS data FROM logs)";
    let twice = "(SELECT * FROM logs UNION ALL SELECT * FROM logs WHERE n = 1)";
    assert_joins([
        format!("SELECT {BOTH} FROM logs a LEFT JOIN {twice} b ON a.id = b.id"),
        format!("SELECT {BOTH} FROM {twice} a JOIN logs b ON a.id = b.id"),
        format!(
            "SELECT {BOTH}, a.data < c.data AS least FROM {A} JOIN {B} ON a.k = b.k JOIN logs c ON b.id = c.id"
        ),
        format!(
            "SELECT id, a.data[1] = b.data[1] AS same FROM {lists} a JOIN {lists} b USING (id)"
        ),
        format!(
            "SELECT {BOTH}, lag(b.id) OVER (ORDER BY b.id) AS before \
             FROM logs a JOIN (SELECT *, row_number() OVER (ORDER BY id) AS nth FROM logs) b ON a.id = b.nth"
        ),
    ]);
}

/// The sort is done below the join, and its column is dropped there.
#[test]
fn a_join_keeps_the_order_of_a_column_that_is_not_selected() {
    let ranked = "SELECT id AS other, id * 7919 % 40000 AS rank FROM logs";
    let sides = [
        ranked.to_owned(),
        format!("SELECT *, unnest([1]) AS one FROM ({ranked} ORDER BY rank LIMIT 39999)"),
    ];
    assert_joins(sides.map(|side| {
        format!(
            "SELECT id, data, other FROM logs JOIN ({side}) ON id = other ORDER BY rank OFFSET 39990"
        )
    }));
}

/// Each group has rows from before and after the first ones are chosen.
#[test]
fn aggregates_with_very_many_groups() {
    assert_spills(
        800_000,
        1,
        &[
            "SELECT id % 350000 AS k, count(*) AS rows, sum(n) AS n, min(kind) AS kind FROM logs GROUP BY 1",
            "SELECT nullif(id % 350000, 340000) AS k, count(DISTINCT kind) AS kinds FROM logs GROUP BY 1",
            "SELECT CASE WHEN id < 99000 THEN id / 99 ELSE id / 2 END AS k, sum(n) AS n FROM logs GROUP BY 1",
            "SELECT DISTINCT kind || (id % 200000) AS text, n > 2 AS large FROM logs",
            "SELECT k, count(*) FILTER (WHERE n > 2) AS rows \
             FROM (SELECT id % 350000 AS k, n FROM logs UNION ALL SELECT id, n FROM logs WHERE n = 1) GROUP BY 1",
        ],
    );
}

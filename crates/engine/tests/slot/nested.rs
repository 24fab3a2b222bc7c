//! Lists, structs, maps, patterns and recursion that DataFusion alone would get wrong.

use crate::exactness::{assert_columns, assert_refused};

fn select(value: &str) -> String {
    format!("SELECT {value} FROM logs WHERE id < 2")
}

#[test]
fn a_map_takes_any_text_or_column_for_a_key() {
    assert_columns(&[
        // Text that comes of a table's is of another type than a constant.
        (&select("map([substr(kind, 1, 0)], [id])['']"), "0 1"),
        (&select("MAP {1: 'one'}[id]"), "null one"),
    ]);
    assert_refused(&[
        (&select("map_extract(MAP {1: 'one'}, 1.5)"), "would change its value"),
        (&select("map([data], [id])['0x22']"), "would change its value"),
    ]);
}

#[test]
fn lists_know_one_nan() {
    let nans = "[(id - id) / 0.0, 'NaN'::DOUBLE]";
    assert_columns(&[(
        &select(&format!("array_positions({nans}, 'NaN'::DOUBLE)")),
        "[1, 2] [1, 2]",
    )]);
    let with =
        |function: &str, rest: &str| select(&format!("{function}({nans}, 'NaN'::DOUBLE{rest})"));
    assert_columns(&[
        (&with("array_remove_n", ", 2"), "[] []"),
        (&with("array_replace", ", 1.0"), "[1.0, NaN] [1.0, NaN]"),
        (&with("array_replace_all", ", 1.0"), "[1.0, 1.0] [1.0, 1.0]"),
    ]);
}

#[test]
fn a_backslash_in_a_pattern_must_be_in_the_text() {
    let text = r"CASE id WHEN 0 THEN 'ab' ELSE 'a\b' END";
    assert_columns(&[
        (&select(&format!(r"{text} ~ 'a\\b'")), "false true"),
        (&select(&format!(r"regexp_like({text}, '^a\\b')")), "false true"),
    ]);
}

#[test]
fn what_would_lose_or_garble_a_part_is_refused() {
    assert_refused(&[
        (
            &select("CASE id WHEN 0 THEN {'a': id, 'b': n} ELSE {'a': id, 'c': n} END"),
            "other fields",
        ),
        (&select("max({'n': n, 'id': id})"), "`max` of a struct"),
        (&select("(array_agg(DISTINCT n ORDER BY n))[2]"), "with DISTINCT"),
        (&select("length([id])"), "given a list"),
        (&select("array_to_string([data], ',')"), "given binary"),
        (&select("id::BYTEA"), "a number, for bytes"),
        (&select("regexp_match(kind, '(x)?(a)')"), "may leave out"),
        (&select("round(sum(n)) FILTER (WHERE n > 2)"), "FILTER after `round`"),
    ]);
}

#[test]
fn recursion_drops_repeats_only_where_it_can_tell_them() {
    let recursion = |columns: &str| {
        format!(
            "WITH RECURSIVE r AS (SELECT n AS k{columns} FROM logs \
             UNION SELECT (k + 1) % 9{columns} FROM r) SELECT count(*) FROM r"
        )
    };
    assert_columns(&[(&recursion(""), "10")]);
    assert_refused(&[(&recursion(", id"), "a recursive UNION")]);
}

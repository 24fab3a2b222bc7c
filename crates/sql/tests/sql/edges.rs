//! Functions at the edges of their arguments.

use itertools::Itertools;

use crate::harness::{answer, expect};

#[tokio::test]
async fn flatten_takes_nothing_from_a_null_list() {
    expect(&[
        ("SELECT flatten(array_agg(CASE WHEN gas <> 200 THEN l END)) FROM (SELECT gas, array_agg(gas) AS l FROM blocks GROUP BY 1)", "[100, 300]"),
        ("SELECT flatten([[1, NULL], NULL, []]), flatten([1, NULL]), flatten(NULL::INT[][])", "[1, null]|[1, null]|null"),
    ])
    .await;
}

#[tokio::test]
async fn a_range_has_every_date_before_its_stop() {
    let range = |start: &str, stop: &str, step: &str| {
        format!("SELECT range(DATE '2024-{start}', DATE '2024-{stop}', INTERVAL '{step}')")
    };
    expect(&[
        (&range("01-01", "01-05", "7 days"), "[2024-01-01]"),
        (&range("01-01", "01-15", "7 days"), "[2024-01-01, 2024-01-08]"),
        (&range("01-01", "02-20", "1 month"), "[2024-01-01, 2024-02-01]"),
        (&range("01-10", "01-01", "-7 days"), "[2024-01-10, 2024-01-03]"),
        (&range("01-01", "01-01", "1 day"), "[]"),
        ("SELECT range(DATE '2024-01-01', NULL::DATE, INTERVAL '1 day')", "null"),
    ])
    .await;
}

#[tokio::test]
async fn a_place_may_be_unsigned() {
    let of = |call| format!("SELECT {call} FROM (SELECT row_number() OVER () AS n)");
    expect(&[
        (&of("[7, 8][n], [7, 8][n + 1], [[7], [8]][n][n], [7, 8, 9][n:n + 1]"), "7|8|7|[7, 8]"),
        (&of("substr('swap', n + 1, n), substring('swap' FROM n)"), "w|swap"),
    ])
    .await;
}

#[tokio::test]
async fn odd_arguments_give_plain_values() {
    let bin = "date_bin(INTERVAL '1 hour', TIME '00:05:00', TIME '00:15:00')";
    expect(&[
        ("SELECT lag(nullif(gas, 200), 0, -7) IGNORE NULLS OVER (ORDER BY gas) FROM blocks", "100 300 null"),
        ("SELECT split_part('a:::x', '::', n) FROM (VALUES (-1), (-2), (-3), (1), (NULL)) v(n)", " :x a a null"),
        ("SELECT trunc(1.5::DOUBLE, 400), trunc(1e300, 20) = 1e300, trunc(1.5::FLOAT, -400), trunc(1.25::DOUBLE, 1)", "1.5|true|0.0|1.2"),
        ("SELECT x ~* '(?-i)dai', x ~ '(?i)dai', regexp_like(x, '(?-i)dai', 'i') FROM (VALUES ('DAI')) v(x)", "false|true|false"),
        ("SELECT array_slice([1, 2, 3], 2, 3, 2147483647), array_slice([1, 2, 3], 3, 1, -9999999999)", "[2]|[3]"),
        (&format!("SELECT {bin} = TIME '23:15:00'"), "true"),
    ])
    .await;
}

#[tokio::test]
async fn round_keeps_its_type_once_its_places_are_known() {
    let rounded = |places: &str, test: &str| {
        format!(
            "SELECT gas FROM (SELECT gas, 2 AS two FROM blocks) \
             WHERE round(gas::DECIMAL(38, 10), {places}) {test}"
        )
    };
    expect(&[
        (&rounded("18 - 16", "IN (1, 2, 3, 100)"), "100"),
        (&rounded("18 - 16", "= 100"), "100"),
        (&rounded("two", "IN (1, 2, 3, 100)"), "100"),
        (&rounded("2::INT", "IN (1, 2, 3, 100)"), "100"),
        ("SELECT round(1.256::DECIMAL(9, 4), 18 - 16)", "1.26"),
    ])
    .await;
}

#[tokio::test]
async fn a_windows_filter_guards_its_argument() {
    let sql = "SELECT sum(6 / tx) FILTER (WHERE tx <> 0) OVER () FROM txs";
    expect(&[(sql, "6 6 6 6")]).await;
}

#[tokio::test]
async fn the_least_and_greatest_list_are_those_of_a_sort() {
    let over = |lists: &str, frame: &str| {
        format!(
            "SELECT n, min(x) OVER w, max(x) OVER w FROM (VALUES {lists}) v(n, x) \
             WINDOW w AS (ORDER BY n ROWS {frame} PRECEDING)"
        )
    };
    let deep = "(1, [[2]]), (2, [[1]]), (3, [[3]]), (4, NULL)";
    expect(&[
        (&over(deep, "UNBOUNDED"), "1|[[2]]|[[2]] 2|[[1]]|[[2]] 3|[[1]]|[[3]] 4|[[1]]|[[3]]"),
        (&over(deep, "1"), "1|[[2]]|[[2]] 2|[[1]]|[[2]] 3|[[1]]|[[3]] 4|[[3]]|[[3]]"),
        (
            &over("(1, [{a: 2}]), (2, [{a: 1}])", "UNBOUNDED"),
            "1|[{a: 2}]|[{a: 2}] 2|[{a: 1}]|[{a: 2}]",
        ),
        (
            &over("(1, [2, NULL]), (2, [2, 1]), (3, [2])", "9"),
            "1|[2, null]|[2, null] 2|[2, 1]|[2, null] 3|[2]|[2, null]",
        ),
        (
            &format!(
                "SELECT n % 2, min(x), max(DISTINCT x) FROM (VALUES {deep}) v(n, x) GROUP BY 1"
            ),
            "0|[[1]]|[[1]] 1|[[2]]|[[3]]",
        ),
    ])
    .await;
}

/// Each line has a call, and two values for its `?`.
const USUALLY_CONSTANT: &str = "\
    array_sort([2, 1, 3], ?); 'ASC'; 'DESC'
    array_sort([2, NULL, 3], 'ASC', ?); 'NULLS FIRST'; 'NULLS LAST'
    array_to_string([1, NULL, 2], ?); ','; '-'
    array_to_string([1, NULL, 2], ',', ?); 'a'; 'b'
    string_to_array('a,b-c', ?); ','; '-'
    string_to_array('a,b', ',', ?); 'a'; 'b'
    array_resize([1], 3, ?); 7; 8
    array_length([[1, 2, 3]], ?); 1; 2
    array_position([1, 2, 1], 1, ?); 1; 2
    array_remove_n([1, 1, 1], 1, ?); 1; 2
    array_replace_n([1, 1, 1], 1, 0, ?); 1; 2
    array_scale([1.0, 2.0], ?); 2; 3
    array_slice([1, 2, 3], 1, 3, ?); 1; 2
    map_extract(MAP {'a': 1, 'b': 2}, ?); 'a'; 'b'
    MAP {'a': 1, 'b': 2}[?]; 'a'; 'b'
    range(0, 6, ?); 2; 3
    regexp_replace('abab', ?, 'x'); 'a'; 'b'
    regexp_replace('abab', 'a', ?); 'x'; 'y'
    regexp_replace('Abab', 'a', 'x', ?); 'g'; 'i'
    regexp_like('A', 'a', ?); 'i'; 's'
    regexp_match('A', 'a', ?); 'i'; 's'
    regexp_match('ab', ?); 'a'; 'b'
    regexp_count('Aa', 'a', 1, ?); 'i'; 's'
    regexp_count('aa', 'a', ?); 1; 2
    regexp_instr('aa', 'a', 1, ?); 1; 2
    regexp_instr('Aa', 'a', 1, 1, ?); 'i'; 's'
    btrim('abc', ?); 'a'; 'c'
    ltrim('abc', ?); 'a'; 'ab'
    rtrim('abc', ?); 'c'; 'bc'
    lpad('a', 3, ?); 'x'; 'y'
    rpad('a', 3, ?); 'x'; 'y'
    concat_ws(?, 'a', 'b'); ','; '-'
    translate('ab', 'a', ?); 'x'; 'y'
    replace('ab', ?, 'x'); 'a'; 'b'
    split_part('a,b-c', ?, 1); ','; '-'
    substr_index('a,b-c', ?, 1); ','; '-'
    find_in_set('a', ?); 'a,b'; 'b,a'
    round(1.256::DOUBLE, ?); 1; 2
    trunc(1.256::DOUBLE, ?); 1; 2
    trunc(1.256::DECIMAL(9, 3), ?)::DOUBLE; 1; 2
    log(?, 64::DOUBLE); 2; 8
    to_char(DATE '2024-03-05', ?); '%Y'; '%m'
    to_date('2024-03-05', ?); '%Y-%m-%d'; '%Y-%d-%m'
    to_time('03:05', ?); '%H:%M'; '%M:%H'
    to_timestamp('2024-03-05 00:00', ?); '%Y-%m-%d %H:%M'; '%Y-%d-%m %H:%M'
    to_unixtime('2024-03-05 00:00', ?); '%Y-%m-%d %H:%M'; '%Y-%d-%m %H:%M'
    date_trunc(?, TIMESTAMP '2024-03-05'); 'year'; 'month'
    date_part(?, TIMESTAMP '2024-03-05'); 'year'; 'month'
    date_bin(?, TIMESTAMP '2024-03-05 07:00:00'); INTERVAL '1 day'; INTERVAL '2 hours'
    timezone(?, TIMESTAMPTZ '2024-03-05'); '+01:00'; '+02:00'
    from_unixtime(0, ?)::TEXT; '+01:00'; '+02:00'
    encode('a', ?); 'hex'; 'base64'
    digest('a', ?); 'md5'; 'sha256'";

#[tokio::test]
async fn an_argument_that_is_a_column_counts_in_each_row_or_is_refused() {
    let mut wrong = Vec::new();
    for line in USUALLY_CONSTANT.lines() {
        let (call, a, b) = line.split("; ").collect_tuple().unwrap();
        let [first, second, both] = [a, b, "x"].map(|it| call.replace('?', it));
        let each = answer(&format!("SELECT 1, {first} UNION ALL SELECT 2, {second}")).await;
        let all =
            answer(&format!("SELECT n, {both} FROM (VALUES (1, {a}), (2, {b})) v(n, x)")).await;
        if each.starts_with("error") || all != each && !all.starts_with("error") {
            wrong.push(format!("{call}: {all} for {each}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn a_row_is_not_read_by_the_shape_of_its_neighbours() {
    expect(&[
        ("SELECT array_length(x, 2), array_length(x, 1) FROM (VALUES ([[7, 8]]), ([]), (NULL)) v(x)", "2|1 null|0 null|null"),
        ("SELECT array_concat([[1]], x) FROM (VALUES ([2]), (NULL)) v(x)", "[[1], [2]] [[1]]"),
        ("SELECT map(k, x)[1] FROM (VALUES ([1, 2], [5]), ([1], [6, 7])) v(k, x)", "error: `map` is given lists of 2 keys"),
        ("SELECT map(k, x)[1] FROM (VALUES ([1, 2], [5, 6]), ([1], [7])) v(k, x)", "5 7"),
        ("SELECT concat_ws(x, NULL) = '' FROM (VALUES (','), (NULL)) v(x)", "null true"),
    ])
    .await;
}

#[tokio::test]
async fn a_time_before_1970_is_rounded_down() {
    let times =
        "('1969-12-31T23:59:59.5'), ('1960-01-01T00:00:00'), ('2024-01-01T00:00:00.5'), (NULL)";
    let sql = format!("SELECT to_timestamp_seconds(x)::BIGINT FROM (VALUES {times}) v(x)");
    expect(&[(&sql, "-1 -315619200 1704067200 null")]).await;
}

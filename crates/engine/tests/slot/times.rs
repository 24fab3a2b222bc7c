//! Dates, timestamps and intervals that DataFusion alone would get wrong.

use crate::exactness::{assert_columns, assert_refused};

/// For two rows: `seconds` at 22:13:20 on 2023-11-14 and 50 hours later, and `gap` from the first.
fn select(value: &str) -> String {
    format!(
        "SELECT {value} FROM (SELECT *, to_timestamp(seconds) - to_timestamp(1700000000) AS gap, \
         to_timestamp(seconds)::DATE AS day \
         FROM (SELECT id, 1700000000 + id * 180000 AS seconds FROM logs WHERE id < 2))"
    )
}

#[test]
fn intervals_are_compared_by_their_length() {
    assert_columns(&[
        (&select("gap > INTERVAL '1 day'"), "false true"),
        (&select("-INTERVAL '2 days' > INTERVAL '0 days' - gap"), "false true"),
        (&select("gap BETWEEN INTERVAL '2 days' AND INTERVAL '1 month'"), "false true"),
        (&select("INTERVAL '1 month' < INTERVAL '45 days'"), "true true"),
        (&select("extract(epoch FROM greatest(gap, INTERVAL '1 day'))"), "86400.0 180000.0"),
    ]);
}

#[test]
fn the_hours_of_a_difference_leave_out_its_days() {
    assert_columns(&[(&select("extract(day FROM gap) * 24 + extract(hour FROM gap)"), "0 50")]);
}

#[test]
fn adding_an_interval_drops_no_part_of_it() {
    assert_columns(&[
        (&select("day - INTERVAL '1 hour'"), "2023-11-13T23:00:00 2023-11-16T23:00:00"),
        (&select("INTERVAL '1 month' + day"), "2023-12-14 2023-12-17"),
        (&select("day + TIME '01:00:00'"), "2023-11-14T01:00:00 2023-11-17T01:00:00"),
        (&select("extract(epoch FROM from_unixtime(id) + INTERVAL '0.5 seconds')"), "0.5 1.5"),
    ]);
}

#[test]
fn seconds_since_1970_are_an_instant() {
    let hour =
        |instant: &str| select(&format!("extract(hour FROM {instant} AT TIME ZONE 'Asia/Tokyo')"));
    assert_columns(&[
        (&hour("to_timestamp(seconds)"), "7 9"),
        (&hour("from_unixtime(seconds)"), "7 9"),
        (&hour("day::TIMESTAMPTZ"), "9 9"),
        (&select("now()::TIMESTAMP(3)::BIGINT"), "1700000000000 1700000000000"),
        (&select("seconds::TIMESTAMP"), "2023-11-14T22:13:20 2023-11-17T00:13:20"),
        (
            &select("extract(nanosecond FROM to_timestamp(seconds + 0.123))"),
            "20123000000 20123000000",
        ),
    ]);
}

#[test]
fn a_time_is_never_read_in_a_unit_that_nobody_named() {
    let number = "a number, for a date or a time";
    assert_refused(&[
        (&select("seconds > DATE '2024-01-01'"), number),
        (&select("seconds::DATE"), number),
        (&select("to_date(seconds)"), number),
        (&select("seconds::INT UNSIGNED::TIMESTAMP"), number),
        (&select("TRY_CAST(seconds AS TIMESTAMP)"), number),
        (&select("gap::BIGINT"), "an interval, for a number"),
        (&select("count(*) OVER (ORDER BY day RANGE 7 PRECEDING)"), "a bare number"),
    ]);
}

#[test]
fn what_would_lose_part_of_a_time_is_refused() {
    assert_refused(&[
        (
            &select("count(*) OVER (ORDER BY day RANGE INTERVAL '12 hours' PRECEDING)"),
            "part of a day",
        ),
        (&select("generate_series(day, day + 9, INTERVAL '1 day 12 hours')"), "part of a day"),
        (&select("avg(gap)"), "`avg` of intervals"),
        (&select("to_char(day, 'YYYY-MM-DD')"), "no `%`"),
    ]);
}

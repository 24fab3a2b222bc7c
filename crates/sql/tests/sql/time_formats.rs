//! Text that is read as a time by a format.

use crate::harness::expect;

#[tokio::test]
async fn a_part_that_a_format_lacks_is_zero_and_the_others_count() {
    for (text, format, time) in [
        ("2024-01-31", "%F", "00:00:00"),
        ("2024013110", "%Y%m%d%H", "10:00:00"),
        ("2024-01-31 10:00:00", "%F %H:00:00", "10:00:00"),
        ("2024-01-31 03:30", "%F %I:%M", "03:30:00"),
        ("2024-01-31 3 PM", "%F %I %p", "15:00:00"),
        ("2024-01-31 15:07", "%F %H:%M", "15:07:00"),
        ("2024-01-31 10:00:00.123000", "%F %T.%f", "10:00:00.123"),
        ("2024-01-31 100000123", "%F %H%M%S%3f", "10:00:00.123"),
        ("2024-01-31 -0500", "%F %z", "05:00:00"),
        ("2024-01-31 10 Asia/Tokyo", "%F %H %Z", "01:00:00"),
        ("1706695200", "%s", "10:00:00"),
    ] {
        for function in ["to_timestamp", "to_timestamp_millis"] {
            let call = format!("{function}(x, NULL::TEXT, 'no', '{format}')");
            let sql = format!("SELECT {call} FROM (VALUES ('{text}'), (NULL)) v(x)");
            expect(&[(&sql, &format!("2024-01-31T{time}Z null"))]).await;
        }
    }
    expect(&[("SELECT to_time('10 00.5', '%H %S.%f')", "10:00:00.500")]).await;
}

#[tokio::test]
async fn a_time_that_is_unclear_is_not_read() {
    let read = |text, format| format!("SELECT to_timestamp('{text}', '{format}')");
    expect(&[
        (&read("2024-01-31 100000123", "%F %H%M%S%f"), "error: not supported: `%f`"),
        (&read("2024-01-31 25", "%F %H"), "error: cannot read"),
        // The clocks went from 02:00 to 03:00.
        (&read("2024-03-31 02:30 Europe/Paris", "%F %R %Z"), "error: cannot read"),
    ])
    .await;
}

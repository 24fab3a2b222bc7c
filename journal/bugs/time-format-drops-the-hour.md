# `to_timestamp` gave midnight for a format without minutes

**Found by:** An independent test of SQL.

**How it showed:** `'%Y%m%d%H'` gave midnight, and `%S.%f` read `.123000` as 123 microseconds.

**Cause:** DataFusion falls back to the date wherever chrono makes no whole time. That also dropped an offset after a bare
date, and the zone of a local time that does not exist.

**Fix:** `time_formats.rs` reads the text with chrono, takes a missing part for zero, and has no fallback. `.%f` is a
fraction, and any other `%f` is refused.

**Test:** `crates/sql/tests/sql/time_formats.rs`, and the witness of `TimeFormats`.

**Cost:** Each time passes through text once more. A local time that is skipped or repeated fails its bundle.

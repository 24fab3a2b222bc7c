# `from_utf8` replaced a bad sequence several times

**Found by:** An independent test of the Trino dialect.

**How it showed:** An overlong form or a surrogate gave two or three replacement characters, where Trino gives one.

**Cause:** It was Rust's lossy conversion, which has another rule.

**Fix:** A bad sequence is its first byte, and as many continuation bytes as that announces.

**Test:** `a_sequence_that_is_no_utf8_is_replaced_once`. The same wrong value showed on a cluster before the fix.

**Cost:** None.

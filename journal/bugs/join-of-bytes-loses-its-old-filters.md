# A join of binary addresses lost the filters of 0.8.0

**Found by:** An independent review of the fixes, which compared them with 0.8.0.

**How it showed:** After an upgrade, a join of logs to a list of binary addresses read 10.5 MB where it had read 1.8 MB. Those filters are never built again, so it would have stayed so. It was never released.

**Cause:** A join compares its keys in their one spelling, and that counted as a test of `hex`, which needs a filter that knows its widths.

**Fix:** The one spelling of bytes only takes an address out of its word, as a filter does. It now needs no such filter.

**Test:** `a_join_of_bytes_skips_files_that_may_have_addresses_of_other_widths`.

**Cost:** None.

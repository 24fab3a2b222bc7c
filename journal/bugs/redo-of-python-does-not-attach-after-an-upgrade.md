# A repeated `redo` of Python did not attach after an upgrade

**Found by:** An independent test of recovery and upgrades.

**How it showed:** It was refused for other arguments.

**Cause:** 0.6.0's redo named the tables of the file's `SOURCE` in `from`, so its fingerprint differs.

**Fix:** A redo that does not attach is tried once more with those names.

**Test:** `a_redo_attaches_to_one_that_named_the_tables_of_its_source_query`

**Cost:** None.

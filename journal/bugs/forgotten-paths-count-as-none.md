# A publish after a restore dropped a fix

**Found by:** An independent reading of the recorded caveats.

**How it showed:** A table was dropped or replaced, and restored. A stale copy that was joined and copied meanwhile was then published over it, with exit 0.

**Cause:** Paths that lead past a table without a name are forgotten, to bound the record. That was read as "there are none".

**Fix:** The ancestry records in which bundles any were forgotten, and those do not count as made by way of that table.

**Test:** `a_path_past_a_table_counts_though_that_had_no_name_when_it_was_taken`.

**Cost:** A sound join of two targets that was copied in that time is refused too, until it is made again.

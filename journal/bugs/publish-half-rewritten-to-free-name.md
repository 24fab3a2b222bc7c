# A half-rewritten table was published under a free name

**Found by:** An independent test of tables and undo.

**How it showed:** That was accepted without `--allow-shrink`.

**Cause:** The check ran only if the name was taken.

**Fix:** It always runs.

**Test:** `a_half_rewritten_table_takes_no_free_name_either`. It failed on the earlier logic.

**Cost:** None.

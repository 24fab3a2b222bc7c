# A repair lacked a column that a refresh had added

**Found by:** An independent test of recovery.

**How it showed:** The repair of `select *` with `--evolve-schema` failed after its source had gained a column.

**Cause:** A step took the columns of the user's run, also where a refresh had made the rows.

**Fix:** It takes those of the run or step that is replayed.

**Test:** `a_repair_has_the_column_that_a_refresh_added`. It failed before the fix.

**Cost:** None.

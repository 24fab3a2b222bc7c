# A copy that was made through a reused table dropped a fix

**Found by:** An independent test of tables' history.

**How it showed:** A copy of `t` was made through a staging table, which was then written again, rolled back or purged. `t`
was fixed. Publishing the copy exited 0 and took the fix away.

**Cause:** `publish` followed the inputs that the staging table has now, not those of the rows that the copy read.

**Fix:** Each run records the [ancestry](../ancestry.md) of what it reads.

**Test:** `a_copy_lacks_a_fix_whatever_became_of_the_table_between`. It failed without the fix.

**Cost:** See the design.

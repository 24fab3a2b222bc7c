# Rows that an undo brought back after a publish were never stale

**Found by:** An independent test of tables' history.

**How it showed:** A copy's rows were overwritten when it was published, and `restore --to` brought them back. A change to
the first source left no mark.

**Cause:** A publish kept the sources of only the rows that the copy had then.

**Fix:** It keeps those of all its runs.

**Test:** `rows_that_an_undo_brings_back_after_a_publish_keep_their_sources`. It failed without the fix.

**Cost:** None.

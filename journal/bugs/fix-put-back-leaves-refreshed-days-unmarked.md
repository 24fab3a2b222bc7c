# Days that were refreshed while a fix was undone stayed readable

**Found by:** An independent test of the daily job.

**How it showed:** A fix was rolled back, days passed, and it was put back. Runs read a table with rows of both functions.

**Cause:** Only the bundles that a run was given could be half rewritten.

**Fix:** So are those that it asked for and that a later remake gave older functions, if its recipe claims them or it is their finished rival. A refresh mends them, after a `redo` with `--using`.

**Test:** `days_that_were_refreshed_while_a_fix_was_undone_are_half_rewritten_once_it_is_back`.

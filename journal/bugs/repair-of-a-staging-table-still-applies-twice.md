# A redo applied a change twice that had come by another run

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** The change had reached the source by a run of the same function into another table, or by an earlier run with
another text and other inputs but the same rows.

**Cause:** Only runs of the origin's own table were followed, and an earlier one counted by its function or by the marks of its
inputs.

**Fix:** Each function run is [listed under its digest](../ancestry.md#where-a-function-was-applied), and every table that has one
is followed. An earlier run from the same source into the same table counts whatever its text and marks. Neither counts where it
lay behind the origin's rows already.

**Test:** `a_redo_does_not_read_the_change_that_its_function_made_in_another_table`,
`a_redo_may_read_as_much_of_its_functions_change_as_its_run_did` and
`a_rerun_with_another_text_has_the_change_of_the_run_before_it`. All failed without the fix.

**Cost:** One small record for each run. A function that changes nothing, such as `select * from t`, is not told from others: once
one such copy is published as `t`, a redo of another is refused, and `run` does it. Two texts in two tables are two functions.

# A run of some blocks doubled a total's keys after a publish, or as time passed

**Found by:** an independent test of refresh.

**How it showed:** Each key had two rows, and runs read them.

**Cause:** The check for changed input compared only versions of one table. It saw neither a table that had taken the source's
name, nor the clock.

**Fix:** It compares the rows of such a successor, and the recorded `now()`.

**Test:** In `stages::unfinished`, `an_edited_function_cannot_double_rows_after_a_publish_over_its_source` and
`a_run_of_some_blocks_cannot_double_rows_that_move_with_the_clock`.

**Cost:** None.

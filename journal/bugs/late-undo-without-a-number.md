# A held-up undo without `seq` undid later commands

**Found by:** An independent test of the fixes to requests.

**How it showed:** A program's rollback had a key and no `seq`. It arrived after a `resume`, and brought the old rows back.

**Cause:** Such a submit gets its number on arrival, so it looked newer than every resume and undo.

**Fix:** It may have been sent at any time, so it is refused wherever the time would matter: if its run has been resumed or
rolled back, or the table restored since that run. Refusing it after any later undo would be simpler, but rollbacks of
different runs give the same rows in any order. A run or restore without `seq` had a like gap: blocks that a rollback had
emptied counted as never written. They now count as written, as the docs said.

**Test:** `an_undo_without_a_number_undoes_no_command_that_may_have_come_after_it` and
`a_run_without_a_number_does_not_fill_blocks_that_a_rollback_has_emptied` failed without the fix.
`rollbacks_of_different_runs_need_no_number` holds what must still be accepted.

**Cost:** In those cases a program must reserve a `seq`, as the docs have asked since 0.2.0.

# A refused undo asked for a redo that did not help

**Found by:** An independent test of tables' history.

**How it showed:** The run that was due had been superseded. If it was an update, the printed `redo` applied it to the rows
to undo. A restore stayed refused, since it undoes that redo too.

**Cause:** One hint served every case.

**Fix:** In those two, the hint is to roll that run back too, and redo it last.

**Test:** `an_undo_asks_for_no_redo_that_would_read_the_rows_to_undo_or_go_with_them`. It failed without the fix. It follows
the hint.

**Cost:** None.

# A repair superseded a running fix

**Found by:** An independent test of tables and undo.

**How it showed:** `verify` printed a `redo` of the buggy run while its fix was at work. The fix ended done, with the
bug left in.

**Cause:** A redo was an unrelated, newer run.

**Fix:** A redo is refused where a newer standing run has yet to write. `verify` adds `--repair RUN`, which is refused
once another run has written there. With no `--blocks`, a redo replaces no newer run's rows.

**Test:** `a_redo_takes_no_newer_runs_place_unasked`. It failed on the earlier logic.

**Cost:** A stopped newer run must be finished, rolled back or closed before an older one is redone on its blocks.

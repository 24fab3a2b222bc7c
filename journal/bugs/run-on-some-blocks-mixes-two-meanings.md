# A run on some blocks mixed two meanings of its SQL, unmarked

**Found by:** A search for the same mistake as in [the repair of an older run](repair-of-an-older-run-has-a-new-meaning.md).

**How it showed:** An earlier release made a table with SQL whose meaning has changed. `rebundle run` with the same text, on some of its
blocks or on new ones, left the other blocks with the old meaning, and nothing was marked.

**Cause:** A run that names its blocks may give them any function, so the catalog did not compare it with the rows beside them.

**Fix:** Blocks are stale where the same function has since been run in their table, and the two runs share no meaning. The mark holds up no run.
A refusal would stop the daily extension of many sound tables, since the SQL of releases before 0.3.0 counts as changed unless it has only listed forms.

**Test:** `a_run_of_sql_with_a_new_meaning_marks_the_blocks_that_keep_the_old_one`. It failed without the fix.

**Cost:** Such a table of a release before 0.3.0 may be marked though its rows are the same. A redo of those blocks ends that.

# A redo after a publish wrote another table

**Found by:** An independent test of tables and undo.

**How it showed:** After `publish t_v2 --as t`, one redo made a new `t_v2`, and another overwrote `t` with the old
function.

**Cause:** `redo` used the name that its run had been sent with.

**Fix:** It asks for the name that the table has now, and the catalog checks the table's ID at the open.

**Test:** `a_redo_finds_its_tables_under_the_names_that_they_have_now`. It failed on the earlier logic.

**Cost:** One more request. A redo into a dropped table needs `--into`.

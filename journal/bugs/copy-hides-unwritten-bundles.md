# A copy hid the bundles that a run had left unwritten

**Found by:** an independent test of refresh.

**How it showed:** A join to a copy of a table whose first bundle had failed lost two thirds of its rows, and exited 0.

**Cause:** Only the runs of the table that is read whole were looked at.

**Fix:** The check follows bundled sources, for the blocks that each table asked for and lacks.

**Test:** In `stages::unfinished`, `a_copy_does_not_hide_what_a_run_has_left_unwritten`.

**Cost:** A run that reads a table whole reads the histories of the tables behind it when it opens.

# The hint for a table with a gap offered to resume a closed run

**Found by:** A review of the hints for half-rewritten tables.

**How it showed:** A function that read an unfinished table whole was refused with `rebundle resume`, even once that run had been closed.

**Cause:** The hint did not look at the run's state.

**Fix:** It offers a resume only while the run is neither done nor closed.

**Tests:** `rebundle/tests/cluster/stages/unfinished.rs`.

**Cost:** None.

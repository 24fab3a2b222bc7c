# An older scheduler got past the catalog by starting again

**Found by:** An independent test of restores.

**How it showed:** A trial whose `catalogs` named the original's halted at first, and closed the original's runs after some
restarts.

**Cause:** Only versions were compared, and each start that halted wrote some.

**Fix:** The state must also descend from the term that the other node saw.

**Test:** `an_older_scheduler_closes_no_run_however_often_it_is_started`.

**Cost:** None.

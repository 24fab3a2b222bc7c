# A stopped refresh lost rows that move with the clock

- **Found by:** An independent test of refresh.
- **How it showed:** A refresh of latest rows up to `now()` failed in one bundle. A run then counted too few keys, and ended done.
- **Cause:** Bundles were compared only by the tables that they had read.
- **Fix:** They are compared by their `now()` too. The earlier run is the one to replace, whichever time is earlier, so one refresh ends the mark.
- **Test:** `a_stopped_refresh_leaves_rows_that_move_with_the_clock_half_rewritten`
- **Cost:** No run reads such a table while a refresh has committed only part of it.

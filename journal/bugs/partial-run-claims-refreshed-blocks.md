# A run on early `--blocks` took over a table that refreshes had grown

**Found by:** An independent test of refresh.

**How it showed:** An update in two halves was applied twice to the second half.

**Cause:** The table was taken to end where users' runs did.

**Fix:** A run claims beyond its `--blocks` only if a source has nothing later. A gap in the source just after the run used to
count as its end too.

**Test:** `an_update_in_two_halves_is_applied_once`.

**Cost:** Such a run of another function leaves later blocks to `--using`.

# `--using` lost its update, overwrote a later fix and outlasted a rollback

**Found by:** Independent tests of refresh and of access.

**How it showed:** If it stopped after its first step, new blocks lacked the update for good. A fix that was run during its check
was overwritten. A rollback of the run that it named left its rows.

**Cause:** It was one ordinary run for each step, numbered when it opened.

**Fix:** It stores one [choice](../claims.md), at the place in the order where the refresh was accepted. Ordinary remakes fill it.

**Test:** `a_choice_goes_with_the_run_that_it_names`, and the oracle of refreshes.

**Cost:** It refuses a run that is undone or has committed nothing, and leaves no run of its own to roll back.

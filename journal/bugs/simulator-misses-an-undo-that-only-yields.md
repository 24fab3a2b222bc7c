# The simulator missed an undo that yielded every bundle

**Found by:** The simulator, on one of 100,000 new seeds (2003715).

**How it showed:** A rollback was done with every bundle superseded. The rollback of the newer run then left a bundle empty,
where the oracle wanted the first run's rows.

**Cause:** The oracle was wrong. It took an undo to count only once a job with the manifest `Restore` had settled, and these
had `Yield`. The docs say that any settled bundle counts, and the catalog does so.

**Fix:** The oracle counts any settled job of an undo.

**Test:** That seed, which passes now, and `a_rollback_that_only_yields_to_a_newer_run_still_counts`.

**Cost:** None.

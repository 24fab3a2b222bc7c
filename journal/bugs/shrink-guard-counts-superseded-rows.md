# The shrink guard counted rows that would never land

- **Found by** an independent test of tables.
- **Showed:** a run with a typo was accepted after a newer run had written nine of its ten bundles. It cut the tenth from 1,000 rows to 20.
- **Cause:** the newer run's bundles were left out of the old rows, but not out of the new ones.
- **Fix:** the scheduler sends its rows by bundle, and the catalog leaves newer runs' bundles out of both sides. See [the guard](../shrink-guard.md).
- **Tests:** `rows_made_for_a_newer_runs_bundles_do_not_count` at the catalog, and `a_late_run_is_judged_only_by_the_bundles_that_are_left_to_it` on a cluster.

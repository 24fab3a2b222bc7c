# The guard of moved rows refused sound refreshes

**Found by:** an independent test of refresh.

**How it showed:** A total that two runs had filled failed its first refresh after each append, with doubled keys, depending on
which pass came first. A cluster test failed now and then for that. No fix that dropped rows could reach a running sum with
`--blocks`.

**Cause:** The guard took every staged function for one whose rows move, and every bundle that the table lacked for one that it
would never get.

**Fix:** It leaves out the bundles that other passes can make, the blocks before the run's `--blocks`, and functions whose plan
keeps rows in their blocks.

**Test:** In `stages::unfinished`, `rows_may_move_to_a_bundle_that_another_pass_of_the_refresh_writes` and
`a_fix_that_drops_rows_reaches_a_running_sum_of_some_blocks`.

**Cost:** None.

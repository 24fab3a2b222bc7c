# A function that filled the scratch disk took minutes to fail

**Found by:** An independent test of [sharing the scratch disk](../sharing-scratch.md).

**How it showed:** Eight bundles that wrote without end failed in 15 s under 0.8.0. With smaller tasks giving way, only five had failed after four minutes.

**Cause:** Each task that gave way doubled its worker's rest, up to 30 s, and only a result ended that. So the run used about one try for each rest.

**Fix:** A function's own failure shows that the worker can run it, so its rests begin again at 2 s.

**Test:** `a_function_that_fills_the_disk_fails_without_long_rests_for_the_tasks_that_give_way`.

**Cost:** A worker that fails in both ways gets more attempts. Such a run is still slower than under 0.8.0, since only the largest task uses up a try.

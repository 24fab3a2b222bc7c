# A saturated store timed out every upload

**Found by:** An independent test of the cluster's limits.

**How it showed:** Twelve runs sent 240 MB for 96 MB of output, and committed a fifth of their bundles.

**Cause:** An upload had a fixed time for its size, though many shared the line. The scheduler's window counted no output, so it started as many again.

**Fix:** An upload is [given up only once it stands still](../giving-up-uploads.md). A task is charged for what its runs have been writing.

**Test:** `an_upload_is_waited_for_while_it_moves_but_not_for_ever`, `uploads_that_queue_in_buffers_together_are_waited_for_and_longer_after_each_miss`, `a_task_is_charged_for_what_its_runs_write`.

**Cost:** If a store falls silent for many uploads at once, they wait up to 160 s, and up to 17 minutes after three such misses in a row.

# A test's MinIO was killed ten seconds after its start

**Found by:** An independent review of the tests, which ran them 32 at a time on four busy cores.

**How it showed:** `gc_takes_garbage_and_spares_open_jobs_on_minio` waited two minutes for its catalog. In CI it takes nearly ten seconds.

**Cause:** MinIO dies with the thread that starts it. The test used one of `spawn_blocking`, which ends after ten idle seconds.

**Fix:** The test's own thread starts it. No other test or program starts such a child from a thread that ends early.

**Test:** By hand, MinIO was paused for 13 s in that test. It was dead by then without the fix, and the test passed with it.

# A prepared worker dropped a run's pins

**Found by:** An independent test of the operator's tools.

**How it showed:** A run pinned 2.0, and a worker with `python.interpreter` committed rows of 1.0.

**Cause:** That setting came before the lock.

**Fix:** The lock comes first. Without `uv`, the worker is unfit for that run.

**Test:** `a_run_gets_its_pinned_packages_whole_whatever_happens_to_the_node_or_the_index`.

**Cost:** None.

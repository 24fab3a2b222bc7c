# `query` could die of SIGSEGV after its last row

**Found by:** An independent test of the operator's tools.

**How it showed:** Twice in some thousands of queries, on a busy machine with glibc 2.36.

**Cause:** `shutdown_background` detaches threads as they end. `pthread_detach` then reads a descriptor on a stack of 64 MiB,
which is unmapped at once.

**Fix:** The command forgets its runtime, since it is about to exit. A slot makes the same call, where a crash costs only a retry.

**Test:** `a_query_leaves_its_runtime_running`.

**Cost:** None.

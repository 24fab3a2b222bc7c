# Denied new files used up a job's generations

**Found by:** An independent test of recorded bugs.

**How it showed:** After four minutes of denials, a run failed and could not be resumed.

**Cause:** Each denial of 30 s began the next of eight generations.

**Fix:** Only the first generation is made again unasked. A later one waits for `resume`.

**Test:** `a_store_that_denies_all_new_files_leaves_a_run_that_can_be_resumed`. It failed before the fix.

**Cost:** A denial of two to four minutes now needs a `resume`.

# A resumed run went back to a source that had been published over

**Found by:** An independent test under faults.

**How it showed:** It replaced a refresh's rows, which had the fix, and exited 0.

**Cause:** Only versions of one table were compared.

**Fix:** A run also fails where a later refresh has read another table under the same name.

**Test:** `a_resumed_run_does_not_go_back_to_a_source_that_was_published_over`.

**Cost:** It fails there even if both tables have the same rows.

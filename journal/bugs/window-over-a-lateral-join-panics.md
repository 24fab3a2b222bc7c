# Planning panicked on a tested window over a `LATERAL` join

**Found by:** The generated queries, before any release had it.

**How it showed:** `query` and the submit panicked with "split index should be <= len".

**Cause:** The merging of spellings found a window's outputs by its input's width, which was larger than the window's schema had
it.

**Fix:** They are its last columns, one for each call.

**Test:** `groups_and_windows_across_bundles_are_duckdbs`, at seed 100001.

**Cost:** None.

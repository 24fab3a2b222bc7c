# A lost load hides behind another chain (open)

**Found by:** An independent test of the fixes to imports.

**How it showed:** Each numbered load held the next blocks of two chains at near heights. One of ten blocks was missing. The import
passed, and a run erased its rows.

**Cause:** The other chain covers those blocks. The indexes that are probed have no holes, which is taken to show that nothing
is missing.

**Fix:** None was tried. Coverage would have to be kept for each chain.

**Test:** `known_issue_a_lost_load_of_two_chains_at_near_heights_is_refused`, expected to fail.

**Cost:** None.

# A deep retraction held the catalog's loop

**Found by:** A reading of the walks in the loop, and then a counter.

**How it showed:** Releasing a rerun read 1,213 records after 1,200 bundles were retracted, and 313 after 300.

**Cause:** The shrink guard read a census of each retracted bundle in the loop, and for a total every census of the import.

**Fix:** Both are long reads.

**Test:** `a_deep_retraction_costs_the_loop_no_more_than_a_shallow_one`.

**Cost:** Such a run waits for that read.

# A lost load hid behind another chain

**Found by:** An independent test of the fixes to imports.

**How it showed:** Each numbered load held the next blocks of two chains at near heights. One of ten blocks was missing. The import
passed, and a run erased its rows.

**Cause:** The other chain covers those blocks. The indexes that are probed have no holes, which was taken to show that nothing
is missing.

**Fix:** With several chains that shows nothing, so a skipped number among even parts is refused, as it is without indexes.
Among uneven ones it may have been empty, so only [a run over rows that had it](../censuses.md) is refused.

**Test:** `a_lost_load_of_two_chains_at_near_heights_is_refused`, and
`a_lost_load_among_uneven_ones_of_two_chains_erases_nothing`.

**Cost:** Sound loads of two chains that skip a number need `--allow-missing-shards` even if they have indexes.

# A resumed run put replaced rows back once a table behind its source was dropped

**Found by:** An independent review of this release's fixes.

**How it showed:** The run exited 0, with 2,000 replaced rows.

**Cause:** The search for stale input ended at a table that was gone.

**Fix:** All that was read of such a table is followed by its marks.

**Test:** `nor_does_it_if_a_table_behind_its_copy_is_dropped`.

# A mirror disowned its entry after a pause

**Found by:** An independent test of the fixes of mirrors.

**How it showed:** A table was replaced and collected while the mirror was off. Glue's entry was never mended.

**Cause:** An entry was ours only if its table's folder had metadata.

**Fix:** It is also ours if the state records that table as purged.

**Test:** `a_rest_catalog_is_kept_current_and_nothing_that_it_names_is_collected`

**Cost:** None.

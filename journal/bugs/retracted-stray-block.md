# A retracted stray block killed each catalog

**Found by:** An independent test of the HTTP API.

**How it showed:** After a row with a time for its block had been retracted, each later total took all the memory of the catalog.

**Cause:** A check walked all 1.7 billion bundles of the retraction.

**Fix:** It walks only those that the table has read.

**Tests:** `a_total_does_not_walk_up_to_a_retracted_stray_block`.

**Cost:** None.

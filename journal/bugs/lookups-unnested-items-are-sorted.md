# A run sorted the unnested items of a lookup

**Found by:** An independent test of fixes, as a lead.

**How it showed:** `array_agg` over the items of `[3, 1, 2]` gave `[1, 2, 3]` in a run, and kept their order in `query`.

**Cause:** A side that every slot computes is sorted by its values, so that all get the same rows.

**Fix:** Calls that name no order are first given the places of their items.

**Test:** `a_list_of_a_lookups_unnested_items_keeps_their_order`

**Cost:** None.

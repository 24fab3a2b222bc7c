# Lists without any items failed their bundle

**Found by:** An independent test of SQL.

**How it showed:** A batch in which every list of text or bytes was empty or null failed with a panic. 0.1.0 stored such
rows.

**Cause:** The digest's fast paths read the first item of an array to learn its width.

**Fix:** Hashing no rows returns at once, for every type. No digest changes.

**Test:** `lists_and_maps_of_any_type_may_have_no_items`, which panicked without the fix.

**Cost:** None.

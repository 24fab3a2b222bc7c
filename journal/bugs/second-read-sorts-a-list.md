# A second read of a `WITH` sorted its lists

- **Found by:** An independent test of this release's fixes.
- **How it showed:** A path that was unnested and collected again came out sorted by value.
- **Cause:** Ties were broken by values alone.
- **Fix:** Items bring their places along, and those count first. Equal lists in one group are interleaved.
- **Test:** `items_keep_their_order_in_a_with_that_is_read_twice`.

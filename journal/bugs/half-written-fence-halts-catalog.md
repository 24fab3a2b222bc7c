# A half-written fence halted the catalog

- **Found by:** An independent test of the core.
- **How it showed:** A catalog was killed while it wrote its fence, and a later one said that the state was damaged.
- **Cause:** MinIO lists and serves such an object, and removes it seconds later. By then the next fence stands behind
  it, so the log has a hole.
- **Fix:** A hole that no later write shows to have held one is filled with a fence. A real loss at the log's end shows
  in the data bucket's marks.
- **Test:** `cut_off::a_half_kept_fence_that_is_lost_behind_the_next_one_halts_nobody`. It failed before the fix.
- **Cost:** None.

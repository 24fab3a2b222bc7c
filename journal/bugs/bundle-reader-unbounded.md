# A reader's batch killed its slot

**Found by:** An independent test of Python functions.

**How it showed:** Rows of 30 KB that repeat made one batch of 470 MiB.

**Cause:** Batches were bounded by their views, and each value was then copied out.

**Fix:** They are halved until their values take 12 MiB.

**Test:** `a_bundles_reader_gives_wide_rows_in_small_batches`.

**Cost:** One pass over the views.

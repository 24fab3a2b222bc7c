# A small frame killed its slot

**Found by:** An independent test of Python functions.

**How it showed:** `explode` repeated a wide value, and the slot ran out of memory.

**Cause:** Slices were sized by buffers, which views share.

**Fix:** They are halved until their values take 4 MiB.

**Test:** `a_wide_value_that_rows_share_crosses_in_slices`.

**Cost:** The lengths of the views are summed at each halving.

# A unique hash was judged in the first step of a replay

**Found by:** An independent test of refresh.

**How it showed:** A hash that an update brought in twice was committed. One that only an update added blocked every refresh.

**Cause:** Keys without the block column were put to the first function alone.

**Fix:** They are traced through all steps, and judged in each source of the last one's column.

**Test:** `a_unique_hash_is_judged_in_every_source_that_an_update_takes_it_from`.

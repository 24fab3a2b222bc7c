# 256-bit numbers in a stored map became bytes

**Found by:** An independent test of the Trino dialect.

**How it showed:** In the next Trino model, `max` of -5, 7 and 300 was -5.

**Cause:** A map's key and value got no mark, and none was read.

**Fix:** They are marked and read like the fields of a struct, in both dialects.

**Test:** `two_trino_models_give_what_one_with_a_with_gives`, `a_map_keeps_its_numbers_in_the_default_dialect`. Both failed on the code before the fix.

**Cost:** None.

# A pivot of many sums killed its slots

**Found by:** An independent test under stress.

**How it showed:** 200 sums over 600,000 narrow rows killed every slot.

**Cause:** All arguments were computed for a step's 131,072 rows at once.

**Fix:** Expressions get at most 16 MiB at once, and give at most a million values.

**Test:** `a_pivot_of_many_sums_fits`.

**Cost:** None.

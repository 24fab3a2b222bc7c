# A hash that a table never had blocked its refresh

**Found by:** An independent test of refresh.

**How it showed:** The first function left out a repeated hash, and an update was keyed by that column.

**Cause:** The hashes were judged in the source's whole column.

**Fix:** Where that repeats one, the first step's own output is indexed. A hash that only an update leaves out, or a key that also reads another table's hashes, is still judged in the sources.

**Test:** `a_hash_that_the_first_function_leaves_out_holds_up_no_update`.

# `IN` as a value could not spill

**Found by:** An independent test of the limits.

**How it showed:** `tx_hash IN (SELECT ...) AS flag` over a million rows failed for memory.

**Cause:** It is a join that knows nulls, and the second try replaced only the one of `NOT IN`.

**Fix:** That try makes it a plain join too, and asks separately whether the list is empty or has a null. Over a whole bundle, a
correlated one is divided by the keys that tie it. The check of hashes no longer counts as a list that may vary, which had kept `NOT IN` by hash from spilling. The query as it was reported is refused until its subquery leaves out null hashes, since
[one null counts in every bundle](not-in-misses-null-hash.md).

**Test:** `in_as_a_value_spills`. It failed on the code before the fix.

**Cost:** The list is read twice.

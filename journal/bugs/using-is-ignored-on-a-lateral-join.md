# `USING` was ignored on a lateral join

**Found by:** An independent test of the changes to SQL.

**How it showed:** `JOIN LATERAL (...) q USING (k)` stored every pair, as did `NATURAL`.

**Cause:** DataFusion rebuilds a correlated join from its other conditions, and drops its keys.

**Fix:** Where the right side is correlated, the keys become conditions, as with `ON`.

**Test:** `the_key_of_a_lateral_join_is_compared`.

**Cost:** None.

# `NOT IN` was refused though its list left out nulls

**Found by:** An independent test of the clients.

**How it showed:** With a join, an `IN` or `QUALIFY` in the subquery, the hint asked for the filter that was there. `CASE WHEN hash IN (...)` was refused too.

**Cause:** [The proof](not-in-misses-null-hash.md) did not follow a filter that had been pushed below such nodes, nor ask how the answer is used.

**Fix:** It looks through every kind of join, windows, sorts and `unnest`, and knows that keys and comparisons drop nulls. An `IN` that is only
tested for truth needs no proof.

**Test:** `what_is_tied_to_the_block_or_a_hash_is_accepted`. It failed on the code before the fix.

**Cost:** None.

# Two ordered `array_agg`s had no plan

**Found by:** The generator of Trino queries, once in 20,000. With two such calls in every group, it was three in 1,935.

**How it showed:** A run was refused with "no plan was found", while `query` answered. One call's order was a constant, or followed from the group's keys.
The default dialect did the same with `DESC NULLS LAST`.

**Cause:** We sort such an aggregate's input by group, so that it never spills. DataFusion then works out anew which order the calls would like, and chose one that
our sort did not give. The calls can sort for themselves, but its last check takes the wish for a need.

**Fix:** The sort is put in only if that check passes.

**Test:** `aggregates_whose_order_follows_from_the_keys`.

**Cost:** Such an aggregate stays DataFusion's own, which needs more memory to spill.

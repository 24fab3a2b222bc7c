# Keys that the submit cannot compute are refused, though WHERE leaves the repeated hash out

**Found by:** An independent test of the changes to SQL.

**How it showed:** With a zero hash in two bundles, a recursion, a `random()` sample and a division by zero outside `--blocks` were
refused. The hint said to leave the hash out with `WHERE`, which they did.

**Cause:** The [second pass](hash-in-two-bundles.md) cannot compute these keys, and reported that as a repeated hash.

**Fix:** Only of the words. The refusal names the recursion, the random draw, or the blocks that fail and their error. Its hint is
to add the block column to the keys, which needs no check.

**What is left:** They are still refused. To accept them unchecked could give wrong rows. A fix would compute a superset of the
keys, without the conditions that vary or fail. That is sound only below operators for which more input never gives less output,
and has not been tried. `known_issue_a_hash_that_is_left_out_refuses_keys_that_cannot_be_computed` shows it.

**Test:** `keys_that_cannot_be_computed_are_refused_with_the_cause_and_a_way_on`.

**Cost:** None.

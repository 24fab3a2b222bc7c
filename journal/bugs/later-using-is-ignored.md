# A second `--using` was ignored

**Found by:** An independent review of the new rule of claims.

**How it showed:** It exited 0, and new blocks got the first one's function.

**Cause:** A choice covered only unknown blocks, and the first had left none.

**Fix:** A choice also covers the blocks of an earlier one that are not made yet. Choices are ordered by their refreshes' acceptance, so two cannot take turns. An update that only an earlier choice brought goes with it.

**Test:** `a_later_choice_takes_the_blocks_that_an_earlier_one_has_not_made`.

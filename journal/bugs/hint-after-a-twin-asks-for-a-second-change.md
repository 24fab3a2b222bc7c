# The hint after a crossed twin asked for a second change

**Found by:** An independent test of the fixes to tables' history, and a review of the two rules for twins.

**How it showed:** Two runs of one update crossed. The error said that the rows had the change, and the hint beneath it asked for
a new run on those blocks, which applied it twice. If the older twin had committed elsewhere before the newer was sent, the sound
bundle was also marked half rewritten.

**Cause:** The hint did not look at the cause. The mark judged twins by the table's versions, and the error by the bundle's basis.

**Fix:** One rule, by the basis, serves the error, the mark and the blocks that the web page offers. The hint leaves those blocks
out, or says that nothing is left to do.

**Test:** `the_hint_of_an_update_that_its_twin_has_crossed_asks_for_no_second_change` and
`an_older_twin_that_had_begun_elsewhere_leaves_no_mark`. Both failed without the fix.

**Cost:** None.

# A table that was made anew erased rows below it

**Found by:** An independent review of this release's fixes.

**How it showed:** `m` was dropped, and made from an export with equal counts and nulls. The refresh of `select * from m where v >
0` lost a quarter of its rows.

**Cause:** A table below trusted that any table between had compared a move. A new one has no rows to compare.

**Fix:** It trusts only the table that it read, or one that was published over it. A target records the undos that left its
bundles absent, which end the trust too. Without it, a move must also keep the rows below.

**Test:** `a_table_that_is_made_anew_hides_no_nulls_from_those_below`, and
`a_fix_that_is_published_after_a_move_blocks_no_table_below` for its sound neighbour.

**Cost:** A table that is dropped, and made with a narrower filter from another export, blocks its readers until that export is
vouched for.

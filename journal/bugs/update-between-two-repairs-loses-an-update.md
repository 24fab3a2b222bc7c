# An update between two repairs lost an earlier update

**Found by:** An independent test of tables' history.

**How it showed:** `verify` printed two repairs. Another update between them was accepted and erased the mark, and the second
repair was refused.

**Cause:** Any update may read what a stopped one has left, to finish it. Rows that a repair has taken back looked the same.

**Fix:** Where the update had committed, only its own function may go on. The refusal prints the repair.

**Test:** `a_bundle_that_was_left_half_repaired_is_marked_until_its_update_is_redone`. It failed without the fix.
`an_undo_goes_back_to_the_repairs_of_updated_rows` finished such a repair with another function, and now uses the same one.

**Cost:** None.

# A recurring update between two repairs hid the loss of the first

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** An update was run again on the whole table between two repairs. One bundle then had its change once, and
the others twice.

**Cause:** Any run of the same function was taken to finish the repair.

**Fix:** Only one on just the blocks that lack the change does.

**Test:** `a_bundle_that_was_left_half_repaired_is_marked_until_its_update_is_redone`. It failed without the fix.

**Cost:** None.

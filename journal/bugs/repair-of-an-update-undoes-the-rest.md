# Repairing an update undid it elsewhere

**Found by:** An independent test of the operator's tools.

**How it showed:** The `redo` that `verify` printed for an update was refused, and its hint rolled the whole update
back.

**Cause:** `verify` knew only the last maker.

**Fix:** It prints a repair for each run in the basis, from the whole write up. A repair is as old as its origin, so the
bundle shows as half rewritten until the last has run.

**Test:** `each_update_is_replayed_on_the_patch_that_it_read`. It failed on the earlier logic.

**Cost:** None.

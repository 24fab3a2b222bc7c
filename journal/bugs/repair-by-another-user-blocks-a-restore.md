# An operator's repair blocked an analyst's `restore --to`

**Found by:** A review of the fixes to tables' history.

**How it showed:** Once the operator had repaired an analyst's run, she could roll that run back, but not restore the table to an earlier one.

**Cause:** A restore checked the owner of each later run, repairs too.

**Fix:** A repair is undone only with its run, so that run's owner decides.

**Test:** `a_restore_undoes_the_repairs_that_others_made_of_its_senders_runs`. It failed without the fix.

**Cost:** None.

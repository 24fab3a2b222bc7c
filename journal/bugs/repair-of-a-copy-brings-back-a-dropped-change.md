# A copy's repair brought back a change that was dropped

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** A table changed after it was copied, and was dropped so that the copy could be published. The copy's
repair read its last version.

**Cause:** The version that was read was used only if the present one had the run's own change.

**Fix:** It is also used if a table that has lost its name has changed since. If that version has expired, the repair is
refused.

**Test:** `a_repair_does_not_bring_back_a_change_that_was_dropped`. It failed without the fix.

**Cost:** None.

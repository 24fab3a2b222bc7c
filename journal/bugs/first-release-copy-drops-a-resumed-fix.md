# A copy that 0.1.0 made can drop a fix that was resumed (open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A fix was cancelled, `t` was copied, and the fix was resumed. `publish` took the copy.

**Cause:** `read_in_format_1` takes the bundles that a run has now for those that it had when the copy read them.

**Fix:** None yet. A run that swapped a bundle in after the version that the copy read should not count as read.

**Test:** `known_issue_a_copy_of_format_1_lacks_a_fix_that_was_resumed`.

**Cost:** None.

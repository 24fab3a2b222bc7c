# A resumed undo left refreshed rows of the run that it undid

**Found by:** An independent test under faults.

**How it showed:** It was cancelled while queued, a daily job went by, and it then ended `done`.

**Cause:** Its bundles were chosen at its open.

**Fix:** `resume` refuses an undo that would now need other bundles.

**Test:** `an_undo_is_not_resumed_once_a_refresh_has_made_more_of_its_rows`.

**Cost:** It has to be submitted again.

# A held-up undo without `seq` undoes later commands (open)

**Found by:** An independent test of the fixes to requests.

**How it showed:** A program's rollback had a key and no `seq`. It arrived after a `resume`, and brought the old rows back.

**Cause:** `reservations::check` orders an undo against resumes and other undos only if it has a number.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.

# A late rollback counted after it had been repeated and taken back

**Found by:** An independent test of the core.

**How it showed:** A proxy held `rollback fix`. Its sender repeated it, and rolled that back. The first then arrived and
committed nothing, but one superseded bundle made it count. `fix` was undone with its rows in place, and the next rollback
brought the buggy rows back.

**Cause:** An undo was let in behind later ones, and judged bundle by bundle. But it changes which runs stand in all its
bundles at once.

**Fix:** An undo is refused if one that was sent later shares a bundle with it. The scheduler already refused it while that
one was at work.

**Test:** `a_late_undo_does_not_take_a_run_that_was_undone_and_brought_back`. It failed without the fix.

**Cost:** None.

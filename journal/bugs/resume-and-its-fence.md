# `resume` gives up in a takeover, and a refused one stops a rollback (open)

**Found by:** An independent test of the fixes to requests.

**How it showed:** While the catalog changed hands, `resume` exited 4 at once. One that was refused still made a rollback on
its way fail.

**Cause:** `give` in the scheduler asks the catalog for a fence once, and before it checks the order.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.

# `resume` exited 0 and tried nothing

**Found by:** An independent test of tables and undo.

**How it showed:** After eight generations, `resume` of a rollback was accepted and did nothing.

**Cause:** A run counted as resumable whatever it had left.

**Fix:** A run that ends with no bundle that could be tried again is closed, so `resume` is refused and says to submit
it again. One that 0.2.0 left so takes one more idle resume first.

**Test:** `each_resume_of_a_rollback_tries_its_failed_bundles_in_their_next_generation`. It failed on the earlier logic.

**Cost:** None.

# A refresh attached to another user's, or shared a run's ID

**Found by:** An independent test of access.

**How it showed:** Two teams' jobs had one ID, and the second exited 0 with a stale table. A refresh was accepted under the ID of
a run that was being checked. A refused run kept `cancel` from finding a refresh.

**Cause:** Only the bodies were compared, and runs and refreshes each had their own turns.

**Fix:** A request attaches only with the same user and rights. A refresh waits for the check of a run with its ID. `cancel` also
looks for a refresh after a conflict.

**Test:** `another_users_request_does_not_attach_to_a_refresh`.

**Cost:** None.

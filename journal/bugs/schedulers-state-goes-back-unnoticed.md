# The loss of only the scheduler's state went unnoticed

- **Found by:** A review of what the first fixes for restores had left open.
- **How it showed:** The scheduler's state lost its last writes with every node stopped. Accepted runs were gone, and
  nothing halted.
- **Cause:** Only the catalog marked its changes in the data bucket.
- **Fix:** Both roles do.
- **Test:** `anchors::a_state_that_lacks_one_change_halts_until_it_is_accepted_and_that_works_once`, for both roles. It
  failed before the fix.
- **Cost:** One more PUT in series with each of the scheduler's changes. See [restores](../restores.md).

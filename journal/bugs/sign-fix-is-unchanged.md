# A fix of a sign counted as no change

**Found by:** An independent test of SQL.

**How it showed:** A decoder was fixed from `to_uint256` to `to_int256`. The bytes were equal, so a table made from the
wrong numbers was not stale.

**Cause:** Digests leave number types out.

**Fix:** A swap compares the two makers' number types, and counts a difference as a change of rows. The files are still
kept, and the run's status counts them as `unchanged`.

**Test:** `the_same_bytes_as_other_numbers_are_changed_rows`. It failed on the earlier logic.

**Cost:** One more record read for each earlier maker in a request.

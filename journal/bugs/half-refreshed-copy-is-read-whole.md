# A half refreshed copy of a total was read whole

**Found by:** an independent test of refresh.

**How it showed:** A plain function of latest balances failed in one bundle during a refresh. Its other bundles committed, and a
total over it miscounted the holders with exit 0.

**Cause:** Only a table's own function counted as moving rows.

**Fix:** Where a source's rows move, a bundle that a refresh has left with older input is a gap for runs that read the table, or a
copy of it, whole.

**Test:** `stages::unfinished::a_half_refreshed_copy_of_a_total_is_not_read_whole`.

**Cost:** None.

# A resumed run undid what a refresh had read by another way

**Found by:** Independent tests of the cluster and of refresh.

**How it showed:** A fix or reorg reached the table through another table, or under another name. The resumed run put the old rows back, and exited 0.

**Cause:** Only inputs that the run and the remake shared, by ID or name, were compared.

**Fix:** A run that is older than the remake also fails where one of its other inputs has changed since. That may be after the remake too, in which case a rerun is needed for nothing.

**Test:** `a_resumed_run_does_not_undo_a_change_that_a_refresh_read_by_another_way`.

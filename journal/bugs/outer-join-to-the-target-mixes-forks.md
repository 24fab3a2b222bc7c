# A `LEFT JOIN` to its own target gave new rows the orphans' values

**Found by:** An independent review.

**How it showed:** After a reorg, `logs LEFT JOIN t` into `t` exited 0 with two forks in one row.

**Cause:** Any target that the plan did not require counted as upserted.

**Fix:** The target must have an arm of its own, and give no joined column that only it has. Otherwise it is refreshed first.

**Test:** `an_outer_join_to_the_target_gives_the_new_fork_no_orphaned_values`.

**Cost:** An update in Python waits for that refresh too.

A `FULL JOIN` was [mended later](upsert-keeps-orphaned-values.md).

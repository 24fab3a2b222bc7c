# An upsert by `FULL JOIN` kept orphaned values

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** After a reorg without hashes, `coalesce(t.x, l.x)` gave the new fork's rows the old one's values. The other
order does so wherever the new value is null.

**Cause:** Only a column that the target alone fed counted as joined.

**Fix:** Any column that a join may fill from the target counts. Each retraction records how far its blocks came again unchanged,
so that a daily overlap blocks no upsert.

**Tried:** Letting any join to an older table pass after such an overlap. An independent review found forks that the comparison
missed, so only upserts do: `a_join_to_an_older_table_waits_for_a_fork_in_a_widened_column_or_in_a_time`.

**Test:** `an_upsert_that_may_keep_its_targets_values_waits_for_the_refresh_only_after_a_reorg`.

**Cost:** After a real reorg, such an upsert waits for the refresh, as it does with hashes. Each `--from-block` without hashes
compares up to 10,000 blocks' rows.

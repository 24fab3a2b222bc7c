# An upsert by `FULL JOIN` kept orphaned values

The rule that is described here has been replaced by that of [doubts.md](../doubts.md).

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

## By `--replace`, or in a deadline

An independent review found two more ways. A `--replace` without hashes recorded nothing. Its rows are now compared too, and a change
that begins within the last 1,000 blocks is recorded as a revision. That may be a correction, so it holds up only joins to a run's own
target, until that is refreshed. And `expires_at` counted as an extraction's stamp, which names of deadlines no longer do. The tests are
`an_upsert_waits_for_the_refresh_if_a_replacement_changes_only_the_last_blocks` and `an_upsert_waits_for_a_fork_in_a_deadline_and_not_for_a_new_stamp`.

Still open: a fork that shows only in `updated_at` has the files of a daily overlap. Files that were overwritten in place are compared by their counts alone.

# A second chain hides a missing shard

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Raw logs of two chains were imported together, and one lacked its last shard. A run replaced a target's
rows with fewer.

**Cause:** Holes in `log_index` are counted by block over all files.

**Fix:** None yet. They should be counted by chain.

**Test:** `known_issue_another_chain_does_not_hide_a_missing_shard`, expected to fail.

**Cost:** None.

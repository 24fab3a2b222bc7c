# A pruning passed while another source lagged

**Found by:** An independent review of the checks on pruning.

**How it showed:** `t` joined `logs` to `txs`, which ended at block 1,000. `declare logs --keep-from 2000` passed. Once `txs` caught up, `t` was blocked, and lacked blocks 1000:2000.

**Cause:** The source was taken to have ended for good. A gap in it passed in the same way.

**Fix:** The pruning is refused if a table claims blocks that are going, and another of its sources has yet to get them. `--blocks` on that source says that it has no rows there, and `--skip-gaps` gives up its gaps.

**Tests:** `a_pruning_waits_for_another_source_that_lags_or_has_a_gap` and those after it, in `cluster/refresh/pruning/readers.rs`.

**Cost:** Beside a source that has ended, a pruning needs that source's `--blocks`.

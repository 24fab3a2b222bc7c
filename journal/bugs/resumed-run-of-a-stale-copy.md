# A resumed run undid a refresh, by way of a stale copy

- **Found by:** An independent test of refresh.
- **How it showed:** A stopped run read a copy of the logs. An append or a `--replace` reached its table by a refresh, but not the copy. The resumed run
  set a total back, doubled latest rows, or put an orphaned fork back, and exited 0.
- **Cause:** Only changes to the run's own inputs counted.
- **Fix:** `lineage/lag.rs` finds what is stale behind those inputs, and compares it with all that is behind a later remake: rows, blocks that a table
  which is read whole has yet to get, and `now()`. The run fails in the bundles that it would set back.
- **Tests:** `refresh::stale_copies`.
- **Cost:** A request that commits over a later refresh's rows reads the lineage of the run's sources.

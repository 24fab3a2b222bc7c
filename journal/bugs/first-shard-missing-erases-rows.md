# A missing first shard was not seen

**Found by:** An independent test of imports.

**How it showed:** An unsorted export without `data_0` was imported, and a rerun erased its rows.

**Cause:** Holes were sought only between the lowest number and the highest, since some writers count from 1.

**Fix:** A series that starts late is refused if it lacks as much of `log_index` as the first parts would hold. Raw logs are judged
so under any names, which finds a missing last shard too.

**Test:** `a_missing_shard_is_seen_whatever_else_the_names_hold_and_wherever_it_was`.

**Cost:** Unsorted raw logs that were filtered by about one file's share, and by under 30%, need `--allow-missing-shards`.

# A whole export of raw logs was refused

- **Found by:** An independent test of the clients.
- **How it showed:** It was said to lack a file if `log_index` counted from 1, or if a filter had dropped 1% of the logs of
  50 shards.
- **Cause:** Indexes were taken to start at 0. The share of lacking logs was underestimated, so a quarter of a shard had to
  count as one.
- **Fix:** If no block has a 0, they start at 1. Only the logs before each block's last are counted, which gives the true
  share. It must be two thirds of the smallest shard that is there.
- **Test:** `raw_logs_that_count_from_one_or_lack_less_than_a_shard_are_whole`. It fails without the fix.
- **Cost:** A last shard that is much smaller than all the others can be lost unnoticed. Its loss leaves the same rows as
  such a filter.

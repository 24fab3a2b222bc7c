# Raw logs did not show one shard of two, or a small last one

**Found by:** An independent test of the clients.

**How it showed:** Such an export was imported with exit 0.

**Cause:** Only the share of logs that were lacking was looked at, and a filter can leave the same: about half of mainnet's logs are transfers.

**Fix:** Two more signs are read.

- A lone first part is refused if it has half of the logs of each block, as nearly as dealing them out would leave. On 51 blocks of
  mainnet, filters by event or contract that keep half had 5.6 to 14.7 times a coin's variance, and a random half had 0.85. The limit is 1.5.
- If all files have the same round number of rows, their writer cut them at a limit, so any share up to one file's is a lost last one.

What stays unseen is in [the open bug](uncounted-last-shard-erases-rows.md).

**Test:** `raw_logs_show_one_shard_of_two_and_a_small_rest_after_full_files`. It fails without the fix.

**Cost:** Two columns of each lone first part of raw logs are read. A random sample of half of the logs, named as a first part, needs
`--allow-missing-shards`. So does a slightly filtered export whose files all have the same round number of rows.

# Raw logs without their last shard were imported

- **Found by:** An independent test of the clients.
- **How it showed:** A rerun erased those rows with exit 0: after an append from the source's own folder, with several days
  or datasets in one folder, with three shards, with a folder for each shard, and with an index in hex text.
- **Cause:** The source's own files, and other datasets', counted as left out by `--only`. A folder was taken for one
  export, and one stretch of it was probed. A third was over the cap, and hex text was no number.
- **Fix:** Files are grouped into exports by their blocks, across folders that differ only in numbers, and each export is
  probed. Only a file that is named like its shards excuses it. The cap is 37%. One shard of two takes
  [another sign](half-or-rest-of-raw-logs-is-missed.md).
- **Test:** `raw_logs_show_a_missing_last_shard_whatever_else_their_folder_holds`. It fails without the fix.
- **Cost:** Two columns of up to 10,000 blocks are read for each export. Raw logs whose filter drops about one shard's share
  need `--allow-missing-shards`.

# An import of uploads over HTTP skipped the checks for shards

- **Found by:** An independent test of the clients, by reading.
- **How it showed:** Three uploads named as parts of four were accepted.
- **Cause:** Only the command can list a local folder, so the catalog left uploads to it.
- **Fix:** The catalog takes the uploads' names for their folder. The command, which has seen the real one, says that it has
  checked.
- **Test:** `uploads_whose_names_show_a_missing_shard_are_refused`. It fails without the fix.
- **Cost:** A program that leaves out an empty shard must list it, or pass `allow_missing_shards`.

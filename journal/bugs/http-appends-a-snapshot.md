# HTTP appended a snapshot's files

- **Found by:** An independent test of connectors.
- **How it showed:** An import with `append` added the files of a snapshot to those of another.
- **Cause:** Only the command refused it.
- **Fix:** The check of the listing does too.
- **Test:** `a_snapshots_files_are_not_appended_over_http`.

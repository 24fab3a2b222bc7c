# `export` refused a source whose bucket had been restored

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The files had new ETags and the right bytes. Runs and `query` read them, and `export` exited 2.
- **Cause:** It compared only ETags.
- **Fix:** It takes an upload whose digest is right, and checks any other file against the import's checksums.
- **Test:** `files_that_were_restored_under_other_etags_are_sound`.
  Seen to fail without the fix.
- **Cost:** A file that was imported in place is read twice.

# After a second restore a run read another import

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An older backup was restored and a source imported, then the right backup. Its unfinished run
  committed the other import's rows.
- **Cause:** A listing's key is only table and version, and the older state had given that version out again.
- **Fix:** Accepting a restore stores the listing of every pinned version again, and a restored
  scheduler waits for the catalog before it reads any. The first try lacked that wait, and the script still failed.
- **Test:** `lost_files::after_a_restore_a_run_gets_its_own_listing_again`. It fails with the fix switched off. It
  replaces a test which expected such a run to fail; `a_run_whose_listing_is_lost_fails_with_the_cause` keeps those
  assertions.
- **Cost:** The catalog writes them before it serves.

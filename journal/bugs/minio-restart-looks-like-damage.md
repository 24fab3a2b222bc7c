# A restart of a MinIO node looked like damage

- **Found by:** Independent tests of the store and of limits.
- **How it showed:** A node that had just restarted answered 404 for up to 15 s, and a gateway did while its store was
  down. `verify` named sound bundles, runs failed on their sources, a rollback failed and a publish was refused.
- **Cause:** Readers believed one 404, and the catalog three within 5 s.
- **Fix:** A 404 counts only if a listing agrees. An object that is listed is asked for again, for 30 s.
- **Test:** `a_404_is_believed_only_if_a_listing_agrees`, `a_store_that_denies_its_files_for_a_while_fails_no_bundle`
  and `a_file_that_is_denied_but_listed_fails_no_rollback_and_no_publish`.
- **Cost:** A listing for each 404.

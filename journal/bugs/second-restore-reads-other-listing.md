# After a second restore a run read another import

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An older backup was restored and a source imported, then the right backup. Its unfinished run
  committed the other import's rows.
- **Cause:** A listing's key is only table and version, and the older state had given that version out again.
- **Fix:** Listings are no longer stored. The scheduler asks the catalog, which derives each from the state that it
  serves ([listings](../listings.md)). An earlier fix stored them again after each restore.
- **Test:** `lost_files::after_a_restore_a_run_gets_its_own_listing_again`. It replaces a test which expected such a
  run to fail.
- **Cost:** A scheduler that takes over while no catalog is up hands out no work until one is.

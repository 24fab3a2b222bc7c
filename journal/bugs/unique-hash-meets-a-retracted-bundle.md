# A unique hash was compared with a retracted bundle

- **Found by:** An independent review of this release's fixes.
- **How it showed:** After a reorg had shortened the chain and moved a transaction back, a rerun was refused.
- **Cause:** The bundles that the run would remove counted among those that it leaves.
- **Fix:** They count as replaced.
- **Test:** `a_unique_hash_may_move_out_of_a_bundle_that_the_run_removes`.

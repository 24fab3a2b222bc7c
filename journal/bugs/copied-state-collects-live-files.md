# A catalog on a copy of the state collected live files

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A second catalog was started on a backup, with the real data bucket, and deleted files that the
  real one served.
- **Cause:** The lease is in the state, so each copy had an active catalog, and the data bucket knew of neither.
- **Fix:** An older copy halts, and leaves the original alone. So does [an equal one](exact-copy-takes-over.md),
  while the original runs.
- **Test:** `anchors::a_state_that_lacks_one_change_halts_until_it_is_accepted_and_that_works_once`, and
  `of_two_equal_copies_only_one_goes_on`. It fails with the fix switched off.
- **Cost:** One more PUT in each of the catalog's commits, and one more step in a restore. See
  [restores](../restores.md).

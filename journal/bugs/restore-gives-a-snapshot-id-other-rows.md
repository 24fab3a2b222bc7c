# After a restore of the state, a snapshot's ID stood for other rows

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A reader noted a run's snapshot. A backup from before that run was restored, and after the next run the ID gave that one's rows, with no error.
- **Cause:** An ID was made of the table's ID and version, and versions go back with the state.
- **Fix:** Each target notes its version when an era begins, and later versions have the era in their IDs. No version that exists changes its ID, so the upgrade needs no step.
- **Test:** `no_snapshot_id_is_given_out_again_and_the_remembered_ones_stay`.
- **Cost:** One more record for each load of a table. A catalog that was ever restored reads its tables once at each start.

# A state that had gone back was served

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The state bucket lost its last writes while all nodes were down. They started, and a confirmed fix
  was gone.
- **Cause:** Only running nodes remembered the newer state.
- **Fix:** The catalog marks each group of changes in the data bucket before it answers, and a successor that lacks one
  halts until `accept_older_state` is set.
- **Test:** `anchors::a_state_that_lacks_one_change_halts_until_it_is_accepted_and_that_works_once`. It fails with the
  fix switched off.
- **Cost:** One more PUT in each of the catalog's commits, and one more step in a restore. See
  [restores](../restores.md).

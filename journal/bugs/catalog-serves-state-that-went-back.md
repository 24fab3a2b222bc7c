# The catalog served a state that had gone back

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A worker remembered the newer state, but only the scheduler halted, and reads gave the old rows.
- **Cause:** That memory reached the catalog only through the scheduler, which halted first.
- **Fix:** The catalog checks its state against the data bucket's marks, and needs no other node for it.
- **Test:** `anchors::a_state_that_lacks_one_change_halts_until_it_is_accepted_and_that_works_once`. It fails with the
  fix switched off.
- **Cost:** One more PUT in each of the catalog's commits, and one more step in a restore. See
  [restores](../restores.md).

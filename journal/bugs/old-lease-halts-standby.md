# An old version of the lease halted a standby

- **Found by:** An independent test of the core. A fault load met it too.
- **How it showed:** After a node of a versioned MinIO had restarted, or one had been paused, a standby halted with "the
  store has gone back in time". A late copy of a renewal halted the active node likewise.
- **Cause:** A lower serial in the lease counted as proof that the store had lost writes.
- **Fix:** The lease names the state's newest object. A lower serial halts a node only if a listing lacks that object
  too, and is otherwise silence.
- **Test:** `cut_off::an_old_version_of_the_lease_halts_no_standby_while_the_state_is_whole`, which failed before the
  fix, and `state::a_store_that_goes_back_under_running_nodes_halts_them`. On a versioned MinIO, 0.2.0 halted at the
  first restart. This release read an old lease 7 times in five restarts, and went on.
- **Cost:** A standby that reads an old lease for 8 s may take over needlessly.

# A worker's role was never tried on the state

**Found by:** An independent test of recorded bugs.

**How it showed:** With one role for all machines, workers could write the state, and no node halted.

**Cause:** Only catalogs and schedulers tried workers' keys, and they cannot take another machine's role.

**Fix:** A scheduler tells each worker where the state is. One with a role tries a write and a read there, and halts if either
works.

**Test:** `a_worker_whose_role_reaches_the_state_halts_on_minio`.

**Cost:** Two refused requests at each start of such a worker.

# A kill destroyed the lease

- **Found by:** An independent test of the store.
- **How it showed:** The catalog was killed while it renewed its lease on MinIO. No catalog could ever take over.
- **Cause:** MinIO undoes an overwrite that is cut off by deleting both versions, and a missing lease was taken for a
  missing state.
- **Fix:** A lease that cannot be read, on a store that lists its folder, is only silence. After 20 s it moves to a new
  key.
- **Test:** `cut_off::a_lease_that_is_destroyed_or_denied_is_only_silence`. It was not run without the fix.
- **Cost:** Such a takeover takes 20 s.

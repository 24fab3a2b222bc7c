# A MinIO node's restart halted a standby

- **Found by:** An independent test of the store.
- **How it showed:** The node denied the lease for 12 s after its restart, and the standby halted with a missing state.
- **Cause:** Eleven 404s in a row counted as proof.
- **Fix:** Only a listing shows that something is missing. A 404 for an object that is listed is tried again for 30 s.
- **Test:** `cut_off::a_lease_that_is_destroyed_or_denied_is_only_silence`, and
  `a_passing_404_does_not_cut_the_log_short`. Neither was run without the fix.
- **Cost:** A listing after each 404 that matters.

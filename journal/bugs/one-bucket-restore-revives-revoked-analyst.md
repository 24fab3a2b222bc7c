# A restore with one bucket revived a revoked analyst

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The manual's steps emptied the only bucket, and with it `revoked/`.
- **Cause:** Nothing else knew of the revocation.
- **Fix:** The nodes' [notes](../restores.md#a-third-place) do, and they fill `revoked/` again. The steps also name what
  to replace in one bucket.
- **Test:** `revocation::both_buckets_going_back_together_halts_and_revives_no_token`. It failed before the fix.
- **Cost:** None.

# A restore revived a revoked analyst

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Her token worked again after an older backup was restored.
- **Cause:** Revocations were kept only in the state.
- **Fix:** Each is also an object in the data bucket. See [access](../access.md).
- **Test:** `revocation::restoring_a_backup_of_the_state_revives_no_token`. It was not run without the fix; the script
  that first showed the bug failed before, and passes now.
- **Cost:** Revoking needs both stores, and so does a node's first reading of the tokens.

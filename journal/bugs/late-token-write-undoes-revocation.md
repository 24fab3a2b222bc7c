# A late write, or an old version, of the tokens undid a revocation

- **Found by:** An independent test of the core.
- **How it showed:** A revoked token worked again, after a late copy of an earlier write, or after a node of a versioned
  MinIO had restarted.
- **Cause:** The tokens were one object, guarded by `If-Match`. MinIO lets that pass when it cannot read the object, and
  a restarted node serves the version that it last had.
- **Fix:** No key of the tokens has a second version, and each revocation is also recorded in the data bucket.
- **Test:** `late_requests::a_late_copy_of_the_write_that_added_an_analyst_does_not_undo_her_revocation`, and
  `revocation::restoring_a_backup_of_the_state_revives_no_token`. Neither was run without the fix. On a versioned MinIO,
  five revocations with a node down, each followed by its restart, revived no token.
- **Cost:** As for [the register](kill-destroys-tokens.md).

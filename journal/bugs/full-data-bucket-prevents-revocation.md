# A full data bucket prevented revocations

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `user revoke` and `token revoke-old` exited 4, and the tokens went on working.
- **Cause:** A revocation had to be recorded in the data bucket first.
- **Fix:** If that fails, the token ends in the state all the same, with a note there. A node records it once the bucket
  takes it.
- **Test:** `users::a_token_is_revoked_while_the_data_bucket_is_full_or_down_and_that_is_recorded_later`. It failed
  before the fix.
- **Cost:** Until then, only [the nodes' notes](unmarked-changes-go-back-unnoticed.md) keep a restore from reviving it.

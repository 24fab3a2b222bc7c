# A restore locked the operator out

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Tokens were replaced after a backup. After its restore the old ones worked and the new did not, and
  `revoke-old` exited 0.
- **Cause:** The tokens go back with the state, and the manual spoke only of revocations.
- **Fix:** Revoked tokens stay revoked, `revoke-old` refuses when it has nothing to revoke, and the manual and the halt
  say to run `token new`. The new tokens cannot be kept in the data bucket, where workers could forge them.
- **Test:** `isolation::revoking_no_token_is_refused`. It fails with the fix switched off.
- **Cost:** A token that was made after the backup has to be replaced.

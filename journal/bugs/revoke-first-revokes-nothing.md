# Revoking first revoked nothing

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After a leak, `token revoke-old` exited 0 and the leaked token went on working.
- **Cause:** It keeps the newest token, even if that is the only one.
- **Fix:** It then exits 2, and says to run `token new` first.
- **Test:** `isolation::revoking_no_token_is_refused`. It fails with the fix switched off. A test in `users` that
  expected a count of 0 now expects the refusal.
- **Cost:** Repeating a `revoke-old` that worked exits 2.

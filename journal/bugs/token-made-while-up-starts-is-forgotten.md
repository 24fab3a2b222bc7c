# A token that was made while `up` started was forgotten

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After `revoke-old`, the folder never started again.
- **Cause:** `up` saved the copy of `up.json` that it had read earlier.
- **Fix:** Writers take a lock, and `up` keeps the tokens that the file has.
- **Test:** `a_token_that_is_made_while_up_starts_is_kept` in `up::folder`. It fails with the fix switched off.
- **Cost:** None.

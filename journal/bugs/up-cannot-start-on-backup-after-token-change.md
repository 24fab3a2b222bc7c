# `up` could not start on a backup from before `token new`

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `up` ended on its unknown token, and `token new` needed a running `up`.
- **Cause:** The folder had the newer token, and the state only the older.
- **Fix:** `up` replaces each of its tokens that the state does not know.
- **Test:** `revocation::up_starts_on_a_backup_from_before_its_tokens_were_replaced`. It failed before the fix.
- **Cost:** A few more requests at each start.

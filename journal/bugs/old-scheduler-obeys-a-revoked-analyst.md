# An old scheduler obeyed a revoked analyst

**Found by:** An independent test of the operator's tools.

**How it showed:** The catalog was upgraded, and 0.2.0's scheduler still ran. After `user revoke` she resumed a cancelled run
there, which overwrote the table once that scheduler was upgraded.

**Cause:** The catalog wrote only the register, and the old scheduler reads `tokens.json`.

**Fix:** A revocation also takes the token out of that object, once the register has the rest. Refusing it instead would keep
a leaked token alive while a scheduler is down.

**Test:** `tokens_of_an_older_format_are_carried_over_and_lose_only_what_is_revoked`.

**Cost:** A GET for each revocation. If the store takes the register's write and fails this one, it is only logged.

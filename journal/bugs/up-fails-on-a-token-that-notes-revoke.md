# `up` failed on a token that only the notes revoke

**Found by:** An independent test of the fixes to restores.

**How it showed:** The operator's token was replaced and revoked after a backup. `store/` and `up.json` were restored, and the
loss was accepted. `up` failed with "the token is unknown": once, or at every start with a backup of 0.2.0.

**Cause:** `rotation::is_known` read no notes, and `up` asks it before a catalog has shared them.

**Fix:** It reads the catalog's notes.

**Test:** `a_token_that_only_the_notes_revoke_is_not_known`.

**Cost:** None.

# `up` fails on a token that only the notes revoke (open)

**Found by:** An independent test of the fixes to restores. 0.4.0 has it too.

**How it showed:** The operator's token was replaced and revoked after a backup. `store/` and `up.json` were restored, and the
loss was accepted. `up` failed with "the token is unknown", and worked at its next start. With a backup of 0.2.0 it failed at
every start, until `operator_token` in `up.json` was set to one that the state never had.

**Cause:** `rotation::is_known` reads no notes, and `up` asks it before a catalog has shared them. The nodes refuse the token,
and `up` stops them, perhaps before they have shared anything.

**Fix:** None, and none was tried. `up` could give it the catalogs' notes, or ask once a catalog is standing by.

**Test:** `notes::known_issue_a_token_that_only_the_notes_revoke_is_not_known` is expected to fail.

**Cost:** None.

# Going back to 0.1.0 or 0.2.0 revives revoked tokens (open)

**Found by:** An independent test of the operator's tools.

**How it showed:** The backup from before the upgrade was restored, and 0.2.0 served an analyst who had been revoked since.

**Cause:** Those releases read only the state, and no later one runs between the restore and their start.

**Fix:** None is possible in this release. The manual says to revoke them again. The next upgrade ends them in any case.
A node that halts on the backup could take them out of it, but nothing makes an operator start one, and a write that is
cut off could destroy the only copy of the tokens.

**Test:** `going_back::known_issue_format_2_finds_no_revoked_analyst_in_its_backup`.

**Cost:** None.

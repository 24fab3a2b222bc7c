# Going back to 0.1.0 or 0.2.0 revives revoked tokens

**Found by:** An independent test of the operator's tools.

**How it showed:** The backup from before the upgrade was restored, and 0.2.0 served an analyst who had been revoked since.

**Cause:** Those releases read only the state, and no later one runs between the restore and their start.

**Fix:** Going back is [no longer supported](../stored-format.md#going-back).

**Test:** `old_backups.rs` opens such backups in this release.

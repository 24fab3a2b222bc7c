# Going back to 0.3.0 with both buckets revived revoked tokens

**Found by:** An independent test of the fixes to restores.

**How it showed:** Both buckets were restored, and 0.3.0 served an analyst whom 0.4.0 had revoked.

**Cause:** 0.4.0 keeps its notes in another folder than 0.3.0.

**Fix:** Going back is [no longer supported](../stored-format.md#going-back).

**Test:** `old_backups.rs` opens such backups in this release.

# Going back to 0.3.0 with both buckets revived revoked tokens

**Found by:** An independent test of the fixes to restores.

**How it showed:** Both buckets were restored, and 0.3.0 served an analyst whom 0.4.0 had revoked.

**Cause:** 0.4.0 keeps its notes in another folder than 0.3.0.

**Fix:** A node that has a folder of 0.3.0 adds every revocation that it knows to the notes there, also those of 0.4.0.

**Test:** `going_back::format_3_finds_later_revocations_in_its_own_notes`.

**Cost:** One more small file is written at a revocation.

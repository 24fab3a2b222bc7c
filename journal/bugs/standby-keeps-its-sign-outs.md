# A standby scheduler does not pass on its sign-outs (open)

**Found by:** An independent test of the fixes to restores.

**How it showed:** After an accepted restore of both buckets, a signed-out link worked again while the former standby was
active.

**Cause:** `mirror.rs` loads the notes only at a takeover.

**Fix:** None yet. A starting scheduler should write its notes to the data bucket, as it does with revocations.

**Test:** None yet.

**Cost:** None.

# A standby scheduler did not pass on its sign-outs

**Found by:** An independent test of the fixes to restores.

**How it showed:** After an accepted restore of both buckets, a signed-out link worked again while the former standby was
active.

**Cause:** `mirror.rs` loaded the notes only at a takeover.

**Fix:** A scheduler that starts writes its notes to the data bucket before it knocks, and the active one reads that folder
again at each knock.

**Test:** `revocation::a_sign_out_that_only_a_standby_remembers_holds_once_it_has_started`.

**Cost:** A request for each noted sign-out when a scheduler starts. The link works until that scheduler has started.

# A standby answered a session that had signed out

**Found by:** An independent test of access.

**How it showed:** It went on giving that session its user's name, and which nodes answer.

**Cause:** Only the active scheduler read the sign-outs.

**Fix:** A standby reads their copy in the data bucket at each request of a session.

**Test:** `a_standby_refuses_a_link_that_was_signed_out`.

**Cost:** One listing for each such request. While the store is down, a standby knows only what it had read before.

# A sign-out did not hold after a takeover

**Found by:** An independent test of the web page.

**How it showed:** A page was forwarded to the new scheduler, and signed out there. The old scheduler's plain address
signed it in again, with the right to cancel.

**Cause:** Signing out only cleared the browser's storage, which each address has to itself.

**Fix:** `DELETE /sessions` ends the session, and so its link. Sign-outs are in the scheduler's state. Each user's
newest 256 are kept, and then the oldest stands for all older sessions. If no scheduler answers, the page says that the
link may still work.

**Test:** `a_browser_stays_signed_out_at_every_scheduler`.

**Cost:** One write for a sign-out. A standby has no state, so until the session's 12 hours are over it still tells that
session its user's name and which nodes answer.

# A request acted after its sender had been revoked

**Found by:** A lead from an independent test of requests.

**How it showed:** An analyst's submit and `publish` were let in, she was revoked, and they then took effect. A dry run gave
her rows. A slow body or a long check stretches that to an hour.

**Cause:** The token was looked at only when the request's head arrived.

**Fix:** It is looked at again just before a submit, import, publish, drop or restore acts, and before a dry run is answered.

**Test:** `a_request_that_was_let_in_does_nothing_once_its_sender_is_revoked`. It failed without the fix.

**Cost:** One more look at the tokens, mostly in memory.

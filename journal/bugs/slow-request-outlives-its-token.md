# A slow request for access outlives its token (open)

**Found by:** An independent test of the fixes to requests.

**How it showed:** The body of `POST /users` arrived after the operator's token was revoked, and added an analyst. `POST
/uploads` gave a revoked analyst signed addresses in the same way.

**Cause:** These check the token before they read the body, and not again.

**Fix:** None yet. They should ask `Bearer::caller` again, as a submit does.

**Test:** None yet.

**Cost:** None.

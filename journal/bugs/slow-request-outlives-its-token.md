# A slow request for access outlived its token

**Found by:** An independent test of the fixes to requests.

**How it showed:** The body of `POST /users` arrived after the operator's token was revoked, and added an analyst. `POST
/uploads` gave a revoked analyst signed addresses in the same way, and `PUT /faults` had the same gap.

**Cause:** A token was checked before the body was read. Each route had to ask again for itself, and these did not.

**Fix:** The one extractor that reads bodies checks the token again once the body is in. `POST /users` and `POST /uploads`
can wait after that, so they also ask last of all, as a submit does.

**Test:** Both tests in `revoked_midway.rs`. They failed without the fix.

**Cost:** One more look-up of the token for each request with a body.

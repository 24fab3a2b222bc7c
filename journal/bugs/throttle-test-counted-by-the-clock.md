# The throttle's test failed on a busy machine

**Found by:** An independent review of the tests, which ran them 32 at a time on four busy cores.

**How it showed:** `a_throttled_client_slows_down_to_the_stores_rate` failed in two runs of five, once with 503 refusals for a bound of 500.

**Cause:** The client finds the rate in about a dozen round trips, and each refuses all that is sent meanwhile. So the count
grows with the time that the machine takes for a round trip.

**Fix:** The same scene and bound run on a virtual clock, where there are 348 refusals. With real sockets the same bound, of
fewer refusals than requests, holds once the rate is found.

**Test:** That one, and `the_stores_rate_is_found_with_fewer_refusals_than_requests`.

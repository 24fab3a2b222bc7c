# A drop exited 2 though its copy had acted

**Found by:** An independent test of requests and restores.

**How it showed:** A gateway sent an analyst's `drop` twice, and she was revoked in between. The command exited 2, and the
table was gone.

**Cause:** A token is checked before recorded answers are, and the client took that refusal as proof that nothing had
changed.

**Fix:** A change that is refused for its token, just after a probe was let in, has an unknown outcome.

**Test:** `a_token_that_ends_between_the_probe_and_a_change_leaves_its_outcome_unknown`. It failed without the fix.

**Cost:** None.

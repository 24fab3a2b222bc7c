# A second upgrade undid the old catalog's revocation

**Found by:** An independent test of restores and upgrades.

**How it showed:** An upgrade was undone and made again, the scheduler first. An analyst whom the old catalog revoked
meanwhile was back once it was upgraded.

**Cause:** A scheduler that has accepted an older state calls `raise_revision` in `claim_the_role`. That writes `tokens/`,
which hides the `tokens.json` that the old catalog goes on changing.

**Fix:** Only an active catalog makes the first entry in `tokens/`. Until then a scheduler leaves the revision alone, and a
node that finds a revoked token in `tokens.json` ignores it without writing.

**Test:** `no_scheduler_or_standby_hides_the_tokens_that_an_older_catalog_goes_on_changing`.

**Cost:** None.

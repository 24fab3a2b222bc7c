# A second upgrade undoes the old catalog's revocation

**Found by:** An independent test of restores and upgrades.

**How it showed:** An upgrade was undone and made again, the scheduler first. An analyst whom the old catalog revoked
meanwhile was back once it was upgraded.

**Cause:** A scheduler that has accepted an older state calls `raise_revision` in `claim_the_role`. That writes `tokens/`,
which hides the `tokens.json` that the old catalog goes on changing.

**Fix:** None yet. Let only the catalog make the first entry in `tokens/`, and have the scheduler raise the revision after
that.

**Test:** `known_issue_a_scheduler_that_accepts_a_state_leaves_an_older_catalogs_tokens_alone`, expected to fail.

**Cost:** None.

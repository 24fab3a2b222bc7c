# A backup revives an analyst whom 0.1.0 or 0.2.0 revoked (open)

**Found by:** An independent test of restores and upgrades, as a lead.

**How it showed:** A backup from before the revocation is restored after the upgrade, and her token works again.

**Cause:** Those releases left no trace of a revocation outside the state.

**Fix:** None yet. The upgrade could record which tokens there are, and an older state lose all others. It would have to
spare those that the older release makes after going back to it, and only clocks tell them apart.

**Test:** `known_issue_a_revocation_under_format_2_outlasts_the_restore_of_an_earlier_backup`, expected to fail.

**Cost:** None.

# A backup revived an analyst whom 0.1.0 or 0.2.0 had revoked

**Found by:** An independent test of the operator's tools.

**How it showed:** A backup from before the revocation was restored after the upgrade, and she dropped a table.

**Cause:** Those releases left no trace of a revocation outside the state.

**Fix:** A catalog records which tokens they handed on, in `anchor/census/` and its notes. An earlier state of theirs loses all
others, except those made after the census, as they are after going back to that release.

**Test:** `an_earlier_backup_of_format_2_loses_the_tokens_that_were_gone_by_the_upgrade`. It was seen to fail as a known issue.

**Cost:** A PUT for each token, once, and a GET at each takeover. That exception rests on the catalogs' clocks. A cluster
that 0.3.0 upgraded gets its census at the first takeover by this release.

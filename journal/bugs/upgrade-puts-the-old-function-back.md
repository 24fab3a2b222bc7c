# The first refresh after an upgrade undid a fix

**Found by:** An independent review of the new rule of claims.

**How it showed:** 0.6.0 had carried a fix beyond its `--blocks`, and an update followed. The refresh remade those rows with the bug, and exited 0.

**Cause:** The update ended the doubt about its bundles, which left them to the older run's claim.

**Fix:** Where rows are of a standing run from before format 7, and an older run has the claim, their function is unknown until `--using`.

**Test:** `rows_that_format_6_gave_a_fix_go_back_to_the_bug_only_by_choice`.

# An append of a tiny double to a decimal is refused

**Found by:** An independent test of the connectors.

**How it showed:** After 1.25, a file with 5.551115123125783e-26 was refused. Both files pass without `--append`.

**Cause:** An append merges the declared types, whose 36 whole digits and 41 places no decimal has.

**Fix:** None was tried.

**Test:** `known_issue_a_decimal_may_gain_39_places_by_an_append`

**Cost:** None.

# Digits that turned out to be hex left their readers fresh

**Found by:** An independent test of refresh.

**How it showed:** An append showed a column to be hex. The refresh exited 0, and earlier bundles kept twelve for `12`.

**Cause:** An import marked only the bundles whose files had changed.

**Fix:** A change to `bare_hex` marks every bundle.

**Test:** `an_append_that_shows_digits_to_be_hex_makes_earlier_bundles_stale`.

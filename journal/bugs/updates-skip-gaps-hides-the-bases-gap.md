# An update's `--skip-gaps` hid another source's gap

**Found by:** An independent test of refresh.

**How it showed:** The table got a hole, and the refresh exited 0.

**Cause:** The option of any step held for all sources.

**Fix:** Only gaps in the sources of a step with the option are skipped.

**Test:** `an_update_skips_no_gap_in_a_source_that_it_does_not_read`.

# A named gap was smaller than the hole

**Found by:** An independent test of daily jobs.

**How it showed:** Whoever imported just the named blocks, or extracted from the end that `table` gave, lost a few blocks at each side.

**Cause:** Unsure blocks beside a gap were shown as held.

**Fix:** Gaps and ends are shown up to the nearest known blocks, and `table` lists the unsure ones.

**Tests:** `a_named_gap_or_end_reaches_to_the_nearest_rows`.

**Cost:** `blocks` in `table --json` no longer has the unsure blocks at its ends.

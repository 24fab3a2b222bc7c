# The page's command left a gap for good

**Found by:** An independent test of the web page.

**How it showed:** After a run with `--skip-gaps` failed, the offered command left out the gap and the earlier blocks. The table
never got them, and was called fresh.

**Cause:** Only the last range was widened to what the run had asked for.

**Fix:** Each range is widened on both sides, and `--skip-gaps` is kept.

**Test:** `a_browser_mends_a_first_run_with_the_blocks_that_its_source_has_yet_to_get`.

**Cost:** None.

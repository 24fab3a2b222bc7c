# An older run's function filled a later run's blocks

**Found by:** An independent test of refresh.

**How it showed:** v1 ran on `0:1000`, and v2 on `1000:5000` with a gap. A refresh filled the gap with v1.

**Cause:** A claim covered what later runs asked for too.

**Fix:** Blocks go to the run that was first to ask for them.

**Test:** `blocks_go_to_the_run_that_asked_for_them_and_not_to_an_older_one`.

**Cost:** An update without `--blocks` no longer makes a table grow whose runs all named an end.

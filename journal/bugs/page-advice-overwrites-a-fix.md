# The page's advice overwrote a fix

**Found by:** An independent test of the web page.

**How it showed:** A run was cancelled and closed, and a corrected function rewrote all its blocks. The first run's page
still offered a `redo` of the blocks that remained.

**Cause:** The page took a run's own bundle states for the table's. With no block left it would even have printed a
command without `--blocks`.

**Fix:** The catalog says what remains (`GET /remains/{run}`): the run's bundles that no newer standing run has written
or is to write. Commands name only those, and there is none without that answer or on a page that is out of date. A
`redo` also has `--spare-newer`, so it is refused if a fix lands after it was copied. A `run` of the user's own fixed
function is an ordinary newer run.

**Test:** `a_browser_advises_nothing_over_a_newer_fix`.

**Cost:** The open page of a stopped run has the catalog read that run's jobs each second.

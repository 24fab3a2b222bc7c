# The manual's recipe rewrote the whole table

**Found by:** An independent test of tables' history. From reading the manual.

**How it showed:** The recipe that runs a mended function on what a run has left gave no `--blocks` if nothing was left.

**Cause:** An empty list of options.

**Fix:** It runs only if the list has some.

**Test:** None: it is a line of shell in `docs/concepts/runs.md`.

**Cost:** None.

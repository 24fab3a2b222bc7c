# A function that always raises was accepted

**Found by:** An independent test of Python functions.

**How it showed:** With a misspelt name and a `SCHEMA`, the run started and every bundle failed.

**Cause:** A sample that raised was only noted.

**Fix:** It is refused if every call in every sampled bundle raised.

**Test:** `mistakes_are_refused_at_submit_and_leave_nothing`.

**Cost:** A function that fails on just the first, middle and last bundles needs other `--blocks`.

# A window's `FILTER` did not guard its argument

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** It divided by zero in rows that it left out.
- **Cause:** Arguments are computed first.
- **Fix:** One that can fail goes under `CASE`.
- **Test:** `a_windows_filter_guards_its_argument`.

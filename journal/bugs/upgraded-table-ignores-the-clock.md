# An upgraded table ignored the clock

- **Found by:** An independent test of refresh.
- **How it showed:** A table of 0.5.0 whose SQL filters by `now()` was never stale.
- **Cause:** Its run had recorded no clock, and that counted as not reading one.
- **Fix:** The upgrade marks such a run if its SQL names a clock. The first refresh makes its bundles again, and records what its check found.
- **Test:** `a_run_of_format_5_that_reads_the_clock_goes_stale`
- **Cost:** `stale` lists a table that only has a stamp, until a refresh has [checked it](upgrade-restamps-all-history.md).

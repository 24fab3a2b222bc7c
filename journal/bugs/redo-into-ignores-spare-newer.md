# A redo into another table ignored newer runs

**Found by:** An independent test of the core.

**How it showed:** After a publish, `redo RUN --into t` replaced a newer fix, and superseded an unfinished one, even
with `--spare-newer`.

**Cause:** The checks ran only in the table that the run had written.

**Fix:** Runs of all tables are in one order, so the checks run in any table.

**Test:** `a_redo_into_another_table_spares_newer_runs_too`.

**Cost:** Such a redo needs `--blocks` to replace newer rows.

# The repair of a table that 0.1.0 made converted it twice

**Found by:** An independent test of the operator's tools.

**How it showed:** Under 0.1.0, `t` was converted into a staging table, whose copy was published as `t`. After the upgrade,
the staging table's repair read the new `t`.

**Cause:** Format 1 recorded no inputs, so its runs seemed to have read nothing.

**Fix:** It did record which tables. Each is taken to have been read as it was before any later run changed it. `publish` now
guards such copies too.

**Test:** `what_runs_of_format_1_read_is_presumed_from_their_order`. It failed without the fix.

**Cost:** None.

# Copying and publishing grew the state with the cube of the cycles

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** 110 cycles on a table of 60 ranges took 1.3 GB, and a publish took 7 s.

**Cause:** Each run recorded, for every pair of retained tables behind it, where a path led past one to the other. Each
publish leaves one more such table.

**Fix:** Paths are kept only past tables that have a name, since only those can be published over.

**Test:** `the_record_of_a_copy_grows_only_in_step_with_the_tables_behind_it`. It failed without the fix.

**Cost:** If a table is restored, runs from while it had no name know no path past it. A copy that they joined with an
earlier table is then published as in 0.3.0.

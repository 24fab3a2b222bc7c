# A copy of 0.1.0 does not know the name that it read

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** 0.1.0 copied `t`, and a fixed table then took that name. After the upgrade the copy was published as `t`, and the fix was gone.

**Cause:** The catalog of 0.1.0 recorded only the IDs of a run's sources, and no changes of names. `presuming::input` gives a source its present name.

**Fix:** The migration takes each run's sources from [the scheduler's record](../stored-format.md#facts-in-place-of-old-records).

**Test:** `a_copy_that_format_1_made_of_an_earlier_table_is_not_published`.

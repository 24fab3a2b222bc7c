# A publish was refused after a rebuild that changed nothing

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** A copy of the present `t` was refused as made from an earlier one, once `t` had been rebuilt from its
first source.

**Cause:** The earlier table was looked for only behind the rows that `t` has now.

**Fix:** It is looked for behind all of its runs. Changed rows are still refused as such.

**Test:** `a_copy_of_the_present_table_lacks_only_what_that_has_gained`. It failed without the fix.

**Cost:** None.

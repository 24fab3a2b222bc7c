# A copy in a table that once had the name dropped a fix

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A table had been `t`, and was moved aside. It got a copy of the next `t`, and was published over a fix of
that one.

**Cause:** A table that had ever had the name was excused for every other that had it.

**Fix:** Only for those that had it before.

**Test:** `a_table_that_has_had_the_name_is_no_excuse_for_a_later_copy_in_it`. It failed without the fix.

**Cost:** None.

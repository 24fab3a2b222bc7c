# A copy that joined the present table and the earlier one dropped a fix

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A fix was made from `t` and published. A copy joined the present `t` with rows that had been made from the
earlier one. Publishing it took the fix away.

**Cause:** An ancestry did not say by which path a table was reached, so the earlier rows were taken to have come by way of the
present ones.

**Fix:** Where inputs are joined, the [ancestry](../ancestry.md#paths) notes which tables a path has led past. Only an earlier
table that no path reaches past the present one is excused.

**Test:** `a_copy_of_an_earlier_table_is_known_beside_a_fix_that_was_made_from_it`. It failed without the fix.
`a_table_that_was_made_by_a_join_is_copied_and_replaced_like_any_other` holds what must still be accepted.

**For runs of 0.3.0,** which recorded no paths, they are worked out from the marks that were read, also through [purged tables](../ancestry.md#purged-tables).
`a_copy_that_format_3_made_of_a_join_of_both_tables_is_known` failed without that.

**Cost:** A helper table that was made from an earlier `t` must be made again before a copy that joins it is published.

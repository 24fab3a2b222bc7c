# A copy of a table that was published later dropped a fix

**Found by:** An independent test of tables' history.

**How it showed:** `t_v3` was made from `t_v2`, which was published as `t` and replaced by a fix. Publishing `t_v3` took the
fix away.

**Cause:** Only the name under which a table was read showed that it was an earlier `t`.

**Fix:** The name's log of edits says which tables have had it.

**Test:** `a_copy_of_an_earlier_table_is_known_under_any_name_and_in_any_bundle`. It failed without the fix.

**Cost:** None.

# One bundle from the present table let an older copy be published

**Found by:** An independent test of tables' history.

**How it showed:** A copy of an earlier `t` got one new bundle from the present `t`. Publishing it took a fix away in all the
others.

**Cause:** Earlier tables were looked for only if no bundle came from the present one.

**Fix:** Each bundle is judged by itself, and the refusal names the blocks.

**Test:** `a_copy_of_an_earlier_table_is_known_under_any_name_and_in_any_bundle`. It failed without the fix.

**Cost:** None.

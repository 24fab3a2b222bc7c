# A repair read its own rows through another table

**Found by:** An independent test of tables' history.

**How it showed:** An update joined a table that was made from its own. That table was run again, and the update's repair
applied it twice.

**Cause:** An update's other sources were never checked.

**Fix:** Every source is. A repair reads one that has its change in the version that its run read, and is refused if that has
expired.

**Test:** `a_repair_reads_a_table_as_its_run_did_if_that_has_its_change_now`. It failed without the fix.

**Cost:** None.

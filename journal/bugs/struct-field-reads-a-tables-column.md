# `l.tx.value` read the column of a table called `tx`

**Found by:** An independent test of the clients.

**How it showed:** The run committed the other table's value.

**Cause:** DataFusion first reads three names as namespace, table and column, and a table without a namespace matches
any.

**Fix:** Where the second name is such a table, the first two are put in brackets, so the rest can only be fields.

**Test:** `a_field_is_not_taken_for_a_tables_column`. It failed on the code before the fix.

**Cost:** None.

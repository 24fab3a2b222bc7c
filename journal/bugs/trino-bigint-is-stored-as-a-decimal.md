# A Trino `BIGINT` was a decimal to the next model

**Found by:** An independent test of the Trino dialect.

**How it showed:** With `row_number()` or an unsigned column in one model, `place / 2` in the next was rounded, and so was its `avg`.

**Cause:** Such a column is stored as `decimal(20, 0)`, and the next model took its type from that alone.

**Fix:** The column has the mark `bigint`, and keeps its stored type. A change of that mark makes the table's readers stale, though its values are equal.

**Test:** `two_trino_models_give_what_one_with_a_with_gives`, `a_reader_is_refreshed_when_equal_values_get_another_type`. Both failed on the code before the fix.

**Cost:** An `avg` of such a column is now a double, so a table that stored it as a decimal must be published anew.

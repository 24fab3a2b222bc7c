# A replay nulled a column that its first function had lost

**Found by:** An independent test of refresh.

**How it showed:** The source of a `select *` was published without a column. The refresh nulled it, and what an update computed from it, and exited 0.

**Cause:** The catalog compares only a pass's last columns with the table's.

**Fix:** Each step that is checked again is held to the columns that its run made, by the same rule.

**Test:** `an_update_reads_no_nulls_where_the_function_beneath_has_lost_a_column`.

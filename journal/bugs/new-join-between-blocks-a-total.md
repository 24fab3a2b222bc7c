# A new join in a table between blocked the total below

**Found by:** An independent test of refresh.

**How it showed:** A table gained a column by a `LEFT JOIN`. From the next append on, every refresh of its total failed.

**Cause:** An import that is newly read whole put all values at stake, since it could be a union's new arm.

**Fix:** A run records which imports the tables between have only joined. Those tables have judged them.

**Test:** `a_total_follows_appends_after_the_table_between_gains_or_loses_a_join`.

**Cost:** None.
